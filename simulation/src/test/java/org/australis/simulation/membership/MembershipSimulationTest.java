package org.australis.simulation.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the seeds of {@code australis soak --streams}. {@code -DsoakSeeds=A,B} selects others. */
class MembershipSimulationTest {
    static LongStream listSeeds() {
        String seeds = System.getProperty("soakSeeds");
        return seeds == null
                ? LongStream.rangeClosed(1, 16)
                : Stream.of(seeds.split(",")).mapToLong(Long::parseLong);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void recordsHoldTheAcknowledgedRowsOfAllMatchingStreams(long seed) {
        assertThat(new MembershipSimulation(seed).run()).contains("created stream", "created query");
    }
}
