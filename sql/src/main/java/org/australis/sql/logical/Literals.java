package org.australis.sql.logical;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.OptionalLong;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.value.Values;
import org.australis.core.value.WideDecimals;
import org.australis.engine.Projection;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.Expression.Literal;
import org.jspecify.annotations.Nullable;

/** Creates and reads literals. */
public final class Literals {
    public static final Literal TRUE = new Literal("1", DataType.BOOLEAN);
    public static final Literal FALSE = new Literal("0", DataType.BOOLEAN);

    /** A NULL literal takes its type from the operands beside it. Alone, it is a VARCHAR. */
    public static final Literal NULL = new Literal(null, DataType.VARCHAR.withNullable(true));

    private Literals() {}

    public static Literal createInterval(long nanoseconds) {
        return new Literal(Long.toString(nanoseconds), DataType.INTERVAL);
    }

    public static Literal createText(String text) {
        return new Literal(text, DataType.VARCHAR);
    }

    public static Literal createDouble(double value) {
        return new Literal(Double.toString(value), DataType.DOUBLE);
    }

    /** Returns the number as the narrowest of INT, BIGINT and DECIMAL that holds it, or else as a DOUBLE. */
    public static Literal createNumber(BigDecimal value) {
        int bitLength = value.unscaledValue().bitLength();
        if (value.scale() == 0 && bitLength < Long.SIZE) {
            return new Literal(value.toString(), bitLength < Integer.SIZE ? DataType.INT : DataType.BIGINT);
        }
        int precision = Math.max(value.precision(), value.scale());
        if (value.scale() < 0 || precision > DataType.MAX_WIDE_PRECISION) {
            return parseLiteral(value.toString(), DataType.DOUBLE);
        }
        return new Literal(
                value.unscaledValue().toString(), new DataType(DataType.Kind.DECIMAL, precision, value.scale(), false));
    }

    /** Parses text as a value of {@code type}, and refuses invalid text. */
    public static Literal parseLiteral(String text, DataType type) {
        ColumnBuilder builder = new ColumnBuilder(type.physicalType(), 1);
        Values.appendConverted(builder, Values.castText(type, text));
        return readLiteral(builder.build(), 0, type);
    }

    /** Returns the value of one row of a column of {@code type}. */
    public static Literal readLiteral(Column column, int row, DataType type) {
        if (column.isNull(row)) {
            return new Literal(null, type.withNullable(true));
        }
        String value = switch (column) {
            case Column.Ints ints -> Integer.toString(ints.values()[row]);
            case Column.Longs longs -> Long.toString(longs.values()[row]);
            case Column.Doubles doubles -> Double.toString(doubles.values()[row]);
            case Column.Bytes bytes ->
                type.isWideDecimal() ? WideDecimals.readUnscaled(bytes, row).toString() : bytes.getString(row);
        };
        return new Literal(value, type.withNullable(false));
    }

    /** Returns the value of an expression that references no column. */
    public static Literal evaluateConstant(Expression constant) {
        return constant instanceof Literal literal
                ? literal
                : readLiteral(
                        Projection.compile(List.of(constant))
                                .evaluate(new Batch(1, new long[1], new Column[0]))
                                .batch()
                                .getColumn(0),
                        0,
                        constant.type());
    }

    public static boolean isNull(Expression expression) {
        return expression instanceof Literal literal && literal.value() == null;
    }

    /** Returns the text of a non-null VARCHAR literal, or null for any other expression. */
    public static @Nullable String findText(Expression expression) {
        return expression instanceof Literal literal && literal.type().kind() == DataType.Kind.VARCHAR
                ? literal.value()
                : null;
    }

    /** Returns the value of a non-null INT, BIGINT or DECIMAL literal, or null for any other expression. */
    public static @Nullable BigDecimal findExactNumber(Expression expression) {
        if (expression instanceof Literal(String value, DataType type) && value != null && Types.isExact(type)) {
            return new BigDecimal(new BigInteger(value), type.scale());
        }
        return null;
    }

    /** Returns the nanoseconds of a non-null INTERVAL literal. */
    public static OptionalLong findInterval(Expression expression) {
        if (expression instanceof Literal(String value, DataType type)
                && value != null
                && type.kind() == DataType.Kind.INTERVAL) {
            return OptionalLong.of(Long.parseLong(value));
        }
        return OptionalLong.empty();
    }
}
