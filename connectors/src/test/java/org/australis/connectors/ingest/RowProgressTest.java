package org.australis.connectors.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.australis.core.time.Timestamps;
import org.junit.jupiter.api.Test;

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
    void aConnectionWhoseBadRowsNeverEndHoldsBackNoOther() {
        assertThat(findConfirmedTime(time -> 10 * time, time -> 10 * time - 25)).isBetween(990L, 1000L);
    }

    /** Valid rows may follow in the spool or, without a drained offset, in the kernel. */
    @Test
    void aBacklogOfBadRowsHoldsBackAnotherConnection() {
        assertThat(findConfirmedTime(_ -> 20_000, time -> 10 * time)).isEqualTo(Timestamps.BEGINNING);
        assertThat(findConfirmedTime(_ -> -1, time -> 10 * time)).isEqualTo(Timestamps.BEGINNING);
    }

    /** In each of 1000 intervals, connection 1 has bad rows and connection 2 a valid one. The arguments map its time to the offsets of 1. */
    private static long findConfirmedTime(LongUnaryOperator drainedOffsets, LongUnaryOperator parsedOffsets) {
        RowProgress progress = new RowProgress(2);
        LongStream.rangeClosed(1, 1000).forEach(time -> {
            progress.beginChunk(1);
            progress.endChunk(false);
            progress.beginChunk(2);
            progress.addRow(time, false);
            progress.endChunk(false);
            progress.creditParsedConnections(
                    _ -> drainedOffsets.applyAsLong(time), _ -> parsedOffsets.applyAsLong(time));
            progress.endInterval(time, _ -> false, false, false);
        });
        return progress.getConfirmedTime();
    }

    @Test
    void aBlockAheadOfTheClockIsDiscountedByTheNextRow() {
        RowProgress single = new RowProgress(1);
        single.addRow(100, false);
        LongStream.of(500, 505, 510).forEach(time -> single.addRowAheadOfClock(time, 10));
        single.acceptSuspectRows(101);
        single.addRow(102, false);
        single.addRowAheadOfClock(520, 10);
        assertThat(single.getConfirmedTime()).isEqualTo(102);
    }

    @Test
    void aProducerWhoseClockStaysFastAdvances() {
        RowProgress single = new RowProgress(1);
        LongStream.of(500, 505, 511).forEach(time -> single.addRowAheadOfClock(time, 10));
        assertThat(single.getConfirmedTime()).isEqualTo(505);
        single.acceptSuspectRows(511);
        assertThat(single.getConfirmedTime()).isEqualTo(511);
    }

    @Test
    void aConnectionAheadOfTheClockDoesNotHoldBackAnother() {
        RowProgress shared = new RowProgress(2);
        shared.beginChunk(1);
        shared.addRow(100, false);
        shared.endChunk(false);
        shared.beginChunk(2);
        shared.addRowAheadOfClock(500, 10);
        shared.endChunk(false);
        assertThat(shared.getConfirmedTime()).isEqualTo(100);
    }
}
