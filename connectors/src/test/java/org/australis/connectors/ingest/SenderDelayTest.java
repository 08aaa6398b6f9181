package org.australis.connectors.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import org.junit.jupiter.api.Test;

class SenderDelayTest {
    private final SenderDelay delay = new SenderDelay(0);
    private long nowNanos;

    @Test
    void aReceiverThatKeepsPollingGivesNoGrace() {
        pollInput(SECOND, true);
        assertThat(delay.getGraceNanos()).isZero();
    }

    @Test
    void theGraceAfterAShortStallIsAtMostItsLength() {
        stallReceiver(300 * MILLISECOND);
        assertThat(delay.getGraceNanos()).isBetween(200 * MILLISECOND, 300 * MILLISECOND);
    }

    @Test
    void twoSecondsWithoutABacklogEndTheGrace() {
        stallReceiver(10 * SECOND);
        pollInput(SECOND, false);
        pollInput(SECOND, true);
        pollInput(1900 * MILLISECOND, false);
        assertThat(delay.getGraceNanos()).isEqualTo(2 * SECOND);
        pollInput(100 * MILLISECOND, false);
        assertThat(delay.getGraceNanos()).isZero();
    }

    @Test
    void theGraceOfAnEndlessBacklogEndsWithinTwoMinutes() {
        stallReceiver(3600 * SECOND);
        pollInput(110 * SECOND, true);
        assertThat(delay.getGraceNanos()).isEqualTo(2 * SECOND);
        pollInput(10 * SECOND, true);
        assertThat(delay.getGraceNanos()).isZero();
    }

    @Test
    void aShortStallDoesNotRenewTheGraceOfALongOne() {
        stallReceiver(10 * SECOND);
        pollInput(2 * SECOND, false);
        stallReceiver(100 * MILLISECOND);
        pollInput(100 * MILLISECOND, false);
        assertThat(delay.getGraceNanos()).isZero();
    }

    private void stallReceiver(long durationNanos) {
        nowNanos += durationNanos;
        delay.recordActivity(nowNanos);
    }

    private void pollInput(long durationNanos, boolean hasBacklog) {
        for (long endNanos = nowNanos + durationNanos; nowNanos < endNanos; ) {
            nowNanos += 20 * MILLISECOND;
            delay.recordActivity(nowNanos);
            if (hasBacklog) {
                delay.recordBacklog();
            }
        }
    }
}
