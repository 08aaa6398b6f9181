package org.australis.connectors.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus.StreamStatus;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A followed file has reached second 100, and is replaced by one with the rows of an unused stream. */
class ContinuityTest {
    private final Continuity continuity = new Continuity(
            IngestOptions.Mode.FOLLOWED_FILE,
            new ContinuityOptions(null, null, Timestamps.END, false, false),
            Timestamps.SECOND,
            new InputCursor("live.csv", 1, "input", true, null, ReadState.START, 100 * Timestamps.SECOND, false));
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
        assertThat(continuity.mayBeLate(unusedStream, 101 * Timestamps.SECOND)).isFalse();
    }

    /** Until a later row passes second 100, the file looks like that of N3221, whose first row is late. */
    @Test
    @ExpectedToFail(value = "N3283", withExceptions = AssertionError.class)
    void anOlderRowOfAnotherStreamEndsTheGap() {
        assertThat(continuity.mayBeLate(unusedStream, 0)).isFalse();
    }
}
