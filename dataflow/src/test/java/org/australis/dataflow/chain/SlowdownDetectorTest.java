package org.australis.dataflow.chain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.dataflow.chain.Timeliness.BLOCKED;
import static org.australis.dataflow.chain.Timeliness.CURRENT;
import static org.australis.dataflow.chain.Timeliness.DELAYED;

import org.junit.jupiter.api.Test;

class SlowdownDetectorTest {
    private final SlowdownDetector detector = new SlowdownDetector(3 * SECOND);
    private long nowNanos;
    private long frontier;

    @Test
    void slowdownLastsUntilTheOutputIsCurrent() {
        assertThat(runSeconds(5, CURRENT, SECOND)).isFalse();
        assertThat(runSeconds(10, DELAYED, SECOND / 2)).isTrue();
        assertThat(runSeconds(2, BLOCKED, 2 * SECOND)).isTrue();
        assertThat(runSeconds(1, CURRENT, SECOND)).isFalse();
    }

    @Test
    void standstillOrALongBacklogEndsASlowdown() {
        assertThat(runSeconds(10, DELAYED, SECOND / 2)).isTrue();
        assertThat(runSeconds(3, BLOCKED, 0)).isFalse();
        assertThat(runSeconds(1, BLOCKED, SECOND / 2)).isTrue();
        assertThat(runSeconds(120, BLOCKED, SECOND / 2)).isFalse();
    }

    @Test
    void waitForInputAndAReplayAreNoSlowdown() {
        assertThat(runSeconds(12, DELAYED, 0)).isFalse();
        assertThat(runSeconds(12, DELAYED, 8 * SECOND)).isFalse();
        assertThat(runSeconds(12, BLOCKED, SECOND / 2)).isFalse();
    }

    private boolean runSeconds(int secondCount, Timeliness timeliness, long progressPerSecond) {
        boolean isSlow = false;
        for (int second = 0; second < secondCount; second++) {
            nowNanos += SECOND;
            frontier += progressPerSecond;
            isSlow = detector.checkSlowdown(timeliness, frontier, nowNanos);
        }
        return isSlow;
    }
}
