package org.australis.engine.expression.function;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.Set;

/** Comparisons. NaN equals NaN and is greater than every other double, and 0.0 equals -0.0. Text compares by code point. */
public final class Comparisons {
    private Comparisons() {}

    /** A set of integers with a small range: {@code flags[value - minimum]} is 1 for a member and 0 otherwise. */
    public record DenseSet(long minimum, byte[] flags) {}

    public static boolean isEqual(long left, long right) {
        return left == right;
    }

    public static boolean isEqual(double left, double right) {
        return left == right || (Double.isNaN(left) && Double.isNaN(right));
    }

    public static boolean isEqual(Text left, Text right) {
        return left.equals(right);
    }

    public static boolean isNotEqual(long left, long right) {
        return left != right;
    }

    public static boolean isNotEqual(double left, double right) {
        return !isEqual(left, right);
    }

    public static boolean isNotEqual(Text left, Text right) {
        return !left.equals(right);
    }

    public static boolean isLess(long left, long right) {
        return left < right;
    }

    public static boolean isLess(double left, double right) {
        return !(left >= right) && !Double.isNaN(left);
    }

    public static boolean isLess(Text left, Text right) {
        return Arrays.compareUnsigned(left.data(), left.from(), left.to(), right.data(), right.from(), right.to()) < 0;
    }

    public static boolean isLessOrEqual(long left, long right) {
        return left <= right;
    }

    public static boolean isLessOrEqual(double left, double right) {
        return left <= right || Double.isNaN(right);
    }

    public static boolean isLessOrEqual(Text left, Text right) {
        return !isLess(/* left= */ right, /* right= */ left);
    }

    /** Returns the sign of {@code left * leftFactor - right * rightFactor}, computed in 128 bits. */
    public static long compareScaled(long left, long leftFactor, long right, long rightFactor) {
        int order = Long.compare(Math.multiplyHigh(left, leftFactor), Math.multiplyHigh(right, rightFactor));
        return order != 0 ? order : Long.compareUnsigned(left * leftFactor, right * rightFactor);
    }

    public static long selectGreatest(long left, long right) {
        return Math.max(left, right);
    }

    public static double selectGreatest(double left, double right) {
        return isLess(left, right) ? right : left;
    }

    public static Text selectGreatest(Text left, Text right) {
        return isLess(left, right) ? right : left;
    }

    public static long selectLeast(long left, long right) {
        return Math.min(left, right);
    }

    public static double selectLeast(double left, double right) {
        return isLess(/* left= */ right, /* right= */ left) ? right : left;
    }

    public static Text selectLeast(Text left, Text right) {
        return isLess(/* left= */ right, /* right= */ left) ? right : left;
    }

    public static boolean isMember(long value, DenseSet set) {
        long offset = value - set.minimum();
        return offset >= 0 && offset < set.flags().length && set.flags()[(int) offset] != 0;
    }

    public static boolean isMember(long value, LongOpenHashSet set) {
        return set.contains(value);
    }

    public static boolean isMember(Text value, Set<Text> set) {
        return set.contains(value);
    }

    /** Maps doubles to longs that are ordered as this class orders the doubles. */
    public static long computeOrderKey(double value) {
        long bits = Double.doubleToLongBits(value + 0.0);
        return bits ^ ((bits >> 63) >>> 1);
    }
}
