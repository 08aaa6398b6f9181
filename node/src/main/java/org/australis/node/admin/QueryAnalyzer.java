package org.australis.node.admin;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.protocol.admin.AdminMethods.StatementResult;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;

/** Answers EXPLAIN ANALYZE with the cost of each replica of a query. */
record QueryAnalyzer(Function<String, CompletableFuture<List<FragmentStatus>>> statusFetcher) {
    private static final List<String> COLUMNS = List.of(
            "stage",
            "partition",
            "node",
            "state",
            "input_rows",
            "compute_ms",
            "state_bytes",
            "latency_ms",
            "query_cores",
            "priority",
            "state_file_bytes");

    CompletableFuture<StatementResult> analyzeQuery(QueryEntry query) {
        Map<String, CompletableFuture<List<FragmentStatus>>> reportsByNode = new HashMap<>();
        List<CompletableFuture<List<String>>> rows = new ArrayList<>();
        for (int stage = 0; stage < query.stages().size(); stage++) {
            for (int partition = 0;
                    partition < query.stages().get(stage).replicasByPartition().size();
                    partition++) {
                FragmentId id = new FragmentId(query.id(), stage, partition);
                for (String node : query.listReplicas(stage, partition)) {
                    rows.add(reportsByNode
                            .computeIfAbsent(node, statusFetcher)
                            .exceptionally(_ -> List.of())
                            .thenApply(report -> describeReplica(id, node, report)));
                }
            }
        }
        return Futures.collectAll(rows).thenApply(lines -> new StatementResult("", COLUMNS, lines));
    }

    private static List<String> describeReplica(FragmentId id, String node, List<FragmentStatus> report) {
        Stream<Object> figures = report.stream()
                .filter(status -> id.equals(new FragmentId(status.queryId(), status.stage(), status.partition())))
                .findFirst()
                .map(status -> Stream.<Object>of(
                        status.state().name().toLowerCase(Locale.ROOT),
                        status.cost().inputRowCount(),
                        status.cost().computeNanos() / Timestamps.MILLISECOND,
                        status.stateBytes(),
                        Optional.ofNullable(status.cost().latencyNanos())
                                .map(nanos -> Long.toString(nanos / Timestamps.MILLISECOND))
                                .orElse(""),
                        status.cost().queryCores(),
                        status.cost().deprioritized() ? "low" : "normal",
                        status.fileBytes()))
                .orElseGet(() -> Stream.of("unknown", "", "", "", "", "", "", ""));
        return Stream.concat(Stream.of(id.stage() + 1, id.partition() + 1, node), figures)
                .map(String::valueOf)
                .toList();
    }
}
