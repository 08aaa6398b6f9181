package org.australis.dataflow.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.dataflow.scan.ScanFixture.TICK;
import static org.australis.dataflow.scan.ScanFixture.createSegment;

import java.util.BitSet;
import java.util.List;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.LogEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scan's stable output depends only on committed rows, although a promoted lane has read uncommitted ones. */
class LanePromotionTest {
    private ScanFixture scan = new ScanFixture(ScanFixture.PANE);

    @Test
    void promotedLaneContinuesItsPane() {
        promoteLaneAt(240);
        commitBacklog(235, 240, 1);
        assertStableCount(240, 100);
        // Neither a warm-up nor a second computation has read a row again.
        assertThat(scan.countProcessedRows()).isLessThanOrEqualTo(320);
    }

    @Test
    void commitThatStopsInsideMergedStepsMakesItsPrefixStable() {
        commitLive(0, 20);
        offerLive(20, 300);
        commitBacklog(20, 110, 1);
        for (int tick = 0; tick < 15; tick++) {
            scan.runTick();
        }
        assertThat(scan.pollStableFrontier()).isEqualTo(110 * TICK);
    }

    @Test
    void pauseRemovesOfferedRows() {
        promoteLaneAt(240);
        abandonSpan(235 * TICK, 240 * TICK);
        assertStableCount(240, 95);
    }

    @Test
    void closeRemovesOfferedRows() {
        promoteLaneAt(240);
        abandonSpan(235 * TICK, Timestamps.END);
        scan.runTick();
        // Without live input, the restarted scan leaves the pane to a recomputation from the log.
        assertThat(scan.listCounts(2, true)).isEmpty();
        assertThat(scan.store
                        .getView()
                        .readBacklog(200 * TICK, 300 * TICK, new BitSet())
                        .resultNow()
                        .get()
                        .rowCount())
                .isEqualTo(35);
    }

    @Test
    void resendWithOtherContentReplacesOfferedRows() {
        promoteLaneAt(240);
        commitBacklog(235, 240, 3);
        assertStableCount(240, 110);
    }

    /** A truncation of 300 entries discards their rows. A shorter one keeps them as offers. */
    @ParameterizedTest
    @ValueSource(ints = {5, 300})
    void truncationReplacesLoggedRows(int truncatedEntryCount) {
        commitLive(0, 20);
        for (int tick = 20; tick < 240; tick++) {
            scan.store.append(createSegment(0, tick, 1), null, scan.runTick());
        }
        scan.runTick();
        long commitIndex = scan.store.getLog().getLastIndex() - 5;
        scan.store.commit(commitIndex);
        long now = scan.runTick();
        assertThat(scan.hasPromotedLane()).isTrue();
        while (scan.store.getLog().getLastIndex() < commitIndex + truncatedEntryCount) {
            scan.store.append(EncodedEntry.encode(new LogEntry.PauseChange(selectFirstStream(), false)), null, now);
        }
        scan.store.truncateAfter(commitIndex);
        scan.store.flush(() -> commitBacklog(235, 240, 3));
        scan.runTick();
        assertStableCount(240, 110);
    }

    @Test
    void streamCreatedBehindTheCursorIsCounted() {
        promoteLaneAt(240);
        scan.createStream("b", 235);
        commitBacklog(235, 240, 1);
        for (int tick = 235; tick < 320; tick++) {
            scan.commitEntry(createSegment(1, tick, 1));
        }
        assertStableCount(240, 165);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rowsThatArriveBehindTheCursorAreCounted(boolean isLive) {
        commitLive(0, 20);
        offerLive(20, 205);
        offerLive(210, 280);
        if (isLive) {
            offerLive(205, 210);
        }
        commitBacklog(20, 280, 1);
        assertStableCount(280, 100);
    }

    @Test
    void gapBeforeTheLookbackAllowsPromotion() {
        commitLive(0, 20);
        offerLive(30, 240);
        commitBacklog(20, 235, 1);
        scan.runTick();
        assertThat(scan.hasPromotedLane()).isTrue();
        commitBacklog(235, 240, 1);
        assertStableCount(240, 100);
    }

    @Test
    void gapPreventsPromotionWithAnUnboundedLookback() {
        scan = new ScanFixture(Timestamps.END);
        commitLive(0, 20);
        offerLive(30, 240);
        commitBacklog(20, 235, 1);
        scan.runTick();
        assertThat(scan.hasPromotedLane()).isFalse();
        commitBacklog(235, 240, 1);
        assertStableCount(240, 100);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void emittedTentativePaneIsConfirmedOnlyIfItsRowsCommit(int committedRowsPerTick) {
        promoteLaneAt(203);
        assertThat(scan.listCounts(1, false)).containsExactly(100L);
        commitBacklog(198, 203, committedRowsPerTick);
        assertStableCount(203, 97 + 3L * committedRowsPerTick);
        assertThat(scan.listCounts(1, true)).isEqualTo(committedRowsPerTick == 1 ? List.of(100L) : List.of());
    }

    /** Promotes a lane that has read up to {@code endTick}. Its last 5 ticks are only offered. */
    private void promoteLaneAt(int endTick) {
        commitLive(0, 20);
        offerLive(20, endTick);
        scan.runTick();
        commitBacklog(20, endTick - 5, 1);
        scan.runTick();
        assertThat(scan.hasPromotedLane()).isTrue();
    }

    /** Commits live input from {@code nextTick} on, and checks the pane of ticks 200 to 299. */
    private void assertStableCount(int nextTick, long expectedCount) {
        commitLive(nextTick, 320);
        assertThat(scan.listCounts(2, true)).containsExactly(expectedCount);
    }

    private void offerLive(int fromTick, int toTick) {
        for (int tick = fromTick; tick < toTick; tick++) {
            scan.store.offer(createSegment(0, tick, 1), scan.runTick());
        }
    }

    private void commitLive(int fromTick, int toTick) {
        for (int tick = fromTick; tick < toTick; tick++) {
            scan.store.append(createSegment(0, tick, 1), null, scan.runTick());
            scan.commitLog();
        }
    }

    private void commitBacklog(int fromTick, int toTick, int rowsPerTick) {
        for (int tick = fromTick; tick < toTick; tick++) {
            scan.commitEntry(createSegment(0, tick, rowsPerTick));
        }
    }

    private void abandonSpan(long from, long to) {
        scan.commitEntry(EncodedEntry.encode(LogEntry.Segment.createEmpty(selectFirstStream(), from, to, true)));
    }

    private static BitSet selectFirstStream() {
        return BitSet.valueOf(new long[] {1});
    }
}
