package org.australis.sql.time;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.australis.core.schema.DataType;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.JoinType;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Literals;
import org.jspecify.annotations.Nullable;

/** Derives the span of each table outside which no row can affect the result, from the query's conditions on time columns. */
public final class InputSpans {
    private static final Span ALL_TIMES = new Span(Timestamps.BEGINNING, Timestamps.END);
    private static final Span NO_TIMES = new Span(Timestamps.END, Timestamps.BEGINNING);

    private final TimeAnalysis times;
    private final boolean hasUnboundedLookbacks;
    private final IdentityHashMap<PlanNode, Span> outputSpans = new IdentityHashMap<>();
    private final Map<Integer, Span> spansByPort = new HashMap<>();

    private InputSpans(TimeAnalysis times, boolean hasUnboundedLookbacks) {
        this.times = times;
        this.hasUnboundedLookbacks = hasUnboundedLookbacks;
    }

    /** Returns the span of each input port of {@code root}. Its {@code from} is not below its {@code to} if no row is needed. */
    public static Map<Integer, Span> deriveSpans(PlanNode root, TimeAnalysis times) {
        return new InputSpans(times, true).derivePortSpans(root);
    }

    /** Like {@link #deriveSpans}, but an unbounded lookback does not extend a span, so that it keeps the first time that the conditions name. */
    public static Map<Integer, Span> deriveNamedSpans(PlanNode root, TimeAnalysis times) {
        return new InputSpans(times, false).derivePortSpans(root);
    }

    private Map<Integer, Span> derivePortSpans(PlanNode root) {
        requireOutput(root, ALL_TIMES);
        return spansByPort;
    }

    /** Adds the input that determines the rows of {@code node} with a result time in {@code required}. */
    private void requireOutput(PlanNode node, Span required) {
        Span span = intersectSpans(required, getOutputSpan(node));
        if (node instanceof PlanNode.Input input) {
            spansByPort.merge(input.port(), span, InputSpans::encloseSpans);
        }
        for (int port = 0; port < node.inputs().size(); port++) {
            long lookback = node instanceof PlanNode.TemporalJoin && port == 0
                    ? times.computeMaxDelay(node)
                    : times.computeLookback(node);
            long from = lookback == Timestamps.END && !hasUnboundedLookbacks
                    ? span.from()
                    : Timestamps.subtract(span.from(), lookback);
            requireOutput(node.inputs().get(port), new Span(from, span.to()));
        }
    }

    /** Returns a span that has the result times of all rows of {@code node}, whatever the tables hold. */
    private Span getOutputSpan(PlanNode node) {
        Span span = outputSpans.get(node);
        if (span == null) {
            span = switch (node) {
                case PlanNode.Input _ -> ALL_TIMES;
                case PlanNode.Calc calc ->
                    intersectSpans(getOutputSpan(calc.input()), derivePredicateSpan(calc.predicate(), calc.input()));
                case PlanNode.Union union ->
                    union.inputs().stream().map(this::getOutputSpan).reduce(NO_TIMES, InputSpans::encloseSpans);
                case PlanNode.IntervalJoin join
                when join.type() == JoinType.INNER || join.type() == JoinType.SEMI ->
                    intersectSpans(computeDelayedSpan(join, join.left()), computeDelayedSpan(join, join.right()));
                default -> computeDelayedSpan(node, node.inputs().getFirst());
            };
            outputSpans.put(node, span);
        }
        return span;
    }

    private Span computeDelayedSpan(PlanNode node, PlanNode input) {
        Span span = getOutputSpan(input);
        return new Span(span.from(), Timestamps.add(span.to(), times.computeMaxDelay(node)));
    }

