package org.australis.core.wire;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;

/** Appends values to a growable byte array. It avoids ByteBuffer, which is slow unless the optimizing compiler inlines it. */
public final class WireWriter {
    private byte[] buffer;
    private int size;

    public WireWriter() {
        this(128);
    }

    public WireWriter(int initialCapacity) {
        buffer = new byte[initialCapacity];
    }

    public int size() {
        return size;
    }

    /** Returns the backing array, valid up to {@link #size} and until the next write. */
    public byte[] array() {
        return buffer;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(buffer, size);
    }

    public void clear() {
        size = 0;
    }

    public void writeByte(int value) {
        int start = advancePosition(1);
        buffer[start] = (byte) value;
    }

    public void writeBoolean(boolean value) {
        writeByte(value ? 1 : 0);
    }

    public void writeInt(int value) {
        int start = advancePosition(Integer.BYTES);
        buffer[start] = (byte) value;
        buffer[start + 1] = (byte) (value >> 8);
        buffer[start + 2] = (byte) (value >> 16);
        buffer[start + 3] = (byte) (value >> 24);
    }

    public void writeLong(long value) {
        writeInt((int) value);
        writeInt((int) (value >> 32));
    }

    public void writeDouble(double value) {
        writeLong(Double.doubleToRawLongBits(value));
    }

    /** Writes an unsigned value in 1 to 10 bytes. */
    public void writeVarLong(long value) {

        long remainder = value;
        while ((remainder & ~0x7FL) != 0) {
            writeByte((int) remainder | 0x80);
            remainder >>>= 7;
        }
        writeByte((int) remainder);
    }

    /** Writes a zigzag varint, which is short if the value is near 0. */
    public void writeSignedVarLong(long value) {
        writeVarLong((value << 1) ^ (value >> 63));
    }

    public void writeEnum(Enum<?> value) {
        writeByte(value.ordinal());
    }

    /** Writes a length and the bytes. */
    public void writeBytes(byte[] bytes) {
        writeVarLong(bytes.length);
        writeRaw(bytes, 0, bytes.length);
    }

    /** Writes bytes without a length. */
    public void writeRaw(byte[] bytes, int offset, int length) {
        int start = advancePosition(length);
        System.arraycopy(bytes, offset, buffer, start, length);
    }

    public void writeString(String value) {
        writeBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    public <T> void writeList(Collection<T> values, BiConsumer<WireWriter, T> elementWriter) {
        writeVarLong(values.size());
        for (T value : values) {
            elementWriter.accept(this, value);
        }
    }

    /** Appends {@code length} bytes and returns a view of them for bulk writes. It is valid until the next write. */
    public ByteBuffer reserve(int length) {
        int start = advancePosition(length);
        return ByteBuffer.wrap(buffer).slice(start, length).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Appends {@code length} undefined bytes, and returns the index of the first. It may replace the array. */
    private int advancePosition(int length) {
        int start = size;
        if (buffer.length - start < length) {
            buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(start, length), buffer.length * 2));
        }
        size = start + length;
        return start;
    }
}
