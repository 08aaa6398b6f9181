package org.australis.benchmarks.workload;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;

/** What one engine emits for query A over an {@link OutageInput}. It is thread-safe. */
public final class OutageOutput {
    /** The start-up of an engine is over by then. */
    private static final long FIRST_TIMED_WINDOW_END = RecordedInput.getTickStart(OutageInput.OUTAGE_START_TICK);

    private final List<Row> finalRows = new ArrayList<>();
    private long latestWindowEnd;
    private long latestWindowNanos;
    private long maxGapNanos;

    /** A result row without its average, whose last bits depend on the engine. */
    public record Row(int cell, long hitCount, double peakSnr, long windowEnd) {}

    /**
     * The figures of one engine.
     *
     * @param outputGapSeconds the longest time between the first rows of two windows; 1 without an outage
     * @param wrongRowCount the expected rows that are absent from the final output, or have other values there
     * @param surplusRowCount the final rows that are not expected, or are repeated
     * @param outageRowCount the expected rows of the windows within the outage
     */
    public record Figures(double outputGapSeconds, int wrongRowCount, int surplusRowCount, long outageRowCount) {}

    public synchronized void addRow(Row row, boolean isFinal) {
        if (row.windowEnd() > latestWindowEnd) {
            long now = System.nanoTime();
            if (latestWindowEnd > 0 && row.windowEnd() >= FIRST_TIMED_WINDOW_END) {
                maxGapNanos = Math.max(maxGapNanos, now - latestWindowNanos);
            }
            latestWindowEnd = row.windowEnd();
            latestWindowNanos = now;
        }
        if (isFinal) {
            finalRows.add(row);
        }
    }

    public void addBatch(Batch rows, boolean isFinal) {
        for (int row = 0; row < rows.rowCount(); row++) {
            addRow(
                    new Row(
                            rows.getInts(0)[row],
                            rows.getLongs(1)[row],
                            rows.getDoubles(2)[row],
                            rows.getLongs(4)[row]),
                    isFinal);
        }
    }

    public synchronized Figures compareWith(OutageOutput expected) {
        Set<Row> absentRows = new HashSet<>(expected.finalRows);
        int surplusRowCount = 0;
        for (Row row : finalRows) {
            surplusRowCount += absentRows.remove(row) ? 0 : 1;
        }
        long outageEnd = RecordedInput.getTickStart(OutageInput.OUTAGE_END_TICK);
        long outageRowCount = expected.finalRows.stream()
                .filter(row -> row.windowEnd() > FIRST_TIMED_WINDOW_END && row.windowEnd() <= outageEnd)
                .count();
        return new Figures(
                (double) maxGapNanos / Timestamps.SECOND, absentRows.size(), surplusRowCount, outageRowCount);
    }
}
