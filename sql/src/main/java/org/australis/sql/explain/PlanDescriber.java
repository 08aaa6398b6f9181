package org.australis.sql.explain;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;
import org.australis.engine.ScanSelections;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.Forks;
import org.australis.engine.plan.Monotonicity;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;

/** Describes a plan for EXPLAIN. Scans and stages are numbered from 1. */
public final class PlanDescriber {
    private static final String INDENT = "  ";

    private static final String FORK_LINE = INDENT
            + "fork: all paths from %s run in this stage, whatever the placement; parallelism applies only to a key that they share";

    private PlanDescriber() {}

    /** Returns the lines of every scan and stage, in data-flow order. */
    public static List<String> describePlan(QueryPlan plan) {
        List<String> lines = new ArrayList<>();
        for (int index = 0; index < plan.scans().size(); index++) {
            lines.addAll(describeScan(plan, index));
        }
        for (int index = 0; index < plan.stages().size(); index++) {
            lines.addAll(describeStage(plan, index));
        }
        return lines;
    }

    /** Returns a heading, then one indented line per operator. */
    public static List<String> describeScan(QueryPlan plan, int index) {
        QueryPlan.Scan scan = plan.scans().get(index);
        Schema table = scan.findTableSchema();
        Expression predicate = scan.streamPredicate();
        String streams = predicate == null
                ? "all streams"
                : "streams where " + ExpressionFormatter.formatExpression(predicate, table);
        String selection = SelectionFormatter.formatSelection(ScanSelections.deriveSelection(scan), table);
        return describeStep(
                "scan " + (index + 1) + ": " + streams,
                scan,
                List.of("table " + scan.table() + "; selection: " + selection));
    }

    /** Returns a heading, then one indented line per operator. */
    public static List<String> describeStage(QueryPlan plan, int index) {
        QueryPlan.Stage stage = plan.stages().get(index);
        List<String> producers = stage.inputs().stream()
                .map(input -> (input.scan() ? "scan " : "stage ") + (input.index() + 1))
                .toList();
        List<String> lines =
                describeStep("stage " + (index + 1) + ": partitions: " + stage.partitionCount(), stage, producers);
        if (!Monotonicity.isMonotonic(plan)) {
            lines.addAll(
                    1,
                    streamForkedPorts(stage.root())
                            .distinct()
                            .map(port -> FORK_LINE.formatted(producers.get(port)))
                            .toList());
        }
        return lines;
    }

    /** Returns the ports with several paths to a rejoin at or below {@code node}. */
    private static Stream<Integer> streamForkedPorts(PlanNode node) {
        return Forks.isRejoin(node, true)
                ? Forks.countPaths(node).entrySet().stream()
                        .filter(entry -> entry.getValue() > 1)
                        .map(Map.Entry::getKey)
                : node.inputs().stream().flatMap(PlanDescriber::streamForkedPorts);
    }

    private static List<String> describeStep(String heading, QueryPlan.Step step, List<String> producers) {
        String lookback = step.lookback() == Timestamps.END ? "unbounded" : Durations.formatDuration(step.lookback());
        String outputKeys = OperatorFormatter.formatColumns(step.root().schema(), step.outputKeys());
        List<String> lines = new ArrayList<>();
        lines.add(heading + "; lookback: " + lookback + (outputKeys.isEmpty() ? "" : "; output keys: " + outputKeys));
        appendOperators(step.root(), INDENT, producers, lines);
        return lines;
    }

    private static void appendOperators(PlanNode node, String indent, List<String> producers, List<String> lines) {
        if (node instanceof PlanNode.Input input) {
            lines.add(indent + "Input " + producers.get(input.port()));
            return;
        }
        lines.add(indent + OperatorFormatter.formatOperator(node));
        node.inputs().forEach(input -> appendOperators(input, indent + INDENT, producers, lines));
    }
}
