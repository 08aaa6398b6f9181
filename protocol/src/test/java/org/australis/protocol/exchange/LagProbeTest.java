package org.australis.protocol.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LagProbeTest {
    @Test
    void lastingLagIsProbedAtGrowingIntervalsAndNewLagAtOnce() {
        LagProbe probe = new LagProbe();
        assertThat(IntStream.range(0, 100).filter(second -> probe.update(second * SECOND, true)))
                .containsExactly(0, 1, 10, 11, 30, 31, 70, 71);
        assertThat(probe.update(101 * SECOND, false)).isFalse();
        assertThat(probe.update(105 * SECOND, true)).isTrue();
    }
}
