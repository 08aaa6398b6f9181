package org.australis.node.admin;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;

/** The cost of one chain of each query, for SHOW QUERIES. It has the reports of the replicas that have answered. */
record QueryCosts(Map<FragmentId, List<FragmentStatus>> reportsByFragment) {
    static final List<String> COLUMNS = List.of("input_rows", "compute_ms", "state_bytes", "latency_ms");

    /** A node that is down or cut off delays the listing by at most this. */
    private static final long TIMEOUT_NANOS = Timestamps.SECOND;

    static CompletableFuture<QueryCosts> fetchCosts(
            Scheduler scheduler,
            CatalogSnapshot snapshot,
            Function<String, CompletableFuture<List<FragmentStatus>>> statusFetcher) {
        return Futures.collectAll(snapshot.list(QueryEntry.KIND).stream()
                        .filter(query -> !query.dropped())
                        .flatMap(query -> query.stages().stream())
                        .flatMap(stage -> stage.replicasByPartition().stream())
                        .flatMap(List::stream)
                        .distinct()
                        .map(node -> Futures.setTimeout(
                                        statusFetcher.apply(node),
                                        scheduler,
                                        TIMEOUT_NANOS,
                                        "node " + node + " is silent")
                                .exceptionally(_ -> List.of()))
                        .toList())
                .thenApply(reports -> new QueryCosts(reports.stream()
                        .flatMap(List::stream)
                        .collect(Collectors.groupingBy(
                                report -> new FragmentId(report.queryId(), report.stage(), report.partition())))));
    }

    /** Returns the values of {@link #COLUMNS}. They are empty for a dropped query, and if no replica of some fragment has answered. */
    List<String> formatCost(QueryEntry query) {
        List<List<FragmentStatus>> fragments = IntStream.range(0, query.stages().size())
                .boxed()
                .flatMap(stage -> IntStream.range(
                                0,
                                query.stages().get(stage).replicasByPartition().size())
                        .mapToObj(partition -> reportsByFragment.getOrDefault(
                                new FragmentId(query.id(), stage, partition), List.of())))
                .toList();
        if (query.dropped() || fragments.contains(List.<FragmentStatus>of())) {
            return Collections.nCopies(COLUMNS.size(), "");
        }
        return List.of(
                Long.toString(sumMaximums(fragments, report -> report.cost().inputRowCount())),
                Long.toString(sumMaximums(fragments, report -> report.cost().computeNanos()) / Timestamps.MILLISECOND),
                Long.toString(sumMaximums(fragments, FragmentStatus::stateBytes)),
                fragments.getLast().stream()
                        .flatMap(report -> Stream.ofNullable(report.cost().latencyNanos()))
                        .min(Long::compare)
                        .map(nanos -> Long.toString(nanos / Timestamps.MILLISECOND))
                        .orElse(""));
    }

    private static long sumMaximums(List<List<FragmentStatus>> fragments, ToLongFunction<FragmentStatus> figure) {
        return fragments.stream()
                .mapToLong(replicas -> replicas.stream().mapToLong(figure).max().orElseThrow())
                .sum();
    }
}
