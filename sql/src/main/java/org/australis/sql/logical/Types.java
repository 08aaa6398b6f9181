package org.australis.sql.logical;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.core.schema.DataType.Kind;
import org.australis.core.schema.PhysicalType;
import org.australis.core.value.NumberParser;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;

/** The rules for combining and converting types. Errors carry no position. */
public final class Types {
    /** Up to this scale, 18 digits leave room for at least 12 integer digits, so a result stays in 64 bits. */
    private static final int MAX_SCALE_OF_CAPPED_DECIMAL = 6;

    private Types() {}

    public static boolean isInteger(DataType type) {
        return type.kind() == Kind.INT || type.kind() == Kind.BIGINT;
    }

    public static boolean isExact(DataType type) {
        return isInteger(type) || type.kind() == Kind.DECIMAL;
    }

    public static boolean isNumeric(DataType type) {
        return isExact(type) || type.physicalType() == PhysicalType.DOUBLE;
    }

    /** Returns how many digits an exact type has before the decimal point. */
    public static int countIntegerDigits(DataType type) {
        return switch (type.kind()) {
            case INT -> 10;
            case BIGINT -> 19;
            default -> Math.min(type.precision(), DataType.MAX_WIDE_PRECISION) - type.scale();
        };
    }

    /**
     * Returns the DECIMAL for a result of {@code operands} that needs these digits. If its precision is capped, a value that
     * overflows is a failure.
     */
    public static DataType createDecimal(int integerDigitCount, int scale, DataType... operands) {
        if (Arrays.stream(operands).anyMatch(DataType::isArbitraryDecimal)) {
            return DataType.ARBITRARY_DECIMAL;
        }
        boolean isWide =
                scale > MAX_SCALE_OF_CAPPED_DECIMAL || Arrays.stream(operands).anyMatch(DataType::isWideDecimal);
        int maxPrecision = isWide ? DataType.MAX_WIDE_PRECISION : DataType.MAX_NARROW_PRECISION;
        return new DataType(Kind.DECIMAL, Math.clamp((long) integerDigitCount + scale, 1, maxPrecision), scale, false);
    }

    /** Returns a DECIMAL that has all these digits, up to 38. */
    private static DataType createCommonDecimal(int integerDigitCount, int scale, DataType... operands) {
        return Arrays.stream(operands).anyMatch(DataType::isArbitraryDecimal)
                ? DataType.ARBITRARY_DECIMAL
                : new DataType(
                        Kind.DECIMAL,
                        Math.clamp((long) integerDigitCount + scale, 1, DataType.MAX_WIDE_PRECISION),
                        scale,
                        false);
    }

    /** Returns the common type under the cap of {@link #createDecimal}. It holds every value that both types hold. */
    public static DataType findCappedCommonType(DataType first, DataType second) {
        DataType common = findCommonType(first, second);
        return common.kind() == Kind.DECIMAL
                ? createDecimal(countIntegerDigits(common), common.scale(), first, second)
                        .withNullable(common.nullable())
                : common;
    }

    /** Returns the type that holds the values of either type. For exact numbers, it has at most 38 digits. */
    public static DataType findCommonType(DataType first, DataType second) {
        DataType common;
        if (first.kind() == second.kind()
                && first.kind() != Kind.DECIMAL
                && Objects.equals(first.elementType(), second.elementType())) {
            common = first.precision() >= second.precision() ? first : second;
        } else if (!isNumeric(first) || !isNumeric(second)) {
            throw AustralisException.invalid("types " + first + " and " + second + " do not match; add a CAST");
        } else if (!isExact(first) || !isExact(second)) {
            common = first.kind() == Kind.DOUBLE || second.kind() == Kind.DOUBLE ? DataType.DOUBLE : DataType.REAL;
        } else if (isInteger(first) && isInteger(second)) {
            common = DataType.BIGINT;
        } else {
            common = createCommonDecimal(
                    Math.max(countIntegerDigits(first), countIntegerDigits(second)),
                    Math.max(first.scale(), second.scale()),
                    first,
                    second);
        }
        return common.withNullable(first.nullable() || second.nullable());
    }

