package org.australis.engine.expression.function;

/** Operations on the 64 bits of an integer. */
public final class BitOperations {
    private BitOperations() {}

    public static long computeAnd(long left, long right) {
        return left & right;
    }

    public static long computeOr(long left, long right) {
        return left | right;
    }

    public static long computeXor(long left, long right) {
        return left ^ right;
    }

    public static long shiftLeft(long value, long distance) throws EvaluationException {
        return value << checkDistance(distance);
    }

    public static long shiftRight(long value, long distance) throws EvaluationException {
        return value >> checkDistance(distance);
    }

    private static int checkDistance(long distance) throws EvaluationException {
        if (distance < 0 || distance >= Long.SIZE) {
            throw new EvaluationException("the shift distance " + distance + " is not from 0 to 63");
        }
        return (int) distance;
    }
}
