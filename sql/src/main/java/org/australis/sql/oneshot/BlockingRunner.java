package org.australis.sql.oneshot;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.Expression;
import org.australis.sql.logical.Aggregation;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.physical.OperatorPlanner;

/** Runs a grouping, a window function or a table function over all rows of its input. */
final class BlockingRunner {
    private final RelationRunner runner;
    private final CompletenessAnalysis completeness;
    private final Selection request;
    private final Consumer<Batch> output;
    private boolean hasInput;

    BlockingRunner(RelationRunner runner, Selection request, Consumer<Batch> output) {
        this.runner = runner;
        completeness = new CompletenessAnalysis(runner);
        this.request = request;
        this.output = output;
    }

    void run(Relation relation) {
        switch (relation) {
            case Relation.Aggregate aggregate -> runAggregate(aggregate);
            case Relation.OrderedOver over -> {
                List<Expression> operands = new ArrayList<>(Lists.map(over.order(), Relation.Ordering::value));
                over.functions().forEach(function -> operands.addAll(function.listOperands()));
                runPartitioned(
                        over,
                        operands,
                        DerivedTable.CONSTANT_TIME,
                        (input, time) -> new Relation.OrderedOver(
                                input, appendKey(over.keys(), time), over.order(), over.functions(), over.position()));
            }
            case Relation.Over over -> {
                Relation.Frame frame = over.frame();
                runPartitioned(
                        over,
                        Aggregation.listArguments(over.aggregations()),
                        Objects.requireNonNullElse(frame.time(), DerivedTable.CONSTANT_TIME),
                        (input, time) -> new Relation.Over(
                                input,
                                frame.time() == null
                                        ? new Relation.Frame(appendKey(frame.keys(), time), null, 0)
                                        : new Relation.Frame(frame.keys(), time, frame.preceding()),
                                over.aggregations(),
                                over.position()));
            }
            case Relation.Window window ->
                runPartitioned(
                        window,
                        List.of(),
                        window.time(),
                        (input, time) -> new Relation.Window(
                                input, time, window.slide(), window.size(), window.cumulative(), window.position()));
            case Relation.Session session ->
                runPartitioned(
                        session,
                        List.of(),
                        session.time(),
                        (input, time) ->
                                new Relation.Session(input, time, session.keys(), session.gap(), session.position()));
            case Relation.Cluster cluster ->
                runPartitioned(
                        cluster,
                        List.of(cluster.value()),
                        cluster.time(),
                        (input, time) -> new Relation.Cluster(
                                input,
                                time,
                                cluster.keys(),
                                cluster.gap(),
                                cluster.value(),
                                cluster.tolerance(),
                                cluster.maxDuration(),
                                cluster.position()));
            case Relation.Throttle throttle ->
                runPartitioned(
                        throttle,
                        Lists.map(throttle.order(), Relation.Ordering::value),
                        throttle.time(),
                        (input, time) -> new Relation.Throttle(
                                input,
                                time,
                                throttle.keys(),
                                throttle.order(),
                                throttle.holdOff(),
                                throttle.position()));
            default ->
                throw runner.getPosition()
                        .createError("FOR SYSTEM_TIME AS OF must be the whole right side of a join or subquery");
        }
    }

    /** Returns the keys of the partitions that {@code operator} treats independently. */
    static List<Expression> listPartitionKeys(Relation.Extension operator) {
        return switch (operator) {
            case Relation.OrderedOver over -> over.keys();
            case Relation.Over over -> over.frame().keys();
            case Relation.Session session -> session.keys();
            case Relation.Cluster cluster -> cluster.keys();
            case Relation.Throttle throttle -> throttle.keys();
            case Relation.Window _, Relation.Sort _ -> List.of();
        };
    }

