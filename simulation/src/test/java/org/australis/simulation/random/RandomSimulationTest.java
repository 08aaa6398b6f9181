package org.australis.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.stream.LongStream;
import org.australis.core.time.Timestamps;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.invariant.ViolationError;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RandomSimulationTest {
    private static final long VANISHED_ROW_SEED = 34;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, 40).filter(seed -> seed != VANISHED_ROW_SEED);
    }

    /** The partitions of a new query revise its first windows many times while their channels connect. */
    @Test
    @ExpectedToFail(value = "K12", withExceptions = AssertionError.class)
    void noRowVanishesWhileAPartitionedQueryStarts() {
        Throwable failure = catchThrowable(() -> invariantsHoldUnderRandomFaults(VANISHED_ROW_SEED));

        if (failure != null && ViolationError.findSeverity(failure) != Severity.VANISHED_ROW) {
            throw new IllegalStateException("only a vanished row is an expected failure", failure);
        }
        assertThat(failure).isNull();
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
