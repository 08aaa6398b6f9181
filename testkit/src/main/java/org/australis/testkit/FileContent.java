package org.australis.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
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

    private static final class PendingSync {
        int size;
        int truncationCount;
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

    void read(long position, byte[] target, int offset, int length) {
        if (position < 0 || position + length > size) {
            throw new UncheckedIOException(new IOException(
                    "cannot read " + length + " bytes at position " + position + " of a file of " + size + " bytes"));
        }
        System.arraycopy(bytes, (int) position, target, offset, length);
    }

    void truncate(long newSize) {
        if (newSize >= size) {
            return;
        }
        if (newSize < durableSize && contentBeforeTruncation == null) {
            contentBeforeTruncation = Arrays.copyOf(bytes, durableSize);
        }
        size = (int) newSize;
        durableSize = Math.min(durableSize, size);
        truncationCount++;
        pendingSyncs.forEach(sync -> sync.size = Math.min(sync.size, size));
    }

    /** Returns the action that makes the current content durable. */
    Runnable beginSync() {
        PendingSync sync = new PendingSync();
        sync.size = size;
        sync.truncationCount = truncationCount;
        pendingSyncs.add(sync);
        return () -> {
            pendingSyncs.remove(sync);
            durableSize = Math.max(durableSize, sync.size);
            if (sync.truncationCount == truncationCount || sync.size > 0) {
                contentBeforeTruncation = null;
            }
        };
    }

    /** Keeps none, all or a prefix of the unsynced bytes. The end of a prefix may be zeros. */
    void losePower(RandomGenerator random) {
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
        durableSize = size;
        contentBeforeTruncation = null;
        pendingSyncs.clear();
    }

    void flipBit(RandomGenerator random) {
        if (size > 0) {
            int index = random.nextInt(size);
            bytes[index] = (byte) (bytes[index] ^ (1 << random.nextInt(Byte.SIZE)));
        }
    }

    FileContent copy() {
        FileContent copy = new FileContent();
        copy.append(bytes, 0, size);
        copy.durableSize = size;
        return copy;
    }
}
