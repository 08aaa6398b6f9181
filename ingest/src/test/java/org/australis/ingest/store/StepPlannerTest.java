package org.australis.ingest.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.junit.jupiter.api.Test;

class StepPlannerTest {
    private static final int MAX_ROW_COUNT = 16_384;

    /** N2920: the rows of one timestamp exceed a step, and another stream has a few rows before it. */
    @Test
    void oneStepReachesATimestampThatExceedsTheRowCount() {
        long denseTime = SECOND - 1000;
        List<LogEntry.Segment> segments =
                List.of(createSegment(10, 0, SECOND), createSegment(2 * MAX_ROW_COUNT, denseTime, denseTime + 1));

        assertThat(listStepEnds(segments)).containsExactly(denseTime, denseTime + 1, SECOND);
    }

    @Test
    void stepsOverEvenlySpacedRowsEndAtAlignedTimes() {
        assertThat(listStepEnds(List.of(createSegment(3 * MAX_ROW_COUNT, 0, SECOND))))
                .containsExactly(1L << 28, 2L << 28, 3L << 28, SECOND);
    }

    private static List<Long> listStepEnds(List<LogEntry.Segment> segments) {
        List<Long> ends = new ArrayList<>();
        for (long from = 0; from < SECOND; from = ends.getLast()) {
            ends.add(StepPlanner.findStepEnd(segments, from, SECOND, MAX_ROW_COUNT));
        }
        return ends;
    }

    private static LogEntry.Segment createSegment(int rowCount, long firstRowTime, long rowsEnd) {
        return new LogEntry.Segment(new StreamSet(), 0, SECOND, false, rowCount, firstRowTime, rowsEnd, 0);
    }
}
