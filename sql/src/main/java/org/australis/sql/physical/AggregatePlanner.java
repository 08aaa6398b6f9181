package org.australis.sql.physical;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.Expression.ColumnReference;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.ScalarFunction;
import org.australis.engine.plan.TimeColumn;
import org.australis.sql.logical.Aggregation;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.time.RowTimes;

/**
 * Plans GROUP BY. Grouping by the windows of a TUMBLE, HOP or CUMULATE directly below uses shared panes. Any other
 * grouping needs a time column among its keys.
 */
final class AggregatePlanner {
    private static final int WINDOW_COLUMN_COUNT = PlanNode.WINDOW_FIELDS.size();

    private final OperatorPlanner planner;

    AggregatePlanner(OperatorPlanner planner) {
        this.planner = planner;
    }

    PlanNode planAggregate(Relation.Aggregate aggregate, Selection request) {
        List<Expression> keys = aggregate.keys();
        List<Expression> keyColumns = Lists.map(
                Lists.createRange(0, keys.size()),
                index -> new ColumnReference(index, keys.get(index).type()));
        List<Expression> keyConjuncts = OperatorPlanner.listKeyConjuncts(request.conjuncts(), keyColumns);
        Selection remainder = request.removeConjuncts(keyConjuncts);

        // Aggregates that nothing reads are dropped.
        List<Integer> usedOutputs =
                List.copyOf(Expressions.collectColumns(Lists.concatenate(keyColumns, remainder.listExpressions()))
                        .keySet());
        List<Aggregation> aggregations = Lists.map(
                usedOutputs.subList(keys.size(), usedOutputs.size()),
                index -> aggregate.aggregations().get(index - keys.size()));
        remainder =
                remainder.mapExpressions(expression -> Expressions.mapColumnIndexes(expression, usedOutputs::indexOf));

        List<Expression> operands = Lists.concatenate(keys, Aggregation.listArguments(aggregations));
        List<Expression> pushed = Lists.map(keyConjuncts, conjunct -> Expressions.substituteColumns(conjunct, keys));
        Relation.Calc fused = planner.fuseCalcs(aggregate.input(), new Selection(pushed, operands));
        List<Expression> fusedOperands = fused.selection().projections();
        Relation.Aggregate fusedAggregate = new Relation.Aggregate(
                fused.input(),
                fusedOperands.subList(0, keys.size()),
                Lists.map(
                        aggregations,
                        item -> item.mapArgument(argument -> fusedOperands.get(operands.indexOf(argument)))),
                aggregate.emitsOpenGroups(),
                aggregate.position());
        List<Expression> conjuncts = fused.selection().conjuncts();
        return fused.input() instanceof Relation.Window window
                        && !aggregate.emitsOpenGroups()
                        && canSharePanes(fusedAggregate, window, conjuncts)
                ? planWindowAggregate(fusedAggregate, window, conjuncts, remainder)
                : planGroupAggregate(fusedAggregate, conjuncts, remainder);
    }

    /** Returns whether a key identifies the window, and no expression mixes the window's bounds with a row's values. */
    private static boolean canSharePanes(
            Relation.Aggregate aggregate, Relation.Window window, List<Expression> conjuncts) {
        return aggregate.keys().stream().anyMatch(key -> identifiesWindow(key, window))
                && Stream.concat(aggregate.keys().stream(), conjuncts.stream())
                        .allMatch(expression -> isRowValue(expression, window) || isWindowValue(expression, window))
                && Aggregation.listArguments(aggregate.aggregations()).stream()
                        .allMatch(argument -> isRowValue(argument, window));
    }

    private static boolean identifiesWindow(Expression key, Relation.Window window) {
        if (key instanceof Expression.Call call) {
            return (call.function() == ScalarFunction.ADD || call.function() == ScalarFunction.SUBTRACT)
                    && Literals.findInterval(call.arguments().getLast()).stream()
                            .anyMatch(RowTimes::isUsableDuration)
                    && identifiesWindow(call.arguments().getFirst(), window);
        }
        // Cumulative windows share their start, so only the end identifies one.
        int firstIdentifyingColumn = window.input().getColumnCount() + (window.cumulative() ? 1 : 0);
        return key instanceof ColumnReference column && column.index() >= firstIdentifyingColumn;
    }

