package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DamagedTailTest {
    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "false, 2"})
    void laggingReplicaComputesTheSpanThatIsDamagedAtItsPeer(boolean hasCheckpoint, int maxStepSeconds) {
        Simulation simulation = new Simulation(1, new Topology(3, 2, 1), List.of(Scenarios.EVENTS));
        List<String> replicas = simulation.getCluster().listReplicas(Scenarios.EVENTS.name(), -1);
        SimulatedDisk disk = Scenarios.getNode(simulation, replicas.getFirst()).getDisk();
        SimulatedProcess laggingReplica = Scenarios.getNode(simulation, replicas.getLast());
        simulation.runFor(hasCheckpoint ? 10 * SECOND : 0);
        laggingReplica.crash();
        simulation.runFor(20 * SECOND);
        damageLastFile(disk, "fragments/", "/output-0/stable/");

        laggingReplica.restart();
        laggingReplica.delayBackground(8 * SECOND);
        // Slow steps let the copy of the peer reach the damaged span first.
        laggingReplica.setMaxStepNanos(maxStepSeconds * SECOND);
        simulation.getWorld().schedule(8 * SECOND, () -> laggingReplica.setMaxStepNanos(0));
        // A recomputation from the input would hide a copied hole. Its version is deleted once it has been copied.
        boolean hasRepairVersion = simulation
                .getWorld()
                .tryRunUntil(
                        () -> simulation
                                        .getCluster()
                                        .getCatalog()
                                        .list(QueryEntry.KIND)
                                        .size()
                                > 1,
                        10 * SECOND);

        assertThat(hasRepairVersion).isFalse();
        simulation.verify();
        assertThat(simulation.getCluster().getCatalog().list(QueryEntry.KIND))
                .extracting(QueryEntry::name)
                .containsExactlyInAnyOrder(Scenarios.EVENTS.name(), "audit");
    }

    @Test
    void runningPrimaryThatCannotReadAnUncommittedEntryForABackupIsRepaired() {
        Simulation simulation = new Simulation(1, new Topology(3, 2, 1), List.of(Scenarios.EVENTS));
        String primary =
                simulation.getCluster().listMembers(InputData.EVENTS, "r2").getFirst();
        SimulatedDisk disk = Scenarios.getNode(simulation, primary).getDisk();
        simulation.getNetwork().isolate("r2");
        simulation.runFor(5 * SECOND);
        String path = damageLastFile(disk, "ingest/events@r2/", "/log/");

        simulation.verify();

        assertThat(disk.listFiles()).contains(path + ".damaged");
    }

    private static String damageLastFile(SimulatedDisk disk, String prefix, String pathPart) {
        String path = disk.listFiles().stream()
                .filter(name -> name.startsWith(prefix) && name.contains(pathPart))
                .toList()
                .getLast();
        disk.corruptFile(path, disk.getFileSize(path) - 1);
        return path;
    }
}
