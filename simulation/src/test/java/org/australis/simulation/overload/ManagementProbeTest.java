package org.australis.simulation.overload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.simulation.Simulation;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedHost;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;

class ManagementProbeTest {
    private final Simulation simulation =
            new Simulation(1, new Topology(3, 2, 1), List.of(QuerySpec.of(QueryTemplate.TUMBLE)));
    private final ManagementProbe probe =
            new ManagementProbe(simulation.getWorld(), simulation.getCluster().getAdmin());

    @Test
    void statusThatNamesNoOverloadIsWrong() {
        assertThat(runProbe()).singleElement().satisfies(violation -> {
            assertThat(violation.budget()).isEqualTo(Budget.WRONG_STATUSES);
            assertThat(violation.evidence()).isEqualTo("no node or blocker names the overload");
        });
    }

    @Test
    void statusThatNamesAnOverloadedNodeIsRight() {
        saturateNode("r2-n1");
        assertThat(runProbe()).isEmpty();
    }

    @Test
    void statusThatNamesAFaultIsWrong() {
        saturateNode("r2-n1");
        simulation.getWorld().getProcess("r3-n2").crash();
        assertThat(runProbe()).extracting(Budget.Measurement::evidence).contains("r3-n2 is unreachable");
    }

    @Test
    void statementWithoutAnAnswerExceedsTheAnswerTime() {
        simulation.getWorld().getProcess("r2-n1").pause();
        simulation.getWorld().getProcess("r3-n1").pause();
        assertThat(runProbe()).extracting(Budget.Measurement::toString).contains("ANSWER_TIME never > 10.0 s");
    }

    private List<Budget.Measurement> runProbe() {
        probe.startCalls();
        simulation.runFor(10 * SECOND);
        return probe.listMeasurements().stream()
                .filter(Budget.Measurement::isExceeded)
                .toList();
    }

    /** Queues 800 ms of computations, and keeps that many queued. */
    private void saturateNode(String name) {
        SimulatedProcess node = simulation.getWorld().getProcess(name);
        SimulatedHost host = simulation.getWorld().createHost(1);
        node.assignHost(host);
        for (int index = 0; index < 200; index++) {
            queueComputation(node);
        }
    }

    private static void queueComputation(SimulatedProcess node) {
        node.getEnvironment().scheduler().executeComputation(0, () -> {
            node.chargeStep(10_000);
            queueComputation(node);
        });
    }
}
