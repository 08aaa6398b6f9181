package org.australis.connectors.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.Map;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus.StreamStatus;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A followed file has reached second 100, and is replaced by one with the rows of an unused stream. */
class ContinuityTest {
    private final ResumePoint unusedStream = new ResumePoint(
            Timestamps.BEGINNING,
            new SpanSet(),
            new SpanSet(),
            StreamHistory.EMPTY,
            Timestamps.BEGINNING,
            Timestamps.BEGINNING,
            Timestamps.BEGINNING,
            Timestamps.END,
            new StreamStatus(
                    "t",
                    "2",
                    "",
                    "r01",
                    "active",
                    Timestamps.BEGINNING,
                    Timestamps.BEGINNING,
                    List.of(),
                    List.of(),
                    0,
                    false,
                    0,
                    0,
                    0,
                    Timestamps.BEGINNING,
                    Timestamps.BEGINNING));

    @Test
    void aRowAfterThePrecedingBoundaryEndsTheGap() {
        assertThat(createContinuity(Timestamps.BEGINNING).mayBeLate(unusedStream, 101 * SECOND))
                .isFalse();
    }

    @Test
    void olderRowsCoverTheStreamUpToThePrecedingBoundary() {
        Continuity continuity = createContinuity(Timestamps.BEGINNING);
        assertThat(continuity.findCoveredFrom(unusedStream, Timestamps.BEGINNING, false, null))
                .isEqualTo(2 * SECOND + 1);
        assertThat(continuity.findLossEdgeAfter(50 * SECOND)).isEqualTo(100 * SECOND);
        assertThat(continuity.skipLostSpan(unusedStream, 99 * SECOND)).isEqualTo(99 * SECOND);
        assertThat(continuity.skipLostSpan(unusedStream, 100 * SECOND)).isEqualTo(Timestamps.END);
    }

    @Test
    void olderRowsDoNotCoverAGapOfTheEarlierFile() {
        assertThat(createContinuity(60 * SECOND).findCoveredFrom(unusedStream, Timestamps.BEGINNING, false, null))
                .isEqualTo(60 * SECOND);
        assertThat(createContinuity(null).findCoveredFrom(unusedStream, Timestamps.BEGINNING, false, null))
                .isEqualTo(Timestamps.END);
    }

    @Test
    void aRestartAfterAComparisonOfTheEarliestRowOpensNoGap() {
        assertThat(restartAfterComparison(0).skipLostSpan(createExtendedStream(), 100 * SECOND))
                .isEqualTo(100 * SECOND);
    }

    /** The stream may have been extended with older rows before the comparison, whose outcome the next run does not know. */
    @Test
    void aRestartAfterAComparisonOfALaterRowKeepsTheGap() {
        assertThat(restartAfterComparison(5 * SECOND).skipLostSpan(createExtendedStream(), 100 * SECOND))
                .isEqualTo(Timestamps.END);
    }

    @Test
    void aSequenceIsCompleteAfterItsLastGap() {
        assertThat(createCursor(false, SECOND, null).findCompleteStart()).isEqualTo(Timestamps.BEGINNING);
        assertThat(createCursor(true, 150 * SECOND, null).findCompleteStart()).isEqualTo(150 * SECOND);
        assertThat(createCursor(true, Timestamps.END, null).findCompleteStart()).isEqualTo(Timestamps.END);
    }

    /** Returns a stream whose history names the new file's input at second 100. */
    private ResumePoint createExtendedStream() {
        SpanSet presentSpans = new SpanSet();
        presentSpans.add(0, 100 * SECOND);
        return new ResumePoint(
                100 * SECOND,
                presentSpans,
                new SpanSet(),
                new StreamHistory(100 * SECOND, List.of(), "input"),
                100 * SECOND,
                Timestamps.BEGINNING,
                Timestamps.BEGINNING,
                Timestamps.END,
                unusedStream.status());
    }

    private static Continuity restartAfterComparison(long rowTime) {
        InputCursor cursor = createCursor(true, Timestamps.END, Timestamps.BEGINNING);
        Continuity continuity = resumeInput(cursor);
        continuity.recordRepetition(rowTime);
        return resumeInput(InputCursor.decodeCursor(
                cursor.advanceCursor(continuity, cursor.state()).encodeCursor()));
    }

    /** The new file has had rows from second 0 to 10. */
    private static Continuity createContinuity(@Nullable Long precedingStart) {
        return resumeInput(createCursor(true, Timestamps.END, precedingStart));
    }

    private static Continuity resumeInput(InputCursor cursor) {
        return new Continuity(
                IngestOptions.Mode.FOLLOWED_FILE,
                new ContinuityOptions(null, null, Timestamps.END, false, false),
                SECOND,
                cursor);
    }

    private static InputCursor createCursor(boolean followsGap, long precedingRowsEnd, @Nullable Long precedingStart) {
        ReadState state = new ReadState(
                Map.of(), 0, new DisorderFilter.State(0, 10 * SECOND, 9 * SECOND, precedingRowsEnd, List.of()));
        return new InputCursor("live.csv", 1, "input", followsGap, null, state, 100 * SECOND, precedingStart, false);
    }
}
