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
    /** The base and the width. */
    static final int HEADER_BYTES = Long.BYTES + 1;

    private static final int BLOCK_LENGTH = 256;

    record Bounds(long minimum, long maximum) {}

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
        int[] values = new int[count];
        readInts(reader, values, 0, count);
        return values;
    }

    /** Reads {@code values[offset..offset + count)}. */
    static void readInts(WireReader reader, int[] values, int offset, int count) {
        int base = (int) reader.readLong();
        int width = readWidth(reader, Integer.BYTES);
        ByteBuffer view = reader.readView((long) count * width);
        if (width == 0) {
            Arrays.fill(values, offset, offset + count, base);
            return;
        }
        readOffsets(view, width, 0, values, offset, count);
        for (int index = offset, end = base == 0 ? offset : offset + count; index < end; index++) {
            values[index] += base;
        }
    }

    static long[] readLongs(WireReader reader, int count) {
        long[] values = new long[count];
        readLongs(reader, values, 0, count);
        return values;
    }

    /** Reads {@code values[offset..offset + count)}. */
    static void readLongs(WireReader reader, long[] values, int offset, int count) {
        long base = reader.readLong();
        int width = readWidth(reader, Long.BYTES);
        ByteBuffer view = reader.readView((long) count * width);
        if (width == 0) {
            Arrays.fill(values, offset, offset + count, base);
        } else if (width == Long.BYTES) {
            view.asLongBuffer().get(values, offset, count);
        } else {
            int[] offsets = new int[Math.min(count, BLOCK_LENGTH)];
            for (int first = 0; first < count; first += BLOCK_LENGTH) {
                int length = Math.min(count - first, BLOCK_LENGTH);
                readOffsets(view, width, first, offsets, 0, length);
                for (int index = 0, target = offset + first; index < length; index++) {
                    values[target + index] = base + (offsets[index] & 0xFFFF_FFFFL);
                }
            }
        }
    }

    /** Consumes {@code valueCount} integers, and returns those at {@code indexes[0..count)}. */
    static int[] gatherInts(WireReader reader, int valueCount, int[] indexes, int count) {
        int base = (int) reader.readLong();
        int width = readWidth(reader, Integer.BYTES);
        ByteBuffer view = reader.readView((long) valueCount * width);
        byte[] bytes = view.array();
        int start = view.arrayOffset();
        int[] values = new int[count];
        for (int index = 0; index < count; index++) {
            values[index] = base + (int) readOffset(bytes, start + indexes[index] * width, width);
        }
        return values;
    }

    /** See {@link #gatherInts}. */
    static long[] gatherLongs(WireReader reader, int valueCount, int[] indexes, int count) {
        long minimum = reader.readLong();
        int width = readWidth(reader, Long.BYTES);
        long base = width == Long.BYTES ? 0 : minimum;
        ByteBuffer view = reader.readView((long) valueCount * width);
        byte[] bytes = view.array();
        int start = view.arrayOffset();
        long[] values = new long[count];
        for (int index = 0; index < count; index++) {
            values[index] = base + readOffset(bytes, start + indexes[index] * width, width);
        }
        return values;
    }

    private static long readOffset(byte[] bytes, int first, int width) {
        long offset = 0;
        while (width-- > 0) {
            offset = offset << Byte.SIZE | (bytes[first + width] & 0xFF);
        }
        return offset;
    }

    static void skipValues(WireReader reader, int count, int maxWidth) {
        reader.readLong();
        reader.readSlice((long) count * readWidth(reader, maxWidth));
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
            readOffsets(view, width, first, offsets, 0, length);
            for (int index = 0; index < length; index++) {
                sum += offsets[index];
            }
        }
        return sum;
    }

    /** Returns the bounds of the longs {@code [first, first + count)} without allocating them. {@code view} has the bytes after {@code header}. */
    static Bounds findBounds(WireReader header, ByteBuffer view, int first, int count) {
        long base = header.readLong();
        int width = readWidth(header, Long.BYTES);
        if (width == 0) {
            return new Bounds(base, base);
        }
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        long[] values = new long[BLOCK_LENGTH];
        int[] offsets = new int[BLOCK_LENGTH];
        for (int start = first; start < first + count; start += BLOCK_LENGTH) {
            int length = Math.min(first + count - start, BLOCK_LENGTH);
            if (width == Long.BYTES) {
                view.asLongBuffer().get(start, values, 0, length);
            } else {
                readOffsets(view, width, start, offsets, 0, length);
            }
            for (int index = 0; index < length; index++) {
                long value = width == Long.BYTES ? values[index] : base + (offsets[index] & 0xFFFF_FFFFL);
                if (value < minimum) {
                    minimum = value;
                }
                if (value > maximum) {
                    maximum = value;
                }
            }
        }
        return new Bounds(minimum, maximum);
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

    private static void readOffsets(ByteBuffer view, int width, int first, int[] offsets, int target, int length) {
        byte[] bytes = view.array();
        int start = view.arrayOffset() + first * width;
        if (width == 1) {
            for (int index = 0; index < length; index++) {
                offsets[target + index] = bytes[start + index] & 0xFF;
            }
        } else if (width == 2) {
            for (int index = 0; index < length; index++) {
                offsets[target + index] =
                        (bytes[start + 2 * index] & 0xFF) | (bytes[start + 2 * index + 1] & 0xFF) << 8;
            }
        } else {
            view.asIntBuffer().get(first, offsets, target, length);
        }
    }
}
