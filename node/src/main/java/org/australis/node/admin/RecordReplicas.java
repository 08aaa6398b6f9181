package org.australis.node.admin;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.placement.PlacedFragment;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;

/** Asks the replicas of a query's last stage how far their record reaches. */
final class RecordReplicas {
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
