package org.australis.node.admin;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.ReferenceSwitch;
import org.australis.catalog.metadata.ReferenceTableEntry;
import org.australis.catalog.metadata.RestoreHoldEntry;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the rows of a reference table under its readers. One fence gives a boundary that no stable output has passed, and the
 * transaction that resolves it adds a {@link ReferenceSwitch} to each reader. So the rows that a query joins depend only on the result
 * time, and no version is replaced. See journal/reference-reload.md.
 */
record ReferenceReloader(
        Endpoint endpoint,
        ReplicatedCatalog catalog,
        Function<String, CompletableFuture<List<FragmentStatus>>> statusFetcher,
        CatalogDraft draft) {
    /** Returns the end of the statement's message. {@code requestedBoundary} is null if the fence chooses it. */
    CompletableFuture<String> replaceRows(String table, byte[] encodedRows, @Nullable Long requestedBoundary) {
        // A recomputation repeats output that precedes every fence.
        List<QueryEntry> readers = listReaders(table).stream()
                .filter(query -> query.holdsInput() && (!query.isRepair() || query.continuesFailedVersion()))
                .toList();
        readers.forEach(query -> requireFencedJoins(query, table));
        if (requestedBoundary == null
                && !readers.isEmpty()
                && draft.getSnapshot().find(RestoreHoldEntry.KIND, RestoreHoldEntry.NAME) != null) {
            throw new AustralisException(
                    AustralisException.Code.CONFLICT,
                    "the cluster has been restored, so subscribers may have stable rows of query "
                            + readers.getFirst().resolveQueryName()
                            + " beyond its restored input; to repeat a load, give the boundary that its reply named;"
                            + " otherwise run 'australis nodes release', and let the sources continue first");
        }
        Map<String, CompletableFuture<List<FragmentStatus>>> statusesByNode = new HashMap<>();
        return Futures.collectAll(readers.stream()
                        .map(query -> QueryNodes.fetchFragments(
                                query, node -> statusesByNode.computeIfAbsent(node, statusFetcher)))
                        .toList())
                .thenCompose(nodes -> endpoint.scheduler().offload(() -> putGeneration(table, encodedRows, nodes)))
                .thenCompose(generation -> QueryFence.editAtFence(endpoint, catalog, draft, readers, fence -> {
                    String message = switchReaders(table, generation, readers, fence, requestedBoundary);
                    deleteUnusedGenerations(table, Map.of());
                    return message;
                }));
    }

    private List<QueryEntry> listReaders(String table) {
        return draft.getSnapshot().list(QueryEntry.KIND).stream()
                .filter(query -> query.plan().referenceTables().contains(table))
                .toList();
    }

    /**
     * A later stage does not stop at a fence, and takes the head's word that its tentative output is final. So it could join the earlier
     * rows beyond the boundary.
     */
    private static void requireFencedJoins(QueryEntry query, String table) {
        List<QueryPlan.Stage> stages = query.plan().stages();
        if (stages.size() > 1 && stages.stream().anyMatch(stage -> joinsTable(stage.root(), table))) {
            throw new AustralisException(
                    AustralisException.Code.CONFLICT,
                    "query " + query.resolveQueryName() + " has several stages, and joins '" + table
                            + "' after a stateful operator; to reload the table,"
                            + " replace the query by one that joins it first, or that has the default placement and parallelism");
        }
    }

    private static boolean joinsTable(PlanNode node, String table) {
        return (node instanceof PlanNode.ReferenceJoin join && join.table().equals(table))
                || node.inputs().stream().anyMatch(input -> joinsTable(input, table));
    }

    /** Returns the new generation. It precedes the fence, which delays stable output. */
    private long putGeneration(String table, byte[] encodedRows, List<QueryNodes> nodes) {
        deleteUnusedGenerations(
                table,
                nodes.stream().collect(Collectors.toMap(node -> node.query().id(), QueryNodes::findMinCheckpointTime)));
        ReferenceTableEntry previous = draft.getSnapshot().get(ReferenceTableEntry.KIND, table);
        draft.putEntry(
                ReferenceTableEntry.KIND,
                table,
                new ReferenceTableEntry(table, encodedRows, previous.generation() + 1));
        // The check of the catalog's size applies to a new entry, so this one comes last.
        draft.putEntry(
                ReferenceTableEntry.KIND,
                ReferenceTableEntry.formatEarlierName(table, previous.generation()),
                previous);
        return previous.generation() + 1;
    }

    /** A reader without a stream has no output, and takes the rows for all times. One whose streams are closed has ended without them. */
    private String switchReaders(
            String table,
            long generation,
            List<QueryEntry> readers,
            QueryFence fence,
            @Nullable Long requestedBoundary) {
        CatalogSnapshot snapshot = draft.getSnapshot();
        List<QueryEntry> limitedReaders = new ArrayList<>();
        long boundary = Objects.requireNonNullElse(requestedBoundary, Timestamps.BEGINNING);
        for (QueryEntry query : readers) {
            if (QueryFence.hasEmptyScan(snapshot, query)) {
                draft.putEntry(
                        QueryEntry.KIND,
                        query.name(),
                        query.addReferenceSwitch(table, new ReferenceSwitch(Timestamps.BEGINNING, generation)));
                continue;
            }
            OptionalLong limit = fence.findOutputLimit(snapshot, query);
            if (limit.isEmpty()) {
                continue;
            }
            limitedReaders.add(query);
            if (requestedBoundary == null) {
                boundary = Math.max(boundary, Math.min(query.span().to(), fence.computeBoundary(snapshot, query)));
            } else if (boundary < Math.min(query.span().to(), limit.getAsLong())) {
                throw new AustralisException(
                        AustralisException.Code.CONFLICT,
                        "the rows of '" + table + "' cannot be replaced at " + Timestamps.format(boundary)
                                + ", since query " + query.resolveQueryName() + " may have stable output up to "
                                + Timestamps.format(limit.getAsLong()));
            }
        }
        for (QueryEntry query : limitedReaders) {
            if (boundary < query.span().to()) {
                draft.putEntry(
                        QueryEntry.KIND,
                        query.name(),
                        query.addReferenceSwitch(table, new ReferenceSwitch(boundary, generation)));
            }
        }
        return limitedReaders.isEmpty() ? "" : " at " + Timestamps.format(boundary);
    }

    /** Deletes the earlier rows that no restart from a checkpoint, and no recomputation from the retained input, can join. */
    private void deleteUnusedGenerations(String table, Map<Long, Long> checkpointTimesById) {
        CatalogSnapshot snapshot = draft.getSnapshot();
        Set<Long> unused = new TreeSet<>(ReferenceTableEntry.listEarlierGenerations(snapshot, table));
        for (QueryEntry query : listReaders(table)) {
            long neededFrom = InputTimes.findTrimLimit(snapshot, query.plan());
            // Only the table's retention keeps what a query with an owner reads.
            if (query.holdsInput() && query.settings().owner() == null) {
                long lookback = VersionPlanner.hasUnboundedLookback(query.plan())
                        ? query.plan().scans().stream()
                                .mapToLong(QueryPlan.Scan::lookback)
                                .max()
                                .orElse(0)
                        : VersionPlanner.computeLookback(query.plan());
                neededFrom = Math.min(
                        neededFrom,
                        Timestamps.subtract(
                                checkpointTimesById.getOrDefault(query.id(), Timestamps.BEGINNING), lookback));
            }
            List<ReferenceSwitch> switches = query.listReferenceSwitches(table);
            for (int index = 0; index < switches.size(); index++) {
                long to = index + 1 < switches.size() ? switches.get(index + 1).from() : Timestamps.END;
                if (Math.min(to, query.span().to()) > neededFrom) {
                    unused.remove(switches.get(index).generation());
                }
            }
        }
        unused.forEach(generation ->
                draft.deleteEntry(ReferenceTableEntry.KIND, ReferenceTableEntry.formatEarlierName(table, generation)));
    }
}
