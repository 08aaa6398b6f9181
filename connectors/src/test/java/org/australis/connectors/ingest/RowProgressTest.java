package org.australis.connectors.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import org.australis.core.time.Timestamps;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RowProgressTest {
    @Test
    void aConnectionWithOnlyBadRowsHoldsBackAnotherOnlyUntilItIsParsed() {
        RowProgress progress = new RowProgress(2);
        progress.beginChunk(1);
        progress.endChunk(false);
        progress.beginChunk(2);
        progress.addRow(100, false);
        progress.endChunk(false);
        progress.endInterval(100, _ -> false, false, false);
        assertThat(progress.getConfirmedTime()).isEqualTo(Timestamps.BEGINNING);
        progress.endInterval(100, _ -> false, true, false);
        assertThat(progress.getConfirmedTime()).isEqualTo(100);
    }

    /** Bad rows are stored slowly, so at a high rate some chunk is always unparsed. */
    @Test
    @ExpectedToFail(value = "N2428", withExceptions = AssertionError.class)
    void aConnectionWhoseBadRowsNeverEndHoldsBackNoOther() {
        RowProgress progress = new RowProgress(2);
        for (long time = 1; time <= 1000; time++) {
            progress.beginChunk(1);
            progress.endChunk(false);
            progress.beginChunk(2);
            progress.addRow(time, false);
            progress.endChunk(false);
            progress.endInterval(time, _ -> false, false, false);
        }
        assertThat(progress.getConfirmedTime()).isPositive();
    }
}
