package org.australis.core.wire;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.australis.core.AustralisException;

/** Reads what {@link WireWriter} wrote. Malformed input throws a CORRUPT error that names the offset. */
public final class WireReader {
    private final ByteBuffer buffer;

    public WireReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    public WireReader(byte[] bytes, int offset, int length) {
        buffer = ByteBuffer.wrap(bytes).slice(offset, length).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Returns an independent reader at the same position. */
    public WireReader duplicate() {
        WireReader copy = new WireReader(buffer.array(), buffer.arrayOffset(), buffer.limit());
        copy.buffer.position(position());
        return copy;
    }

    public int remaining() {
        return buffer.remaining();
    }

    public int position() {
        return buffer.position();
    }

    /** Reads an unsigned byte. */
    public int readByte() {
        return require(1).get() & 0xFF;
    }

    public boolean readBoolean() {
        return readByte() != 0;
    }

    public int readInt() {
        return require(Integer.BYTES).getInt();
    }

    public long readLong() {
        return require(Long.BYTES).getLong();
    }

    public double readDouble() {
        return require(Double.BYTES).getDouble();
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
        int start = require(length).position();
        buffer.position(start + length);
        // Unlike a new array, a copy is not zeroed first.
        return Arrays.copyOfRange(buffer.array(), buffer.arrayOffset() + start, buffer.arrayOffset() + start + length);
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
        int start = require(length).position();
        buffer.position(start + (int) length);
        return buffer.slice(start, (int) length).order(ByteOrder.LITTLE_ENDIAN);
    }

    public AustralisException createError(String cause) {
        return AustralisException.corrupt("malformed data at byte " + buffer.position() + ": " + cause);
    }

    private ByteBuffer require(long length) {
        if (length < 0 || buffer.remaining() < length) {
            throw createError("expected " + length + " bytes, but " + buffer.remaining() + " remain");
        }
        return buffer;
    }
}
