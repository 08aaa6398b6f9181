package org.australis.sql.oneshot;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.australis.core.batch.Batch;
import org.australis.core.schema.DataType;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.logical.Aggregation;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.logical.WindowColumns;
import org.australis.sql.physical.JoinConjuncts;
import org.australis.sql.physical.OperatorPlanner;
import org.australis.sql.physical.TimeConstraint;
import org.australis.sql.time.RowTimes;
import org.australis.sql.time.TimeBounds;
import org.jspecify.annotations.Nullable;

/**
 * Derives the times for which a relation has all its rows. Input that ends at a frontier or begins at a trim limit has not ended there, so a
 * window or an unmatched row is valid only within that span. A timestamp that no time column bounds says nothing about the missing rows, and
 * has the span of all times.
 */
final class CompletenessAnalysis {
    private static final Span ALL_TIMES = new Span(Timestamps.BEGINNING, Timestamps.END);
    private static final Set<ScalarFunction> SELECTING_FUNCTIONS =
            Set.of(ScalarFunction.COALESCE, ScalarFunction.GREATEST, ScalarFunction.LEAST);

    private final RelationRunner runner;
    /** The frontier of the continuous part that has the analyzed relations, which ends all of them at once. */
    private final long enclosingFrontier;

    private final Map<List<Object>, Long> openStartsBySession = new HashMap<>();

    /** No missing input affects a row whose {@code value} is in {@code span}. */
    private record Bound(Expression value, Span span) {}

    CompletenessAnalysis(RelationRunner runner) {
        this(runner, Timestamps.END);
    }

    private CompletenessAnalysis(RelationRunner runner, long enclosingFrontier) {
        this.runner = runner;
        this.enclosingFrontier = enclosingFrontier;
    }

    /** Returns the values of {@code time} for which {@code relation} has all rows that satisfy {@code conjuncts}. */
    Span findCompleteSpan(Relation relation, List<Expression> conjuncts, Expression time) {
        return findSpan(relation, conjuncts, time, List.of());
    }

    /** Returns the time before which all versions of a temporal join's table are known. */
    long findVersionsEnd(TableDefinition versions) {
        Expression time = Expressions.referenceColumns(versions.schema()).get(versions.timeColumn());
        return findCompleteSpan(new Relation.Table(versions), List.of(), time).to();
    }

    /** Returns {@code request} applied to {@code relation}, without the rows of incomplete windows if {@code keys} divide it by windows. */
    Relation.Calc omitIncompleteWindows(Relation relation, Selection request, List<Expression> keys) {
        if (relation instanceof Relation.Calc calc) {
            List<Expression> projections = calc.selection().projections();
            return omitIncompleteWindows(
                    calc.input(),
                    runner.getPosition().locateErrors(() -> request.composeWith(calc.selection())),
                    Lists.map(keys, key -> Expressions.substituteColumns(key, projections)));
        }
        List<Expression> windowConjuncts = createConjuncts(listWindowBounds(relation, request.conjuncts(), keys));
        return new Relation.Calc(
                relation,
                new Selection(Lists.concatenate(request.conjuncts(), windowConjuncts), request.projections()));
    }

    /** Returns conjuncts that a left row satisfies if all rows of {@code right} that could match it in time are known. */
    List<Expression> deriveMatchConjuncts(
            Relation right, List<Expression> rightConjuncts, List<Expression> condition, int leftCount) {
        return createConjuncts(listMatchBounds(right, rightConjuncts, listConstraints(condition, leftCount)));
    }

