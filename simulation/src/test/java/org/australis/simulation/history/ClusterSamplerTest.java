package org.australis.simulation.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.simulation.Simulation;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;

class ClusterSamplerTest {
    @Test
    void latentDamageCountsAsALostDiskFromTheNextRestart() {
        Simulation simulation = new Simulation(1, new Topology(2, 3, 1), List.of(QuerySpec.of(QueryTemplate.TUMBLE)));
        SimulatedProcess damagedNode = simulation.getWorld().getProcess("r2-n2");
        damagedNode.getDisk().listFiles().stream()
                .filter(path -> path.startsWith("catalog/copy/"))
                .forEach(damagedNode.getDisk()::corruptFile);
        simulation.runFor(6 * SECOND);
        int tickBeforeRestart = InputData.getTick(simulation.getEventTime());
        simulation.getNetwork().isolate("r2");
        damagedNode.restart();
        simulation.getWorld().getProcess("r2-n3").restart();
        simulation.runFor(6 * SECOND);
        int tickAfterRestart = InputData.getTick(simulation.getEventTime());

        History history = simulation.verify();

        assertThat(history.samples().get(tickBeforeRestart).liveProcesses()).contains("r2-n2");
        assertThat(history.samples().get(tickAfterRestart).liveProcesses())
                .contains("r2-n3")
                .doesNotContain("r2-n2");
    }
}
