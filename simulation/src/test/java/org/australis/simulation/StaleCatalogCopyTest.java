package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.simulation.history.SourceHistory;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StaleCatalogCopyTest {
    @Test
    void sourceWaitsWhileOnlyNodesWithAnOldCatalogCopyDescribeItsTable() {
        Simulation simulation =
                new Simulation(new SimulatedWorld(1), new Topology(3, 2, 1), List.of(Scenarios.EVENTS), 2);
        List<SimulatedProcess> nodes =
                List.of(Scenarios.getNode(simulation, "r3-n1"), Scenarios.getNode(simulation, "r3-n2"));
        List<SimulatedDisk> backups =
                nodes.stream().map(node -> node.getDisk().copy()).toList();
        simulation.addRemainingSites();
        simulation.getWorld().runUntil(simulation.getSource(2)::isStarted, 20 * SECOND);

        simulation.getNetwork().isolate("r3");
        for (int index = 0; index < nodes.size(); index++) {
            nodes.get(index).restoreDisk(backups.get(index));
            nodes.get(index).restart();
        }
        simulation.runFor(20 * SECOND);

        assertThat(simulation.getSource(2).getRefusals()).isEmpty();
        simulation.verify();
    }

    /** The node's catalog copy does not advance, and it is a default member of the new partition. */
    @ParameterizedTest
    @ValueSource(strings = {"r3-n1", "r3-n2"})
    void firstSiteOfARegionIsAcknowledgedWhileADiskThereHangs(String nodeName) {
        Simulation simulation =
                new Simulation(new SimulatedWorld(1), new Topology(3, 3, 1), List.of(Scenarios.EVENTS), 2);
        Scenarios.getNode(simulation, nodeName).getDisk().hangSyncs();
        simulation.runFor(5 * SECOND);

        simulation.addRemainingSites();
        simulation.runFor(40 * SECOND);

        SourceHistory source = simulation.getSource(2);
        assertThat(source.getRefusals()).isEmpty();
        assertThat(source.isAcknowledged(InputData.getTick(simulation.getEventTime() - 3 * SECOND)))
                .isTrue();
        simulation.verify();
    }
}
