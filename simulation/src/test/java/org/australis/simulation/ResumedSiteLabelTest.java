package org.australis.simulation;

import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ExpectedViolations.restrictFailure;

import java.util.List;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;

/** A site is paused before its region is cut off, and resumed during the split. */
class ResumedSiteLabelTest {
    @Test
    void versionNamesAResumedSiteWhoseRowsItOmits() {
        verifyResumption(QuerySpec.of(QueryTemplate.ALL_EVENTS));
    }

    @Test
    void versionOfSeveralFragmentsNamesAResumedSiteWhoseRowsItOmits() {
        verifyResumption(QuerySpec.of(QueryTemplate.SELF_JOIN, "parallelism = 2"));
    }

    private static void verifyResumption(QuerySpec query) {
        Simulation simulation = new Simulation(1, new Topology(3, 2, 2), List.of(query));
        long resumeTime = simulation.getEventTime() + 12 * SECOND;
        simulation.getAdministrator().pauseSite(4, false, () -> simulation.getEventTime() >= resumeTime);
        simulation.runFor(4 * SECOND);
        simulation.getNetwork().isolate("r3");
        simulation.runFor(16 * SECOND);

        restrictFailure(Severity.WRONG_STATUS, simulation::verify);
    }
}
