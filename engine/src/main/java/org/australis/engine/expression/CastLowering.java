package org.australis.engine.expression;

import static org.australis.engine.expression.Terms.createCall;

import java.math.RoundingMode;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.engine.expression.function.Casts;
import org.australis.engine.expression.function.Comparisons;
import org.australis.engine.expression.function.ExactArithmetic;
import org.australis.engine.expression.function.Text;
import org.australis.engine.expression.function.WideArithmetic;

/** Lowers explicit and implicit conversions. */
final class CastLowering {
    private CastLowering() {}

    /** Converts an operand implicitly. Unlike a cast, it never truncates a timestamp. */
    static Term coerce(Operand operand, DataType target) {
        return cast(operand, target.kind() == DataType.Kind.TIMESTAMP ? DataType.TIMESTAMP : target);
    }

    static Term cast(Operand operand, DataType target) {
        Term term = operand.term();
        if (term instanceof Term.Null) {
            return new Term.Null(Terms.getJavaType(target));
        }
        if (operand.isWideDecimal()) {
            return castWideDecimal(operand, target);
        }
        if (term.type() == Text.class) {
            return target.isWideDecimal()
                    ? narrowDecimal(createCall(WideArithmetic.class, "parseDecimal", term), target)
                    : castText(term, target);
        }
        if (term.type() == boolean.class) {
            return switch (target.kind()) {
                case BOOLEAN -> term;
                case VARCHAR, BINARY -> createCall(Casts.class, "formatBoolean", term);
                default -> cast(new Operand(createCall(Casts.class, "convertToLong", term), DataType.INT), target);
            };
        }
        if (target.isWideDecimal()) {
            return narrowDecimal(widenToDecimal(operand), target);
        }
        if (operand.type().kind() == DataType.Kind.REAL && target.kind() == DataType.Kind.VARCHAR) {
            return createCall(Casts.class, "formatReal", term);
        }
        return operand.isDouble() ? castDouble(term, target) : castExact(operand, target);
    }

    /** Converts a BigDecimal term to an exact type. */
    static Term narrowDecimal(Term decimal, DataType target) {
        if (target.isWideDecimal()) {
            return createCall(WideArithmetic.class, "encodeDecimal", decimal, target);
        }
        boolean truncates = target.kind() == DataType.Kind.INT || target.kind() == DataType.Kind.BIGINT;
        RoundingMode mode = truncates ? RoundingMode.DOWN : RoundingMode.HALF_UP;
        return checkRange(createCall(ExactArithmetic.class, "extractUnscaled", decimal, target.scale(), mode), target);
    }

    static Term widenToDecimal(Operand operand) {
        if (operand.isWideDecimal()) {
            return createCall(WideArithmetic.class, "decodeDecimal", operand.term(), operand.type());
        }
        return operand.isDouble()
                ? createCall(Casts.class, "convertToDecimal", operand.term())
                : createCall(ExactArithmetic.class, "createDecimal", operand.term(), operand.scale());
    }

    static long computePowerOfTen(int exponent) {
        return Math.powExact(10L, exponent);
    }

    private static Term castWideDecimal(Operand operand, DataType target) {
        if (operand.type().withNullable(true).equals(target.withNullable(true))) {
            return operand.term();
        }
        Term decimal = widenToDecimal(operand);
        return switch (target.kind()) {
            case INT, BIGINT, DECIMAL -> narrowDecimal(decimal, target);
            case VARCHAR -> createCall(WideArithmetic.class, "formatDecimal", decimal);
            case REAL, DOUBLE -> castDouble(createCall(WideArithmetic.class, "convertToDouble", decimal), target);
            case BOOLEAN, BINARY, ARRAY, TIMESTAMP, INTERVAL ->
                throw AustralisException.invalid("cannot cast " + operand.type() + " to " + target);
        };
    }

