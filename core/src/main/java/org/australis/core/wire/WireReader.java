package org.australis.core.wire;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.australis.core.AustralisException;

/** Reads what {@link WireWriter} wrote. Malformed input throws a CORRUPT error that names the offset. */
public final class WireReader {
    private final byte[] buffer;
    private final int offset;
    private final int end;
    private int nextIndex;

    public WireReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    public WireReader(byte[] bytes, int offset, int length) {
        buffer = bytes;
        this.offset = Objects.checkFromIndexSize(offset, length, bytes.length);
        end = offset + length;
        nextIndex = offset;
    }

    /** Returns an independent reader at the same position. */
    public WireReader duplicate() {
        WireReader copy = new WireReader(buffer, offset, end - offset);
        copy.nextIndex = nextIndex;
        return copy;
    }

    public int remaining() {
        return end - nextIndex;
    }

    public int position() {
        return nextIndex - offset;
    }

    /** Reads an unsigned byte. */
    public int readByte() {
        return buffer[advancePosition(1)] & 0xFF;
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public int readInt() {
        return getInt(advancePosition(Integer.BYTES));
    }

    public long readLong() {
        int start = advancePosition(Long.BYTES);
        return Integer.toUnsignedLong(getInt(start)) | (long) getInt(start + Integer.BYTES) << 32;
    }

    public double readDouble() {
        return Double.longBitsToDouble(readLong());
    }

    public long readVarLong() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = readByte();
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw createError("variable-length integer is longer than 10 bytes");
    }

    public long readSignedVarLong() {
        long bits = readVarLong();
        return (bits >>> 1) ^ -(bits & 1);
    }

    /** Reads a variable-length integer in {@code [0, maximum]}. */
    public int readCount(int maximum) {
        long value = readVarLong();
        if (value < 0 || value > maximum) {
            throw createError("count " + value + " exceeds the maximum of " + maximum);
        }
        return (int) value;
    }

    public int readVarInt() {
        return readCount(Integer.MAX_VALUE);
    }

    public <E extends Enum<E>> E readEnum(E[] values) {
        int ordinal = readByte();
        if (ordinal >= values.length) {
            throw createError("unknown " + values[0].getDeclaringClass().getSimpleName() + " code " + ordinal);
        }
        return values[ordinal];
    }

    public byte[] readBytes() {
        return readRaw(readCount(remaining()));
    }

    public byte[] readRaw(int length) {
        int start = advancePosition(length);
        return Arrays.copyOfRange(buffer, start, start + length);
    }

    /** Reads {@code length} bytes to the start of {@code target}. */
    public void readInto(byte[] target, int length) {
        System.arraycopy(buffer, advancePosition(length), target, 0, length);
    }

    public String readString() {
        return new String(readBytes(), StandardCharsets.UTF_8);
    }

    /** Reads a list whose elements take at least one byte each. */
    public <T> List<T> readList(Function<WireReader, T> elementReader) {
        int count = readCount(remaining());
        List<T> values = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            values.add(elementReader.apply(this));
        }
        return values;
    }

    /** Consumes {@code length} bytes and returns a view of them for bulk reads. */
    public ByteBuffer readView(long length) {
        return ByteBuffer.wrap(buffer)
                .slice(advancePosition(length), (int) length)
                .order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Consumes {@code length} bytes and returns a reader of them. */
    public WireReader readSlice(long length) {
        return new WireReader(buffer, advancePosition(length), (int) length);
    }

    public AustralisException createError(String cause) {
        return AustralisException.corrupt("malformed data at byte " + position() + ": " + cause);
    }

    /** Consumes {@code length} bytes, and returns the index of the first. */
    private int advancePosition(long length) {
        int start = nextIndex;
        if (length < 0 || end - start < length) {
            throw createError("expected " + length + " bytes, but " + remaining() + " remain");
        }
        nextIndex = start + (int) length;
        return start;
    }

    private int getInt(int index) {
        return (buffer[index] & 0xFF)
                | (buffer[index + 1] & 0xFF) << 8
                | (buffer[index + 2] & 0xFF) << 16
                | buffer[index + 3] << 24;
    }
}
