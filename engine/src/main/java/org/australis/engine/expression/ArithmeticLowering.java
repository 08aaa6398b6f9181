package org.australis.engine.expression;

import static org.australis.engine.expression.CastLowering.coerce;
import static org.australis.engine.expression.Terms.createCall;

import java.math.RoundingMode;
import java.util.List;
import org.australis.core.schema.DataType;
import org.australis.core.schema.PhysicalType;
import org.australis.engine.expression.function.DoubleArithmetic;
import org.australis.engine.expression.function.ExactArithmetic;
import org.australis.engine.expression.function.WideArithmetic;
import org.australis.engine.plan.ScalarFunction;

/** Lowers the functions that apply to doubles and to exact types of any scale. */
final class ArithmeticLowering {
    private ArithmeticLowering() {}

    static Term lowerBinary(ScalarFunction function, Operand left, Operand right, DataType type) {
        String name = switch (function) {
            case ADD -> "add";
            case SUBTRACT -> "subtract";
            case MULTIPLY -> "multiply";
            case DIVIDE -> "divide";
            default -> "computeRemainder";
        };
        if (type.physicalType() == PhysicalType.DOUBLE) {
            Term result = createCall(DoubleArithmetic.class, name, coerce(left, type), coerce(right, type));
            return coerce(new Operand(result, DataType.DOUBLE), type);
        }
        int scale = type.scale();
        boolean needsNoRounding = switch (function) {
            case MULTIPLY -> left.scale() + right.scale() == scale;
            case DIVIDE -> left.scale() == right.scale() && isInteger(type);
            default -> left.scale() == scale && right.scale() == scale;
        };
        if (needsNoRounding && left.isExact() && right.isExact() && !type.isWideDecimal()) {
            return narrow(createCall(ExactArithmetic.class, name, left.term(), right.term()), scale, type);
        }
        Class<?> owner = function == ScalarFunction.DIVIDE && type.isWideDecimal()
                ? WideArithmetic.class
                : ExactArithmetic.class;
        Term result = createCall(owner, name, CastLowering.widenToDecimal(left), CastLowering.widenToDecimal(right));
        return CastLowering.narrowDecimal(result, type);
    }

    /** Lowers a function of one number and, for the rounding functions, an optional second argument. */
    static Term lowerUnary(ScalarFunction function, List<Operand> operands, DataType type) {
        Operand operand = operands.getFirst();
        Term value = operand.term();
        Term second = operands.size() > 1 ? coerce(operands.get(1), DataType.BIGINT) : null;
        RoundingMode mode = function == ScalarFunction.ROUND ? RoundingMode.HALF_UP : RoundingMode.DOWN;
        Object digitCount = second != null ? second : Terms.createConstant(0);
        if (operand.isDouble()) {
            Term result = switch (function) {
                case NEGATE -> createCall(DoubleArithmetic.class, "negate", value);
                case ABS -> createCall(DoubleArithmetic.class, "computeAbsolute", value);
                case SIGN -> createCall(DoubleArithmetic.class, "computeSign", value);
                case FLOOR -> createCall(DoubleArithmetic.class, "roundDown", value);
                case CEIL -> createCall(DoubleArithmetic.class, "roundUp", value);
                default -> createCall(DoubleArithmetic.class, "round", value, digitCount, mode);
            };
            return coerce(new Operand(result, DataType.DOUBLE), type);
        }
        if (operand.isWideDecimal() || type.isWideDecimal()) {
            Term decimal = CastLowering.widenToDecimal(operand);
            Term result = switch (function) {
                case NEGATE -> createCall(WideArithmetic.class, "negate", decimal);
                case ABS -> createCall(WideArithmetic.class, "computeAbsolute", decimal);
                case SIGN -> createCall(WideArithmetic.class, "computeSign", decimal);
                case FLOOR -> createCall(WideArithmetic.class, "round", decimal, 0, RoundingMode.FLOOR);
                case CEIL -> createCall(WideArithmetic.class, "round", decimal, 0, RoundingMode.CEILING);
                default -> createCall(WideArithmetic.class, "round", decimal, digitCount, mode);
            };
            return CastLowering.narrowDecimal(result, type);
        }
        Object unit = second != null ? second : Terms.createConstant(CastLowering.computePowerOfTen(operand.scale()));
        Term result = switch (function) {
            case NEGATE -> createCall(ExactArithmetic.class, "subtract", 0, value);
            case ABS -> createCall(ExactArithmetic.class, "computeAbsolute", value);
            case SIGN -> createCall(ExactArithmetic.class, "computeSign", value);
            case FLOOR -> createCall(ExactArithmetic.class, "roundDown", value, unit);
            case CEIL -> createCall(ExactArithmetic.class, "roundUp", value, unit);
            default -> createCall(ExactArithmetic.class, "round", value, operand.scale(), digitCount, mode);
        };
        return narrow(result, function == ScalarFunction.SIGN ? 0 : operand.scale(), type);
    }

    private static boolean isInteger(DataType type) {
        return type.kind() == DataType.Kind.INT || type.kind() == DataType.Kind.BIGINT;
    }

    private static Term narrow(Term result, int scale, DataType type) {
        return coerce(new Operand(result, Operand.createUnboundedDecimal(scale)), type);
    }
}
