package org.australis.engine.expression;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.ScalarFunction;

/** Factories for expressions in tests. */
public final class TestExpressions {
    private TestExpressions() {}

    public static DataType createDecimalType(int precision, int scale) {
        return new DataType(DataType.Kind.DECIMAL, precision, scale, true);
    }

    public static DataType createTimestampType(int precision) {
        return new DataType(DataType.Kind.TIMESTAMP, precision, 0, true);
    }

    public static Expression createColumn(Schema schema, int index) {
        return new Expression.ColumnReference(index, schema.getType(index));
    }

    public static Expression createColumn(Schema schema, String name) {
        return createColumn(schema, schema.indexOf(name));
    }

    /** An argument that is not an expression becomes a literal of the SQL type of its Java class. */
    public static Expression createCall(ScalarFunction function, DataType type, Object... arguments) {
        return new Expression.Call(
                function,
                Stream.of(arguments).map(TestExpressions::convertToExpression).toList(),
                type);
    }

    public static Expression createCondition(ScalarFunction function, Object... arguments) {
        return createCall(function, DataType.BOOLEAN, arguments);
    }

    public static Expression convertToExpression(Object value) {
        return switch (value) {
            case Expression expression -> expression;
            case Boolean flag -> new Expression.Literal(flag ? "1" : "0", DataType.BOOLEAN);
            case Integer number -> new Expression.Literal(number.toString(), DataType.INT);
            case Long number -> new Expression.Literal(number.toString(), DataType.BIGINT);
            case Double number -> new Expression.Literal(number.toString(), DataType.DOUBLE);
            case BigDecimal number ->
                new Expression.Literal(number.unscaledValue().toString(), createDecimalType(18, number.scale()));
            case Instant instant ->
                new Expression.Literal(Long.toString(Timestamps.fromInstant(instant)), DataType.TIMESTAMP);
            case Duration duration -> new Expression.Literal(Long.toString(duration.toNanos()), DataType.INTERVAL);
            default -> new Expression.Literal((String) value, DataType.VARCHAR);
        };
    }

    /** Returns a Calc that keeps the named columns of the rows that satisfy {@code predicate}. */
    public static PlanNode.Calc createFilter(PlanNode input, Expression predicate, String... columnNames) {
        Schema schema = input.schema();
        List<Integer> indexes = Stream.of(columnNames).map(schema::indexOf).toList();
        return new PlanNode.Calc(
                input,
                predicate,
                indexes.stream().map(index -> createColumn(schema, index)).toList(),
                schema.select(indexes));
    }
}
