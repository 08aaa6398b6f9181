package org.australis.protocol.feed;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.core.io.Storage;
import org.australis.core.time.Timestamps;

/** A contiguous sequence of stable segments. The newest are in memory, and the rest are in files. */
final class SegmentLog {
    private final int blockBytes;
    private final BlockFiles files;
    private final ArrayDeque<Segment> tail = new ArrayDeque<>();
    private long tailBytes;
    private long start;
    private long end;

    /** Opens the log in a directory, and keeps what is contiguous from {@code start}. */
    SegmentLog(Storage storage, String directory, long start, int blockBytes) {
        this.blockBytes = blockBytes;
        files = new BlockFiles(storage, directory);
        this.start = start;
        end = files.recover(start);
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
        return from < getTailStart() ? files.findBlockEnd(from) : end;
    }

    /** Adds the parts of the segments in {@code [from, to)} to {@code result}, in time order. */
    void read(long from, long to, List<Segment> result) {
        if (from < start) {
            throw new IllegalArgumentException(
                    "cannot read from " + Timestamps.format(from) + ": the log starts at " + Timestamps.format(start));
        }
        for (long cursor = from; cursor < Math.min(to, end); cursor = findBlockEnd(cursor)) {
            for (Segment segment : cursor < getTailStart() ? files.readBlock(cursor) : tail) {
                if (segment.to() > cursor && segment.from() < to) {
                    result.add(segment.slice(cursor, to));
                }
            }
        }
    }

    /** Returns about the size of the segments that have been appended and not trimmed. */
    long countBytes() {
        return tailBytes + (start < getTailStart() ? files.countBytesFrom(start) : 0);
    }

    /** Restarts the log at a time after its end. The earlier files stay until {@link #trim}, for an older checkpoint. */
    void skipTo(long time) {
        flush();
        files.close();
        start = time;
        end = time;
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

    private void flush() {
        if (!tail.isEmpty()) {
            files.append(List.copyOf(tail));
            tail.clear();
            tailBytes = 0;
        }
    }
}
