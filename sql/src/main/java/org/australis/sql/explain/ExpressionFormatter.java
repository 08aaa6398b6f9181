package org.australis.sql.explain;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.stream.Collectors;
import org.australis.core.schema.Schema;
import org.australis.core.value.Durations;
import org.australis.core.value.Values;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.jspecify.annotations.Nullable;

/** Formats expressions in SQL notation. */
public final class ExpressionFormatter {
    private ExpressionFormatter() {}

    /** Formats an expression whose column references are into {@code input}. */
    public static String formatExpression(Expression expression, Schema input) {
        return switch (expression) {
            case Expression.ColumnReference column ->
                input.getField(column.index()).name();
            case Expression.Literal literal -> formatLiteral(literal);
            case Expression.Call call -> formatCall(call, input);
        };
    }

    private static String formatLiteral(Expression.Literal literal) {
        String value = literal.value();
        if (value == null) {
            return "NULL";
        }
        return switch (literal.type().kind()) {
            case VARCHAR, BINARY -> "'" + value.replace("'", "''") + "'";
            case REAL, DOUBLE, ARRAY -> value;
            case DECIMAL -> new BigDecimal(new BigInteger(value), literal.type().scale()).toPlainString();
            case INTERVAL -> Durations.formatDuration(Long.parseLong(value));
            default -> Values.formatObject(Values.decodeInteger(literal.type(), Long.parseLong(value)));
        };
    }

    private static String formatCall(Expression.Call call, Schema input) {
        String operator = findInfixOperator(call.function());
        if (operator != null) {
            return call.arguments().stream()
                    .map(argument -> formatOperand(argument, call.function(), input))
                    .collect(Collectors.joining(" " + operator + " "));
        }
        List<String> arguments = call.arguments().stream()
                .filter(argument -> call.function() != ScalarFunction.ML_PREDICT
                        || !argument.equals(call.arguments().get(1)))
                .map(argument -> formatExpression(argument, input))
                .toList();
        return switch (call.function()) {
            case CAST -> "CAST(" + arguments.getFirst() + " AS " + call.type() + ")";
            case IN -> arguments.getFirst() + " IN (" + String.join(", ", arguments.subList(1, arguments.size())) + ")";
            default -> call.function() + "(" + String.join(", ", arguments) + ")";
        };
    }

    private static String formatOperand(Expression operand, ScalarFunction parent, Schema input) {
        String text = formatExpression(operand, input);
        boolean needsParentheses = operand instanceof Expression.Call call
                && findInfixOperator(call.function()) != null
                && getPrecedence(call.function()) <= getPrecedence(parent);
        return needsParentheses ? "(" + text + ")" : text;
    }

    /** AND and OR rank equally, so that a mix of them is always parenthesized. */
    private static int getPrecedence(ScalarFunction function) {
        return switch (function) {
            case AND, OR -> 0;
            case ADD, SUBTRACT -> 2;
            case MULTIPLY, DIVIDE -> 3;
            default -> 1;
        };
    }

    private static @Nullable String findInfixOperator(ScalarFunction function) {
        return switch (function) {
            case AND, OR -> function.name();
            case EQUAL -> "=";
            case NOT_EQUAL -> "<>";
            case LESS -> "<";
            case LESS_OR_EQUAL -> "<=";
            case GREATER -> ">";
            case GREATER_OR_EQUAL -> ">=";
            case ADD -> "+";
            case SUBTRACT -> "-";
            case MULTIPLY -> "*";
            case DIVIDE -> "/";
            default -> null;
        };
    }
}
