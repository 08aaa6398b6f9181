package org.australis.lab.skywatch.reference;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.workload.QueryFamily;
import org.australis.lab.skywatch.workload.SkyWatchQuery;

/**
 * The view through which a query of {@code oracle.sql} reads {@code detections}, and which can be evaluated in time slices.
 * It is the query itself, or the last of its views that has a bounded lookback.
 *
 * <p>A slice is an interval {@code (from, to]} between consecutive multiples of {@code sliceDuration}. The rows whose
 * {@code timeColumn} is in a slice depend only on the detections in {@code [from - lookback, to + lookahead]}.
 *
 * @param partitions for each disjoint part of a slice, the statements that select it through variables of {@link OracleDatabase}
 */
record SlicedView(
        String name, String timeColumn, long sliceDuration, long lookback, long lookahead, List<String> partitions) {
    /** The time of a join on a skewed key is quadratic in this duration. */
    private static final long JOIN_SLICE_DURATION = 2 * Timestamps.SECOND;
    /** A multiple of the size of every tumbling window, so that a window's input is in the slice of its end. */
    private static final long WINDOW_SLICE_DURATION = 10 * Timestamps.SECOND;

    private static final List<String> SINGLE_PARTITION = List.of("");

    /** Captures the window size in seconds and the threshold of a {@code beam_health} query. */
    private static final Pattern PEAK_CONDITION =
            Pattern.compile("(?s)INTERVAL '(\\d+)' SECOND\\)\\).*HAVING MAX\\(snr\\) > ([\\d.]+);");

    /** Each lookback is the longest of the query's family. {@code chunkDuration} is the longest possible slice. */
    static SlicedView selectView(SkyWatchQuery query, long chunkDuration) {
        return switch (query.family()) {
            case SITE_CLUSTER, SKY_HOTSPOT, BRIGHTEST -> sliceByDueTime(query, WINDOW_SLICE_DURATION, 0);
            case PAIR_COINCIDENCE -> sliceByDueTime(query, JOIN_SLICE_DURATION, 200);
            case CONE_COINCIDENCE -> sliceByDueTime(query, JOIN_SLICE_DURATION, 500);
            // A row is due one tolerance, at most 38 ms, after its time, and a veto can precede it by another.
            case RFI_VETO -> sliceByDueTime(query, JOIN_SLICE_DURATION, 76);
            // All notices are loaded. A detection precedes its due time only if it precedes the notice.
            case COUNTERPART -> sliceByDueTime(query, chunkDuration, 5000);
            case BEAM_HEALTH -> sliceHoppingWindows(query, chunkDuration);
            // Sessions have no bounded lookback, but their input is a selective filter.
            case BURST_SESSION -> new SlicedView(query.name() + "_input", "ts", chunkDuration, 0, 0, SINGLE_PARTITION);
            // Stage 5 looks back an hour. Stage 4 is dated at the start of its 250 ms window; the pair join adds 100 ms
            // before it, and the veto 50 ms on both sides.
            case TRANSIENT_ALERT ->
                new SlicedView(
                        query.name() + "_4_event",
                        "ts",
                        JOIN_SLICE_DURATION,
                        150 * Timestamps.MILLISECOND,
                        300 * Timestamps.MILLISECOND,
                        SINGLE_PARTITION);
        };
    }

    private static SlicedView sliceByDueTime(SkyWatchQuery query, long sliceDuration, long lookbackMillis) {
        return new SlicedView(
                query.name(),
                QueryFamily.DUE_COLUMN,
                sliceDuration,
                lookbackMillis * Timestamps.MILLISECOND,
                0,
                SINGLE_PARTITION);
    }

    /**
     * {@code beam_health} copies each row into up to 60 windows, so it reads only the rows that can share a window with one
     * that passes its HAVING clause. Long windows are partitioned by stream, so that no statement takes much longer than the others.
     */
    private static SlicedView sliceHoppingWindows(SkyWatchQuery query, long sliceDuration) {
        Matcher condition = PEAK_CONDITION.matcher(query.sql());
        if (!condition.find()) {
            throw new IllegalArgumentException("the SQL of " + query.name() + " does not match " + PEAK_CONDITION);
        }
        int windowSeconds = Integer.parseInt(condition.group(1));
        int partitionCount = Math.ceilDiv(windowSeconds, 10);
        List<String> partitions = IntStream.range(0, partitionCount)
                .mapToObj(index -> ("SET VARIABLE window_seconds = %s; SET VARIABLE peak_snr = %s;"
                                + " SET VARIABLE partition_count = %s; SET VARIABLE partition_index = %s;")
                        .formatted(windowSeconds, condition.group(2), partitionCount, index))
                .toList();
        return new SlicedView(
                query.name(), QueryFamily.DUE_COLUMN, sliceDuration, windowSeconds * Timestamps.SECOND, 0, partitions);
    }
}
