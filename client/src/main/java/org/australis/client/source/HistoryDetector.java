package org.australis.client.source;

import java.util.HashMap;
import java.util.Map;
import org.australis.core.time.Timestamps;

/**
 * Finds the segments that a program submits long after later spans of their streams. They are backlog at once, since the live
 * segments would otherwise wait behind them on every member and reader.
 */
final class HistoryDetector {
    /** Segments that a program's threads have only reordered are nearer to the newest one, and stay live. */
    private static final long MIN_LAG = 15 * Timestamps.SECOND;

    private final Map<String, Long> newestStartsByStream = new HashMap<>();
    private SegmentExtent lastHistory = SegmentExtent.NONE;

    /** Records a segment that a primary has admitted. A refused one may have any time. */
    void recordAdmission(SegmentExtent extent) {
        extent.streams().forEach(stream -> newestStartsByStream.merge(stream, extent.from(), Math::max));
    }

    /** Returns whether a new segment is history. Contiguous history continues up to the newest admitted segment. */
    boolean checkHistory(SegmentExtent extent) {
        boolean continuesHistory =
                extent.from() == lastHistory.to() && extent.streams().equals(lastHistory.streams());
        long minNewestStart = Timestamps.add(extent.to(), continuesHistory ? 0 : MIN_LAG);
        boolean isHistory = extent.streams().stream()
                .allMatch(stream -> newestStartsByStream.getOrDefault(stream, Timestamps.BEGINNING) >= minNewestStart);
        lastHistory = isHistory ? extent : lastHistory;
        return isHistory;
    }
}
