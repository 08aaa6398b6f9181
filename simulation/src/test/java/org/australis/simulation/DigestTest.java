package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.Scenarios.EVENTS;
import static org.australis.simulation.Scenarios.PIPELINE;
import static org.australis.simulation.Scenarios.THREE_REGIONS;
import static org.australis.simulation.Scenarios.getNode;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.storage.FileFormats;
import org.australis.core.storage.SnapshotFile;
import org.australis.core.time.Timestamps;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;

class DigestTest {
    @Test
    void replicaWithDifferentOutputStopsItsQueryAlone() {
        Simulation simulation = new Simulation(1, THREE_REGIONS, List.of(EVENTS));
        simulation.getCluster().executeSql(PIPELINE.formatStatement());
        RecordReader reader = new RecordReader(simulation, PIPELINE.name(), Timestamps.BEGINNING);
        simulation.runFor(30 * SECOND);
        assertThat(reader.getFailure()).isEmpty();

        SimulatedProcess node = getNode(
                simulation,
                simulation.getCluster().listReplicas(PIPELINE.name(), 1).getFirst());
        long queryId = simulation
                .getCluster()
                .getCatalog()
                .get(QueryEntry.KIND, PIPELINE.name())
                .id();
        changeCheckpointDigest(simulation, node, "fragments/" + queryId + "-1-0/");
        node.crash();
        node.restart();
        simulation.runFor(20 * SECOND);
        assertThat(reader.getFailure()).contains(PIPELINE.name(), "the stable output of its replicas", "differs");
        simulation.verify();
    }

    /** Makes the checkpoint that of a replica which has emitted other rows. Its checksum stays valid. */
    private static void changeCheckpointDigest(Simulation simulation, SimulatedProcess node, String directory) {
        String path = node.getDisk().listFiles().stream()
                .filter(file -> file.startsWith(directory) && file.endsWith("/checkpoint"))
                .findFirst()
                .orElseThrow();
        SnapshotFile file = new SnapshotFile(node.getEnvironment().storage(), path, FileFormats.REPLICA_CHECKPOINT);
        byte[] checkpoint = Objects.requireNonNull(file.read());
        checkpoint[Long.BYTES] ^= 1;
        CompletableFuture<Boolean> written = new CompletableFuture<>();
        file.write(checkpoint, () -> written.complete(true));
        simulation.getCluster().await(written);
    }
}
