package org.australis.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.catalog.RingCluster.SECOND;

import java.util.List;
import org.australis.core.AustralisException;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DamagedVoterTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void voterWithADamagedLastRecordDoesNotFormAMajority(long seed) {
        CatalogCluster cluster = new CatalogCluster(seed, 3, 1).start();
        String leader = cluster.getLeader();
        List<String> followers = cluster.listFollowers();
        cluster.world.runFor(2 * SECOND);
        cluster.world.getNetwork().isolate(followers.get(1));
        cluster.world.runFor(SECOND / 2);
        cluster.writeValue(leader, "epoch", 1);

        SimulatedProcess process = cluster.world.getProcess(followers.get(0));
        process.powerOff();
        SimulatedDisk disk = process.getDisk();
        disk.listFiles().stream()
                .filter(path -> path.startsWith("catalog/raft/"))
                .forEach(path -> disk.corruptFile(path, disk.getFileSize(path) - 1));
        cluster.world.getNetwork().heal();
        cluster.world.getNetwork().isolate(leader);
        process.restart();
        for (int attempt = 0; attempt < 3; attempt++) {
            assertThatThrownBy(() -> cluster.writeValue(followers.get(1), "epoch", 2))
                    .isInstanceOf(AustralisException.class);
        }

        cluster.world.getNetwork().heal();
        cluster.waitUntilAllNodesHave("epoch", 1);
        cluster.waitUntilAllVote();
        assertThat(disk.listFiles()).anyMatch(path -> path.endsWith(".damaged"));
    }
}
