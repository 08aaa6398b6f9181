package org.australis.dataflow.replay;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.config.ClusterConfig;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/** Selects the member of the {@link WorkerPool} that runs this node's next job. */
final class WorkerDirectory {
    /** An owner's further jobs use a worker while its first waits for round trips. One with live work gets them only for a long backlog. */
    private static final int MIN_JOBS_PER_WORKER = 3;

    private final Endpoint endpoint;
    private final Map<Long, DeployedQuery> queries;
    private final Map<String, Long> retryNanosByNode = new HashMap<>();
    private final Map<String, Long> failureExpiryNanosByNode = new HashMap<>();

    /** Null after a change of the catalog. */
    private @Nullable WorkerPool pool;

    private @Nullable CatalogSnapshot snapshot;

    /** {@code queries} is the host's live map. */
    WorkerDirectory(Endpoint endpoint, Map<Long, DeployedQuery> queries) {
        this.endpoint = endpoint;
        this.queries = queries;
    }

    void applyCatalog(CatalogSnapshot newSnapshot) {
        snapshot = newSnapshot;
        pool = null;
    }

    /** Returns the worker that occurs least often in {@code busyNodes}, first among those of this region, or null if all are suspended or busy. A worker is busy with {@code maxJobCount} jobs at the earliest. */
    @Nullable
    String findWorker(Set<String> inputRegions, Collection<String> busyNodes, int maxJobCount) {
        List<ClusterConfig.Node> workers =
                listWorkers(worker -> inputRegions.contains(worker.region()) || isInOwnRegion(worker));
        // Owners that start together begin with different workers.
        Collections.shuffle(workers, new SplittableRandom(endpoint.name().hashCode()));
        workers.sort(Comparator.comparing(this::hasLiveWork)
                .thenComparing(worker -> !isInOwnRegion(worker))
                .thenComparingInt(worker -> Collections.frequency(busyNodes, worker.name()))
                .thenComparing(worker -> !worker.name().equals(endpoint.name())));
        return findFirstAvailable(
                workers,
                busyNodes,
                worker -> hasLiveWork(worker) ? maxJobCount : Math.max(MIN_JOBS_PER_WORKER, maxJobCount));
    }

    /** Like {@link #findWorker}, in an order that is equal for all owners. Successive cells begin with successive workers. */
    @Nullable
    String findCellWorker(JobCell cell, Collection<String> busyNodes, int maxJobCount) {
        List<ClusterConfig.Node> workers = new ArrayList<>();
        for (boolean isLive : List.of(false, true)) {
            List<ClusterConfig.Node> group =
                    listWorkers(worker -> cell.regions().contains(worker.region()));
            group.removeIf(worker -> hasLiveWork(worker) != isLive);
            Collections.rotate(group, -Math.floorMod(cell.index(), Math.max(1, group.size())));
            workers.addAll(group);
        }
        return findFirstAvailable(workers, busyNodes, _ -> Math.max(MIN_JOBS_PER_WORKER, maxJobCount));
    }

    /** Returns whether more nodes have heads than the replicas of one, so that several may own jobs at the same time. */
    boolean hasSeveralOwners() {
        return getPool().headNodes().size() > 2;
    }

    /** The regions of a job's input and owner are reachable whenever it can run, so other workers are a last resort. */
    private List<ClusterConfig.Node> listWorkers(Predicate<ClusterConfig.Node> isNear) {
        List<ClusterConfig.Node> workers = new ArrayList<>(getPool().workers());
        if (workers.stream().anyMatch(isNear)) {
            workers.removeIf(isNear.negate());
        }
        return workers;
    }

    private @Nullable String findFirstAvailable(
            List<ClusterConfig.Node> workers,
            Collection<String> busyNodes,
            ToIntFunction<ClusterConfig.Node> jobLimit) {
        retryNanosByNode.values().removeIf(retryNanos -> retryNanos <= endpoint.monotonicNanos());
        failureExpiryNanosByNode.values().removeIf(expiryNanos -> expiryNanos <= endpoint.monotonicNanos());
        Predicate<ClusterConfig.Node> hasFailed = worker -> failureExpiryNanosByNode.containsKey(worker.name());
        // If most workers have failed, the cause was the network or the input.
        boolean avoidsFailed = 2 * workers.stream().filter(hasFailed).count() <= workers.size();
        return workers.stream()
                .filter(worker -> !(avoidsFailed && hasFailed.test(worker))
                        && !retryNanosByNode.containsKey(worker.name())
                        && Collections.frequency(busyNodes, worker.name()) < jobLimit.applyAsInt(worker))
                .map(ClusterConfig.Node::name)
                .findFirst()
                .orElse(null);
    }

    private boolean hasLiveWork(ClusterConfig.Node worker) {
        return getPool().liveNodes().contains(worker.name());
    }

    void recordRefusal(String node) {
        retryNanosByNode.put(
                node, endpoint.monotonicNanos() + 2 * endpoint.timeouts().retryIntervalNanos());
    }

    /** Records that {@code node} has lost a job, or has been much slower than others. */
    void recordFailure(String node) {
        recordRefusal(node);
        failureExpiryNanosByNode.put(
                node, endpoint.monotonicNanos() + 10 * endpoint.timeouts().sessionTimeoutNanos());
    }

    /**
     * Ranks the members of {@code partition} by the live work that a read would delay. One outside the half of the cluster with the fewest heads
     * has the most, and then the preferred primary, whose event loop commits the live input and the backlog.
     */
    int rankLoad(PartitionId partition, String member) {
        PartitionEntry entry = snapshot == null ? null : snapshot.find(PartitionEntry.KIND, partition.toString());
        boolean isPrimary = entry != null && entry.members().indexOf(member) == 0;
        return (getPool().lightNodes().contains(member) ? 0 : 2) + (isPrimary ? 1 : 0);
    }

    List<PartitionEntry> listPartitions() {
        return snapshot == null ? List.of() : List.copyOf(snapshot.list(PartitionEntry.KIND));
    }

    List<TableEntry.Stream> listStreams(String table) {
        TableEntry entry = snapshot == null ? null : snapshot.find(TableEntry.KIND, table);
        return entry == null ? List.of() : entry.streams();
    }

    WorkerPool getPool() {
        if (pool == null) {
            pool = WorkerPool.selectPool(endpoint.config(), listPartitions(), queries.values());
        }
        return pool;
    }

    private boolean isInOwnRegion(ClusterConfig.Node worker) {
        return worker.region().equals(endpoint.region());
    }
}
