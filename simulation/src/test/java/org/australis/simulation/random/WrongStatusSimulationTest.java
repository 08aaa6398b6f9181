package org.australis.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.invariant.ViolationError;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeds of the soak that have shown bugs in the status. */
class WrongStatusSimulationTest {
    @Test
    void stateIsNotStableWhileASourceIsSilent() {
        verifySeed(7500895, Severity.FALSE_STABLE);
    }

    @ParameterizedTest
    @ValueSource(longs = {7500240, 7500869})
    void versionNamesTheSiteOfEachOmittedRow(long seed) {
        verifySeed(seed, Severity.WRONG_STATUS);
    }

    private static void verifySeed(long seed, Severity expectedSeverity) {
        Throwable failure = catchThrowable(() -> new RandomSimulation(seed, FaultKind.ALL, true).run());

        if (failure != null && ViolationError.findSeverity(failure) != expectedSeverity) {
            throw new IllegalStateException("only " + expectedSeverity + " is an expected failure", failure);
        }
        assertThat(failure).isNull();
    }
}
