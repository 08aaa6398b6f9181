package org.australis.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.invariant.ViolationError;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeds of the soak that show open bugs in the status. */
class WrongStatusSimulationTest {
    @Test
    @ExpectedToFail(value = "N444", withExceptions = AssertionError.class)
    void stateIsNotStableWhileASourceIsSilent() {
        verifySeed(7500895, Severity.FALSE_STABLE);
    }

    @Test
    @ExpectedToFail(value = "N445", withExceptions = AssertionError.class)
    void versionNamesTheSiteOfEachOmittedRow() {
        verifySeed(7500240, Severity.WRONG_STATUS);
    }

    @Test
    @ExpectedToFail(value = "N446", withExceptions = AssertionError.class)
    void stateIsNotStalledWhileASiteIsReachable() {
        verifySeed(7500131, Severity.WRONG_STATUS);
    }

    private static void verifySeed(long seed, Severity expectedSeverity) {
        Throwable failure = catchThrowable(() -> new RandomSimulation(seed, FaultKind.ALL, true).run());

        if (failure != null && ViolationError.findSeverity(failure) != expectedSeverity) {
            throw new IllegalStateException("only " + expectedSeverity + " is an expected failure", failure);
        }
        assertThat(failure).isNull();
    }
}
