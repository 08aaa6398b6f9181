package org.australis.engine.expression.function;

/**
 * Methods of {@link Comparisons} that return 1 or 0 by arithmetic alone. A filter substitutes the one with the same
 * signature when its outcome is too unpredictable for a branch.
 */
public final class BranchFreeComparisons {
    private BranchFreeComparisons() {}

    public static int isEqual(long left, long right) {
        return 1 - isNotEqual(left, right);
    }

    public static int isNotEqual(long left, long right) {
        long difference = left ^ right;
        return (int) ((difference | -difference) >>> 63);
    }

    public static int isLess(long left, long right) {
        // The sign of the difference, corrected for overflow (Hacker's Delight, section 2-12).
        long difference = left - right;
        return (int) ((difference ^ ((left ^ right) & (difference ^ left))) >>> 63);
    }

    public static int isLess(double left, double right) {
        // The difference of distinct doubles is never zero. It is NaN too rarely to be mispredicted.
        double difference = left - right + 0.0;
        if (Double.isNaN(difference)) {
            return Comparisons.isLess(left, right) ? 1 : 0;
        }
        return (int) (Double.doubleToRawLongBits(difference) >>> 63);
    }

    public static int isLessOrEqual(long left, long right) {
        return 1 - isLess(/* left= */ right, /* right= */ left);
    }

    public static int isLessOrEqual(double left, double right) {
        return 1 - isLess(/* left= */ right, /* right= */ left);
    }

    public static int isMember(long value, Comparisons.DenseSet set) {
        long offset = value - set.minimum();
        long inRangeMask = (~offset & (offset - set.flags().length)) >> 63;
        return set.flags()[(int) (offset & inRangeMask)] & (int) inRangeMask;
    }
}
