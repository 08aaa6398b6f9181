package org.australis.core.batch;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * Writes and reads blocks of 64-bit integers. A block is its minimum as a zigzag varint relative to that of the previous
 * block, and a width from 0 to 64. Unless that is 0, a shift follows: the count of low bits in which all values agree, as
 * whole-numbered doubles do. Then each value's shifted offset from the minimum takes the width, least significant bit first.
 */
final class BitPacker {
    static final int BLOCK_LENGTH = 128;

    /** The values of the current block. */
    final long[] values;

    private final long[] words;
    private final byte[] bytes;

    /** A view of {@link #bytes} for bulk copies. Its other accessors are slow without the optimizing compiler. */
    private final LongBuffer wordView;

    /** Creates the buffers for the blocks of up to {@code valueCount} values. */
    BitPacker(int valueCount) {
        values = new long[Math.min(valueCount, BLOCK_LENGTH)];
        words = new long[values.length + 1];
        bytes = new byte[values.length * Long.BYTES];
        wordView = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
    }

    /** Writes {@code source[first..first + length)}, and returns their minimum. */
    long writeBlock(WireWriter writer, long[] source, int first, int length, long previousMinimum) {
        int end = first + length;
        long minimum = source[first];
        long maximum = minimum;
        long firstValue = minimum;
        long varyingBits = 0;
        for (int index = first + 1; index < end; index++) {
            long value = source[index];
            minimum = value < minimum ? value : minimum;
            maximum = value > maximum ? value : maximum;
            varyingBits |= value ^ firstValue;
        }
        int shift = Long.numberOfTrailingZeros(varyingBits);
        int width = Long.SIZE - Long.numberOfLeadingZeros((maximum - minimum) >>> shift);
        writer.writeSignedVarLong(minimum - previousMinimum);
        writer.writeByte(width);
        if (width > 0) {
            writer.writeByte(shift);
            packOffsets(source, first, end, minimum, width, shift);
            wordView.put(0, words, 0, Math.ceilDiv(length * width, Long.SIZE));
            writer.writeRaw(bytes, 0, Math.ceilDiv(length * width, Byte.SIZE));
        }
        return minimum;
    }

    /** Reads {@code target[first..first + length)}, and returns their minimum. */
    long readBlock(WireReader reader, long[] target, int first, int length, long previousMinimum) {
        long minimum = previousMinimum + reader.readSignedVarLong();
        int width = reader.readCount(Long.SIZE);
        if (width == 0) {
            Arrays.fill(target, first, first + length, minimum);
        } else {
            int shift = reader.readCount(Long.SIZE - 1);
            reader.readInto(bytes, Math.ceilDiv(length * width, Byte.SIZE));
            wordView.get(0, words, 0, Math.ceilDiv(length * width, Long.SIZE));
            unpackOffsets(target, first, first + length, minimum, width, shift);
        }
        return minimum;
    }

    static void skipBlock(WireReader reader, int length) {
        reader.readSignedVarLong();
        int width = reader.readCount(Long.SIZE);
        if (width > 0) {
            reader.readCount(Long.SIZE - 1);
            reader.readSlice(Math.ceilDiv(length * width, Byte.SIZE));
        }
    }

    private void packOffsets(long[] source, int first, int end, long minimum, int width, int shift) {
        long[] target = words;
        int wordCount = 0;
        int bitCount = 0;
        long word = 0;
        for (int index = first; index < end; index++) {
            long offset = (source[index] - minimum) >>> shift;
            word |= offset << bitCount;
            bitCount += width;
            if (bitCount >= Long.SIZE) {
                target[wordCount++] = word;
                bitCount -= Long.SIZE;
                // One shift cannot move by 64 bits.
                word = offset >>> 1 >>> (width - 1 - bitCount);
            }
        }
        target[wordCount] = word;
    }

    private void unpackOffsets(long[] target, int first, int end, long minimum, int width, int shift) {
        long[] source = words;
        long mask = -1L >>> -width;
        for (int index = first, position = 0; index < end; index++, position += width) {
            int word = position >>> 6;
            long offset = (source[word] >>> position | source[word + 1] << 1 << ~position) & mask;
            target[index] = minimum + (offset << shift);
        }
    }
}
