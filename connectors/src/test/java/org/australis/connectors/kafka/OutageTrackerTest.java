package org.australis.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.australis.core.time.Timestamps;
import org.junit.jupiter.api.Test;

class OutageTrackerTest {
    private final OutageTracker tracker = new OutageTracker(5 * Timestamps.SECOND, 0);

    @Test
    void theClockWaitsForProducersAtTheStartAndAfterAnOutage() {
        assertThat(findFirstClockSecond(0)).isEqualTo(5);
        assertThat(findFirstClockSecond(8)).isEqualTo(8 + 3 + 5);
        assertThat(findFirstClockSecond(100)).isEqualTo(100 + 10 + 5);
    }

    @Test
    void roundTripsThatAddUpToTheTimeoutAreNoOutage() {
        assertThat(probeTwiceASecond(0, 10, true)).isTrue();
        assertThat(probeTwiceASecond(10, 12, false)).isFalse();
    }

    private boolean probeTwiceASecond(long fromSecond, long toSecond, boolean hasSucceeded) {
        for (long index = 2 * fromSecond; index < 2 * toSecond; index++) {
            tracker.recordRequest(hasSucceeded, index * Timestamps.SECOND / 2);
        }
        return tracker.recordAnswer(toSecond * Timestamps.SECOND);
    }

    /** A producer with {@code reconnect.backoff.max.ms=30000} delivers its backlog up to 30 s after the outage. */
    @Test
    void theClockWaitsAtMostTenSecondsPlusTheLag() {
        assertThat(findFirstClockSecond(100)).isEqualTo(100 + 10 + 5);
    }

    /** Kafka answers once per second from {@code firstSecond} on. */
    private long findFirstClockSecond(long firstSecond) {
        long second = firstSecond;
        while (!tracker.recordAnswer(second * Timestamps.SECOND)) {
            second++;
        }
        return second;
    }
}
