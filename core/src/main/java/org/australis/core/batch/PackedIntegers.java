package org.australis.core.batch;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * Frame-of-reference encoding: a base, a byte width, and each value's unsigned offset from the base. With a width of 8,
 * the values are stored as they are. The loops use the buffer's array, because its accessors are slow unless the
 * optimizing compiler inlines them.
 */
final class PackedIntegers {
    private PackedIntegers() {}

    static void writeInts(WireWriter writer, int[] values, int count) {
        int minimum = Integer.MAX_VALUE;
        int maximum = Integer.MIN_VALUE;
        for (int index = 0; index < count; index++) {
            minimum = Math.min(minimum, values[index]);
            maximum = Math.max(maximum, values[index]);
        }
        int width = writeHeader(writer, minimum, maximum);
        ByteBuffer view = writer.reserve(count * width);
        byte[] bytes = view.array();
        int start = view.arrayOffset();
        for (int index = 0; width > 0 && index < count; index++) {
            writeOffset(bytes, start, width, index, values[index] - minimum);
        }
    }

    static void writeLongs(WireWriter writer, long[] values, int count) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int index = 0; index < count; index++) {
            minimum = Math.min(minimum, values[index]);
            maximum = Math.max(maximum, values[index]);
        }
        int width = writeHeader(writer, minimum, maximum);
        ByteBuffer view = writer.reserve(count * width);
        if (width == Long.BYTES) {
            view.asLongBuffer().put(values, 0, count);
        } else if (width > 0) {
            byte[] bytes = view.array();
            int start = view.arrayOffset();
            for (int index = 0; index < count; index++) {
                writeOffset(bytes, start, width, index, (int) (values[index] - minimum));
            }
        }
    }

    static int[] readInts(WireReader reader, int count) {
        int base = (int) reader.readLong();
        int width = readWidth(reader, Integer.BYTES);
        ByteBuffer view = reader.readView((long) count * width);
        int[] values = new int[count];
        if (width > 0) {
            byte[] bytes = view.array();
            int start = view.arrayOffset();
            for (int index = 0; index < count; index++) {
                values[index] = base + readOffset(bytes, start, width, index);
            }
        } else if (base != 0) {
            Arrays.fill(values, base);
        }
        return values;
    }

    static long[] readLongs(WireReader reader, int count) {
        long base = reader.readLong();
        int width = readWidth(reader, Long.BYTES);
        ByteBuffer view = reader.readView((long) count * width);
        long[] values = new long[count];
        if (width == Long.BYTES) {
            view.asLongBuffer().get(values);
        } else if (width > 0) {
            byte[] bytes = view.array();
            int start = view.arrayOffset();
            for (int index = 0; index < count; index++) {
                values[index] = base + Integer.toUnsignedLong(readOffset(bytes, start, width, index));
            }
        } else if (base != 0) {
            Arrays.fill(values, base);
        }
        return values;
    }

    static void skipValues(WireReader reader, int count, int maxWidth) {
        reader.readLong();
        reader.readView((long) count * readWidth(reader, maxWidth));
    }

    /** Consumes what {@link #readInts} would, and returns the sum of the values without allocating them. */
    static long sumInts(WireReader reader, int count) {
        int base = (int) reader.readLong();
        int width = readWidth(reader, Integer.BYTES);
        ByteBuffer view = reader.readView((long) count * width);
        long sum = (long) base * count;
        for (int index = 0; width > 0 && index < count; index++) {
            sum += readOffset(view.array(), view.arrayOffset(), width, index);
        }
        return sum;
    }

    /** Writes the base and the width for values in {@code [minimum, maximum]}, and returns the width. */
    private static int writeHeader(WireWriter writer, long minimum, long maximum) {
        int byteCount = (Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum) + 7) / 8;
        int width = byteCount <= 2 ? byteCount : byteCount <= 4 ? 4 : 8;
        writer.writeLong(minimum);
        writer.writeByte(width);
        return width;
    }

    private static int readWidth(WireReader reader, int maxWidth) {
        int width = reader.readByte();
        if (width > maxWidth || Integer.bitCount(width) > 1) {
            throw reader.createError("invalid integer width " + width);
        }
        return width;
    }

    /** Writes a little-endian element of {@code width} 1, 2 or 4 to the sequence that begins at {@code start}. */
    private static void writeOffset(byte[] bytes, int start, int width, int index, int offset) {
        int position = start + index * width;
        bytes[position] = (byte) offset;
        if (width > 1) {
            bytes[position + 1] = (byte) (offset >> 8);
        }
        if (width > 2) {
            bytes[position + 2] = (byte) (offset >> 16);
            bytes[position + 3] = (byte) (offset >> 24);
        }
    }

    private static int readOffset(byte[] bytes, int start, int width, int index) {
        int position = start + index * width;
        int offset = bytes[position] & 0xFF;
        if (width > 1) {
            offset |= (bytes[position + 1] & 0xFF) << 8;
        }
        if (width > 2) {
            offset |= (bytes[position + 2] & 0xFF) << 16 | bytes[position + 3] << 24;
        }
        return offset;
    }
}
