package org.australis.engine.expression;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.australis.core.schema.DataType;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;

/**
 * Evaluates expressions on Java objects, straight from the SQL rules and independently of the generated code. Every exact
 * number is a BigDecimal.
 */
final class ReferenceInterpreter {
    private ReferenceInterpreter() {}

    static Object evaluateExpression(Expression expression, List<Object> row) {
        return switch (expression) {
            case Expression.ColumnReference column -> normalizeValue(row.get(column.index()));
            case Expression.Literal literal -> readLiteral(literal);
            case Expression.Call call -> {
                List<Object> values = new ArrayList<>();
                call.arguments().forEach(argument -> values.add(evaluateExpression(argument, row)));
                try {
                    yield convertValue(evaluateCall(call.function(), values, call.type()), call.type());
                } catch (ArithmeticException | NumberFormatException failure) {
                    yield null;
                }
            }
        };
    }

    static Object normalizeValue(Object value) {
        return value instanceof Integer || value instanceof Long ? new BigDecimal(value.toString()) : value;
    }

    private static Object readLiteral(Expression.Literal literal) {
        if (literal.value() == null) {
            return null;
        }
        return switch (literal.type().kind()) {
            case BOOLEAN -> literal.value().equals("1");
            case DOUBLE -> Double.valueOf(literal.value());
            case VARCHAR -> literal.value();
            default ->
                new BigDecimal(literal.value()).movePointLeft(literal.type().scale());
        };
    }

    private static Object evaluateCall(ScalarFunction function, List<Object> values, DataType type) {
        Object first = values.getFirst();
        return switch (function) {
            case AND -> values.contains(false) ? Boolean.FALSE : values.contains(null) ? null : Boolean.TRUE;
            case OR -> values.contains(true) ? Boolean.TRUE : values.contains(null) ? null : Boolean.FALSE;
            case IS_NULL -> first == null;
            case IS_NOT_NULL -> first != null;
            case IS_TRUE -> Objects.equals(first, true);
            case IS_FALSE -> Objects.equals(first, false);
            case IS_NOT_DISTINCT_FROM ->
                values.contains(null) ? Objects.equals(first, values.get(1)) : compareValues(first, values.get(1)) == 0;
            case CASE ->
                Objects.equals(first, true)
                        ? values.get(1)
                        : Objects.equals(values.get(2), true) ? values.get(3) : values.get(4);
            case COALESCE ->
                values.stream().filter(Objects::nonNull).findFirst().orElse(null);
            default ->
                values.contains(null) ? null : evaluateStrictCall(function, first, values.getLast(), values, type);
        };
    }

    private static Object evaluateStrictCall(
            ScalarFunction function, Object first, Object last, List<Object> values, DataType type) {
        return switch (function) {
            case NOT -> !(Boolean) first;
            case EQUAL -> compareValues(first, last) == 0;
            case NOT_EQUAL -> compareValues(first, last) != 0;
            case LESS -> compareValues(first, last) < 0;
            case LESS_OR_EQUAL -> compareValues(first, last) <= 0;
            case GREATER -> compareValues(first, last) > 0;
            case GREATER_OR_EQUAL -> compareValues(first, last) >= 0;
            case IN -> values.stream().skip(1).anyMatch(member -> compareValues(first, member) == 0);
            case GREATEST -> compareValues(first, last) < 0 ? last : first;
            case LEAST -> compareValues(first, last) > 0 ? last : first;
            case CAST -> first;
            case CONCAT -> (String) first + last;
            default ->
                type.kind() == DataType.Kind.DOUBLE
                        ? evaluateDouble(function, ((Number) first).doubleValue(), ((Number) last).doubleValue())
                        : evaluateExact(function, (BigDecimal) first, (BigDecimal) last);
        };
    }

    private static Object evaluateDouble(ScalarFunction function, double first, double last) {
        return switch (function) {
            case ADD -> first + last;
            case SUBTRACT -> first - last;
            case MULTIPLY -> first * last;
            case DIVIDE -> last == 0 ? null : Double.valueOf(first / last);
            case MODULO -> last == 0 ? null : Double.valueOf(first % last);
            case NEGATE -> -first;
            case ABS -> Math.abs(first);
            case FLOOR -> Math.floor(first);
            case CEIL -> Math.ceil(first);
            default -> throw new IllegalArgumentException("unexpected function " + function);
        };
    }

    private static Object evaluateExact(ScalarFunction function, BigDecimal first, BigDecimal last) {
        return switch (function) {
            case ADD -> first.add(last);
            case SUBTRACT -> first.subtract(last);
            case MULTIPLY -> first.multiply(last);
            case DIVIDE -> first.divide(last, 60, RoundingMode.DOWN);
            case MODULO -> first.remainder(last);
            case NEGATE -> first.negate();
            case ABS -> first.abs();
            case FLOOR -> first.setScale(0, RoundingMode.FLOOR);
            case CEIL -> first.setScale(0, RoundingMode.CEILING);
            default -> throw new IllegalArgumentException("unexpected function " + function);
        };
    }

    private static Object convertValue(Object value, DataType type) {
        if (!(value instanceof Number number)) {
            return value;
        }
        if (type.kind() == DataType.Kind.DOUBLE) {
            return number.doubleValue();
        }
        if (type.kind() == DataType.Kind.DECIMAL) {
            BigDecimal rounded = new BigDecimal(number.toString()).setScale(type.scale(), RoundingMode.HALF_UP);
            return rounded.precision() > type.precision() ? null : rounded;
        }
        BigDecimal exact = number instanceof BigDecimal decimal ? decimal : new BigDecimal(number.doubleValue());
        BigDecimal truncated = exact.setScale(0, RoundingMode.DOWN);
        return BigDecimal.valueOf(
                type.kind() == DataType.Kind.INT ? truncated.intValueExact() : truncated.longValueExact());
    }

    private static int compareValues(Object left, Object right) {
        if (left instanceof Double || right instanceof Double) {
            return Double.compare(((Number) left).doubleValue() + 0.0, ((Number) right).doubleValue() + 0.0);
        }
        return switch (left) {
            case BigDecimal number -> number.compareTo((BigDecimal) right);
            case Boolean flag -> flag.compareTo((Boolean) right);
            default ->
                Arrays.compare(
                        ((String) left).codePoints().toArray(),
                        ((String) right).codePoints().toArray());
        };
    }
}
