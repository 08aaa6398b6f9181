package org.australis.dataflow.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.RowHash;
import org.australis.core.io.Environment;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.MissingInput;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

/** A confirmation makes stored segments stable only if they hold exactly the stable rows. */
class FeedConfirmationTest {
    private static final MissingInput UNCOMMITTED =
            new MissingInput(MissingInput.Cause.UNCOMMITTED, "t", "r01", List.of("x"), "", 0);

    private final Environment environment =
            new SimulatedWorld(1).addProcess("node", "r01").start();
    private final Feed feed = new Feed(environment.storage(), "feed", 0, environment.capacities());

    @Test
    void confirmsSegmentsWhoseEdgesDifferFromTheSpan() {
        acceptSegment(0, 4, UNCOMMITTED, 1, 3);
        acceptSegment(4, 9, UNCOMMITTED, 5, 8);
        assertThat(confirm(0, 6, 1, 3, 5)).isTrue();
        assertThat(readStableTimes()).containsExactly(1, 3, 5);
        assertThat(confirm(6, 9, 8)).isTrue();
        assertThat(readStableTimes()).containsExactly(1, 3, 5, 8);
    }

    @Test
    void stableSegmentInsideTheSpanIsStoredOnce() {
        acceptSegment(0, 4, UNCOMMITTED, 1);
        feed.accept(Segment.create(4, 9, createRows(5, 8), List.of()));
        assertThat(confirm(0, 6, 1, 5)).isTrue();
        assertThat(readStableTimes()).containsExactly(1, 5, 8);
    }

    @Test
    void earlyStableSegmentsMoveInBoundedCalls() {
        List<Long> deferredFrontiers = new ArrayList<>();
        feed.setDeferralListener(() -> deferredFrontiers.add(feed.getStableFrontier()));
        for (long time = 40; time >= 0; time--) {
            feed.accept(Segment.create(time, time + 1, createRows(time), List.of()));
        }
        feed.extendStablePrefix();
        feed.extendStablePrefix();
        assertThat(deferredFrontiers).containsExactly(17L, 33L);
        assertThat(readStableTimes())
                .containsExactly(LongStream.rangeClosed(0, 40).toArray());
    }

    @Test
    void refusesOtherRowsGapsAndAbsentInput() {
        acceptSegment(0, 4, UNCOMMITTED, 1);
        acceptSegment(6, 9, UNCOMMITTED.withCause(MissingInput.Cause.ABSENT), 7);
        assertThat(confirm(0, 4, 2)).isFalse();
        assertThat(confirm(0, 5, 1)).isFalse();
        assertThat(confirm(6, 9, 7)).isFalse();
        assertThat(feed.getStableFrontier()).isZero();
        assertThat(feed.findEarlyStableStart()).isEqualTo(Timestamps.END);
    }

    @Test
    void stableSegmentIsAChangeOnlyIfItsRowsDiffer() {
        acceptSegment(0, 4, UNCOMMITTED, 1);
        acceptSegment(4, 9, UNCOMMITTED, 5);
        assertThat(feed.accept(Segment.create(0, 9, createRows(1, 6), List.of())))
                .containsExactly(new Span(4, 9));
    }

    private void acceptSegment(long from, long to, MissingInput missing, long... times) {
        feed.accept(Segment.create(from, to, createRows(times), List.of(missing)));
    }

    private boolean confirm(long from, long to, long... times) {
        return feed.confirm(new Span(from, to), RowHash.computeDigest(createRows(times)));
    }

    private long[] readStableTimes() {
        return feed.read(0, feed.getStableFrontier()).stream()
                .flatMapToLong(segment -> Arrays.stream(segment.decodeRows().times()))
                .toArray();
    }

    private static Batch createRows(long... times) {
        return new Batch(times.length, times, new Column[] {new Column.Longs(times, null)});
    }
}
