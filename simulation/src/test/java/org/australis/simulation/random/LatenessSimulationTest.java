package org.australis.simulation.random;

import static org.australis.simulation.ExpectedViolations.restrictFailure;

import org.australis.simulation.invariant.Violation.Severity;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeds of the soak that have missed a time bound. */
class LatenessSimulationTest {
    /** The seed draws steps of 4 rows, and a storm that overlaps the faults of the voters. */
    @Test
    void correctionMeetsItsBoundAfterOverlappingFaults() {
        verifySeed(10161);
    }

    /** One head is cut off at the instant at which the other returns from a split. */
    @Test
    @ExpectedToFail(value = "K33", withExceptions = AssertionError.class)
    void rowsMeetTheirBoundWhileOneSplitFollowsAnother() {
        verifySeed(96001963);
    }

    private static void verifySeed(long seed) {
        restrictFailure(Severity.LATENESS, () -> new RandomSimulation(seed, FaultKind.ALL, true).run());
    }
}