    /** Returns the type that holds all the values. NULL and text literals adapt to the other values. */
    public static DataType findCommonType(List<Expression> values) {
        List<Expression> typed = Lists.filter(values, value -> !isUntyped(value));
        DataType common = typed.stream()
                .map(Expression::type)
                .reduce(Types::findCommonType)
                .orElse(DataType.VARCHAR);
        if (common.kind() == Kind.TIMESTAMP && typed.size() < values.size()) {
            common = DataType.TIMESTAMP;
        }
        for (Expression value : values) {
            String text = Literals.findText(value);
            if (text != null && common.kind() == Kind.DECIMAL) {
                int scale = NumberParser.parseDecimal(text, common.toString())
                        .stripTrailingZeros()
                        .scale();
                common = createCommonDecimal(
                        countIntegerDigits(common),
                        Math.clamp(scale, common.scale(), DataType.MAX_WIDE_PRECISION),
                        common);
            }
        }
        return common.withNullable(
                values.stream().anyMatch(value -> value.type().nullable()));
    }

    /** Refuses an array as an operand of {@code operation}, and otherwise returns the value. */
    public static Expression requireScalar(Expression value, String operation) {
        if (value.type().kind() == Kind.ARRAY) {
            throw AustralisException.invalid(operation + " cannot be applied to " + value.type()
                    + "; use another aggregate of the same rows, or CAST(... AS VARCHAR) for the JSON text");
        }
        return value;
    }

    public static boolean isUntyped(Expression value) {
        return value instanceof Expression.Literal && value.type().kind() == Kind.VARCHAR;
    }

    /** Converts a value. A literal is converted now, so that invalid text is an error of the query. */
    public static Expression castValue(Expression value, DataType target) {
        DataType source = value.type();
        if (source.withNullable(true).equals(target.withNullable(true))) {
            return value;
        }
        if (Literals.isNull(value)) {
            return new Expression.Literal(null, target.withNullable(true));
        }
        if (source.kind() == Kind.REAL && target.kind() == Kind.DECIMAL) {
            return castValue(widenByDigits(value), target);
        }
        if (target.isArbitraryDecimal()) {
            return new Expression.Call(ScalarFunction.CAST, List.of(value), DataType.ARBITRARY_DECIMAL);
        }
        String text = Literals.findText(value);
        if (text != null && target.kind() == Kind.TIMESTAMP) {
            return castValue(Literals.parseLiteral(text, DataType.TIMESTAMP), target);
        }
        if (text != null) {
            return Literals.parseLiteral(text, target);
        }
        BigDecimal number = Literals.findExactNumber(value);
        if (number != null && isNumeric(target) && (!isInteger(target) || number.scale() == 0)) {
            return Literals.parseLiteral(number.toString(), target);
        }
        if (!isConvertible(source, target) && !isConvertible(target, source)) {
            throw AustralisException.invalid(
                    "cannot cast " + source + " to " + target + suggestConversion(source, target));
        }
        return new Expression.Call(ScalarFunction.CAST, List.of(value), target.withNullable(true));
    }

    /**
     * Converts a REAL to the DOUBLE that has the same shortest decimal form, for an operation that reads those digits: 8.7, not
     * 8.699999809. A value of another type is unchanged.
     */
    public static Expression widenByDigits(Expression value) {
        return value.type().kind() == Kind.REAL
                ? castValue(castValue(value, DataType.VARCHAR), DataType.DOUBLE)
                : value;
    }

    private static boolean isConvertible(DataType first, DataType second) {
        return first.kind() == second.kind()
                || first.kind() == Kind.VARCHAR
                || (isNumeric(first) && isNumeric(second))
                || (isInteger(first) && second.kind() == Kind.BOOLEAN);
    }

    private static String suggestConversion(DataType source, DataType target) {
        if (isNumeric(source) && target.kind() == Kind.TIMESTAMP) {
            return ": a number has no unit; use TO_TIMESTAMP(seconds), TO_TIMESTAMP(milliseconds * 0.001) or FROM_MJD(mjd)";
        }
        if (source.kind() == Kind.TIMESTAMP && isNumeric(target)) {
            return ": a number has no unit; use TIMESTAMPDIFF(MILLISECOND, DATE '1970-01-01', ts) or TO_MJD(ts)";
        }
        return source.kind() == Kind.INTERVAL && isNumeric(target)
                ? ": a number has no unit; divide it by a unit, such as INTERVAL '1' SECOND"
                : "";
    }
}
