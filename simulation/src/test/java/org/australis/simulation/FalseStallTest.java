package org.australis.simulation;

import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ExpectedViolations.restrictFailure;

import java.util.List;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;

class FalseStallTest {
    /** The healed link retransmits after a random delay, so one seed would not reliably show a false stall. */
    @Test
    void stateIsNotStalledWhenAReplicaRestartsJustAfterTheLinkToItsPeerHeals() {
        for (long seed = 1; seed <= 16; seed++) {
            Simulation simulation = new Simulation(seed, new Topology(2, 2, 1), List.of(Scenarios.TUMBLE));
            SimulatedProcess replica = Scenarios.getNode(
                    simulation,
                    simulation
                            .getCluster()
                            .listReplicas(Scenarios.TUMBLE.name(), -1)
                            .getFirst());
            simulation.getNetwork().isolate("r2");
            simulation.runFor(1400 * MILLISECOND);
            simulation.getNetwork().heal();
            simulation.runFor(100 * MILLISECOND);
            replica.crash();
            replica.restart();
            simulation.runFor(5 * SECOND);

            restrictFailure(Severity.WRONG_STATUS, simulation::verify);
        }
    }
}
