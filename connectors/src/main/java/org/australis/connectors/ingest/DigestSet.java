package org.australis.connectors.ingest;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;

/** A set of strings, as a hash table of their 128-bit digests. A table beyond {@link #MAX_HEAP_BYTES} is a mapped temporary file. */
final class DigestSet {
    private static final int MAX_HEAP_BYTES = 4 << 20;
    private static final int SLOT_BYTES = 2 * Long.BYTES;

    private final Path directory;
    private MemorySegment table = MemorySegment.ofArray(new long[16]);
    private long digestCount;

    DigestSet(Path directory) {
        this.directory = directory;
    }

    boolean isEmpty() {
        return digestCount == 0;
    }

    boolean containsText(String text) {
        UUID digest = computeDigest(text);
        return readLong(table, findOffset(digest.getMostSignificantBits(), digest.getLeastSignificantBits())) != 0;
    }

    void addText(String text) {
        UUID digest = computeDigest(text);
        addDigest(digest.getMostSignificantBits(), digest.getLeastSignificantBits());
        if (digestCount * SLOT_BYTES > table.byteSize() / 4 * 3) {
            MemorySegment oldTable = table;
            table = allocateTable(2 * oldTable.byteSize());
            digestCount = 0;
            for (long offset = 0; offset < oldTable.byteSize(); offset += SLOT_BYTES) {
                if (readLong(oldTable, offset) != 0) {
                    addDigest(readLong(oldTable, offset), readLong(oldTable, offset + Long.BYTES));
                }
            }
        }
    }

    private void addDigest(long highBits, long lowBits) {
        long offset = findOffset(highBits, lowBits);
        if (readLong(table, offset) == 0) {
            table.set(ValueLayout.JAVA_LONG, offset, highBits);
            table.set(ValueLayout.JAVA_LONG, offset + Long.BYTES, lowBits);
            digestCount++;
        }
    }

    /** Returns the offset of the digest's slot, or of the empty one for it. {@code highBits} has the UUID's version, so it is not 0. */
    private long findOffset(long highBits, long lowBits) {
        long mask = table.byteSize() - 1;
        long offset = (lowBits * SLOT_BYTES) & mask;
        while (readLong(table, offset) != 0
                && (readLong(table, offset) != highBits || readLong(table, offset + Long.BYTES) != lowBits)) {
            offset = (offset + SLOT_BYTES) & mask;
        }
        return offset;
    }

    private MemorySegment allocateTable(long byteCount) {
        if (byteCount <= MAX_HEAP_BYTES) {
            return MemorySegment.ofArray(new long[(int) (byteCount / Long.BYTES)]);
        }
        try (FileChannel channel = FileChannel.open(
                Files.createTempFile(directory, ".digests", null),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE)) {
            // In a sparse file, a full disk would fail a memory access instead of a write.
            ByteBuffer zeros = ByteBuffer.allocate(1 << 16);
            while (channel.position() < byteCount) {
                channel.write(zeros.clear());
            }
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, Arena.ofAuto());
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write " + byteCount + " temporary bytes in " + directory, exception);
        }
    }

    private static long readLong(MemorySegment segment, long offset) {
        return segment.get(ValueLayout.JAVA_LONG, offset);
    }

    private static UUID computeDigest(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8));
    }
}
