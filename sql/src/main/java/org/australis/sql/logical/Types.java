package org.australis.sql.logical;

import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.core.schema.DataType.Kind;
import org.australis.core.schema.PhysicalType;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.syntax.TypeParser;

/** The rules for combining and converting types. Errors carry no position. */
public final class Types {
    /** A DECIMAL that needs more than 18 digits keeps its scale up to this one. Above it, it becomes a DOUBLE. */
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
            default -> type.precision() - type.scale();
        };
    }

    public static DataType createDecimal(int integerDigitCount, int scale) {
        int precision = Math.max(1, integerDigitCount + scale);
        if (precision > TypeParser.MAX_DECIMAL_PRECISION && scale > MAX_SCALE_OF_CAPPED_DECIMAL) {
            return DataType.DOUBLE;
        }
        return new DataType(Kind.DECIMAL, Math.min(precision, TypeParser.MAX_DECIMAL_PRECISION), scale, false);
    }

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
            common = createDecimal(
                    Math.max(countIntegerDigits(first), countIntegerDigits(second)),
                    Math.max(first.scale(), second.scale()));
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
            throw AustralisException.invalid("cannot cast " + source + " to " + target);
        }
        return new Expression.Call(ScalarFunction.CAST, List.of(value), target.withNullable(true));
    }

    private static boolean isConvertible(DataType first, DataType second) {
        return first.kind() == second.kind()
                || first.kind() == Kind.VARCHAR
                || (isNumeric(first) && isNumeric(second))
                || (isInteger(first) && second.kind() == Kind.BOOLEAN)
                || (first.kind() == Kind.BIGINT && (second.kind() == Kind.TIMESTAMP || second.kind() == Kind.INTERVAL));
    }
}
