package org.australis.engine.store;

import java.util.Objects;
import org.australis.core.storage.ImmutableFile;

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
        start = (int) (blockStart - bufferStart);
        end = (int) (blockEnd - bufferStart);
    }

    boolean hasEntryAt(int offset) {
        return offset < end && bytes[offset] != 0;
    }
}
