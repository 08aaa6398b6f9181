package org.australis.transport.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import org.junit.jupiter.api.Test;

class PeerClockTest {
    private static final long OFFSET = 1234 * SECOND;
    private static final long DELAY = 20 * MILLISECOND;

    private final PeerClock clock = new PeerClock();

    @Test
    void firstFrameGivesAnEstimateWithinOneDelay() {
        clock.recordFrame(OFFSET + DELAY, 0, PeerClock.NO_ECHO);
        assertThat(clock.toLocalNanos(0)).isBetween(OFFSET, OFFSET + DELAY);
        assertThat(clock.getRoundTripNanos()).isZero();
    }

    @Test
    void estimateFollowsDriftInBothDirections() {
        for (long sign : new long[] {-1, 1}) {
            PeerClock driftingClock = new PeerClock();
            for (long time = SECOND; time < 3600 * SECOND; time += 700 * MILLISECOND) {
                long peerTime = time + sign * time / 10_000;
                driftingClock.recordFrame(OFFSET + time + DELAY, peerTime, OFFSET + time - DELAY);
                assertThat(driftingClock.toLocalNanos(peerTime)).isCloseTo(OFFSET + time, within(MILLISECOND));
            }
        }
    }

    @Test
    void queueingInOneDirectionBarelyMovesTheEstimate() {
        clock.recordFrame(OFFSET + DELAY, 0, OFFSET - DELAY);
        for (long time = 0; time < 60 * SECOND; time += 100 * MILLISECOND) {
            clock.recordFrame(OFFSET + time + 700 * MILLISECOND, time, OFFSET + time - DELAY);
        }
        assertThat(clock.toLocalNanos(0)).isCloseTo(OFFSET, within(10 * MILLISECOND));
        assertThat(clock.getRoundTripNanos()).isEqualTo(720 * MILLISECOND);
    }
}
