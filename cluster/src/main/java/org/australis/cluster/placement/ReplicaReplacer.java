package org.australis.cluster.placement;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.australis.cluster.catalog.Catalog;
import org.australis.cluster.catalog.CatalogSnapshot;
import org.australis.cluster.catalog.Transaction;
import org.australis.cluster.metadata.ReplacementEntry;
import org.australis.core.time.Timestamps;
import org.australis.protocol.Endpoint;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.protocol.admin.Futures;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the fragment replicas of nodes that stay unreachable. A region's monitor watches only the nodes of its own
 * region, so a region that is merely cut off keeps its replicas.
 */
public final class ReplicaReplacer {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaReplacer.class);
    private static final long PERIOD_NANOS = 10 * Timestamps.SECOND;
    private static final long LOST_TIMEOUT_NANOS = 60 * Timestamps.SECOND;

    private final Endpoint endpoint;
    private final Catalog catalog;
    private final NodeProbe probe;
    private final List<String> regionNodes;
    private final Function<String, CompletableFuture<List<FragmentStatus>>> statusFetcher;
    private final Map<String, Long> unreachableSinceByNode = new TreeMap<>();
    private List<FragmentStatus> previousStatuses = List.of();

    /** {@code statusFetcher} returns the fragments of a node. */
    public ReplicaReplacer(
            Endpoint endpoint,
            Catalog catalog,
            Function<String, CompletableFuture<List<FragmentStatus>>> statusFetcher) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        this.probe = new NodeProbe(endpoint);
        this.regionNodes = endpoint.config().listNodeNames(endpoint.region());
        this.statusFetcher = statusFetcher;
    }

    public void start() {
        if (probe.isMonitorCandidate() && regionNodes.size() > 1) {
            scheduleRound();
        }
    }

    private void scheduleRound() {
        endpoint.scheduler()
                .schedule(
                        PERIOD_NANOS,
                        () -> Futures.addCallbacks(runRound(), changed -> scheduleRound(), error -> {
                            LOG.warn(
                                    "cannot replace the replicas of {}: {}",
                                    unreachableSinceByNode.keySet(),
                                    error.getMessage());
                            scheduleRound();
                        }));
    }

    private CompletableFuture<Boolean> runRound() {
        return probe.isRegionMonitor().thenCompose(monitoring -> {
            if (!monitoring) {
                unreachableSinceByNode.clear();
                return CompletableFuture.completedFuture(false);
            }
            return probe.findUnreachableNodes(regionNodes).thenCompose(this::planChanges);
        });
    }

    private CompletableFuture<Boolean> planChanges(Set<String> unreachableNodes) {
        long nowNanos = endpoint.monotonicNanos();
        unreachableSinceByNode.keySet().retainAll(unreachableNodes);
        Set<String> lostNodes = new TreeSet<>();
        for (String node : unreachableNodes) {
            if (nowNanos - unreachableSinceByNode.computeIfAbsent(node, absent -> nowNanos) >= LOST_TIMEOUT_NANOS) {
                lostNodes.add(node);
            }
        }
        CatalogSnapshot snapshot = catalog.getSnapshot();
        ReplacementPlanner planner = new ReplacementPlanner(snapshot, regionNodes, unreachableNodes, lostNodes);
        List<ReplacementEntry> replacements = planner.listReplacements();
        return fetchStatuses(replacements.stream()
                        .flatMap(entry -> planner.listReplicas(entry).stream())
                        .distinct()
                        .toList())
                .thenCompose(statuses -> {
                    replacements.forEach(entry -> planner.advanceReplacement(entry, statuses, previousStatuses));
                    previousStatuses = statuses;
                    if (!lostNodes.isEmpty()) {
                        planner.startReplacements(new NodeLoads(endpoint.config(), snapshot));
                    }
                    Transaction transaction = planner.createTransaction();
                    if (transaction == null) {
                        return CompletableFuture.completedFuture(false);
                    }
                    LOG.info(
                            "changing fragment replicas because {} are unreachable: {}",
                            unreachableNodes,
                            transaction.expectedVersions().keySet());
                    return catalog.submit(transaction);
                });
    }

    private CompletableFuture<List<FragmentStatus>> fetchStatuses(List<String> nodes) {
        return Futures.collectAll(nodes.stream()
                        .map(node -> statusFetcher.apply(node).exceptionally(error -> List.of()))
                        .toList())
                .thenApply(statusesByNode ->
                        statusesByNode.stream().flatMap(List::stream).toList());
    }
}
