package org.australis.ingest.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.LongStream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.io.Capacities;
import org.australis.core.time.Timestamps;

/**
 * Bounds the rows that one read returns. {@link StepPlanner} assumes evenly spaced rows, so a read can exceed the bound. It then
 * fails with UNAVAILABLE and leaves times at which the next attempts end, or with LIMIT_EXCEEDED if its rows have one timestamp.
 */
final class StepMemory {
    /** Above the largest row. */
    private static final long MIN_QUOTA_BYTES = 32 << 20;

    private static final int SAMPLE_COUNT = 8;
    private static final int MAX_END_COUNT = 4096;

    private final long quotaBytes;

    /** A replay decodes its rows outside the event loop. */
    private final NavigableSet<Long> stepEnds = new ConcurrentSkipListSet<>();

    StepMemory(Capacities capacities) {
        quotaBytes = Math.max(MIN_QUOTA_BYTES, capacities.getSegmentQuotaBytes());
    }

    /** Returns the time by which a step that begins at {@code from} must end. */
    long findStepLimit(long from) {
        return Objects.requireNonNullElse(stepEnds.higher(from), Timestamps.END);
    }

    Collector createCollector() {
        return new Collector();
    }

    /** The rows of one read. One thread uses it at a time. */
    final class Collector {
        private final List<Batch> batches = new ArrayList<>();
        private long byteCount;

        void addRows(Batch rows) {
            if (!rows.isEmpty()) {
                batches.add(rows);
                byteCount += rows.estimateBytes();
                if (byteCount > quotaBytes) {
                    throw divideStep();
                }
            }
        }

        List<Batch> getBatches() {
            return batches;
        }

        private AustralisException divideStep() {
            LongSummaryStatistics times = streamTimes().summaryStatistics();
            if (times.getMin() == times.getMax()) {
                return new AustralisException(
                        AustralisException.Code.LIMIT_EXCEEDED,
                        "the input rows with the timestamp " + Timestamps.format(times.getMin())
                                + " exceed the memory quota of " + quotaBytes + " bytes");
            }
            if (stepEnds.size() > MAX_END_COUNT) {
                stepEnds.clear();
            }
            for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
                long time = streamTimes()
                        .skip(times.getCount() * sample / SAMPLE_COUNT)
                        .findFirst()
                        .orElseThrow();
                stepEnds.addAll(List.of(time, time + 1));
            }
            stepEnds.add(times.getMax());
            return new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    "the input rows from " + Timestamps.format(times.getMin()) + " exceed " + quotaBytes
                            + " bytes, and must be read in shorter steps");
        }

        private LongStream streamTimes() {
            return batches.stream().flatMapToLong(rows -> Arrays.stream(rows.times(), 0, rows.rowCount()));
        }
    }
}
