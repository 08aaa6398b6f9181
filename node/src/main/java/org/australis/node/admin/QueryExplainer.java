package org.australis.node.admin;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.placement.QueryPlacer;
import org.australis.catalog.placement.ScanStreams;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.explain.PlanDescriber;

/** The text of EXPLAIN: the plan with its streams, nodes and deadlines. */
final class QueryExplainer {
    private QueryExplainer() {}

    static List<String> describeQuery(QueryEntry query, CatalogSnapshot snapshot) {
        List<String> lines = new ArrayList<>();
        lines.add("query " + query.name() + ": start: " + Timestamps.format(query.start())
                + (query.dropped() ? "; dropped" : ""));
        lines.addAll(describePlacement(
                query.plan(),
                new QueryPlacer.Assignment(query.scans(), query.stages()),
                query.maxDelayNanos(),
                snapshot));
        return lines;
    }

    static List<String> describePlacement(
            QueryPlan plan, QueryPlacer.Assignment assignment, long maxDelayNanos, CatalogSnapshot snapshot) {
        List<String> lines = new ArrayList<>();
        lines.add("max_delay: " + Durations.formatDuration(maxDelayNanos) + "; stages: "
                + plan.stages().size());
        for (int index = 0; index < plan.scans().size(); index++) {
            ScanStreams input = ScanStreams.resolve(plan.scans().get(index), snapshot);
            String streams = "  reads " + input.readStreamCount() + " of " + input.totalStreamCount() + " streams ("
                    + (input.totalStreamCount() - input.readStreamCount()) + " pruned)"
                    + (input.regions().isEmpty() ? "" : " in " + String.join(", ", input.regions()));
            appendStep(
                    lines,
                    PlanDescriber.describeScan(plan, index),
                    // Earlier releases stored a separate deadline for the scans of a head.
                    assignment.stages().stream()
                            .mapToLong(QueryEntry.StageAssignment::deadlineNanos)
                            .min()
                            .orElseThrow(),
                    List.of(streams));
        }
        for (int index = 0; index < plan.stages().size(); index++) {
            QueryEntry.StageAssignment stage = assignment.stages().get(index);
            List<List<String>> partitions = stage.replicasByPartition();
            List<String> nodeLines = IntStream.range(0, partitions.size())
                    .mapToObj(partition ->
                            (partitions.size() == 1 ? "  nodes: " : "  nodes of partition " + (partition + 1) + ": ")
                                    + String.join(", ", partitions.get(partition)))
                    .toList();
            appendStep(lines, PlanDescriber.describeStage(plan, index), stage.deadlineNanos(), nodeLines);
        }
        return lines;
    }

    private static void appendStep(
            List<String> lines, List<String> description, long deadlineNanos, List<String> details) {
        lines.add(description.getFirst());
        lines.add("  budget: waits for input up to an age of " + Durations.formatDuration(deadlineNanos));
        lines.addAll(details);
        lines.addAll(description.subList(1, description.size()));
    }
}