    private static boolean isRowValue(Expression expression, Relation.Window window) {
        int inputCount = window.input().getColumnCount();
        return Expressions.referencesOnly(expression, index -> index < inputCount);
    }

    private static boolean isWindowValue(Expression expression, Relation.Window window) {
        int inputCount = window.input().getColumnCount();
        return Expressions.referencesOnly(expression, index -> index >= inputCount);
    }

    private PlanNode planWindowAggregate(
            Relation.Aggregate aggregate, Relation.Window window, List<Expression> conjuncts, Selection request) {
        int inputCount = window.input().getColumnCount();
        List<Expression> rowKeys = Lists.filter(aggregate.keys(), key -> isRowValue(key, window));
        List<Expression> operands = new ArrayList<>(rowKeys);
        operands.add(window.time());
        operands.addAll(Aggregation.listArguments(aggregate.aggregations()));
        InputColumns columns = new InputColumns(inputCount, List.of(), operands);
        List<Expression> rowConjuncts = Lists.filter(conjuncts, conjunct -> isRowValue(conjunct, window));
        PlanNode input = planner.planRelation(window.input(), columns.createSelection(rowConjuncts));
        TimeColumn time =
                planner.requireTimeColumn(input, columns.getIndex(window.time()), "a window", window.position());

        // The last value of a window is one grid step before its end.
        long pane = Timestamps.computeGcd(window.slide(), window.size());
        long delay = time.maxOffset()
                - Timestamps.computeGcd(pane, planner.getTimes(input).getGrid(time.index()));
        PlanNode node = new PlanNode.WindowAggregate(
                input,
                PlanNode.WindowAggregate.Phase.SINGLE,
                time.index(),
                window.slide(),
                window.size(),
                delay,
                columns.getIndexes(rowKeys),
                columns.createCalls(aggregate.aggregations(), input.schema()),
                true,
                window.cumulative());

        List<Expression> outputs = Expressions.referenceColumns(node.schema());
        List<Expression> keyValues = Lists.map(
                aggregate.keys(),
                key -> isRowValue(key, window)
                        ? outputs.get(WINDOW_COLUMN_COUNT + rowKeys.indexOf(key))
                        : Expressions.shiftColumns(key, -inputCount));
        List<Expression> windowConjuncts = conjuncts.stream()
                .filter(conjunct -> !isRowValue(conjunct, window))
                .map(conjunct -> Expressions.shiftColumns(conjunct, -inputCount))
                .toList();
        List<Expression> aggregateValues = outputs.subList(WINDOW_COLUMN_COUNT + rowKeys.size(), outputs.size());
        return OperatorPlanner.applySelection(
                node,
                request.composeWith(new Selection(windowConjuncts, Lists.concatenate(keyValues, aggregateValues))));
    }

    private PlanNode planGroupAggregate(Relation.Aggregate aggregate, List<Expression> conjuncts, Selection request) {
        InputColumns columns = new InputColumns(
                aggregate.input().getColumnCount(),
                List.of(),
                Lists.concatenate(aggregate.keys(), Aggregation.listArguments(aggregate.aggregations())));
        PlanNode input = planner.planRelation(aggregate.input(), columns.createSelection(conjuncts));
        List<Integer> keys = columns.getIndexes(aggregate.keys());
        TimeColumn time = planner.requireTimeKey(input, keys, "GROUP BY or DISTINCT", aggregate.position());
        if (aggregate.emitsOpenGroups() && planner.getTimes(input).getOffsetRange(time.index()) > 0) {
            throw aggregate.position().createError("a group that is open at the frontier has no result time");
        }
        List<AggregateCall> calls = columns.createCalls(aggregate.aggregations(), input.schema());
        return OperatorPlanner.applySelection(new PlanNode.GroupAggregate(input, time, keys, calls), request);
    }
}
