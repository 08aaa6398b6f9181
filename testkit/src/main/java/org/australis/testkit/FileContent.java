package org.australis.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.australis.core.io.UnreadableDataException;
import org.jspecify.annotations.Nullable;

/** The bytes of one simulated file, and which of them are durable. */
final class FileContent {
    private byte[] bytes = new byte[0];
    private int size;
    private int durableSize;
    /** The durable content from before a truncation that is not yet durable itself. */
    private byte @Nullable [] contentBeforeTruncation;

    private int truncationCount;
    private final List<PendingSync> pendingSyncs = new ArrayList<>();

    /** The ascending ranges that a failed sync has marked clean. They exist only in the page cache. */
    private final List<Range> unwrittenRanges = new ArrayList<>();

    /** The overwrites that no sync has covered yet, oldest first. */
    private final List<Overwrite> dirtyOverwrites = new ArrayList<>();
    /** The overwrites that a failed sync has marked clean, oldest first. */
    private final List<Overwrite> unwrittenOverwrites = new ArrayList<>();

    private long overwriteCount;
    private long unreadablePosition = -1;

    private record Range(int start, int end) {}

    @SuppressWarnings("ArrayRecordComponent") // Overwrites are never compared.
    private record Overwrite(long number, int start, byte[] previousBytes) {
        int getEnd() {
            return start + previousBytes.length;
        }

        /** Restores the previous bytes in {@code target}, which holds the file's bytes from {@code offset} on. */
        void undo(byte[] target, int offset) {
            int from = Math.max(start, offset);
            int to = Math.min(getEnd(), offset + target.length);
            if (from < to) {
                System.arraycopy(previousBytes, from - start, target, from - offset, to - from);
            }
        }
    }

    /** A sync in progress, of the content at the time of its request. */
    final class PendingSync {
        private int syncedSize = size;
        private final int syncedTruncationCount = truncationCount;
        private final long syncedOverwriteCount = overwriteCount;

        boolean hasDirtyBytes() {
            return syncedSize > getCleanSize() || dirtyOverwrites.stream().anyMatch(this::covers);
        }

        void complete() {
            pendingSyncs.remove(this);
            dirtyOverwrites.removeIf(this::covers);
            durableSize = Math.max(durableSize, syncedSize);
            if (syncedTruncationCount == truncationCount || syncedSize > 0) {
                contentBeforeTruncation = null;
            }
        }

        /** Marks the dirty bytes clean without writing them, as Linux does. */
        void fail() {
            pendingSyncs.remove(this);
            if (syncedSize > getCleanSize()) {
                unwrittenRanges.add(new Range(getCleanSize(), syncedSize));
            }
            dirtyOverwrites.stream().filter(this::covers).forEach(unwrittenOverwrites::add);
            dirtyOverwrites.removeIf(this::covers);
        }

        private boolean covers(Overwrite overwrite) {
            return overwrite.number() < syncedOverwriteCount;
        }
    }

    int size() {
        return size;
    }

