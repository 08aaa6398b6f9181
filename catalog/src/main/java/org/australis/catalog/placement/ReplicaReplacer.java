package org.australis.catalog.placement;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.australis.catalog.Catalog;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.NodeEntry;
import org.australis.catalog.metadata.ReplacementEntry;
import org.australis.catalog.placement.NodeProbe.Health;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.transport.Endpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the fragment replicas of nodes that stay unreachable or unable to write. A region's monitor watches the nodes of its own region,
 * and those of another only when the {@link LostRegionDetector} reports it. Every monitor watches the nodes that have
 * replicas but are not in the configuration.
 */
public final class ReplicaReplacer {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaReplacer.class);
    private static final long PERIOD_NANOS = 10 * Timestamps.SECOND;
    private static final long LOST_TIMEOUT_NANOS = 60 * Timestamps.SECOND;

    private final Endpoint endpoint;
    private final Catalog catalog;
    private final NodeProbe probe;
    private final LostRegionDetector lostRegions;
    private final Function<String, CompletableFuture<List<FragmentStatus>>> statusFetcher;
    private final AbsenceTimer nodeTimer = new AbsenceTimer(LOST_TIMEOUT_NANOS);
    private final AbsenceTimer diskTimer = new AbsenceTimer(LOST_TIMEOUT_NANOS);
    private final LoadBalancer balancer = new LoadBalancer();
    private List<FragmentStatus> previousStatuses = List.of();

    /** {@code statusFetcher} returns the fragments of a node. */
    public ReplicaReplacer(
            Endpoint endpoint,
            Catalog catalog,
            Function<String, CompletableFuture<List<FragmentStatus>>> statusFetcher) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        this.probe = new NodeProbe(endpoint);
        this.lostRegions = new LostRegionDetector(endpoint, probe);
        this.statusFetcher = statusFetcher;
    }

    public void start() {
        scheduleRound();
    }

    private void scheduleRound() {
        endpoint.scheduler()
                .schedule(
                        PERIOD_NANOS,
                        () -> Futures.addCallbacks(runRound(), changed -> scheduleRound(), error -> {
                            LOG.warn("cannot replace fragment replicas: {}", error.getMessage());
                            scheduleRound();
                        }));
    }

    private CompletableFuture<Boolean> runRound() {
        if (endpoint.config().nodes().size() == 1) {
            return CompletableFuture.completedFuture(false);
        }
        return probe.isRegionMonitor().thenCompose(monitoring -> {
            if (!monitoring) {
                nodeTimer.resetAll();
                diskTimer.resetAll();
                lostRegions.resetTimers();
                return CompletableFuture.completedFuture(false);
            }
            return lostRegions
                    .findUnmonitoredNodes(this::isDraining)
                    .thenApply(this::addUnconfiguredNodes)
                    .thenCompose(this::probeNodes)
                    .thenCompose(nodes -> measureLoads(nodes).thenCompose(loads -> planChanges(nodes, loads)));
        });
    }

    private List<String> addUnconfiguredNodes(List<String> nodes) {
        Stream<String> unconfiguredNodes = PlacedFragment.listFragments(catalog.getSnapshot()).stream()
                .flatMap(fragment -> fragment.listReplicas().stream())
                .distinct()
                .filter(node -> !endpoint.config().hasNode(node));
        return Stream.concat(nodes.stream(), unconfiguredNodes).toList();
    }

    /** The replicas of a lost region or a draining node may go to any node, so all nodes are probed while there is one. */
    private CompletableFuture<ReplacementPlanner.ProbeResult> probeNodes(List<String> remoteNodes) {
        Set<String> watchedNodes = new TreeSet<>(endpoint.config().listNodeNames(endpoint.region()));
        watchedNodes.addAll(remoteNodes);
        Set<String> probedNodes = new TreeSet<>(watchedNodes);
        ReplacementPlanner.listReplacements(catalog.getSnapshot(), watchedNodes)
                .forEach(entry -> probedNodes.add(entry.newNode()));
        if (!remoteNodes.isEmpty() || watchedNodes.stream().anyMatch(this::isDraining)) {
            endpoint.config().nodes().forEach(node -> probedNodes.add(node.name()));
        }
        return probe.probeNodes(List.copyOf(probedNodes))
                .thenApply(healthByNode -> new ReplacementPlanner.ProbeResult(
                        watchedNodes,
                        List.copyOf(NodeProbe.selectNodes(healthByNode, Health.WRITABLE::equals)),
                        nodeTimer.findExpired(
                                NodeProbe.selectNodes(healthByNode, Health.UNREACHABLE::equals),
                                endpoint.monotonicNanos()),
                        diskTimer.findExpired(
                                NodeProbe.selectNodes(healthByNode, Health.UNWRITABLE::equals),
                                endpoint.monotonicNanos())));
    }

    /** A node that was removed by force counts until its replicas have been replaced. */
    private boolean isDraining(String node) {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        return switch (NodeEntry.findState(snapshot, node)) {
            case DRAINING -> true;
            case REMOVED ->
                PlacedFragment.listFragments(snapshot).stream()
                        .anyMatch(fragment -> fragment.listReplicas().contains(node));
            default -> false;
        };
    }

    /** Returns no loads while replicas are being replaced, since they would not show the outcome. */
    private CompletableFuture<Map<String, MeasuredLoad>> measureLoads(ReplacementPlanner.ProbeResult nodes) {
        Map<String, MeasuredLoad> loads = new TreeMap<>();
        boolean isSettled = ReplacementPlanner.listReplacements(catalog.getSnapshot(), nodes.watched())
                .isEmpty();
        return Futures.collectAll(endpoint.config().listNodeNames(endpoint.region()).stream()
                        .filter(node -> isSettled && nodes.reachable().contains(node))
                        .map(node -> endpoint.rpc()
                                .call(node, MeasuredLoad.MEASURE_LOAD, new AdminMethods.Ping(), NodeProbe.TIMEOUT_NANOS)
                                .handle((load, error) -> error == null && loads.put(node, load) == null))
                        .toList())
                .thenApply(_ -> loads);
    }

    private CompletableFuture<Boolean> planChanges(
            ReplacementPlanner.ProbeResult nodes, Map<String, MeasuredLoad> loads) {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        ReplacementPlanner planner = new ReplacementPlanner(endpoint.config(), snapshot, nodes);
        List<ReplacementEntry> replacements = ReplacementPlanner.listReplacements(snapshot, nodes.watched());
        return fetchStatuses(replacements.stream()
                        .flatMap(entry -> planner.listReplicas(entry).stream())
                        .distinct()
                        .toList())
                .thenCompose(statuses -> {
                    replacements.forEach(entry -> planner.advanceReplacement(entry, statuses, previousStatuses));
                    previousStatuses = statuses;
                    planner.startReplacements();
                    planner.startFailureReplacements();
                    planner.startReturns(endpoint.region());
                    balancer.balanceLoads(loads, planner::startMove);
                    Transaction transaction = planner.createTransaction();
                    if (transaction == null) {
                        return CompletableFuture.completedFuture(false);
                    }
                    LOG.info(
                            "changing fragment replicas with the lost nodes {}: {}",
                            nodes.lost(),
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
