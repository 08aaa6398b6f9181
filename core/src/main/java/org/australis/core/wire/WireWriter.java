package org.australis.core.wire;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;

/** Appends values to a growable byte array. */
public final class WireWriter {
    private ByteBuffer buffer;

    public WireWriter() {
        this(128);
    }

    public WireWriter(int initialCapacity) {
        buffer = ByteBuffer.allocate(initialCapacity).order(ByteOrder.LITTLE_ENDIAN);
    }

    public int size() {
        return buffer.position();
    }

    /** Returns the backing array, valid up to {@link #size} and until the next write. */
    public byte[] array() {
        return buffer.array();
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(buffer.array(), size());
    }

    public void clear() {
        buffer.clear();
    }

    public void writeByte(int value) {
        ensureCapacity(1).put((byte) value);
    }

    public void writeBoolean(boolean value) {
        writeByte(value ? 1 : 0);
    }

    public void writeInt(int value) {
        ensureCapacity(Integer.BYTES).putInt(value);
    }

    public void writeLong(long value) {
        ensureCapacity(Long.BYTES).putLong(value);
    }

    public void writeDouble(double value) {
        ensureCapacity(Double.BYTES).putDouble(value);
    }

    /** Writes an unsigned value in 1 to 10 bytes. */
    public void writeVarLong(long value) {
        ByteBuffer target = ensureCapacity(10);
        long remainder = value;
        while ((remainder & ~0x7FL) != 0) {
            target.put((byte) (remainder | 0x80));
            remainder >>>= 7;
        }
        target.put((byte) remainder);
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
        ensureCapacity(length).put(bytes, offset, length);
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
        int start = ensureCapacity(length).position();
        buffer.position(start + length);
        return buffer.slice(start, length).order(ByteOrder.LITTLE_ENDIAN);
    }

    private ByteBuffer ensureCapacity(int length) {
        if (buffer.remaining() < length) {
            int capacity = Math.max(Math.addExact(size(), length), buffer.capacity() * 2);
            buffer = ByteBuffer.wrap(Arrays.copyOf(buffer.array(), capacity))
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .position(size());
        }
        return buffer;
    }
}
