package org.australis.engine.aggregate;

import java.math.BigInteger;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * An exact sum of any doubles: {@code mantissa * 2^exponent}, and counts of the non-finite terms. It is the slow
 * representation, for the terms that do not fit a pair of doubles.
 */
record WideSum(
        BigInteger mantissa, int exponent, long positiveInfinityCount, long negativeInfinityCount, long nanCount) {
    static final WideSum ZERO = of(BigInteger.ZERO);

    private static final int SIGNIFICAND_BITS = Double.PRECISION;
    /** The exponent of {@link Double#MIN_VALUE}. */
    private static final int MIN_EXPONENT = Double.MIN_EXPONENT - SIGNIFICAND_BITS + 1;

    static WideSum of(BigInteger value) {
        return new WideSum(value, 0, 0, 0, 0);
    }

    /** Adds {@code value} if {@code sign} is 1, and removes it if {@code sign} is -1. */
    WideSum addTerm(double value, int sign) {
        if (!Double.isFinite(value)) {
            return add(new WideSum(
                    BigInteger.ZERO, 0, value > 0 ? sign : 0, value < 0 ? sign : 0, Double.isNaN(value) ? sign : 0));
        }
        int valueExponent = Math.max(MIN_EXPONENT, Math.getExponent(value) - SIGNIFICAND_BITS + 1);
        long valueMantissa = (long) Math.scalb(value, -valueExponent);
        return value == 0 ? this : add(new WideSum(BigInteger.valueOf(sign * valueMantissa), valueExponent, 0, 0, 0));
    }

    WideSum add(WideSum other) {
        int commonExponent = Math.min(exponent, other.exponent);
        return new WideSum(
                mantissa.shiftLeft(exponent - commonExponent)
                        .add(other.mantissa.shiftLeft(other.exponent - commonExponent)),
                commonExponent,
                positiveInfinityCount + other.positiveInfinityCount,
                negativeInfinityCount + other.negativeInfinityCount,
                nanCount + other.nanCount);
    }

    boolean isFinite() {
        return positiveInfinityCount == 0 && negativeInfinityCount == 0 && nanCount == 0;
    }

    /** Returns the product of two finite sums. */
    WideSum multiplyBy(WideSum other) {
        return new WideSum(mantissa.multiply(other.mantissa), exponent + other.exponent, 0, 0, 0);
    }

    /** Returns the double nearest to the quotient of this finite sum and a positive one. */
    double divideAndRound(WideSum divisor) {
        return new WideSum(mantissa, exponent - divisor.exponent, 0, 0, 0).divideAndRound(divisor.mantissa);
    }

    /** Returns a multiple of a finite sum. */
    WideSum multiplyBy(long factor) {
        return new WideSum(mantissa.multiply(BigInteger.valueOf(factor)), exponent, 0, 0, 0);
    }

    /** Returns the double nearest to this sum divided by a positive {@code divisor}, with ties to even. */
    double divideAndRound(BigInteger divisor) {
        if (nanCount > 0 || (positiveInfinityCount > 0 && negativeInfinityCount > 0)) {
            return Double.NaN;
        }
        if (positiveInfinityCount > 0 || negativeInfinityCount > 0) {
            return positiveInfinityCount > 0 ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY;
        }
        if (mantissa.signum() == 0) {
            return 0.0;
        }
        // The shift gives the quotient more bits than a double has, so the remainder only breaks ties.
        int shift = divisor.bitLength() + SIGNIFICAND_BITS + 2;
        BigInteger[] division = mantissa.abs().shiftLeft(shift).divideAndRemainder(divisor);
        BigInteger quotient = division[0];
        int quotientExponent = exponent - shift;
        int droppedBitCount = Math.max(quotient.bitLength() - SIGNIFICAND_BITS, MIN_EXPONENT - quotientExponent);
        long significand = quotient.shiftRight(droppedBitCount).longValue();
        boolean hasLowerBits = division[1].signum() != 0 || quotient.getLowestSetBit() < droppedBitCount - 1;
        if (quotient.testBit(droppedBitCount - 1) && (hasLowerBits || (significand & 1) != 0)) {
            significand++;
        }
        return mantissa.signum() * Math.scalb((double) significand, quotientExponent + droppedBitCount);
    }

    void write(WireWriter writer) {
        writer.writeBytes(mantissa.toByteArray());
        writer.writeVarLong(-exponent);
        writer.writeVarLong(positiveInfinityCount);
        writer.writeVarLong(negativeInfinityCount);
        writer.writeVarLong(nanCount);
    }

    static WideSum read(WireReader reader) {
        byte[] mantissa = reader.readBytes();
        if (mantissa.length == 0) {
            throw reader.createError("the mantissa of an exact sum has no bytes");
        }
        return new WideSum(
                new BigInteger(mantissa),
                -reader.readCount(-2 * MIN_EXPONENT),
                reader.readVarLong(),
                reader.readVarLong(),
                reader.readVarLong());
    }
}
