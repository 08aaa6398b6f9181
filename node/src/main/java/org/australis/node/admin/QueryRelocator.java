package org.australis.node.admin;

import java.util.List;
import java.util.Set;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.DisplacementEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryFailures;
import org.australis.catalog.metadata.ReplacementEntry;
import org.australis.catalog.metadata.ReplicaChange;
import org.australis.catalog.placement.PlacementOptions;
import org.australis.catalog.placement.QueryPlacer;
import org.australis.catalog.placement.Relocation;
import org.australis.catalog.placement.ScanStreams;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.sql.statement.Statement;

/** Applies {@code ALTER QUERY ... SET} to a draft. It runs outside the event loop. */
record QueryRelocator(CatalogDraft draft, ClusterConfig config, Set<String> unreachableNodes) {
    /** Returns the statement's message. */
    String relocateQuery(Statement.AlterQuery statement) {
        CatalogSnapshot snapshot = draft.getSnapshot();
        QueryEntry query = statement.position().locateErrors(() -> getRunningQuery(statement.name()));
        PlacementOptions current = PlacementOptions.resolveOptions(snapshot, query);
        PlacementOptions options = new PlacementOptions(
                query.maxDelayNanos(),
                statement.options().resolveReplicaCount(current.replicaCount(), current.regions()),
                statement.options().resolveRegions(current.regions()),
                current.placement());
        boolean keepsChains = !List.of().equals(statement.options().regions());
        QueryPlacer placer =
                new QueryPlacer(config, draft.getSnapshotWithout(QueryEntry.KIND, query.name()), unreachableNodes);
        QueryEntry relocated = Relocation.startRelocation(
                query,
                statement
                        .position()
                        .locateErrors(() -> placer.placeQuery(
                                query.plan(),
                                options,
                                query.plan().scans().stream()
                                        .map(scan -> ScanStreams.resolve(scan, snapshot))
                                        .toList(),
                                keepsChains ? query.stages() : List.of())));
        draft.putEntry(QueryEntry.KIND, query.name(), relocated);
        draft.putCompanionEntry(PlacementOptions.KIND, query.name(), options);
        snapshot.list(DisplacementEntry.KIND).stream()
                .filter(entry -> entry.queryId() == query.id())
                .forEach(entry -> draft.deleteEntry(DisplacementEntry.KIND, entry.toName()));
        return "altered query " + query.name() + "; replicas joining: "
                + countChanges(relocated, ReplicaChange.Kind.JOINING) + ", leaving: "
                + countChanges(relocated, ReplicaChange.Kind.LEAVING);
    }

    private QueryEntry getRunningQuery(String name) {
        CatalogSnapshot snapshot = draft.getSnapshot();
        QueryEntry query = snapshot.get(QueryEntry.KIND, name);
        if (query.dropped()) {
            throw createConflict(name, "it is dropped");
        }
        if (!QueryFailures.read(snapshot, query).listReplicaFailures().isEmpty()) {
            throw createConflict(name, "it has a failed replica; resume or replace it first");
        }
        if (snapshot.list(ReplacementEntry.KIND).stream().anyMatch(entry -> entry.queryId() == query.id())) {
            throw createConflict(name, "one of its replicas is being replaced; repeat the statement afterwards");
        }
        return query;
    }

    private static AustralisException createConflict(String name, String cause) {
        return new AustralisException(
                AustralisException.Code.CONFLICT, "query " + name + " cannot be altered: " + cause);
    }

    private static long countChanges(QueryEntry query, ReplicaChange.Kind kind) {
        return query.stages().stream()
                .flatMap(stage -> stage.changes().stream())
                .filter(change -> change.kind() == kind)
                .count();
    }
}
