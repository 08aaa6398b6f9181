package org.australis.engine.expression;

import static org.australis.engine.expression.TestExpressions.createCall;
import static org.australis.engine.expression.TestExpressions.createCondition;
import static org.australis.engine.expression.TestExpressions.createDecimalType;

import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.value.Values;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;

/** Draws well-typed expressions and rows. The values are mostly edge cases. */
final class RandomExpressions {
    private static final List<DataType> NUMERIC_TYPES =
            List.of(DataType.INT, DataType.BIGINT, DataType.DOUBLE, createDecimalType(6, 2), createDecimalType(18, 5));
    private static final List<DataType> TYPES = Stream.concat(
                    NUMERIC_TYPES.stream(), Stream.of(DataType.BOOLEAN, DataType.VARCHAR))
            .toList();

    /** Two columns of each type. */
    static final Schema SCHEMA = new Schema(IntStream.range(0, 2 * TYPES.size())
            .mapToObj(index ->
                    new Field("c" + index, TYPES.get(index % TYPES.size()).withNullable(true)))
            .toList());

    private final Random random;

    RandomExpressions(long seed) {
        random = new Random(seed);
    }

    DataType drawType() {
        return drawElement(TYPES);
    }

    Batch drawBatch(int rowCount, boolean hasNulls) {
        BatchBuilder builder = new BatchBuilder(SCHEMA, rowCount);
        for (int row = 0; row < rowCount; row++) {
            for (int index = 0; index < SCHEMA.size(); index++) {
                DataType type = SCHEMA.getType(index);
                Values.appendObject(
                        builder.getColumn(index), type, hasNulls && random.nextInt(5) == 0 ? null : drawValue(type));
            }
            builder.endRow(row);
        }
        return builder.build();
    }

    Expression drawExpression(DataType type, int depth) {
        if (depth <= 0 || random.nextInt(8) == 0) {
            return drawLeaf(type);
        }
        Supplier<Expression> same = () -> drawExpression(type, depth - 1);
        Supplier<Expression> condition = () -> drawExpression(DataType.BOOLEAN, depth - 1);
        Supplier<Expression> number = () -> drawExpression(drawElement(NUMERIC_TYPES), depth - 1);
        int choice = random.nextInt(10);
        if (choice == 0) {
            return createCall(
                    ScalarFunction.CASE, type, condition.get(), same.get(), condition.get(), same.get(), same.get());
        }
        if (choice == 1) {
            return createCall(drawFunction("COALESCE GREATEST LEAST"), type, same.get(), same.get());
        }
        if (type.kind() == DataType.Kind.BOOLEAN) {
            return drawCondition(condition, number, depth);
        }
        if (type.kind() == DataType.Kind.VARCHAR) {
            return createCall(ScalarFunction.CONCAT, type, same.get(), same.get());
        }
        if (choice == 2) {
            return createCall(ScalarFunction.CAST, type, number.get());
        }
        if (choice <= 4) {
            return createCall(drawFunction("NEGATE ABS FLOOR CEIL"), type, same.get());
        }
        DataType otherType = drawElement(NUMERIC_TYPES);
        Expression other = otherType.kind() == DataType.Kind.DOUBLE ? same.get() : drawExpression(otherType, depth - 1);
        return createCall(drawFunction("ADD SUBTRACT MULTIPLY DIVIDE MODULO"), type, same.get(), other);
    }

    private Expression drawCondition(Supplier<Expression> condition, Supplier<Expression> number, int depth) {
        DataType operandType = drawType();
        Supplier<Expression> operand = () -> drawExpression(operandType, depth - 1);
        ScalarFunction comparison =
                drawFunction("EQUAL NOT_EQUAL LESS LESS_OR_EQUAL GREATER GREATER_OR_EQUAL IS_NOT_DISTINCT_FROM");
        return switch (random.nextInt(8)) {
            case 0, 1 -> createCondition(drawFunction("AND OR"), condition.get(), condition.get(), condition.get());
            case 2 -> createCondition(drawFunction("NOT IS_TRUE IS_FALSE"), condition.get());
            case 3 -> createCondition(drawFunction("IS_NULL IS_NOT_NULL"), operand.get());
            case 4 ->
                createCondition(ScalarFunction.IN, operand.get(), drawLiteral(operandType), drawLiteral(operandType));
            case 5 ->
                random.nextBoolean()
                        ? createCondition(comparison, number.get(), number.get())
                        : createCondition(ScalarFunction.IN, number.get(), drawLiteral(drawElement(NUMERIC_TYPES)));
            default -> createCondition(comparison, operand.get(), operand.get());
        };
    }

    private Expression drawLeaf(DataType type) {
        int choice = random.nextInt(20);
        if (choice == 0) {
            return new Expression.Literal(null, type);
        }
        return choice < 6
                ? drawLiteral(type)
                : TestExpressions.createColumn(SCHEMA, TYPES.indexOf(type) + choice % 2 * TYPES.size());
    }

    private Expression drawLiteral(DataType type) {
        Object value = Values.convertObject(type, drawValue(type));
        return new Expression.Literal(((Expression.Literal) TestExpressions.convertToExpression(value)).value(), type);
    }

    private Object drawValue(DataType type) {
        if (NUMERIC_TYPES.contains(type.withNullable(type.kind() == DataType.Kind.DECIMAL)) && random.nextBoolean()) {
            return random.nextInt(-3, 4);
        }
        return drawElement(
                switch (type.kind()) {
                    case BOOLEAN -> List.of(true, false);
                    case INT -> List.of(Integer.MIN_VALUE, Integer.MAX_VALUE, random.nextInt(), 10);
                    case BIGINT -> List.of(Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong(), 1L << 32);
                    case DOUBLE ->
                        List.of(
                                Double.NaN,
                                -0.0,
                                Double.POSITIVE_INFINITY,
                                Double.NEGATIVE_INFINITY,
                                2.5,
                                1e300,
                                0x1p63,
                                Double.MIN_VALUE,
                                random.nextGaussian());
                    case DECIMAL -> {
                        long limit = Math.powExact(10L, type.precision());
                        yield List.of(
                                "0.5",
                                "-2.5",
                                BigDecimal.valueOf(limit - 1, type.scale()),
                                BigDecimal.valueOf(random.nextLong(1 - limit, limit), type.scale()));
                    }
                    default -> List.of("", "a", "ab", "é", "\uffff", "🔭");
                });
    }

    private ScalarFunction drawFunction(String names) {
        return ScalarFunction.valueOf(drawElement(List.of(names.split(" ", -1))));
    }

    private <T> T drawElement(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
