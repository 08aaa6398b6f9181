package org.australis.engine.state;

/** Maps doubles to longs whose signed order is that of {@link Double#compare}. */
public final class OrderedBits {
    private OrderedBits() {}

    /** Encodes a value. All NaNs get one encoding. */
    public static long encodeDouble(double value) {
        return invertIfNegative(Double.doubleToLongBits(value));
    }

    public static double decodeDouble(long bits) {
        return Double.longBitsToDouble(invertIfNegative(bits));
    }

    private static long invertIfNegative(long bits) {
        return bits ^ ((bits >> 63) >>> 1);
    }
}
