package org.australis.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.australis.core.time.Timestamps;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RandomSimulationTest {
    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, 40);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void invariantsHoldUnderRandomFaults(long seed) {
        assertThat(new RandomSimulation(seed, FaultKind.BASIC, false)
                        .run()
                        .audit()
                        .getStableFrontier())
                .isEqualTo(Timestamps.END);
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2})
    void invariantsHoldForIndependentBoundaries(long seed) {
        assertThat(new RandomSimulation(seed, FaultKind.BASIC, false)
                        .enableIndependentBoundaries()
                        .run()
                        .audit()
                        .getStableFrontier())
                .isEqualTo(Timestamps.END);
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void invariantsHoldForMaterializedViews(long seed) {
        assertThat(new RandomSimulation(seed, FaultKind.BASIC, false)
                        .enableViews()
                        .run()
                        .audit()
                        .getStableFrontier())
                .isEqualTo(Timestamps.END);
    }

    @Test
    void sameSeedGivesTheSameTrace() {
        assertThat(computeTraceHash(2)).isEqualTo(computeTraceHash(2)).isNotEqualTo(computeTraceHash(3));
    }

    private static long computeTraceHash(long seed) {
        RandomSimulation simulation = new RandomSimulation(seed, FaultKind.BASIC, false);
        simulation.run();
        return simulation.getWorld().getNetwork().getTraceHash();
    }
}
