package org.australis.ingest.log;

import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.australis.core.io.Futures;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds a row of a log by its time, without waiting for the disk. */
public final class RowTimeSearch {
    private static final Logger LOG = LoggerFactory.getLogger(RowTimeSearch.class);

    private RowTimeSearch() {}

    /** Passes on the time of a late row in {@code span}, if the newest chunk that may have one does. */
    public static void findRowTime(EntryLog log, Span span, LongConsumer callback) {
        long chunkStart = log.findLastChunkWithRows(span.from(), span.to());
        if (chunkStart == 0) {
            return;
        }
        log.readIndex(chunkStart, entries -> {
            long rowTime = Timestamps.BEGINNING;
            long crossingIndex = 0;
            for (int offset = 0; offset < entries.size(); offset++) {
                if (entries.get(offset) instanceof LogEntry.Segment segment
                        && segment.mayHaveRowsIn(span.from(), span.to())) {
                    if (segment.rowsEnd() <= span.to()) {
                        rowTime = Math.max(rowTime, segment.rowsEnd() - 1);
                    } else {
                        crossingIndex = chunkStart + offset;
                    }
                }
            }
            if (rowTime != Timestamps.BEGINNING) {
                callback.accept(rowTime);
            }
            if (crossingIndex > 0) {
                searchEntry(log, crossingIndex, span, callback);
            }
        });
    }

    private static void searchEntry(EntryLog log, long index, Span span, LongConsumer callback) {
        Futures.addCallbacks(
                log.readEntries(log.findRange(index, index + 1, 1)),
                entries -> {
                    LongStream.Builder maxTimes = LongStream.builder();
                    entries.getFirst()
                            .decodeRows()
                            .visitSlices(
                                    span.from(),
                                    span.to(),
                                    rows -> Arrays.stream(rows.times(), 0, rows.rowCount())
                                            .max()
                                            .ifPresent(maxTimes));
                    maxTimes.build().max().ifPresent(callback);
                },
                error -> LOG.debug("Cannot read entry {}: {}", index, error.getMessage()));
    }
}