    private Span derivePredicateSpan(@Nullable Expression predicate, PlanNode input) {
        if (!(predicate instanceof Expression.Call call)) {
            return Literals.FALSE.equals(predicate) ? NO_TIMES : ALL_TIMES;
        }
        Expression first = call.arguments().getFirst();
        Expression last = call.arguments().getLast();
        return switch (call.function()) {
            case AND ->
                call.arguments().stream()
                        .map(operand -> derivePredicateSpan(operand, input))
                        .reduce(ALL_TIMES, InputSpans::intersectSpans);
            case OR ->
                call.arguments().stream()
                        .map(operand -> derivePredicateSpan(operand, input))
                        .reduce(NO_TIMES, InputSpans::encloseSpans);
            case LESS -> deriveComparisonSpan(first, last, 1, input);
            case LESS_OR_EQUAL -> deriveComparisonSpan(first, last, 0, input);
            case GREATER -> deriveComparisonSpan(last, first, 1, input);
            case GREATER_OR_EQUAL -> deriveComparisonSpan(last, first, 0, input);
            case EQUAL, IN ->
                call.arguments().stream()
                        .skip(1)
                        .map(item -> intersectSpans(
                                deriveComparisonSpan(first, item, 0, input),
                                deriveComparisonSpan(item, first, 0, input)))
                        .reduce(NO_TIMES, InputSpans::encloseSpans);
            default -> ALL_TIMES;
        };
    }

    /** Returns the result times of the rows of {@code input} for which {@code smaller + gap <= larger} can hold. */
    private Span deriveComparisonSpan(Expression smaller, Expression larger, long gap, PlanNode input) {
        OptionalLong minimum = evaluateConstant(smaller);
        OptionalLong maximum = evaluateConstant(larger);
        if (minimum.isPresent()) {
            return deriveValueSpan(larger, Timestamps.add(minimum.getAsLong(), gap), Timestamps.END, input);
        }
        if (maximum.isEmpty()) {
            return ALL_TIMES;
        }
        long limit = Timestamps.subtract(maximum.getAsLong(), gap);
        if (smaller instanceof Expression.Call absolute
                && absolute.function() == ScalarFunction.ABS
                && absolute.arguments().getFirst() instanceof Expression.Call difference
                && difference.function() == ScalarFunction.SUBTRACT) {
            for (List<Expression> operands :
                    List.of(difference.arguments(), difference.arguments().reversed())) {
                OptionalLong center = evaluateConstant(operands.getLast());
                if (center.isPresent()) {
                    return deriveValueSpan(
                            operands.getFirst(),
                            Timestamps.subtract(center.getAsLong(), limit),
                            Timestamps.add(center.getAsLong(), limit),
                            input);
                }
            }
        }
        return deriveValueSpan(smaller, Timestamps.BEGINNING, limit, input);
    }

    private Span deriveValueSpan(Expression value, long minimum, long maximum, PlanNode input) {
        RowTimes inputTimes = times.getTimes(input).copy();
        RowTimes valueTimes =
                inputTimes.selectVariables(List.of(inputTimes.addExpression(value)), inputTimes.listResultVariables());
        if (valueTimes.isBounded(0)) {
            return new Span(
                    Timestamps.add(minimum, valueTimes.getMinOffset(0)),
                    Timestamps.add(maximum, valueTimes.getMaxOffset(0) + 1));
        }
        // A session can end arbitrarily long after its rows, but not before them.
        return valueTimes.isTracked(0) && RowTimes.isUsableDuration(valueTimes.getMinOffset(0))
                ? new Span(Timestamps.add(minimum, valueTimes.getMinOffset(0)), Timestamps.END)
                : ALL_TIMES;
    }

    /** Returns the nanoseconds of a constant TIMESTAMP or INTERVAL that is not NULL. */
    private static OptionalLong evaluateConstant(Expression value) {
        DataType.Kind kind = value.type().kind();
        if ((kind != DataType.Kind.TIMESTAMP && kind != DataType.Kind.INTERVAL)
                || !Expressions.referencesOnly(value, _ -> false)) {
            return OptionalLong.empty();
        }
        String text = Literals.evaluateConstant(value).value();
        return text == null ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(text));
    }

    private static Span intersectSpans(Span first, Span second) {
        Span span = new Span(Math.max(first.from(), second.from()), Math.min(first.to(), second.to()));
        return span.from() < span.to() ? span : NO_TIMES;
    }

    private static Span encloseSpans(Span first, Span second) {
        return new Span(Math.min(first.from(), second.from()), Math.max(first.to(), second.to()));
    }
}
