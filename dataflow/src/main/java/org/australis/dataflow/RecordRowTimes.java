package org.australis.dataflow;

import java.io.UncheckedIOException;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import org.australis.core.AustralisException;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.Feed;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds rows of a record for its retention. */
final class RecordRowTimes {
    private static final Logger LOG = LoggerFactory.getLogger(RecordRowTimes.class);

    /** Bounds the reads of one call where the record has many blocks without rows. */
    private static final int MAX_PROBE_COUNT = 16;

    private RecordRowTimes() {}

    /** Passes on the time of a late row in {@code span}. It probes blocks at distances from the span's end that double. */
    static void findRowTime(Feed record, Span span, LongConsumer callback) {
        probeBlock(record, span, MAX_PROBE_COUNT - 1, callback);
    }

    private static void probeBlock(Feed record, Span span, int shift, LongConsumer callback) {
        long spanStart = Math.max(span.from(), Timestamps.MIN_ROW_TIME);
        long from = Math.max(record.getRetainedFrom(), span.to() - Math.max(1, (span.to() - spanStart) >>> shift));
        if (spanStart >= span.to() || from >= span.to()) {
            return;
        }
        record.prefetch(from, _ -> {
            OptionalLong rowTime = readLastRowTime(record, from, span.to());
            rowTime.ifPresent(callback);
            if (rowTime.isEmpty() && shift > 0 && from > record.getRetainedFrom()) {
                probeBlock(record, span, shift - 1, callback);
            }
        });
    }

    private static OptionalLong readLastRowTime(Feed record, long from, long limit) {
        try {
            return record.findLastRowTimeOfBlock(from, limit);
        } catch (AustralisException | UncheckedIOException exception) {
            LOG.debug("Cannot read the record at {}: {}", Timestamps.format(from), exception.getMessage());
            return OptionalLong.empty();
        }
    }
}
