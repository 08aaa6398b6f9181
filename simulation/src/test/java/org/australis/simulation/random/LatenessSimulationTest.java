package org.australis.simulation.random;

import static org.australis.simulation.ExpectedViolations.restrictFailure;

import org.australis.simulation.invariant.Violation.Severity;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A seed of the soak that misses a time bound because of an open bug. */
class LatenessSimulationTest {
    /** The seed draws steps of 4 rows, and a storm that overlaps the faults of the voters. */
    @Test
    @ExpectedToFail(value = "K33", withExceptions = AssertionError.class)
    void correctionMeetsItsBoundAfterOverlappingFaults() {
        restrictFailure(Severity.LATENESS, () -> new RandomSimulation(10161, FaultKind.ALL, true).run());
    }
}
