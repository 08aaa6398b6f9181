package org.australis.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;

import org.australis.core.io.Clock;
import org.junit.jupiter.api.Test;

class BackgroundPacerTest implements Clock {
    private long nowNanos;
    private long cpuNanos;
    private final BackgroundPacer pacer = new BackgroundPacer(this, () -> cpuNanos);

    @Test
    void doesNotPauseWhileTheThreadGetsACore() {
        for (int index = 0; index < 100; index++) {
            assertThat(runStep(10, 2)).isZero();
        }
    }

    @Test
    void pausesForAMultipleOfSustainedStallsAndThenRecovers() {
        for (int index = 0; index < 10; index++) {
            runStep(4, 11);
        }
        assertThat(runStep(4, 11)).isEqualTo(18 * MILLISECOND);
        assertThat(runStep(4, 0)).isZero();
    }

    @Test
    void limitsThePauseAfterASuspensionOfTheProcess() {
        assertThat(runStep(1, 60_000)).isEqualTo(250 * MILLISECOND);
    }

    private long runStep(long cpuMillis, long stallMillis) {
        return pacer.runStep(() -> {
            cpuNanos += cpuMillis * MILLISECOND;
            nowNanos += (cpuMillis + stallMillis) * MILLISECOND;
        });
    }

    @Override
    public long monotonicNanos() {
        return nowNanos;
    }

    @Override
    public long wallNanos() {
        return nowNanos;
    }
}