    /** {@code bounds} are the limits that the other inputs of enclosing joins impose on the rows of {@code relation}. */
    private Span findSpan(Relation relation, List<Expression> conjuncts, Expression time, List<Bound> bounds) {
        if (Expressions.referencesOnly(time, _ -> false)) {
            return ALL_TIMES;
        }
        if (relation instanceof Relation.Calc calc) {
            List<Expression> projections = calc.selection().projections();
            return findInputSpan(
                    calc.input(),
                    new Selection(conjuncts, List.of(time)).composeWith(calc.selection()),
                    mapBounds(bounds, value -> Expressions.substituteColumns(value, projections)));
        }
        ContinuousPart part = runner.tryPlanContinuous(
                relation, new Selection(conjuncts, Lists.concatenate(List.of(time), Lists.map(bounds, Bound::value))));
        if (part != null && part.getOutputTimes().isBounded(0)) {
            return findPartSpan(part, bounds);
        }
        if (part != null && part.findOutputSpan().to() < enclosingFrontier) {
            return new CompletenessAnalysis(runner, part.findOutputSpan().to())
                    .findSpan(relation, conjuncts, time, bounds);
        }
        if (time instanceof Expression.Call call) {
            return findCallSpan(relation, conjuncts, call, bounds);
        }
        Expression.ColumnReference column = (Expression.ColumnReference) time;
        return intersectSpans(findOperatorSpan(relation, conjuncts, column, bounds), findBoundedSpan(column, bounds));
    }

    /** Returns the values of {@code column} that satisfy those of {@code bounds} that depend on it alone. */
    private Span findBoundedSpan(Expression.ColumnReference column, List<Bound> bounds) {
        Span span = ALL_TIMES;
        for (Bound bound : bounds) {
            RowTimes times = Expressions.referencesOnly(bound.value(), index -> index == column.index())
                    ? relateToColumn(bound.value(), column)
                    : null;
            if (times != null) {
                span = intersectSpans(span, narrowSpan(bound.span(), -times.getMaxOffset(0), -times.getMinOffset(0)));
            }
        }
        return span;
    }

    /** {@code selection} has the conjuncts, and the time as its only projection. */
    private Span findInputSpan(Relation input, Selection selection, List<Bound> bounds) {
        return findSpan(input, selection.conjuncts(), selection.projections().getFirst(), bounds);
    }

    /** The output of {@code part} is the time, and then the value of each bound. */
    private Span findPartSpan(ContinuousPart part, List<Bound> bounds) {
        RowTimes times = part.getOutputTimes();
        Span span = narrowSpan(
                intersectSpans(part.findOutputSpan(), new Span(Timestamps.BEGINNING, enclosingFrontier)),
                times.getMinOffset(0),
                times.getMaxOffset(0));
        for (int column = 1; column <= bounds.size(); column++) {
            if (times.isBounded(column)) {
                span = intersectSpans(
                        span,
                        narrowSpan(
                                bounds.get(column - 1).span(),
                                -times.getMaxDifference(0, column),
                                times.getMaxDifference(column, 0)));
            }
        }
        return span;
    }

    private Span findCallSpan(Relation relation, List<Expression> conjuncts, Expression.Call time, List<Bound> bounds) {
        if (SELECTING_FUNCTIONS.contains(time.function())) {
            return time.arguments().stream()
                    .map(argument -> findSpan(relation, conjuncts, argument, bounds))
                    .reduce(ALL_TIMES, CompletenessAnalysis::intersectSpans);
        }
        Collection<Expression.ColumnReference> columns =
                Expressions.collectColumns(List.of(time)).values();
        Expression.ColumnReference column = columns.iterator().next();
        RowTimes times = columns.size() == 1 ? relateToColumn(time, column) : null;
        return times == null
                ? ALL_TIMES
                : narrowSpan(
                        findSpan(relation, conjuncts, column, bounds), times.getMinOffset(0), times.getMaxOffset(0));
    }

    /** Each input gets the conjuncts that its runner passes to it, since they decide which streams it waits for. */
    private Span findOperatorSpan(
            Relation relation, List<Expression> conjuncts, Expression.ColumnReference time, List<Bound> bounds) {
        return switch (relation) {
            case Relation.Unpruned unpruned ->
                findSpan(
                        new Relation.Calc(unpruned.input(), new Selection(List.of(), unpruned.columns())),
                        conjuncts,
                        time,
                        bounds);
            case Relation.Union union ->
                union.inputs().stream()
                        .map(input -> findSpan(input, conjuncts, time, bounds))
                        .reduce(ALL_TIMES, CompletenessAnalysis::intersectSpans);
            case Relation.Join join -> findJoinSpan(join, conjuncts, time, bounds);
            case Relation.Aggregate aggregate -> findAggregateSpan(aggregate, conjuncts, time, bounds);
            case Relation.Extension operator -> findExtensionSpan(operator, conjuncts, time, bounds);
            default -> ALL_TIMES;
        };
    }

