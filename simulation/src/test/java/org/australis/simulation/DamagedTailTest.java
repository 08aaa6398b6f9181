package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;

class DamagedTailTest {
    @Test
    void runningPrimaryThatCannotReadAnUncommittedEntryForABackupIsRepaired() {
        Simulation simulation = new Simulation(1, new Topology(3, 2, 1), List.of(Scenarios.EVENTS));
        String primary =
                simulation.getCluster().listMembers(InputData.EVENTS, "r2").getFirst();
        SimulatedDisk disk = Scenarios.getNode(simulation, primary).getDisk();
        simulation.getNetwork().isolate("r2");
        simulation.runFor(5 * SECOND);
        String path = disk.listFiles().stream()
                .filter(name -> name.startsWith("ingest/events@r2/") && name.contains("/log/"))
                .toList()
                .getLast();
        disk.corruptFile(path, disk.getFileSize(path) - 1);

        simulation.verify();

        assertThat(disk.listFiles()).contains(path + ".damaged");
    }
}
