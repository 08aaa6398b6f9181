package org.australis.core.value;

import java.math.BigInteger;
import java.util.Arrays;
import org.australis.core.batch.Column;

/**
 * The stored form of a DECIMAL with 19 to 38 digits: the unscaled value as 16 big-endian bytes of two's complement, with the
 * sign bit inverted. The unsigned order of the bytes is then the order of the values, so operators hash, group and sort them
 * like any byte string.
 */
public final class WideDecimals {
    public static final int BYTE_COUNT = 16;

    private WideDecimals() {}

    /** {@code unscaled} must fit 128 bits. */
    public static byte[] encodeUnscaled(BigInteger unscaled) {
        byte[] significant = unscaled.toByteArray();
        byte[] bytes = new byte[BYTE_COUNT];
        int paddingLength = BYTE_COUNT - significant.length;
        Arrays.fill(bytes, 0, paddingLength, (byte) (unscaled.signum() < 0 ? -1 : 0));
        System.arraycopy(significant, 0, bytes, paddingLength, significant.length);
        bytes[0] ^= Byte.MIN_VALUE;
        return bytes;
    }

    public static BigInteger decodeUnscaled(byte[] data, int offset) {
        return new BigInteger(copyTwosComplement(data, offset));
    }

    public static BigInteger readUnscaled(Column.Bytes column, int row) {
        return decodeUnscaled(column.data(), column.offsets()[row]);
    }

    /** Returns the value at {@code offset} as 16 big-endian bytes of two's complement. */
    public static byte[] copyTwosComplement(byte[] data, int offset) {
        byte[] bytes = Arrays.copyOfRange(data, offset, offset + BYTE_COUNT);
        bytes[0] ^= Byte.MIN_VALUE;
        return bytes;
    }
}
