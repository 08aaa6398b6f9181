package org.australis.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import org.australis.core.io.Timeouts;
import org.junit.jupiter.api.Test;

class PollPacerTest {
    private static final Timeouts TIMEOUTS = Timeouts.DEFAULT;
    private static final long TICK_NANOS = 10 * MILLISECOND;
    private static final long MAX_DELAY_NANOS = 3 * SECOND;
    private static final long IDLE_POLL_COUNT = MAX_DELAY_NANOS / TIMEOUTS.retryIntervalNanos();

    private final PollPacer pacer = new PollPacer(TIMEOUTS, MAX_DELAY_NANOS, 0);
    private long now;

    @Test
    void replicaWithSteadyOutputIsPolledOncePerRetryInterval() {
        assertThat(countPolls(MAX_DELAY_NANOS, true, false)).isEqualTo(IDLE_POLL_COUNT);
    }

    @Test
    void pausedReplicaIsPolledAtEveryTickFromTheFailureTimeoutUntilTheBound() {
        countPolls(SECOND, true, false);
        countPolls(TIMEOUTS.failureTimeoutNanos(), false, false);
        assertThat(countPolls(MAX_DELAY_NANOS, false, false)).isEqualTo(MAX_DELAY_NANOS / TICK_NANOS);
    }

    @Test
    void busyReplicaIsPolledOncePerRetryInterval() {
        assertThat(countPolls(MAX_DELAY_NANOS, false, true)).isEqualTo(IDLE_POLL_COUNT);
    }

    @Test
    void longPauseIsPolledOncePerRetryIntervalAndItsEndAtOnce() {
        countPolls(10 * MAX_DELAY_NANOS, false, false);
        assertThat(countPolls(MAX_DELAY_NANOS, false, false)).isEqualTo(IDLE_POLL_COUNT);
        while (!pacer.tryPoll(now, false)) {
            now += TICK_NANOS;
        }
        assertThat(pacer.tryPoll(now, false)).isFalse();
        pacer.recordOutput(now);
        assertThat(pacer.tryPoll(now, false)).isTrue();
    }

    private long countPolls(long durationNanos, boolean hasOutput, boolean isBusy) {
        long pollCount = 0;
        for (long endNanos = now + durationNanos; now < endNanos; now += TICK_NANOS) {
            if (hasOutput) {
                pacer.recordOutput(now);
            }
            pollCount += pacer.tryPoll(now, isBusy) ? 1 : 0;
        }
        return pollCount;
    }
}
