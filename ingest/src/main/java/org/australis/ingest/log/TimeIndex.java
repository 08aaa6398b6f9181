package org.australis.ingest.log;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.australis.core.time.Timestamps;

/** The range of row times of each page of a chunk's entries, so that a search skips most of them. */
final class TimeIndex {
    static final int PAGE_ENTRY_COUNT = 32;

    private final LongArrayList firstRowTimes = new LongArrayList();
    private final LongArrayList rowsEnds = new LongArrayList();
    private int entryCount;

    /** Indexes the entries that were appended since the last call. */
    void addEntries(List<LogEntry> entries) {
        for (; entryCount < entries.size(); entryCount++) {
            int page = entryCount / PAGE_ENTRY_COUNT;
            if (page == rowsEnds.size()) {
                firstRowTimes.add(Timestamps.END);
                rowsEnds.add(Timestamps.BEGINNING);
            }
            if (entries.get(entryCount) instanceof LogEntry.Segment segment) {
                firstRowTimes.set(page, Math.min(firstRowTimes.getLong(page), segment.firstRowTime()));
                rowsEnds.set(page, Math.max(rowsEnds.getLong(page), segment.rowsEnd()));
            }
        }
    }

    /** Returns whether one of the indexed {@code entries} may have rows in {@code [from, to)}. */
    boolean hasSegmentIn(List<LogEntry> entries, long from, long to) {
        for (int offset = 0; offset < entryCount; offset++) {
            if (!mayHaveRowsIn(offset, from, to)) {
                offset |= PAGE_ENTRY_COUNT - 1;
            } else if (entries.get(offset) instanceof LogEntry.Segment segment && segment.mayHaveRowsIn(from, to)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether an entry on the page of {@code offset} may have rows in {@code [from, to)}. */
    boolean mayHaveRowsIn(int offset, long from, long to) {
        int page = offset / PAGE_ENTRY_COUNT;
        return firstRowTimes.getLong(page) < to && rowsEnds.getLong(page) > from;
    }
}
