package org.australis.ingest.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitWindowTest {
    private static final long ROUND_TRIP_NANOS = 40 * MILLISECOND;

    private final CommitWindow window = new CommitWindow();

    @ParameterizedTest
    @ValueSource(longs = {200_000, 10_000_000, 125_000_000})
    void fillsALinkWithoutALongQueue(long bytesPerSecond) {
        long transferNanos = 0;
        for (int round = 0; round < 50; round++) {
            long byteCount = window.getAvailableBytes(true);
            transferNanos = byteCount * SECOND / bytesPerSecond;
            window.recordAdmission(byteCount);
            window.recordCommit(byteCount, 0, Math.max(0, transferNanos - ROUND_TRIP_NANOS), true);
        }
        assertThat(transferNanos).isBetween(ROUND_TRIP_NANOS, ROUND_TRIP_NANOS + 2 * CommitWindow.TARGET_QUEUE_NANOS);
    }

    @Test
    void liveBytesAddToTheGrowthOnlyWithoutAQueue() {
        window.recordAdmission(CommitWindow.MIN_BYTES);
        window.recordCommit(CommitWindow.MIN_BYTES, 1 << 20, CommitWindow.TARGET_QUEUE_NANOS, true);
        assertThat(window.getAvailableBytes(true)).isEqualTo(CommitWindow.MIN_BYTES);

        window.recordAdmission(CommitWindow.MIN_BYTES);
        window.recordCommit(CommitWindow.MIN_BYTES, 1 << 20, 0, true);
        assertThat(window.getAvailableBytes(true)).isEqualTo(CommitWindow.MIN_BYTES * 5 / 4 + (1 << 18));
    }

    @Test
    void unusedWindowDoesNotGrow() {
        window.recordAdmission(CommitWindow.MIN_BYTES);
        window.recordCommit(CommitWindow.MIN_BYTES, 0, 0, false);
        assertThat(window.getAvailableBytes(true)).isEqualTo(CommitWindow.MIN_BYTES);
    }

    @Test
    void boundsTheUncommittedBytesWithoutReplicationUntilTheTermEnds() {
        long byteCount = window.getAvailableBytes(false);
        window.recordAdmission(byteCount);
        assertThat(window.getAvailableBytes(false)).isZero();
        window.recordAbort(byteCount);
        assertThat(window.getAvailableBytes(false)).isEqualTo(CommitWindow.MAX_BYTES);
    }
}
