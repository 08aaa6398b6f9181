package org.australis.engine.aggregate;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.engine.operator.RandomRows;
import org.australis.engine.operator.TestRow;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.AggregateCall.Kind;
import org.australis.engine.plan.SortKey;

/** The aggregate functions, computed naively with BigDecimal. */
public final class ReferenceAggregates {
    /** More digits than the exact value of any midpoint between two doubles has. */
    private static final MathContext QUOTIENT_CONTEXT = new MathContext(1500);

    private ReferenceAggregates() {}

    static AggregateCall createCall(Kind kind, int argument, boolean distinct, DataType resultType) {
        DataType argumentType = argument < 0 ? DataType.BIGINT : RandomRows.SCHEMA.getType(argument);
        return new AggregateCall(
                kind, argument, argumentType, distinct, new Field("result", resultType.withNullable(true)));
    }

    private static AggregateCall createSortedCall(Kind kind, int argument, int orderColumn) {
        DataType type = RandomRows.SCHEMA.getType(argument);
        Field result = new Field("result", kind == Kind.ARRAY_AGG ? DataType.createArray(type) : type);
        return new AggregateCall(
                kind, argument, type, false, result, List.of(new SortKey(orderColumn, kind == Kind.ARG_MAX, false)));
    }

    /** Lists every function over every column of {@link RandomRows#SCHEMA} that it applies to. */
    public static List<AggregateCall> listAllCalls() {
        List<AggregateCall> calls = new ArrayList<>(List.of(createCall(Kind.COUNT, -1, false, DataType.BIGINT)));
        for (int column = RandomRows.INT; column < RandomRows.SCHEMA.size(); column++) {
            DataType type = RandomRows.SCHEMA.getType(column);
            for (boolean distinct : new boolean[] {false, true}) {
                calls.add(createCall(Kind.COUNT, column, distinct, DataType.BIGINT));
                calls.add(createCall(distinct ? Kind.MIN : Kind.MAX, column, distinct, type));
                if (column != RandomRows.VARCHAR) {
                    calls.add(createCall(Kind.SUM, column, distinct, type));
                    calls.add(createCall(Kind.AVG, column, distinct, type));
                }
            }
        }
        calls.add(createCall(Kind.VAR_POP, RandomRows.DOUBLE, false, DataType.DOUBLE));
        calls.add(createCall(Kind.VAR_SAMP, RandomRows.MEASUREMENT, false, DataType.DOUBLE));
        calls.add(createCall(Kind.STDDEV_POP, RandomRows.MEASUREMENT, false, DataType.DOUBLE));
        calls.add(createCall(Kind.STDDEV_SAMP, RandomRows.DOUBLE, true, DataType.DOUBLE));
        for (int column = RandomRows.INT; column <= RandomRows.VARCHAR; column++) {
            int orderColumn = column % RandomRows.VARCHAR + 1;
            calls.add(createSortedCall(Kind.ARG_MIN, column, orderColumn));
            calls.add(createSortedCall(Kind.ARG_MAX, column, orderColumn));
        }
        calls.add(createSortedCall(Kind.ARRAY_AGG, RandomRows.BIGINT, RandomRows.VARCHAR));
        calls.add(createCall(Kind.SUM, RandomRows.INT, false, DataType.BIGINT));
        calls.add(createCall(Kind.AVG, RandomRows.INT, false, DataType.DOUBLE));
        calls.add(createCall(Kind.AVG, RandomRows.BIGINT, false, DataType.DOUBLE));
        calls.add(createCall(Kind.AVG, RandomRows.DECIMAL, false, DataType.DOUBLE));
        calls.add(createCall(Kind.AVG, RandomRows.DECIMAL, false, new DataType(DataType.Kind.DECIMAL, 18, 6, true)));
        return calls;
    }

    /** Draws an eighth of all calls, so that tests cover different sharing of states. */
    public static List<AggregateCall> drawCalls(long seed) {
        List<AggregateCall> calls = listAllCalls();
        Collections.shuffle(calls, new SplittableRandom(seed));
        return calls.subList(0, calls.size() / 8);
    }

    static List<Object> evaluateCalls(List<AggregateCall> calls, List<TestRow> rows) {
        return calls.stream().map(call -> evaluateCall(call, rows)).toList();
    }

    static double divideDoubles(List<Double> values, long divisor) {
        if (!values.stream().allMatch(Double::isFinite)) {
            return values.stream().filter(value -> !Double.isFinite(value)).reduce(0.0, Double::sum);
        }
        return divideToDouble(values.stream().map(BigDecimal::new).reduce(BigDecimal.ZERO, BigDecimal::add), divisor);
    }

