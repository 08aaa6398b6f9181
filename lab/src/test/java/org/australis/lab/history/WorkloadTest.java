package org.australis.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.australis.core.time.Timestamps;
import org.junit.jupiter.api.Test;

class WorkloadTest {
    /** The cluster refuses input beyond {@code max_clock_skew}. Ticks advance at the clock's rate, so the first decides. */
    @Test
    void inputIsNotAheadOfTheClock() {
        assertThat(Workload.getTickStart(1)).isLessThan(Timestamps.fromInstant(Instant.now()));
    }
}
