package org.australis.dataflow.feed;

import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SequencedCollection;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.australis.core.io.Storage;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A contiguous sequence of stable segments. The newest are in memory, and the rest are in files. A damaged span
 * cannot be read until it is repaired, and does not affect the others. */
final class SegmentLog {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentLog.class);
    private static final int SCRUB_STEP_BLOCK_COUNT = 4;

    private final int blockBytes;
    private final BlockFiles files;
    private final ArrayDeque<Segment> tail = new ArrayDeque<>();
    private long tailBytes;
    private long start;
    private long end;
    private boolean scrubbing;
    private long scrubTime = Timestamps.BEGINNING;

    /** Opens the log in a directory, and keeps what is contiguous from {@code start}, or has been synced up to {@code syncedEnd}. */
    SegmentLog(Storage storage, String directory, long start, long syncedEnd, int blockBytes) {
        this.blockBytes = blockBytes;
        files = new BlockFiles(storage, directory);
        this.start = start;
        end = files.recover(start, syncedEnd);
    }

    boolean isClosed() {
        return files.isClosed();
    }

    long getStart() {
        return start;
    }

    long getEnd() {
        return end;
    }

    /** Appends a stable segment that begins at {@link #getEnd}. */
    void append(Segment segment) {
        Segment extended = tail.isEmpty() ? null : tail.getLast().tryExtend(segment);
        if (extended != null) {
            tail.removeLast();
            tail.addLast(extended);
        } else if (segment.isLarge()) {
            flush();
            files.append(List.of(segment));
        } else {
            // The newest segment stays in memory, because a reader that keeps up needs only that one.
            if (tailBytes >= blockBytes) {
                flush();
            }
            tail.addLast(segment);
            tailBytes += segment.estimateBytes();
        }
        end = segment.to();
    }

    /** Returns a time after {@code from} up to which {@link #read} loads one block at most. */
    long findBlockEnd(long from) {
        return from < getTailStart() ? Math.min(files.findBlockEnd(from), getTailStart()) : end;
    }

    /** Adds the parts of the segments in {@code [from, to)} to {@code result}, in time order. Throws CORRUPT at a damaged span. */
    void read(long from, long to, List<Segment> result) {
        if (from < start) {
            throw new IllegalArgumentException(
                    "cannot read from " + Timestamps.format(from) + ": the log starts at " + Timestamps.format(start));
        }
        long cursor = from;
        while (cursor < Math.min(to, end)) {
            boolean isStored = cursor < getTailStart();
            SequencedCollection<Segment> block = isStored ? files.readBlock(cursor) : tail;
            long limit = Math.min(to, isStored ? Math.min(block.getLast().to(), getTailStart()) : end);
            for (Segment segment : block) {
                if (segment.to() > cursor && segment.from() < limit) {
                    result.add(segment.slice(cursor, limit));
                }
            }
            cursor = limit;
        }
    }

    /** See {@link Feed#prefetch}. */
    void prefetch(long from, int byteCount, LongConsumer callback) {
        if (from >= start && from < getTailStart()) {
            files.prefetchBlocks(from, byteCount, false, callback);
        } else {
            callback.accept(from);
        }
    }

    /** Returns about the size of the segments that have been appended and not trimmed. */
    long countBytes() {
        return tailBytes + (start < getTailStart() ? files.countBytesFrom(start) : 0);
    }

    /** Restarts the log at a time after its end. The earlier files stay until {@link #trim}, for an older checkpoint. */
    void skipTo(long time) {
        flush();
        start = time;
        end = files.skipTo(time);
    }

    /** Extends the log to {@code time} with a damaged span. */
    void appendGap(long time) {
        flush();
        files.appendGap(time);
        end = time;
    }

    /** Returns the damaged spans that have been found in {@code [from, to)}. */
    List<Span> findDamagedSpans(long from, long to) {
        return files.findDamagedSpans(Math.max(from, start), to);
    }

    /** Stores consecutive stable segments for a damaged span. */
    void repair(List<Segment> segments) {
        List<List<Segment>> blocks = new ArrayList<>();
        long byteCount = blockBytes;
        for (Segment segment : segments) {
            if (byteCount >= blockBytes) {
                blocks.add(new ArrayList<>());
                byteCount = 0;
            }
            blocks.getLast().add(segment);
            byteCount += segment.estimateBytes();
        }
        files.repair(blocks);
    }

    /** Verifies the next few blocks. After the last one, it begins again. */
    void scrubNextBlocks() {
        if (!scrubbing) {
            scrubTime = scrubTime < getTailStart() ? Math.max(scrubTime, start) : start;
            scrubBlocks(SCRUB_STEP_BLOCK_COUNT);
        }
    }

    private void scrubBlocks(int blockCount) {
        scrubbing = blockCount > 0 && scrubTime < getTailStart();
        if (!scrubbing) {
            return;
        }
        files.prefetchBlocks(scrubTime, 0, true, _ -> {
            scrubbing = false;
            // The block may have been trimmed meanwhile.
            if (files.isClosed() || scrubTime < start || scrubTime >= getTailStart()) {
                return;
            }
            try {
                scrubTime = files.verifyBlock(scrubTime);
            } catch (UncheckedIOException exception) {
                LOG.warn("Cannot scrub a block: {}", exception.getMessage());
                return;
            }
            scrubBlocks(blockCount - 1);
        });
    }

    void trim(long time) {
        start = Math.max(start, Math.min(time, end));
        files.trim(Math.min(time, end));
        while (!tail.isEmpty() && tail.getFirst().to() <= start) {
            tailBytes -= tail.removeFirst().estimateBytes();
        }
    }

    CompletableFuture<Void> sync() {
        flush();
        return files.sync();
    }

    void close() {
        files.close();
    }

    private long getTailStart() {
        return tail.isEmpty() ? end : tail.getFirst().from();
    }

    long getTailBytes() {
        return tailBytes;
    }

    /** Moves the segments in memory to a file. */
    void flush() {
        if (!tail.isEmpty()) {
            files.append(List.copyOf(tail));
            tail.clear();
            tailBytes = 0;
        }
    }
}
