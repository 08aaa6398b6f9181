package org.australis.catalog.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.DisplacementEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryFailures;
import org.australis.catalog.metadata.ReplacementEntry;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.Placement;
import org.jspecify.annotations.Nullable;

/**
 * The next moves towards the placement that the queries of one fragment would get if they were created again, in their order. That
 * target does not depend on their present nodes, so repeated rounds reach it.
 */
public final class RegroupPlanner {
    /** Each move copies state and output to the new node. */
    private static final int MAX_MOVES_PER_NODE = 32;

    /** A stored deadline may exceed that of the new nodes by this part of {@code max_delay}, since measured round trips vary. */
    private static final int DEADLINE_TOLERANCE_DIVISOR = 100;

    private final ClusterConfig config;
    private final CatalogSnapshot snapshot;
    private final ReplacementPlanner replacements;
    private final Set<String> unreachableNodes;
    private final Map<String, Integer> moveCountsByNode = new HashMap<>();
    private final List<String> pendingQueries = new ArrayList<>();

    /** Plans one round. It may run outside the event loop. */
    public RegroupPlanner(ClusterConfig config, CatalogSnapshot snapshot, Set<String> unreachableNodes) {
        this.config = config;
        this.snapshot = snapshot;
        this.unreachableNodes = unreachableNodes;
        replacements = new ReplacementPlanner(
                config, snapshot, new ReplacementPlanner.ProbeResult(Set.of(), List.of(), Set.of(), Set.of()));
        snapshot.list(ReplacementEntry.KIND).forEach(entry -> moveCountsByNode.merge(entry.newNode(), 1, Integer::sum));
        List<QueryEntry> queries = snapshot.list(QueryEntry.KIND);
        QueryPlacer placer = new QueryPlacer(
                config,
                snapshot.retainEntries(
                        QueryEntry.KIND,
                        queries.stream()
                                .filter(query -> !canMove(query))
                                .map(QueryEntry::name)
                                .toList()),
                unreachableNodes);
        queries.stream()
                .filter(this::canMove)
                .sorted(Comparator.comparingLong(QueryEntry::id))
                .forEach(query -> planMove(query, placer));
    }

    /** Returns the queries that are not on their target nodes. */
    public List<String> listPendingQueries() {
        return pendingQueries;
    }

    /** Returns the moves to start, or null if there are none. */
    public @Nullable Transaction createTransaction() {
        return replacements.createTransaction();
    }

    private boolean canMove(QueryEntry query) {
        return query.stages().size() == 1
                && !query.dropped()
                && !query.isRepair()
                && query.span().to() == Timestamps.END
                && QueryFailures.read(snapshot, query).listReplicaFailures().isEmpty();
    }

    private void planMove(QueryEntry query, QueryPlacer placer) {
        ReplacementEntry replacement =
                snapshot.find(ReplacementEntry.KIND, ReplacementEntry.formatName(query.id(), 0, 0));
        List<String> replicas = query.listOutputNodes().stream()
                .filter(node -> replacement == null || !node.equals(replacement.newNode()))
                .toList();
        List<String> targets = findTargets(query, replicas, placer);
        Optional<String> newNode = targets.stream()
                .filter(node -> !replicas.contains(node) && !unreachableNodes.contains(node))
                .findFirst();
        if (replacement != null || newNode.isPresent()) {
            pendingQueries.add(query.name());
        }
        if (replacement == null
                && newNode.isPresent()
                && moveCountsByNode.merge(newNode.get(), 1, Integer::sum) <= MAX_MOVES_PER_NODE) {
            // Two replicas should not share a region even between two moves.
            String oldNode = new Candidates<>(replicas)
                    .preferMatching(node -> !targets.contains(node))
                    .preferMatching(node -> config.findRegion(node).equals(config.findRegion(newNode.get())))
                    .getFirst();
            replacements.startPermanentMove(query, oldNode, newNode.get());
        }
    }

    /** Returns {@code replicas} if other nodes could not meet the stored deadline. */
    private List<String> findTargets(QueryEntry query, List<String> replicas, QueryPlacer placer) {
        Map<String, String> options = query.settings().declaredOptions();
        List<String> regions = options != null && !options.containsKey("regions")
                ? List.of()
                : replicas.stream().map(node -> findHomeRegion(query, node)).toList();
        try {
            QueryEntry.StageAssignment stage = placer.placeQuery(
                            query.plan(),
                            new PlacementOptions(query.maxDelayNanos(), replicas.size(), regions, Placement.FUSED),
                            query.plan().scans().stream()
                                    .map(scan -> ScanStreams.resolve(scan, snapshot))
                                    .toList())
                    .stages()
                    .getFirst();
            long minDeadlineNanos =
                    query.stages().getFirst().deadlineNanos() - query.maxDelayNanos() / DEADLINE_TOLERANCE_DIVISOR;
            return stage.deadlineNanos() >= minDeadlineNanos
                    ? stage.replicasByPartition().getFirst()
                    : replicas;
        } catch (AustralisException _) {
            // The bound cannot be met, or a region has been removed.
            return replicas;
        }
    }

    private String findHomeRegion(QueryEntry query, String node) {
        DisplacementEntry displacement = snapshot.find(
                DisplacementEntry.KIND,
                DisplacementEntry.formatName(ReplacementEntry.formatName(query.id(), 0, 0), node));
        return displacement == null ? config.findRegion(node) : displacement.homeRegion();
    }
}
