package org.australis.node.admin;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.placement.PlacedFragment;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.transport.Endpoint;

/** Asks the replicas of a query's last stage how far their record reaches. */
final class RecordReplicas {
    private static final long SYNC_POLL_NANOS = 100 * Timestamps.MILLISECOND;
    private static final long SYNC_TIMEOUT_NANOS = 3 * Timestamps.SECOND;

    private RecordReplicas() {}

    /** Returns the statuses of the replicas that answer. {@code statusFetcher} returns the fragments of a node. */
    static CompletableFuture<List<FragmentStatus>> fetchStatuses(
            QueryEntry version, Function<String, CompletableFuture<List<FragmentStatus>>> statusFetcher) {
        PlacedFragment output = new PlacedFragment(version, version.stages().size() - 1, 0);
        return Futures.collectAll(output.listReplicas().stream()
                        .map(node -> statusFetcher.apply(node).exceptionally(_ -> List.of()))
                        .toList())
                .thenApply(statuses -> statuses.stream()
                        .flatMap(List::stream)
                        .filter(output::matchesStatus)
                        .toList());
    }

    /** As {@link #fetchStatuses}, but waits up to a timeout for the sync that follows the failure of {@code version}. */
    static CompletableFuture<List<FragmentStatus>> fetchStatusesAfterSync(
            Endpoint endpoint,
            QueryEntry version,
            Function<String, CompletableFuture<List<FragmentStatus>>> statusFetcher) {
        return pollUntilSynced(
                endpoint, () -> fetchStatuses(version, statusFetcher), endpoint.monotonicNanos() + SYNC_TIMEOUT_NANOS);
    }

    private static CompletableFuture<List<FragmentStatus>> pollUntilSynced(
            Endpoint endpoint, Supplier<CompletableFuture<List<FragmentStatus>>> outputFetcher, long deadlineNanos) {
        return outputFetcher.get().thenCompose(outputs -> {
            if (endpoint.monotonicNanos() >= deadlineNanos
                    || outputs.stream().allMatch(output -> output.checkpointTime() >= output.stableFrontier())) {
                return CompletableFuture.completedFuture(outputs);
            }
            CompletableFuture<Boolean> delay = new CompletableFuture<>();
            endpoint.scheduler().schedule(SYNC_POLL_NANOS, () -> delay.complete(true));
            return delay.thenCompose(_ -> pollUntilSynced(endpoint, outputFetcher, deadlineNanos));
        });
    }

    /**
     * Throws CONFLICT if every replica has lost stable rows that it had delivered, and has failed before it could compute them again.
     * Other SQL must not replace them, so it would begin after a gap.
     */
    static void requireDeliveredOutput(QueryEntry version, List<FragmentStatus> outputs, long recordEnd) {
        long frontier = outputs.stream()
                .mapToLong(FragmentStatus::stableFrontier)
                .reduce(version.computeRecordStart(), Math::max);
        if (frontier < recordEnd
                && outputs.stream().filter(FragmentStatus::hasStopped).count()
                        == version.listOutputNodes().size()) {
            throw new AustralisException(
                    AustralisException.Code.CONFLICT,
                    "query " + version.name() + " has delivered stable rows up to " + Timestamps.format(recordEnd)
                            + ", but failed at " + Timestamps.format(frontier)
                            + " when it computed them again; resume the query with more memory first, or give a start to accept the gap");
        }
    }

    /** Throws CONFLICT if none of {@code outputs} is durable up to {@code recordEnd}, so that {@code version} still needs its input. */
    static void requireNoPendingOutput(QueryEntry version, List<FragmentStatus> outputs, long recordEnd) {
        long end = Math.min(recordEnd, version.span().to());
        long frontier = outputs.stream()
                .mapToLong(FragmentStatus::checkpointTime)
                .reduce(version.computeRecordStart(), Math::max);
        if (frontier < end) {
            throw new AustralisException(
                    AustralisException.Code.CONFLICT,
                    "no replica that answers has the record of query " + version.name() + " up to its failure at "
                            + Timestamps.format(end) + "; repeat the statement once the nodes "
                            + version.listOutputNodes()
                            + " have caught up, resume the query, or give a start to accept a possible gap");
        }
    }
}