    private Span findJoinSpan(
            Relation.Join join, List<Expression> filters, Expression.ColumnReference time, List<Bound> bounds) {
        int leftCount = join.left().getColumnCount();
        JoinConjuncts conjuncts = JoinConjuncts.classifyConjuncts(join, filters);
        List<TimeConstraint> constraints = listConstraints(conjuncts.condition(), leftCount);
        if (time.index() >= leftCount) {
            List<Bound> rightBounds = mapBounds(
                    Lists.filter(
                            bounds, bound -> Expressions.referencesOnly(bound.value(), index -> index >= leftCount)),
                    value -> Expressions.shiftColumns(value, -leftCount));
            return findSpan(
                    join.right(),
                    conjuncts.right(),
                    Expressions.shiftColumns(time, -leftCount),
                    Lists.concatenate(
                            rightBounds,
                            listMatchBounds(
                                    join.left(), conjuncts.left(), Lists.map(constraints, TimeConstraint::swapSides))));
        }
        List<Bound> matchBounds = JoinRunner.skipCalcs(join.right()) instanceof Relation.Snapshot snapshot
                ? List.of(new Bound(
                        snapshot.time(), new Span(Timestamps.BEGINNING, findVersionsEnd(snapshot.definition()))))
                : listMatchBounds(join.right(), conjuncts.right(), constraints);
        return findSpan(
                join.left(),
                conjuncts.left(),
                time,
                Lists.concatenate(listInputBounds(bounds, leftCount), matchBounds));
    }

    private Span findAggregateSpan(
            Relation.Aggregate aggregate,
            List<Expression> conjuncts,
            Expression.ColumnReference time,
            List<Bound> bounds) {
        List<Expression> keys = aggregate.keys();
        List<Expression> values =
                Lists.concatenate(keys, Lists.map(aggregate.aggregations(), CompletenessAnalysis::getSelectedValue));
        List<Expression> inputConjuncts = BlockingRunner.listGroupConjuncts(conjuncts, keys);
        return findSpan(
                aggregate.input(),
                inputConjuncts,
                values.get(time.index()),
                Lists.concatenate(
                        mapBounds(bounds, value -> Expressions.substituteColumns(value, values)),
                        aggregate.emitsOpenGroups()
                                ? List.of()
                                : listWindowBounds(aggregate.input(), inputConjuncts, keys)));
    }

    private Span findExtensionSpan(
            Relation.Extension operator,
            List<Expression> conjuncts,
            Expression.ColumnReference time,
            List<Bound> bounds) {
        Relation input = operator.input();
        int inputCount = input.getColumnCount();
        List<Expression> inputConjuncts =
                OperatorPlanner.listKeyConjuncts(conjuncts, BlockingRunner.listPartitionKeys(operator));
        boolean isWindowEnd = time.index() >= inputCount && time.index() == operator.getColumnCount() - 1;
        List<Bound> inputBounds = Lists.concatenate(
                listInputBounds(bounds, inputCount),
                isWindowEnd && !(operator instanceof Relation.Window)
                        ? List.of()
                        : listOperatorBounds(operator, inputConjuncts, bounds));
        if (time.index() < inputCount) {
            return findSpan(input, inputConjuncts, time, inputBounds);
        }
        return switch (operator) {
            case Relation.Window window ->
                narrowSpan(
                        findSpan(input, inputConjuncts, window.time(), inputBounds),
                        isWindowEnd ? -window.size() : 0,
                        isWindowEnd ? -1 : window.size() - 1);
            case Relation.Session session -> findSpan(input, inputConjuncts, session.time(), inputBounds);
            case Relation.Cluster cluster -> findSpan(input, inputConjuncts, cluster.time(), inputBounds);
            default -> ALL_TIMES;
        };
    }

