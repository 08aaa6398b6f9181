package org.australis.engine.expression.function;

import java.math.BigDecimal;
import java.math.RoundingMode;

/** IEEE 754 arithmetic, except that division by zero and the square root of a negative number are failures. */
public final class DoubleArithmetic {
    private DoubleArithmetic() {}

    public static double add(double left, double right) {
        return left + right;
    }

    public static double subtract(double left, double right) {
        return left - right;
    }

    public static double multiply(double left, double right) {
        return left * right;
    }

    public static double divide(double left, double right) throws EvaluationException {
        ExactArithmetic.checkDivisor(right == 0);
        return left / right;
    }

    public static double computeRemainder(double left, double right) throws EvaluationException {
        ExactArithmetic.checkDivisor(right == 0);
        return left % right;
    }

    public static double negate(double value) {
        return -value;
    }

    public static double computeAbsolute(double value) {
        return Math.abs(value);
    }

    public static double computeSign(double value) {
        return Math.signum(value) + 0.0;
    }

    // Math.floor, ceil and sqrt are exactly specified. Unlike StrictMath's, they compile to one instruction.

    public static double roundDown(double value) {
        return Math.floor(value);
    }

    public static double roundUp(double value) {
        return Math.ceil(value);
    }

    public static double computeSquareRoot(double value) throws EvaluationException {
        if (value < 0) {
            throw new EvaluationException("SQRT of the negative number " + value);
        }
        return Math.sqrt(value);
    }

    /** Rounds the shortest decimal form of the value, so that 1.005 has the two-digit rounding 1.01. */
    public static double round(double value, long digitCount, RoundingMode mode) {
        if (!Double.isFinite(value)) {
            return value;
        }
        if (digitCount == 0) {
            double magnitude = Math.floor(Math.abs(value));
            boolean increment = mode == RoundingMode.HALF_UP && Math.abs(value) - magnitude >= 0.5;
            return Math.copySign(increment ? magnitude + 1 : magnitude, value);
        }
        BigDecimal rounded = BigDecimal.valueOf(value).setScale(Math.clamp(digitCount, -400, 400), mode);
        return Math.copySign(rounded.doubleValue(), value);
    }
}
