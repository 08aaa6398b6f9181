package org.australis.sql.oneshot;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.australis.core.batch.Batch;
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
    private final Selection request;
    private final Consumer<Batch> output;
    private boolean hasInput;

    BlockingRunner(RelationRunner runner, Selection request, Consumer<Batch> output) {
        this.runner = runner;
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
                        over.input(),
                        over.keys(),
                        operands,
                        DerivedTable.CONSTANT_TIME,
                        (input, time) -> new Relation.OrderedOver(
                                input, appendKey(over.keys(), time), over.order(), over.functions(), over.position()));
            }
            case Relation.Over over -> {
                Relation.Frame frame = over.frame();
                runPartitioned(
                        over.input(),
                        frame.keys(),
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
                        window.input(),
                        List.of(),
                        List.of(),
                        window.time(),
                        (input, time) -> new Relation.Window(
                                input, time, window.slide(), window.size(), window.cumulative(), window.position()));
            case Relation.Session session ->
                runPartitioned(
                        session.input(),
                        session.keys(),
                        List.of(),
                        session.time(),
                        (input, time) ->
                                new Relation.Session(input, time, session.keys(), session.gap(), session.position()));
            case Relation.Cluster cluster ->
                runPartitioned(
                        cluster.input(),
                        cluster.keys(),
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
                        throttle.input(),
                        throttle.keys(),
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

    private void runAggregate(Relation.Aggregate aggregate) {
        List<Expression> keys = aggregate.keys();
        List<Expression> keyConjuncts = keys.isEmpty()
                ? List.of()
                : OperatorPlanner.listKeyConjuncts(
                        request.conjuncts(), Expressions.referenceColumns(DerivedTable.createSchema(keys)));
        DerivedTable table = DerivedTable.describeStream(
                aggregate.input().getColumnCount(),
                Lists.concatenate(keys, Aggregation.listArguments(aggregate.aggregations())),
                DerivedTable.CONSTANT_TIME);
        runOperator(
                new Relation.Aggregate(
                        table.relation(),
                        appendKey(keys, table.getTimeColumn()),
                        aggregate.aggregations(),
                        aggregate.position()),
                keys.size(),
                aggregate.input(),
                new Selection(
                        Lists.map(keyConjuncts, conjunct -> Expressions.substituteColumns(conjunct, keys)),
                        table.values()));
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

    /** Runs an operator that passes on its input's columns. {@code operatorFactory} gets the derived input and its time column. */
    private void runPartitioned(
            Relation input,
            List<Expression> keys,
            List<Expression> operands,
            Expression time,
            BiFunction<Relation, Expression, Relation> operatorFactory) {
        DerivedTable table = DerivedTable.describeStream(
                input.getColumnCount(),
                Lists.concatenate(Lists.concatenate(keys, operands), request.listExpressions()),
                time);
        runOperator(
                operatorFactory.apply(table.relation(), table.getTimeColumn()),
                input.getColumnCount(),
                input,
                new Selection(OperatorPlanner.listKeyConjuncts(request.conjuncts(), keys), table.values()));
    }

    /** {@code timeIndex} is the output column of {@code operator} that the original operator lacks. */
    private void runOperator(Relation operator, int timeIndex, Relation input, Selection inputRequest) {
        runner.runBlocking(
                operator,
                request.mapExpressions(
                        value -> Expressions.mapColumnIndexes(value, index -> index < timeIndex ? index : index + 1)),
                _ -> consumer -> runner.run(input, inputRequest, rows -> {
                    hasInput = true;
                    consumer.accept(DerivedTable.applyTimeColumn(rows, runner.getPosition()));
                }),
                output);
    }

    private static List<Expression> appendKey(List<Expression> keys, Expression time) {
        return Lists.concatenate(keys, List.of(time));
    }
}