    private static double divideToDouble(BigDecimal sum, long divisor) {
        return Double.parseDouble(
                sum.divide(BigDecimal.valueOf(divisor), QUOTIENT_CONTEXT).toString());
    }

    private static Object evaluateCall(AggregateCall call, List<TestRow> rows) {
        if (call.argument() < 0) {
            return (long) rows.size();
        }
        List<Object> values = rows.stream()
                .map(row -> row.getValue(call.argument()))
                .filter(Objects::nonNull)
                .toList();
        List<Object> terms = !call.distinct()
                ? values
                : values.stream()
                        .map(value -> value instanceof Double number ? (Object) (number + 0.0) : value)
                        .distinct()
                        .toList();
        return switch (call.kind()) {
            case COUNT -> (long) terms.size();
            case MIN -> values.stream().min(RandomRows::compareValues).orElse(null);
            case MAX -> values.stream().max(RandomRows::compareValues).orElse(null);
            case VAR_POP, STDDEV_POP -> computeSpread(call, terms, terms.size());
            case VAR_SAMP, STDDEV_SAMP -> computeSpread(call, terms, terms.size() - 1L);
            case ARG_MIN, ARG_MAX ->
                sortValues(call, rows).stream()
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
            case ARRAY_AGG -> {
                List<Object> elements = sortValues(call, rows);
                yield elements.isEmpty() ? null : elements.toString().replace(" ", "");
            }
            case PERCENTILE_CONT, PERCENTILE_DISC, COVAR_POP, COVAR_SAMP, CORR, REGR_SLOPE, REGR_INTERCEPT, REGR_R2 ->
                throw new IllegalArgumentException(call + " has no reference");
            case SUM -> terms.isEmpty() ? null : divideSum(call, terms, 1);
            case AVG -> terms.isEmpty() ? null : divideSum(call, terms, terms.size());
        };
    }

    private static List<Object> sortValues(AggregateCall call, List<TestRow> rows) {
        SortKey key = call.order().getFirst();
        Comparator<TestRow> order = Comparator.comparing(
                row -> RandomRows.extractKey(row, List.of(key.column())).getFirst(), RandomRows::compareValues);
        return rows.stream()
                .filter(row -> row.getValue(key.column()) != null)
                .sorted((key.descending() ? order.reversed() : order)
                        .thenComparing(
                                row -> row.getValue(call.argument()), Comparator.nullsFirst(RandomRows::compareValues)))
                .map(row -> row.getValue(call.argument()))
                .toList();
    }

    /** Sums the squared deviations from the mean, each multiplied by the count so that it is exact. */
    private static Double computeSpread(AggregateCall call, List<Object> values, long degreesOfFreedom) {
        if (degreesOfFreedom < 1) {
            return null;
        }
        if (!values.stream().allMatch(value -> Double.isFinite((Double) value))) {
            return Double.NaN;
        }
        List<BigDecimal> numbers =
                values.stream().map(value -> new BigDecimal((Double) value)).toList();
        BigDecimal sum = numbers.stream().reduce(BigDecimal.ZERO, BigDecimal::add);
        long count = numbers.size();
        BigDecimal squares = numbers.stream()
                .map(number ->
                        number.multiply(BigDecimal.valueOf(count)).subtract(sum).pow(2))
                .reduce(BigDecimal.ZERO, BigDecimal::add);
        double variance = divideToDouble(squares, count * count * degreesOfFreedom);
        return call.kind() == Kind.VAR_POP || call.kind() == Kind.VAR_SAMP ? variance : Math.sqrt(variance);
    }

    private static Object divideSum(AggregateCall call, List<Object> values, long divisor) {
        if (call.argumentType().kind() == DataType.Kind.DOUBLE) {
            return divideDoubles(values.stream().map(Double.class::cast).toList(), divisor);
        }
        BigDecimal sum = values.stream()
                .map(value -> BigDecimal.valueOf(
                        ((Number) value).longValue(), call.argumentType().scale()))
                .reduce(BigDecimal.ZERO, BigDecimal::add);
        DataType type = call.result().type();
        if (type.kind() == DataType.Kind.DOUBLE) {
            return divideToDouble(sum, divisor);
        }
        if (type.kind() == DataType.Kind.DECIMAL) {
            BigDecimal value = sum.divide(BigDecimal.valueOf(divisor), type.scale(), RoundingMode.HALF_UP);
            return value.precision() <= type.precision() ? value.unscaledValue().longValueExact() : null;
        }
        BigDecimal value = sum.divide(BigDecimal.valueOf(divisor), 0, RoundingMode.DOWN);
        if (type.kind() == DataType.Kind.INT) {
            return value.toBigInteger().bitLength() < Integer.SIZE ? value.intValueExact() : null;
        }
        return value.toBigInteger().bitLength() < Long.SIZE ? value.longValueExact() : null;
    }
}
