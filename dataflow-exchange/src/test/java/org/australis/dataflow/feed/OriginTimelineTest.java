package org.australis.dataflow.feed;

import static org.assertj.core.api.Assertions.assertThat;

import org.australis.core.time.Timestamps;
import org.junit.jupiter.api.Test;

class OriginTimelineTest {
    private static final long SECOND = Timestamps.SECOND;

    private final OriginTimeline timeline = new OriginTimeline(2 * SECOND);

    @Test
    void theEarliestSourceStartsTheDeadline() {
        timeline.record(0, 10, 5 * SECOND);
        timeline.record(0, 20, 4 * SECOND);
        timeline.record(20, 30, 5 * SECOND);
        assertThat(timeline.findOrigin(0)).isEqualTo(4 * SECOND);
        assertThat(timeline.findNextDeadline(0)).isEqualTo(6 * SECOND);
        assertThat(timeline.findSpanEnd(0, 0)).isEqualTo(20);
        timeline.advanceClock(6 * SECOND - 1);
        assertThat(timeline.isLate(0, false)).isFalse();
        assertThat(timeline.isLate(0, true)).isTrue();
        timeline.advanceClock(6 * SECOND);
        assertThat(timeline.getOverdueFrontier()).isEqualTo(20);
    }

    @Test
    void olderInputFormsLongerSpans() {
        for (int tenth = 0; tenth < 20; tenth++) {
            timeline.record(tenth, tenth + 1, tenth * SECOND / 10);
        }
        assertThat(timeline.findSpanEnd(0, SECOND / 10)).isEqualTo(2);
        assertThat(timeline.findSpanEnd(0, 2 * SECOND)).isEqualTo(6);
    }

    @Test
    void backlogAndClosingSpansStartNoDeadline() {
        timeline.record(0, 10, OriginTimeline.NO_ORIGIN);
        timeline.record(10, Timestamps.END, SECOND);
        assertThat(timeline.findNextDeadline(0)).isEqualTo(Long.MAX_VALUE);
        timeline.record(100, 110, SECOND);
        assertThat(timeline.findOrigin(0)).isEqualTo(OriginTimeline.NO_ORIGIN);
        assertThat(timeline.findSpanEnd(0, 0)).isEqualTo(100);
    }
}
