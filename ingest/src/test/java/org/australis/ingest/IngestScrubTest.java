package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;

class IngestScrubTest {
    @Test
    void damagedChunkThatNobodyReadsIsCopiedFromAnotherMember() {
        IngestCluster cluster = new IngestCluster(11);
        TestSite site = cluster.startSite();
        SimulatedDisk disk = cluster.getMember(2).getDisk();
        cluster.world.runUntil(() -> listChunks(disk).size() > 3, 60 * SECOND);
        cluster.world.runFor(5 * SECOND);
        String path = listChunks(disk).get(1);

        disk.corruptFile(path, disk.getFileSize(path) / 3);

        cluster.world.runUntil(() -> disk.listFiles().containsAll(List.of(path, path + ".damaged")), 30 * SECOND);
        site.finishAndVerify();
        assertThat(disk.listFiles())
                .filteredOn(name -> name.endsWith(".damaged"))
                .hasSize(1);
    }

    private static List<String> listChunks(SimulatedDisk disk) {
        return disk.listFiles().stream()
                .filter(name -> name.contains("/log/") && name.endsWith(".log"))
                .toList();
    }
}