    void append(byte[] source, int offset, int length) {
        if (size + length > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(size + length, 2 * bytes.length));
        }
        System.arraycopy(source, offset, bytes, size, length);
        size += length;
    }

    /** Makes the range dirty, also where a failed sync has marked it clean. */
    void overwrite(int start, byte[] source) {
        int end = Objects.checkFromIndexSize(start, source.length, size) + source.length;
        byte[] previousBytes = Arrays.copyOfRange(bytes, start, end);
        unwrittenOverwrites.reversed().forEach(overwrite -> overwrite.undo(previousBytes, start));
        unwrittenOverwrites.removeIf(overwrite -> overwrite.start() >= start && overwrite.getEnd() <= end);
        List<Range> ranges = List.copyOf(unwrittenRanges);
        unwrittenRanges.clear();
        for (Range range : ranges) {
            int from = Math.clamp(start, range.start(), range.end());
            int to = Math.clamp(end, range.start(), range.end());
            if (from < to) {
                Arrays.fill(previousBytes, from - start, to - start, (byte) 0);
            }
            unwrittenRanges.addAll(List.of(new Range(range.start(), from), new Range(to, range.end())));
        }
        unwrittenRanges.removeIf(range -> range.start() >= range.end());
        dirtyOverwrites.add(new Overwrite(overwriteCount++, start, previousBytes));
        System.arraycopy(source, 0, bytes, start, source.length);
    }

    /** Undoes the last change, which is an append that no sync covers. */
    void undoAppend(int previousSize) {
        size = previousSize;
    }

    /** Undoes the last change, which is an overwrite that no sync covers, of a file without {@link #hasUnwrittenBytes}. */
    void undoOverwrite() {
        dirtyOverwrites.removeLast().undo(bytes, 0);
    }

    /** Returns whether a failed sync has marked bytes clean that are not on the disk. */
    boolean hasUnwrittenBytes() {
        return !unwrittenRanges.isEmpty() || !unwrittenOverwrites.isEmpty();
    }

    void read(long position, byte[] target, int offset, int length) {
        if (position < 0 || position + length > size) {
            throw new UncheckedIOException(new IOException(
                    "cannot read " + length + " bytes at position " + position + " of a file of " + size + " bytes"));
        }
        if (position <= unreadablePosition && unreadablePosition < position + length) {
            throw new UnreadableDataException(
                    "a simulated file", position, length, new IOException("Input/output error"));
        }
        System.arraycopy(bytes, (int) position, target, offset, length);
    }

    void setUnreadablePosition(long position) {
        unreadablePosition = position;
    }

    void truncate(long newSize) {
        if (newSize >= size) {
            return;
        }
        if (newSize < durableSize && contentBeforeTruncation == null) {
            contentBeforeTruncation = Arrays.copyOf(bytes, durableSize);
            clearUnwrittenRanges(contentBeforeTruncation);
        }
        size = (int) newSize;
        durableSize = Math.min(durableSize, size);
        truncationCount++;
        dirtyOverwrites.removeIf(overwrite -> overwrite.getEnd() > size);
        unwrittenOverwrites.removeIf(overwrite -> overwrite.getEnd() > size);
        pendingSyncs.forEach(sync -> sync.syncedSize = Math.min(sync.syncedSize, size));
        unwrittenRanges.removeIf(range -> range.start() >= size);
        unwrittenRanges.replaceAll(range -> new Range(range.start(), Math.min(range.end(), size)));
    }

    PendingSync beginSync() {
        PendingSync sync = new PendingSync();
        pendingSyncs.add(sync);
        return sync;
    }

    /** Keeps none, all or a prefix of the unsynced bytes. The end of a prefix may be zeros, as the unwritten ranges are. */
    void losePower(RandomGenerator random) {
        clearUnwrittenRanges(bytes);
        unwrittenRanges.clear();
        if (contentBeforeTruncation != null && random.nextBoolean()) {
            bytes = contentBeforeTruncation;
            size = bytes.length;
        } else if (size > durableSize) {
            switch (random.nextInt(4)) {
                case 0 -> size = durableSize;
                case 1 -> size = random.nextInt(durableSize, size);
                case 2 -> Arrays.fill(bytes, random.nextInt(durableSize, size), size, (byte) 0);
                default -> {}
            }
        }
        if (!dirtyOverwrites.isEmpty()) {
            dirtyOverwrites
                    .subList(0, random.nextInt(dirtyOverwrites.size() + 1))
                    .clear();
        }
        unwrittenOverwrites.addAll(dirtyOverwrites);
        unwrittenOverwrites.reversed().forEach(overwrite -> overwrite.undo(bytes, 0));
        unwrittenOverwrites.clear();
        dirtyOverwrites.clear();
        durableSize = size;
        contentBeforeTruncation = null;
        pendingSyncs.clear();
    }

    void flipBit(RandomGenerator random) {
        if (size > 0) {
            flipBit(random.nextInt(size), random);
        }
    }

    void flipBit(int index, RandomGenerator random) {
        bytes[Objects.checkIndex(index, size)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    }

    FileContent copy() {
        FileContent copy = new FileContent();
        copy.append(bytes, 0, size);
        copy.durableSize = size;
        return copy;
    }

    /** Returns the end of the bytes that no later sync writes. */
    private int getCleanSize() {
        return unwrittenRanges.isEmpty()
                ? durableSize
                : Math.max(durableSize, unwrittenRanges.getLast().end());
    }

    private void clearUnwrittenRanges(byte[] content) {
        for (Range range : unwrittenRanges) {
            Arrays.fill(
                    content, Math.min(range.start(), content.length), Math.min(range.end(), content.length), (byte) 0);
        }
    }
}
