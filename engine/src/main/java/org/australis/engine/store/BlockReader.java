package org.australis.engine.store;

import java.util.Objects;
import java.util.stream.LongStream;
import org.australis.core.storage.ImmutableFile;
import org.australis.core.time.Timestamps;

/** Makes one block of a {@link Run} at a time available as {@code bytes[start, end)}. A zero instead of an entry ends the block early. */
final class BlockReader {
    final Run run;
    final RunIndex index;
    byte[] bytes;
    int start;
    int end;

    private final int readAheadPageCount;

    /** The positions in the run that {@link #bytes} holds. */
    private long bufferStart;

    private long bufferEnd;
    private int directoryStart;

    /** The argument and the result of the last call of {@link #findBlock}. */
    private long lastHash = Long.MIN_VALUE;

    private int lastBlock;
    private boolean hasPrefetched;

    BlockReader(Run run, int readAheadPageCount) {
        this.run = run;
        this.readAheadPageCount = readAheadPageCount;
        index = run.loadIndex();
        bytes = run.bytes;
        bufferEnd = bytes.length;
    }

    void loadBlock(int block) {
        long blockStart = index.getPosition(block);
        long blockEnd = block + 1 < run.summary.blockCount() ? index.getPosition(block + 1) : run.summary.dataBytes();
        if (blockStart < bufferStart || blockEnd > bufferEnd) {
            int pageCount = (int) Math.max(
                    (blockEnd - blockStart) / ImmutableFile.PAGE_CONTENT_BYTES,
                    Math.min(
                            readAheadPageCount,
                            (run.summary.dataBytes() - blockStart) / ImmutableFile.PAGE_CONTENT_BYTES));
            if (bytes.length < pageCount * ImmutableFile.PAGE_BYTES) {
                bytes = new byte[pageCount * ImmutableFile.PAGE_BYTES];
            }
            bufferEnd = blockStart
                    + Objects.requireNonNull(run.file)
                            .readPages(blockStart / ImmutableFile.PAGE_CONTENT_BYTES, pageCount, bytes);
            bufferStart = blockStart;
        }
        directoryStart = (int) (blockStart - bufferStart);
        start = directoryStart + (run.file == null ? 0 : Short.BYTES * Run.DIRECTORY_LENGTH);
        end = (int) (blockEnd - bufferStart);
    }

    /** As {@link RunIndex#findBlock}. Hashes are uniform, so the distance from the last one predicts the block. */
    int findBlock(long hash, long to) {
        int blockCount = run.summary.blockCount();
        long distance = Math.multiplyHigh((hash >> 2) - (lastHash >> 2), 4L * blockCount);
        lastBlock = index.findBlock(hash, to, Math.clamp(lastBlock + distance, 0, blockCount - 1));
        lastHash = hash;
        return lastBlock;
    }

    /** Returns whether to call {@link #prefetchBlocks}, which it does not after that call. */
    boolean shouldPrefetch() {
        return !hasPrefetched && run.file != null && run.file.isUncached();
    }

    /** Starts to read the first page of each of the ascending {@code hashes} that the run may have. */
    void prefetchBlocks(LongStream hashes) {
        hasPrefetched = true;
        Objects.requireNonNull(run.file)
                .prefetchPages(hashes.filter(index::mayContain)
                        .map(hash ->
                                index.getPosition(findBlock(hash, Timestamps.END)) / ImmutableFile.PAGE_CONTENT_BYTES)
                        .toArray());
    }

    /** Returns an entry of the loaded block that is shortly before the first one with {@code hash}, or its first entry. */
    int findScanStart(long hash) {
        int scanStart = start;
        int rangeCount = 0;
        for (int stride = run.file == null ? 0 : (Run.DIRECTORY_LENGTH + 1) / 2; stride > 0; stride /= 2) {
            int offset = (int)
                    EntryCodec.getPrefix(bytes, directoryStart + Short.BYTES * (rangeCount + stride - 1), Short.BYTES);
            if (offset > 0 && EntryCodec.hashEntry(bytes, directoryStart + offset) < hash) {
                rangeCount += stride;
                scanStart = directoryStart + offset;
            }
        }
        return scanStart;
    }

    boolean hasEntryAt(int offset) {
        return offset < end && bytes[offset] != 0;
    }
}
