package org.australis.simulation.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.List;
import org.australis.core.io.Environment;
import org.australis.core.storage.FileFormat;
import org.australis.core.storage.RecordFile;
import org.australis.node.ClusterNode;
import org.australis.simulation.Simulation;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.australis.transport.Endpoints;
import org.junit.jupiter.api.Test;

class UnreadableFormatTest {
    private final Simulation simulation =
            new Simulation(2, new Topology(1, 1, 2), List.of(QuerySpec.of(QueryTemplate.HOP, "replicas = 1")));
    private final SimulatedProcess node = simulation.getWorld().getProcess("r1-n1");

    @Test
    void nodeRefusesALaterVersionAndChangesNothing() {
        Environment environment = restartWithoutNode();
        RecordFile.open(environment.storage(), "fragments/9-1-0/checkpoint", new FileFormat("ACKP", 99));

        assertStartIsRefused(environment, "fragments/9-1-0/checkpoint has format version 99");
    }

    @Test
    void nodeRefusesAVersionFromBeforeHeadersHadAChecksum() {
        Environment environment = restartWithoutNode();
        // ACAT, the int32 version 1, and an empty record.
        byte[] bytes = HexFormat.of().parseHex("41434154" + "01000000" + "00000000" + "c74b6748");
        environment.storage().open("catalog/copy/00000000000000000099").append(bytes, 0, bytes.length);

        assertStartIsRefused(environment, "catalog/copy/00000000000000000099 has format version 1");
    }

    private Environment restartWithoutNode() {
        node.crash();
        return node.start();
    }

    private void assertStartIsRefused(Environment environment, String expectedMessage) {
        List<String> expectedFiles = describeFiles(node.getDisk());
        assertThatThrownBy(() -> new ClusterNode(Endpoints.create(
                                node.getName(),
                                node.getRegion(),
                                simulation.getCluster().getConfig(),
                                environment,
                                "token",
                                true,
                                simulation.getWorld()::fail))
                        .start())
                .hasMessageContaining(expectedMessage);
        assertThat(describeFiles(node.getDisk())).isEqualTo(expectedFiles);
    }

    private static List<String> describeFiles(SimulatedDisk disk) {
        return disk.listFiles().stream()
                .map(path -> path + " " + disk.getFileSize(path))
                .toList();
    }
}