    /** Returns bounds of the input rows that {@code operator} does not withhold, and whose windows satisfy {@code outputBounds}. */
    private List<Bound> listOperatorBounds(
            Relation.Extension operator, List<Expression> inputConjuncts, List<Bound> outputBounds) {
        Relation input = operator.input();
        return switch (operator) {
            case Relation.Window window -> {
                Span starts = findBoundedSpan(
                        new Expression.ColumnReference(input.getColumnCount(), DataType.TIMESTAMP), outputBounds);
                Span ends = findBoundedSpan(
                        new Expression.ColumnReference(input.getColumnCount() + 1, DataType.TIMESTAMP), outputBounds);
                yield List.of(new Bound(
                        window.time(),
                        intersectSpans(narrowSpan(starts, 1 - window.size(), 0), narrowSpan(ends, 1, window.size()))));
            }
            case Relation.Session session ->
                List.of(new Bound(
                        session.time(), new Span(Timestamps.BEGINNING, findOpenStart(session, inputConjuncts))));
            case Relation.Cluster cluster ->
                List.of(new Bound(
                        cluster.time(),
                        narrowSpan(findCompleteSpan(input, inputConjuncts, cluster.time()), 0, cluster.maxDuration())));
            default -> listWindowBounds(input, inputConjuncts, BlockingRunner.listPartitionKeys(operator));
        };
    }

    /** Returns the earliest start of a session that is open at the frontier, or {@code END}. No duration bounds that, so it reads the input. */
    private long findOpenStart(Relation.Session session, List<Expression> inputConjuncts) {
        long frontier = findCompleteSpan(session.input(), inputConjuncts, session.time())
                .to();
        if (frontier == Timestamps.END) {
            return Timestamps.END;
        }
        return openStartsBySession.computeIfAbsent(List.of(session, inputConjuncts), _ -> {
            int inputCount = session.input().getColumnCount();
            DerivedTable table = DerivedTable.describeStream(inputCount, session.keys(), session.time());
            Relation sessions = new Relation.Session(
                    table.relation(), table.getTimeColumn(), session.keys(), session.gap(), session.position());
            Selection openStarts = new Selection(
                    List.of(compareTime(
                            ScalarFunction.GREATER_OR_EQUAL,
                            new Expression.ColumnReference(inputCount + 2, DataType.TIMESTAMP),
                            frontier)),
                    List.of(new Expression.ColumnReference(inputCount + 1, DataType.TIMESTAMP)));
            Selection inputRequest = new Selection(inputConjuncts, table.values());
            LongSummaryStatistics starts = new LongSummaryStatistics();
            Consumer<Batch> output =
                    rows -> Arrays.stream(rows.getLongs(0), 0, rows.rowCount()).forEach(starts);
            if (!runner.tryRunBehindPart(
                    sessions, openStarts, new Relation.Calc(session.input(), inputRequest), output)) {
                runner.runBlocking(
                        sessions,
                        openStarts,
                        _ -> input -> runner.run(
                                session.input(),
                                inputRequest,
                                rows -> input.accept(DerivedTable.applyTimeColumn(rows, session.position()))),
                        Timestamps.END,
                        output);
            }
            return starts.getMin();
        });
    }

    /** Returns a bound for each window column in {@code keys}, which the rows of the complete windows of {@code relation} satisfy. */
    private List<Bound> listWindowBounds(Relation relation, List<Expression> conjuncts, List<Expression> keys) {
        return Lists.map(
                WindowColumns.listWindowColumns(relation, keys),
                column -> new Bound(column, findCompleteSpan(relation, conjuncts, column)));
    }

    /** Returns a bound of the left side of each constraint. */
    private List<Bound> listMatchBounds(
            Relation right, List<Expression> rightConjuncts, List<TimeConstraint> constraints) {
        Map<Expression, Span> spansByTime = new HashMap<>();
        return Lists.map(constraints, constraint -> {
            Span span = spansByTime.computeIfAbsent(
                    constraint.right(), time -> findCompleteSpan(right, rightConjuncts, time));
            return new Bound(constraint.left(), narrowSpan(span, constraint.lower(), constraint.upper()));
        });
    }

