package org.australis.simulation.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the seeds of {@code australis soak --lifecycle}. {@code -DsoakSeeds=A,B} selects others. */
class LifecycleSimulationTest {
    static LongStream listSeeds() {
        String seeds = System.getProperty("soakSeeds");
        return seeds == null
                ? LongStream.rangeClosed(1, 8)
                : Stream.of(seeds.split(",")).mapToLong(Long::parseLong);
    }

    @Test
    void endedQueryWhoseOutputIsDamagedTwiceHasNoGap() {
        recordsFollowFromTheAcknowledgedRowsAndTheReplies(7510262);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void recordsFollowFromTheAcknowledgedRowsAndTheReplies(long seed) {
        assertThat(new LifecycleSimulation(seed).run())
                .contains("created query audit_markers", "created query audit_readings");
    }

    @Test
    void replacementOfAFailedQueryLeavesNoGap() {
        recordsFollowFromTheAcknowledgedRowsAndTheReplies(7341804);
    }

    @Test
    void recordsAreExactDuringSchemaChangesAndReloads() {
        assertThat(new LifecycleSimulation(1, true).run()).contains("load generation 1", "created query audit_markers");
    }
}
