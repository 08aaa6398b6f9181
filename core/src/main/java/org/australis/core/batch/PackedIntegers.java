package org.australis.core.batch;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * Frame-of-reference encoding: a base, a byte width, and each value's unsigned offset from the base. With a width of 8,
 * the values are stored as they are. Offsets pass through a small array and are copied in bulk, because the buffer's
 * accessors are slow unless the optimizing compiler inlines them.
 */
final class PackedIntegers {
    private static final int BLOCK_LENGTH = 256;

    private PackedIntegers() {}

    static void writeInts(WireWriter writer, int[] values, int count) {
        int minimum = values[0];
        int maximum = values[0];
        if (!Arrays.equals(values, 0, count - 1, values, 1, count)) {
            for (int index = 0; index < count; index++) {
                minimum = Math.min(minimum, values[index]);
                maximum = Math.max(maximum, values[index]);
            }
        }
        int width = writeHeader(writer, minimum, maximum);
        if (width == 0) {
            return;
        }
        ByteBuffer view = writer.reserve(count * width);
        int[] offsets = new int[Math.min(count, BLOCK_LENGTH)];
        for (int first = 0; first < count; first += BLOCK_LENGTH) {
            int length = Math.min(count - first, BLOCK_LENGTH);
            for (int index = 0; index < length; index++) {
                offsets[index] = values[first + index] - minimum;
            }
            writeOffsets(view, width, first, offsets, length);
        }
    }

    static void writeLongs(WireWriter writer, long[] values, int count) {
        long minimum = values[0];
        long maximum = values[0];
        if (!Arrays.equals(values, 0, count - 1, values, 1, count)) {
            for (int index = 0; index < count; index++) {
                minimum = Math.min(minimum, values[index]);
                maximum = Math.max(maximum, values[index]);
            }
        }
        int width = writeHeader(writer, minimum, maximum);
        ByteBuffer view = writer.reserve(count * width);
        if (width == Long.BYTES) {
            view.asLongBuffer().put(values, 0, count);
        } else if (width > 0) {
            int[] offsets = new int[Math.min(count, BLOCK_LENGTH)];
            for (int first = 0; first < count; first += BLOCK_LENGTH) {
                int length = Math.min(count - first, BLOCK_LENGTH);
                for (int index = 0; index < length; index++) {
                    offsets[index] = (int) (values[first + index] - minimum);
                }
                writeOffsets(view, width, first, offsets, length);
            }
        }
    }

    static int[] readInts(WireReader reader, int count) {
        int base = (int) reader.readLong();
        int width = readWidth(reader, Integer.BYTES);
        ByteBuffer view = reader.readView((long) count * width);
        int[] values = new int[count];
        if (width > 0) {
            readOffsets(view, width, 0, values, count);
        }
        if (base != 0) {
            for (int index = 0; index < values.length; index++) {
                values[index] += base;
            }
        }
        return values;
    }

    static long[] readLongs(WireReader reader, int count) {
        long base = reader.readLong();
        int width = readWidth(reader, Long.BYTES);
        ByteBuffer view = reader.readView((long) count * width);
        if (width == 0) {
            return Column.Longs.repeatValue(base, count).values();
        }
        long[] values = new long[count];
        if (width == Long.BYTES) {
            view.asLongBuffer().get(values);
            return values;
        }
        int[] offsets = new int[Math.min(count, BLOCK_LENGTH)];
        for (int first = 0; first < count; first += BLOCK_LENGTH) {
            int length = Math.min(count - first, BLOCK_LENGTH);
            readOffsets(view, width, first, offsets, length);
            for (int index = 0; index < length; index++) {
                values[first + index] = base + (offsets[index] & 0xFFFF_FFFFL);
            }
        }
        return values;
    }

    /** Consumes {@code valueCount} integers of either type, and returns those at {@code indexes[0..count)}. */
    static long[] gatherLongs(WireReader reader, int valueCount, int[] indexes, int count) {
        long base = reader.readLong();
        int width = readWidth(reader, Long.BYTES);
        return gatherOffsets(
                reader.readView((long) valueCount * width), width, width == Long.BYTES ? 0 : base, indexes, count);
    }

    /** Returns {@code base} plus each of the little-endian elements of {@code width} bytes at {@code indexes[0..count)}. */
    static long[] gatherOffsets(ByteBuffer view, int width, long base, int[] indexes, int count) {
        byte[] bytes = view.array();
        int start = view.arrayOffset();
        long[] values = new long[count];
        if (width == Long.BYTES) {
            for (int index = 0; index < count; index++) {
                values[index] = base + view.getLong(indexes[index] * Long.BYTES);
            }
            return values;
        }
        for (int index = 0; index < count; index++) {
            int first = start + indexes[index] * width;
            long offset = 0;
            for (int position = first + width - 1; position >= first; position--) {
                offset = offset << Byte.SIZE | (bytes[position] & 0xFF);
            }
            values[index] = base + offset;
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
        int[] offsets = new int[Math.min(count, BLOCK_LENGTH)];
        for (int first = 0; width > 0 && first < count; first += BLOCK_LENGTH) {
            int length = Math.min(count - first, BLOCK_LENGTH);
            readOffsets(view, width, first, offsets, length);
            for (int index = 0; index < length; index++) {
                sum += offsets[index];
            }
        }
        return sum;
    }

    /** Writes the base and the width for values in {@code [minimum, maximum]}, and returns the width. */
    static int writeHeader(WireWriter writer, long minimum, long maximum) {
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

    /** Writes {@code length} little-endian elements of {@code width} 1, 2 or 4, from the element {@code first} on. */
    private static void writeOffsets(ByteBuffer view, int width, int first, int[] offsets, int length) {
        byte[] bytes = view.array();
        int start = view.arrayOffset() + first * width;
        if (width == 1) {
            for (int index = 0; index < length; index++) {
                bytes[start + index] = (byte) offsets[index];
            }
        } else if (width == 2) {
            for (int index = 0; index < length; index++) {
                int offset = offsets[index];
                bytes[start + 2 * index] = (byte) offset;
                bytes[start + 2 * index + 1] = (byte) (offset >> 8);
            }
        } else {
            view.asIntBuffer().put(first, offsets, 0, length);
        }
    }

    private static void readOffsets(ByteBuffer view, int width, int first, int[] offsets, int length) {
        byte[] bytes = view.array();
        int start = view.arrayOffset() + first * width;
        if (width == 1) {
            for (int index = 0; index < length; index++) {
                offsets[index] = bytes[start + index] & 0xFF;
            }
        } else if (width == 2) {
            for (int index = 0; index < length; index++) {
                offsets[index] = (bytes[start + 2 * index] & 0xFF) | (bytes[start + 2 * index + 1] & 0xFF) << 8;
            }
        } else {
            view.asIntBuffer().get(first, offsets, 0, length);
        }
    }
}