    /** Returns the times of {@code value} with {@code column}, its only operand, as the result time, or null if their distance has no bound. */
    private @Nullable RowTimes relateToColumn(Expression value, Expression.ColumnReference column) {
        if (column.type().kind() != DataType.Kind.TIMESTAMP) {
            return null;
        }
        DerivedTable table = DerivedTable.describeStream(0, List.of(), column);
        RowTimes times = runner.deriveTimes(
                table.relation(),
                new Selection(List.of(), List.of(Expressions.replaceColumns(value, _ -> table.getTimeColumn()))));
        return times.isBounded(0) ? times : null;
    }

    /** One bound of each end suffices. A NULL passes. The tests are no plain comparisons, so they do not count as times that the statement names. */
    private static List<Expression> createConjuncts(List<Bound> bounds) {
        List<Expression> earlyTests = new ArrayList<>();
        List<Expression> lateTests = new ArrayList<>();
        for (Bound bound : bounds) {
            if (bound.span().from() != Timestamps.BEGINNING) {
                earlyTests.add(compareTime(
                        ScalarFunction.LESS, bound.value(), bound.span().from()));
            }
            if (bound.span().to() != Timestamps.END) {
                lateTests.add(compareTime(
                        ScalarFunction.GREATER_OR_EQUAL,
                        bound.value(),
                        bound.span().to()));
            }
        }
        return Lists.map(
                Lists.filter(List.of(earlyTests, lateTests), tests -> !tests.isEmpty()),
                tests -> Expressions.createPredicate(
                        ScalarFunction.NOT,
                        Expressions.createPredicate(
                                ScalarFunction.IS_TRUE, Expressions.combineOperands(ScalarFunction.AND, tests))));
    }

    private static Expression compareTime(ScalarFunction comparison, Expression value, long time) {
        return Expressions.createPredicate(
                comparison, value, new Expression.Literal(Long.toString(time), DataType.TIMESTAMP));
    }

    private static List<TimeConstraint> listConstraints(List<Expression> condition, int leftCount) {
        List<TimeConstraint> constraints = new ArrayList<>();
        for (Expression conjunct : condition) {
            TimeConstraint constraint = TimeConstraint.matchConstraint(conjunct, leftCount);
            if (constraint != null) {
                constraints.add(constraint);
            }
        }
        return constraints;
    }

    /** Returns the argument of MIN or MAX, whose result is the value of some row, and NULL for another aggregate. */
    private static Expression getSelectedValue(Aggregation call) {
        Expression argument = call.argument();
        return argument != null && (call.kind() == AggregateCall.Kind.MIN || call.kind() == AggregateCall.Kind.MAX)
                ? argument
                : new Expression.Literal(null, call.type().withNullable(true));
    }

    private static List<Bound> listInputBounds(List<Bound> bounds, int inputCount) {
        return Lists.filter(bounds, bound -> Expressions.referencesOnly(bound.value(), index -> index < inputCount));
    }

    private static List<Bound> mapBounds(List<Bound> bounds, UnaryOperator<Expression> mapper) {
        return Lists.map(bounds, bound -> new Bound(mapper.apply(bound.value()), bound.span()));
    }

    /** Returns the times that stay in {@code span} when any distance from {@code minDistance} to {@code maxDistance} is added. An unbounded distance limits nothing. */
    private static Span narrowSpan(Span span, long minDistance, long maxDistance) {
        return new Span(
                minDistance == -TimeBounds.UNBOUNDED
                        ? Timestamps.BEGINNING
                        : Timestamps.subtract(span.from(), minDistance),
                maxDistance == TimeBounds.UNBOUNDED ? Timestamps.END : Timestamps.subtract(span.to(), maxDistance));
    }

    private static Span intersectSpans(Span first, Span second) {
        return new Span(Math.max(first.from(), second.from()), Math.min(first.to(), second.to()));
    }
}
