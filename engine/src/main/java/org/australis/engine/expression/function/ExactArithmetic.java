package org.australis.engine.expression.function;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.australis.core.schema.DataType;

/** Arithmetic on integers and unscaled decimals. An overflow is a failure. */
public final class ExactArithmetic {
    private ExactArithmetic() {}

    public static long add(long left, long right) throws EvaluationException {
        long sum = left + right;
        if (((left ^ sum) & (right ^ sum)) < 0) {
            throw createOverflowError(left, "+", right);
        }
        return sum;
    }

    public static long subtract(long left, long right) throws EvaluationException {
        long difference = left - right;
        if (((left ^ right) & (left ^ difference)) < 0) {
            throw createOverflowError(left, "-", right);
        }
        return difference;
    }

    public static long multiply(long left, long right) throws EvaluationException {
        long product = left * right;
        if (Math.multiplyHigh(left, right) != product >> 63) {
            throw createOverflowError(left, "*", right);
        }
        return product;
    }

    /** Multiplies where the operand types exclude an overflow. */
    public static long multiplyUnchecked(long left, long right) {
        return left * right;
    }

    public static long divide(long left, long right) throws EvaluationException {
        checkDivisor(right == 0);
        if (left == Long.MIN_VALUE && right == -1) {
            throw createOverflowError(left, "/", right);
        }
        return left / right;
    }

    /** The result has the sign of {@code left}. */
    public static long computeRemainder(long left, long right) throws EvaluationException {
        checkDivisor(right == 0);
        return left % right;
    }

    public static long computeAbsolute(long value) throws EvaluationException {
        return value < 0 ? subtract(0, value) : value;
    }

    public static long computeSign(long value) {
        return Long.signum(value);
    }

    public static long roundDown(long value, long unit) throws EvaluationException {
        return subtract(value, Math.floorMod(value, checkUnit(unit)));
    }

    public static long roundUp(long value, long unit) throws EvaluationException {
        return subtract(value, Math.ceilMod(value, checkUnit(unit)));
    }

    /** Rounds to {@code digitCount} fractional digits. The result keeps {@code scale}. */
    public static long round(long value, long scale, long digitCount, RoundingMode mode) throws EvaluationException {
        BigDecimal rounded = createDecimal(value, scale).setScale(Math.clamp(digitCount, -20, (int) scale), mode);
        return extractUnscaled(rounded, scale, mode);
    }

    public static long checkRange(long value, long minimum, long maximum, DataType type) throws EvaluationException {
        if (value < minimum || value > maximum) {
            throw new EvaluationException(
                    createDecimal(value, type.scale()).toPlainString() + " is out of range for " + type);
        }
        return value;
    }

    // The methods below serve operations whose exact result has more digits than the result type keeps.

    public static BigDecimal createDecimal(long value, long scale) {
        return BigDecimal.valueOf(value, (int) scale);
    }

    public static long extractUnscaled(BigDecimal value, long scale, RoundingMode mode) throws EvaluationException {
        BigDecimal unscaled = value.setScale((int) scale, mode).scaleByPowerOfTen((int) scale);
        if (unscaled.precision() > 18 && unscaled.unscaledValue().bitLength() >= Long.SIZE) {
            throw new EvaluationException(value + " overflows 64 bits at scale " + scale);
        }
        return unscaled.longValue();
    }

    public static BigDecimal add(BigDecimal left, BigDecimal right) {
        return left.add(right);
    }

    public static BigDecimal subtract(BigDecimal left, BigDecimal right) {
        return left.subtract(right);
    }

    public static BigDecimal multiply(BigDecimal left, BigDecimal right) {
        return left.multiply(right);
    }

    /** Truncates beyond the largest scale, so that a later rounding gives the correctly rounded quotient. */
    public static BigDecimal divide(BigDecimal left, BigDecimal right) throws EvaluationException {
        checkDivisor(right.signum() == 0);
        return left.divide(right, 19, RoundingMode.DOWN);
    }

    public static BigDecimal computeRemainder(BigDecimal left, BigDecimal right) throws EvaluationException {
        checkDivisor(right.signum() == 0);
        return left.remainder(right);
    }

    static void checkDivisor(boolean isZero) throws EvaluationException {
        if (isZero) {
            throw new EvaluationException("division by zero");
        }
    }

    private static long checkUnit(long unit) throws EvaluationException {
        if (unit <= 0) {
            throw new EvaluationException("the rounding unit " + unit + " is not positive");
        }
        return unit;
    }

    private static EvaluationException createOverflowError(long left, String operator, long right) {
        return new EvaluationException(left + " " + operator + " " + right + " overflows 64 bits");
    }
}
