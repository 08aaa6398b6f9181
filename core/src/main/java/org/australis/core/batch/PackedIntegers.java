package org.australis.core.batch;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/** Frame-of-reference encoding: a base, a byte width, and each value's unsigned offset from the base. */
final class PackedIntegers {
    private PackedIntegers() {}

    static void writeInts(WireWriter writer, int[] values, int count) {
        long[] widened = new long[count];
        for (int index = 0; index < count; index++) {
            widened[index] = values[index];
        }
        writeLongs(writer, widened, count);
    }

    static int[] readInts(WireReader reader, int count) {
        long[] widened = readLongs(reader, count);
        int[] values = new int[count];
        for (int index = 0; index < count; index++) {
            values[index] = (int) widened[index];
        }
        return values;
    }

    static void writeLongs(WireWriter writer, long[] values, int count) {
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int index = 0; index < count; index++) {
            minimum = Math.min(minimum, values[index]);
            maximum = Math.max(maximum, values[index]);
        }
        int byteCount = (Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum) + 7) / 8;
        int width = byteCount <= 2 ? byteCount : byteCount <= 4 ? 4 : 8;
        writer.writeLong(minimum);
        writer.writeByte(width);
        ByteBuffer view = writer.reserve(count * width);
        switch (width) {
            case 1 -> {
                for (int index = 0; index < count; index++) {
                    view.put(index, (byte) (values[index] - minimum));
                }
            }
            case 2 -> {
                for (int index = 0; index < count; index++) {
                    view.putShort(index * 2, (short) (values[index] - minimum));
                }
            }
            case 4 -> {
                for (int index = 0; index < count; index++) {
                    view.putInt(index * 4, (int) (values[index] - minimum));
                }
            }
            case 8 -> view.asLongBuffer().put(values, 0, count);
            default -> {}
        }
    }

    static long[] readLongs(WireReader reader, int count) {
        long base = reader.readLong();
        int width = reader.readByte();
        ByteBuffer view = reader.readView((long) count * width);
        long[] values = new long[count];
        switch (width) {
            case 0 -> Arrays.fill(values, base);
            case 1 -> {
                for (int index = 0; index < count; index++) {
                    values[index] = base + (view.get(index) & 0xFFL);
                }
            }
            case 2 -> {
                for (int index = 0; index < count; index++) {
                    values[index] = base + (view.getShort(index * 2) & 0xFFFFL);
                }
            }
            case 4 -> {
                for (int index = 0; index < count; index++) {
                    values[index] = base + (view.getInt(index * 4) & 0xFFFF_FFFFL);
                }
            }
            case 8 -> view.asLongBuffer().get(values);
            default -> throw reader.createError("invalid integer width " + width);
        }
        return values;
    }
}