    private static Term castText(Term text, DataType target) {
        return switch (target.kind()) {
            case VARCHAR, BINARY, ARRAY -> text;
            case REAL -> createCall(Casts.class, "parseReal", text);
            case BOOLEAN -> createCall(Casts.class, "parseBoolean", text);
            case DOUBLE -> createCall(Casts.class, "parseDouble", text);
            case TIMESTAMP ->
                truncateTimestamp(createCall(Casts.class, "parseExact", text, DataType.TIMESTAMP), target);
            case INT, BIGINT, DECIMAL, INTERVAL -> createCall(Casts.class, "parseExact", text, target);
        };
    }

    private static Term castDouble(Term value, DataType target) {
        return switch (target.kind()) {
            case DOUBLE -> value;
            case REAL -> createCall(Casts.class, "roundToReal", value);
            case ARRAY -> throw AustralisException.invalid("cannot cast a number to " + target);
            case VARCHAR, BINARY -> createCall(Casts.class, "formatDouble", value);
            case BOOLEAN -> createCall(Comparisons.class, "isNotEqual", value, 0.0);
            case INT, BIGINT -> checkRange(createCall(Casts.class, "truncateToLong", value), target);
            case DECIMAL, INTERVAL -> narrowDecimal(widenToDecimal(new Operand(value, DataType.DOUBLE)), target);
            case TIMESTAMP -> truncateTimestamp(castDouble(value, DataType.INTERVAL), target);
        };
    }

    private static Term castExact(Operand operand, DataType target) {
        Term value = operand.term();
        int scale = operand.scale();
        return switch (target.kind()) {
            case VARCHAR, BINARY -> createCall(Casts.class, "formatExact", value, operand.type());
            case BOOLEAN -> createCall(Comparisons.class, "isNotEqual", value, 0);
            case DOUBLE ->
                scale == 0
                        ? createCall(Casts.class, "convertToDouble", value)
                        : createCall(Casts.class, "convertToDouble", value, scale, (double) computePowerOfTen(scale));
            case REAL, ARRAY -> castDouble(castExact(operand, DataType.DOUBLE), target);
            case TIMESTAMP -> truncateTimestamp(rescale(operand, target), target);
            case INT, BIGINT, DECIMAL, INTERVAL -> rescale(operand, target);
        };
    }

    /** Omits the checks that the source type makes unnecessary. */
    private static Term rescale(Operand operand, DataType target) {
        if (target.scale() < operand.scale()) {
            return narrowDecimal(widenToDecimal(operand), target);
        }
        long factor = computePowerOfTen(target.scale() - operand.scale());
        boolean alwaysFits = getMaximum(operand.type()) <= getMaximum(target) / factor
                && getMinimum(operand.type()) >= getMinimum(target) / factor;
        Term scaled = factor == 1
                ? operand.term()
                : createCall(
                        ExactArithmetic.class, alwaysFits ? "multiplyUnchecked" : "multiply", operand.term(), factor);
        return alwaysFits ? scaled : checkRange(scaled, target);
    }

    private static Term truncateTimestamp(Term timestamp, DataType target) {
        return target.precision() == 9
                ? timestamp
                : createCall(ExactArithmetic.class, "roundDown", timestamp, computePowerOfTen(9 - target.precision()));
    }

    private static Term checkRange(Term value, DataType type) {
        return getMaximum(type) == Long.MAX_VALUE
                ? value
                : createCall(ExactArithmetic.class, "checkRange", value, getMinimum(type), getMaximum(type), type);
    }

    private static long getMaximum(DataType type) {
        if (type.kind() == DataType.Kind.DECIMAL && type.precision() > 0) {
            return computePowerOfTen(type.precision()) - 1;
        }
        return type.kind() == DataType.Kind.INT ? Integer.MAX_VALUE : Long.MAX_VALUE;
    }

    private static long getMinimum(DataType type) {
        long maximum = getMaximum(type);
        return maximum == Integer.MAX_VALUE || maximum == Long.MAX_VALUE ? -maximum - 1 : -maximum;
    }
}
