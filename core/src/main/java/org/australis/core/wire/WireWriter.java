package org.australis.core.wire;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import org.australis.core.AustralisException;
import org.jspecify.annotations.Nullable;

/** Appends values to a growable byte array. It avoids ByteBuffer, which is slow unless the optimizing compiler inlines it. */
public final class WireWriter {
    private static final int DEFAULT_CAPACITY = 128;

    /** A size is an int, which also has to hold the last buffer and the header of a record. */
    private static final int MAX_SEALED_BYTES = 2000 << 20;

    /** The bytes before {@link #buffer}, or null if the writer is not chunked. */
    private @Nullable List<ChunkedBytes> sealedParts;

    private int sealedSize;
    private byte[] buffer;
    private int size;

    public WireWriter() {
        this(DEFAULT_CAPACITY);
    }

    public WireWriter(int initialCapacity) {
        buffer = new byte[initialCapacity];
    }

    /** Creates a writer that continues in a new array instead of growing a large one, and shares large {@link ChunkedBytes}. */
    public static WireWriter createChunked(int initialCapacity) {
        WireWriter writer = new WireWriter(Math.min(initialCapacity, ChunkedBytes.CHUNK_BYTES));
        writer.sealedParts = new ArrayList<>(0);
        return writer;
    }

    public int size() {
        return sealedSize + size;
    }

    /** Returns whether {@link #array} holds all bytes. Only a chunked writer's may not. */
    public boolean isContiguous() {
        return sealedSize == 0;
    }

    /** Returns the bytes without copying them. They are valid until {@link #clear}. */
    public ChunkedBytes toChunks() {
        ChunkedBytes lastPart = ChunkedBytes.wrapRange(buffer, 0, size);
        return sealedParts == null || isContiguous()
                ? lastPart
                : ChunkedBytes.concatenateParts(List.of(ChunkedBytes.concatenateParts(sealedParts), lastPart));
    }

    /** Returns the backing array, valid up to {@link #size} and until the next write. */
    public byte[] array() {
        return buffer;
    }

    public byte[] toByteArray() {
        return isContiguous() ? Arrays.copyOf(buffer, size) : toChunks().toByteArray();
    }

    public void clear() {
        if (sealedParts != null) {
            sealedParts.clear();
        }
        sealedSize = 0;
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

    /** Writes the same as {@link #writeBytes}. */
    public void writeChunks(ChunkedBytes bytes) {
        writeVarLong(bytes.getSize());
        if (bytes.getSize() < ChunkedBytes.CHUNK_BYTES) {
            bytes.forEachChunk(this::writeRaw);
        } else {
            writeShared(bytes);
        }
    }

    /** Writes bytes without a length. A chunked writer refers to their arrays instead of copying them. */
    public void writeShared(ChunkedBytes bytes) {
        if (sealedParts == null) {
            bytes.forEachChunk(this::writeRaw);
        } else {
            sealBuffer(sealedParts, DEFAULT_CAPACITY);
            sealedParts.add(bytes);
            addSealedBytes(bytes.getSize());
        }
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
        if (buffer.length - size < length) {
            extendCapacity(length);
        }
        size += length;
        return size - length;
    }

    private void extendCapacity(int length) {
        int requiredCapacity = Math.addExact(size, length);
        if (sealedParts != null && requiredCapacity > ChunkedBytes.CHUNK_BYTES) {
            // Growing each chunk from a small array would allocate it twice.
            sealBuffer(sealedParts, Math.max(length, ChunkedBytes.CHUNK_BYTES));
        } else {
            buffer = Arrays.copyOf(buffer, Math.max(requiredCapacity, buffer.length * 2));
        }
    }

    private void sealBuffer(List<ChunkedBytes> parts, int nextCapacity) {
        boolean isAlmostFull = size >= buffer.length - buffer.length / 16;
        parts.add(ChunkedBytes.wrapRange(isAlmostFull ? buffer : Arrays.copyOf(buffer, size), 0, size));
        addSealedBytes(size);
        buffer = new byte[nextCapacity];
        size = 0;
    }

    private void addSealedBytes(int byteCount) {
        if (byteCount > MAX_SEALED_BYTES - sealedSize) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "an encoded checkpoint or message exceeds the limit of " + MAX_SEALED_BYTES + " bytes");
        }
        sealedSize += byteCount;
    }
}
