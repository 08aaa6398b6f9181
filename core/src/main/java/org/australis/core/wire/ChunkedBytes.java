package org.australis.core.wire;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/**
 * An immutable byte string in ranges of several arrays. Slices and concatenations share the arrays, so a large value is
 * stored, sent and received without being copied, and needs no contiguous memory.
 */
public final class ChunkedBytes {
    /** The size of the arrays in which large values are written and read. Shorter values are copied instead of shared. */
    public static final int CHUNK_BYTES = 256 << 10;

    public static final ChunkedBytes EMPTY = wrapArray(new byte[0]);

    /** Receives a range of an array, which it must not modify. */
    public interface ChunkConsumer {
        void acceptChunk(byte[] array, int offset, int length);
    }

    record Chunk(byte[] array, int offset, int length) {}

    private final List<Chunk> chunks;

    /** The position of each chunk, in strictly ascending order. */
    private final int[] starts;

    private final int size;

    private ChunkedBytes(List<Chunk> chunks) {
        this.chunks = chunks;
        starts = new int[chunks.size()];
        int position = 0;
        for (int index = 0; index < starts.length; index++) {
            starts[index] = position;
            position = Math.addExact(position, chunks.get(index).length());
        }
        size = position;
    }

    public static ChunkedBytes wrapArray(byte[] array) {
        return wrapRange(array, 0, array.length);
    }

    /** The range must not be modified afterwards. */
    public static ChunkedBytes wrapRange(byte[] array, int offset, int length) {
        return new ChunkedBytes(length == 0 ? List.of() : List.of(new Chunk(array, offset, length)));
    }

    public static ChunkedBytes concatenateParts(List<ChunkedBytes> parts) {
        List<Chunk> chunks = new ArrayList<>();
        parts.forEach(part -> chunks.addAll(part.chunks));
        return new ChunkedBytes(chunks);
    }

    public int getSize() {
        return size;
    }

    public ChunkedBytes sliceRange(int position, int length) {
        int end = Objects.checkFromIndexSize(position, length, size) + length;
        List<Chunk> slices = new ArrayList<>();
        for (int next = position; next < end; next += slices.getLast().length()) {
            Chunk chunk = findChunkFrom(next);
            slices.add(new Chunk(chunk.array(), chunk.offset(), Math.min(chunk.length(), end - next)));
        }
        return new ChunkedBytes(slices);
    }

    public void forEachChunk(ChunkConsumer consumer) {
        for (Chunk chunk : chunks) {
            consumer.acceptChunk(chunk.array(), chunk.offset(), chunk.length());
        }
    }

    /** Returns a stream that reads the chunks without copying them to one array. */
    public InputStream openStream() {
        List<InputStream> streams = new ArrayList<>();
        forEachChunk((array, offset, length) -> streams.add(new ByteArrayInputStream(array, offset, length)));
        return new SequenceInputStream(Collections.enumeration(streams));
    }

    public byte[] toByteArray() {
        WireWriter copy = new WireWriter(size);
        forEachChunk(copy::writeRaw);
        return copy.array();
    }

    /** Returns the bytes from {@code position}, which is below the size, to the end of its chunk. */
    Chunk findChunkFrom(int position) {
        int match = Arrays.binarySearch(starts, position);
        int index = match >= 0 ? match : -match - 2;
        Chunk chunk = chunks.get(index);
        int skippedBytes = position - starts[index];
        return new Chunk(chunk.array(), chunk.offset() + skippedBytes, chunk.length() - skippedBytes);
    }
}