    /** Returns those conjuncts over the output of a grouping that keep or drop whole groups, restated for its input. */
    static List<Expression> listGroupConjuncts(List<Expression> conjuncts, List<Expression> keys) {
        return keys.isEmpty()
                ? List.of()
                : Lists.map(
                        OperatorPlanner.listKeyConjuncts(
                                conjuncts, Expressions.referenceColumns(DerivedTable.createSchema(keys))),
                        conjunct -> Expressions.substituteColumns(conjunct, keys));
    }

    private void runAggregate(Relation.Aggregate aggregate) {
        List<Expression> keys = aggregate.keys();
        DerivedTable table = DerivedTable.describeStream(
                aggregate.input().getColumnCount(),
                Lists.concatenate(keys, Aggregation.listArguments(aggregate.aggregations())),
                DerivedTable.CONSTANT_TIME);
        Selection inputRequest = new Selection(listGroupConjuncts(request.conjuncts(), keys), table.values());
        if (aggregate.emitsOpenGroups()
                && runner.tryRunBehindPart(
                        new Relation.Aggregate(
                                table.relation(), keys, aggregate.aggregations(), false, aggregate.position()),
                        request,
                        new Relation.Calc(aggregate.input(), inputRequest),
                        output)) {
            return;
        }
        runOperator(
                new Relation.Aggregate(
                        table.relation(),
                        appendKey(keys, table.getTimeColumn()),
                        aggregate.aggregations(),
                        false,
                        aggregate.position()),
                keys.size(),
                completeness.omitIncompleteWindows(
                        aggregate.input(), inputRequest, aggregate.emitsOpenGroups() ? List.of() : keys),
                Timestamps.END);
        if (keys.isEmpty() && !hasInput) {
            List<Expression> emptyResults = Lists.map(
                    aggregate.aggregations(),
                    call -> new Expression.Literal(call.kind() == AggregateCall.Kind.COUNT ? "0" : null, call.type()));
            runner.run(
                    new Relation.Calc(new Relation.SingleRow(), new Selection(List.of(), emptyResults)),
                    request,
                    output);
        }
    }

    /** {@code operatorFactory} gets the derived input and its time column, and returns the equivalent of {@code operator}. */
    private void runPartitioned(
            Relation.Extension operator,
            List<Expression> operands,
            Expression time,
            BiFunction<Relation, Expression, Relation> operatorFactory) {
        Relation input = operator.input();
        List<Expression> keys = listPartitionKeys(operator);
        DerivedTable table = DerivedTable.describeStream(
                input.getColumnCount(),
                Lists.concatenate(Lists.concatenate(keys, operands), request.listExpressions()),
                time);
        List<Expression> conjuncts = OperatorPlanner.listKeyConjuncts(request.conjuncts(), keys);
        runOperator(
                operatorFactory.apply(table.relation(), table.getTimeColumn()),
                input.getColumnCount(),
                completeness.omitIncompleteWindows(
                        input,
                        new Selection(conjuncts, table.values()),
                        time.equals(DerivedTable.CONSTANT_TIME) ? keys : List.of()),
                // The windows of a row depend on no other row.
                operator instanceof Relation.Window
                        ? Timestamps.END
                        : completeness.findCompleteSpan(input, conjuncts, time).to());
    }

    /** {@code timeIndex} is the output column of {@code operator} that the original operator lacks. {@code input} is complete up to {@code frontier}. */
    private void runOperator(Relation operator, int timeIndex, Relation.Calc input, long frontier) {
        runner.runBlocking(
                operator,
                request.mapExpressions(
                        value -> Expressions.mapColumnIndexes(value, index -> index < timeIndex ? index : index + 1)),
                _ -> consumer -> runner.run(input.input(), input.selection(), rows -> {
                    hasInput = true;
                    consumer.accept(DerivedTable.applyTimeColumn(rows, runner.getPosition()));
                }),
                frontier,
                output);
    }

    private static List<Expression> appendKey(List<Expression> keys, Expression time) {
        return Lists.concatenate(keys, List.of(time));
    }
}
