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
import org.jspecify.annotations.Nullable;

/** Reads what {@link WireWriter} wrote. Malformed input throws a CORRUPT error that names the offset. */
public final class WireReader {
    /** Null if {@link #buffer} holds all bytes. */
    private @Nullable ChunkedBytes chunks;

    private int size;
    private byte[] buffer;

    /** The index in {@link #buffer} that corresponds to position 0. It may be negative. */
    private int offset;

    private int end;
    private int nextIndex;

    public WireReader(byte[] bytes) {
        this(bytes, 0, bytes.length);
    }

    public WireReader(byte[] bytes, int offset, int length) {
        buffer = bytes;
        this.offset = Objects.checkFromIndexSize(offset, length, bytes.length);
        end = offset + length;
        nextIndex = offset;
        size = length;
    }

    public WireReader(ChunkedBytes bytes) {
        this(new byte[0]);
        chunks = bytes;
        size = bytes.getSize();
    }

    /** Returns an independent reader at the same position. */
    public WireReader duplicate() {
        WireReader copy = new WireReader(buffer, nextIndex, end - nextIndex);
        copy.chunks = chunks;
        copy.size = size;
        copy.offset = offset;
        return copy;
    }

    public int remaining() {
        return size - position();
    }

    public int position() {
        return nextIndex - offset;
    }

    /** Reads an unsigned byte. */
    public int readByte() {
        int index = advancePosition(1);
        return buffer[index] & 0xFF;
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

    /** Reads the same as {@link #readBytes}. A large value shares the reader's arrays. */
    public ChunkedBytes readChunks() {
        int length = readCount(remaining());
        return chunks == null || length < ChunkedBytes.CHUNK_BYTES
                ? ChunkedBytes.wrapArray(readRaw(length))
                : readSharedBytes(length);
    }

    /** Consumes {@code length} bytes and returns them without a copy. */
    public ChunkedBytes readSharedBytes(long length) {
        if (chunks == null || length <= end - nextIndex) {
            int start = advancePosition(length);
            return ChunkedBytes.wrapRange(buffer, start, (int) length);
        }
        ChunkedBytes bytes = chunks.sliceRange(position(), requireRemaining(length));
        offset -= bytes.getSize();
        end = nextIndex;
        return bytes;
    }

    public byte[] readRaw(int length) {
        if (length > end - nextIndex) {
            return readSharedBytes(length).toByteArray();
        }
        int start = advancePosition(length);
        return Arrays.copyOfRange(buffer, start, start + length);
    }

    /** Reads {@code length} bytes to the start of {@code target}. */
    public void readInto(byte[] target, int length) {
        int start = advancePosition(length);
        System.arraycopy(buffer, start, target, 0, length);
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
        int start = advancePosition(length);
        return ByteBuffer.wrap(buffer).slice(start, (int) length).order(ByteOrder.LITTLE_ENDIAN);
    }

    /** Consumes {@code length} bytes and returns a reader of them. */
    public WireReader readSlice(long length) {
        int start = advancePosition(length);
        return new WireReader(buffer, start, (int) length);
    }

    public AustralisException createError(String cause) {
        return AustralisException.corrupt("malformed data at byte " + position() + ": " + cause);
    }

    /** Consumes {@code length} bytes, and returns the index of the first. It may replace {@link #buffer}. */
    private int advancePosition(long length) {
        if (length < 0 || end - nextIndex < length) {
            loadBuffer(requireRemaining(length));
        }
        nextIndex += (int) length;
        return nextIndex - (int) length;
    }

    private int requireRemaining(long length) {
        if (length < 0 || length > remaining()) {
            throw createError("expected " + length + " bytes, but " + remaining() + " remain");
        }
        return (int) length;
    }

    /** Continues in the chunk at the position or, if the next {@code length} bytes span several, in a copy of them. */
    private void loadBuffer(int length) {
        int position = position();
        ChunkedBytes.Chunk chunk = Objects.requireNonNull(chunks).findChunkFrom(position);
        if (chunk.length() < length) {
            chunk = new ChunkedBytes.Chunk(chunks.sliceRange(position, length).toByteArray(), 0, length);
        }
        buffer = chunk.array();
        nextIndex = chunk.offset();
        offset = nextIndex - position;
        end = nextIndex + chunk.length();
    }

    private int getInt(int index) {
        return (buffer[index] & 0xFF)
                | (buffer[index + 1] & 0xFF) << 8
                | (buffer[index + 2] & 0xFF) << 16
                | buffer[index + 3] << 24;
    }
}
