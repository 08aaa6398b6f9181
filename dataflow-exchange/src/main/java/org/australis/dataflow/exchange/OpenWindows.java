package org.australis.dataflow.exchange;

import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;

/**
 * The windows of a scan, which it cannot close while all of its streams are silent.
 *
 * @param grid the ends of the windows
 * @param needsLineage whether the consumer also needs the empty output up to the time at which its lineage is that of no input
 */
public record OpenWindows(TimeGrid grid, long lookback, boolean needsLineage) {
    public static final OpenWindows NONE = new OpenWindows(TimeGrid.FINEST, 0, false);

    /** Returns the end of the windows that are open at the scan's {@code frontier}, and end by {@code dueFrontier}. */
    long findDueEnd(long frontier, long dueFrontier) {
        if (lookback == 0) {
            return Timestamps.BEGINNING;
        }
        long end = Timestamps.add(frontier, lookback + 1 + (needsLineage ? 2 * grid.width() : 0));
        return grid.roundDown(Math.min(end, dueFrontier));
    }
}
