package org.australis.sql.time;

import java.math.BigDecimal;
import java.util.List;
import java.util.function.Function;
import org.australis.core.schema.AlertTiming;
import org.australis.core.schema.KeyTolerance;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.logical.Lists;

/** Derives a query's {@link AlertTiming} from its stored plans and its key. See journal/alert-lifecycle.md. */
public final class AlertTimingAnalysis {
    /**
     * How long a table row can take to reach the result time of a row that contains or aggregates it.
     *
     * @param boundedNanos the longest time, apart from that in open sessions
     * @param sessionDepth the largest number of session operators through which it passes
     */
    public record Delay(long boundedNanos, int sessionDepth) {
        private static final Delay ZERO = new Delay(0, 0);

        private Delay computeMaximum(Delay other) {
            return new Delay(Math.max(boundedNanos, other.boundedNanos), Math.max(sessionDepth, other.sessionDepth));
        }
    }

    private record StepOutput(RowTimes times, Delay maxDelay) {}

    private AlertTimingAnalysis() {}

    /**
     * A key column whose offset from the result time is bounded limits both durations. Without one, an id can recur at any time,
     * and an alert is withdrawn once its input has passed through all operators.
     *
     * @param plans those of all versions of the query, since an alert can have rows in several
     */
    public static AlertTiming deriveTiming(
            List<QueryPlan> plans,
            List<Integer> keyColumns,
            List<KeyTolerance> tolerances,
            Function<String, TableDefinition> tablesByName) {
        List<StepOutput> outputs =
                Lists.map(plans, plan -> analyzeStep(plan, plan.stages().getLast(), tablesByName));
        long idRetention = keyColumns.stream()
                .filter(column ->
                        outputs.stream().allMatch(output -> output.times().isBounded(column)))
                .mapToLong(column ->
                        Timestamps.add(computeOffsetRange(outputs, column), findTolerance(tolerances, column)))
                .reduce(Timestamps.END, Math::min);
        Delay maxDelay = outputs.stream().map(StepOutput::maxDelay).reduce(Delay.ZERO, Delay::computeMaximum);
        return new AlertTiming(
                idRetention != Timestamps.END || maxDelay.sessionDepth() > 0 ? idRetention : maxDelay.boundedNanos(),
                idRetention);
    }

    public static Delay deriveDelay(QueryPlan plan, Function<String, TableDefinition> tablesByName) {
        return analyzeStep(plan, plan.stages().getLast(), tablesByName).maxDelay();
    }

    /** Returns whether {@code node} or an operator below it assigns sessions. */
    public static boolean hasSessions(PlanNode node) {
        return node instanceof PlanNode.SessionAssign
                || node.inputs().stream().anyMatch(AlertTimingAnalysis::hasSessions);
    }

    /** Returns the times of a record that {@code plans} have produced: those of its columns, and then the result time. */
    public static RowTimes deriveRecordTimes(List<QueryPlan> plans, Function<String, TableDefinition> tablesByName) {
        return RowTimes.mergeAlternatives(Lists.map(
                        plans,
                        plan -> analyzeStep(plan, plan.stages().getLast(), tablesByName)
                                .times()))
                .appendResultTime();
    }

    private static StepOutput analyzeStep(
            QueryPlan plan, QueryPlan.Step step, Function<String, TableDefinition> tablesByName) {
        List<StepOutput> inputs = switch (step) {
            case QueryPlan.Scan scan ->
                List.of(new StepOutput(RowTimes.forTable(tablesByName.apply(scan.table())), Delay.ZERO));
            case QueryPlan.Stage stage ->
                Lists.map(
                        stage.inputs(),
                        input -> analyzeStep(
                                plan, (input.scan() ? plan.scans() : plan.stages()).get(input.index()), tablesByName));
        };
        TimeAnalysis analysis = new TimeAnalysis((port, predicate) -> predicate
                                instanceof Expression.ColumnReference key
                        && step instanceof QueryPlan.Stage stage
                        && stage.inputs().get(port).scan()
                ? analyzeFilteredScan(plan.scans().get(stage.inputs().get(port).index()), key.index(), tablesByName)
                : inputs.get(port).times());
        return new StepOutput(analysis.getTimes(step.root()), computeMaxDelay(step.root(), analysis, inputs));
    }

    /**
     * Returns the times of the rows of {@code scan} in which {@code column} is true. Panes that several aggregates share have the filter of each as a
     * key, and its arguments are NULL only where that key is not true.
     */
    private static RowTimes analyzeFilteredScan(
            QueryPlan.Scan scan, int column, Function<String, TableDefinition> tablesByName) {
        PlanNode root = scan.root();
        if (root instanceof PlanNode.WindowAggregate panes
                && panes.input() instanceof PlanNode.Calc calc
                && column >= 1
                && column <= panes.keys().size()) {
            Expression filter = calc.projections().get(panes.keys().get(column - 1));
            List<Expression> operands = Lists.map(
                    calc.projections(),
                    operand -> operand instanceof Expression.Call call
                                    && call.function() == ScalarFunction.CASE
                                    && call.arguments().getFirst().equals(filter)
                            ? call.arguments().get(1)
                            : operand);
            root = new PlanNode.WindowAggregate(
                    new PlanNode.Calc(calc.input(), calc.predicate(), operands, calc.schema()),
                    panes.phase(),
                    panes.timeColumn(),
                    panes.slide(),
                    panes.size(),
                    panes.delay(),
                    panes.keys(),
                    panes.calls());
        }
        return new TimeAnalysis(_ -> RowTimes.forTable(tablesByName.apply(scan.table()))).getTimes(root);
    }

    private static Delay computeMaxDelay(PlanNode node, TimeAnalysis analysis, List<StepOutput> inputs) {
        if (node instanceof PlanNode.Input input) {
            return inputs.get(input.port()).maxDelay();
        }
        Delay inputDelay = node.inputs().stream()
                .map(input -> computeMaxDelay(input, analysis, inputs))
                .reduce(Delay.ZERO, Delay::computeMaximum);
        long nodeDelay = node instanceof PlanNode.SessionAssign session
                ? analysis.computeOffsetRange(session.input(), session.time())
                : analysis.computeMaxDelay(node);
        return new Delay(
                Timestamps.add(inputDelay.boundedNanos(), nodeDelay),
                inputDelay.sessionDepth() + (node instanceof PlanNode.SessionAssign ? 1 : 0));
    }

    private static long computeOffsetRange(List<StepOutput> outputs, int column) {
        return outputs.stream()
                        .mapToLong(output -> output.times().getMaxOffset(column))
                        .max()
                        .orElseThrow()
                - outputs.stream()
                        .mapToLong(output -> output.times().getMinOffset(column))
                        .min()
                        .orElseThrow();
    }

    private static long findTolerance(List<KeyTolerance> tolerances, int column) {
        return tolerances.stream()
                .filter(tolerance -> tolerance.columns().contains(column))
                .mapToLong(tolerance -> tolerance
                        .limit()
                        .min(BigDecimal.valueOf(Timestamps.END))
                        .longValue())
                .reduce(0, Math::max);
    }
}
