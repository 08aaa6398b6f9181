package org.australis.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaPaceTest {
    @ParameterizedTest
    @CsvSource({
        "true, 256, 2000, 0",
        "true, 257, 2000, 200",
        "true, 9000, 2000, 400",
        "true, 9000, 600, 0",
        "false, 1, 2000, 900",
        "false, 1, 400, 0",
        "false, 1, 60000, 2000"
    })
    void inputIntervalFollowsTheCountAndTheDeadline(
            boolean isObserved, int observedCount, long deadlineMillis, long expectedMillis) {
        assertThat(new ReplicaPace(isObserved, observedCount, 10_000)
                        .computeInputIntervalNanos(deadlineMillis * MILLISECOND))
                .isEqualTo(expectedMillis * MILLISECOND);
    }

    @Test
    void checkpointsOfANodeHaveABoundedRate() {
        ReplicaPace pace = new ReplicaPace(false, 0, 2_000);
        assertThat(pace.computeCheckpointPeriodNanos(true)).isEqualTo(20 * SECOND);
        assertThat(pace.computeCheckpointPeriodNanos(false)).isEqualTo(500 * SECOND);
    }
}
