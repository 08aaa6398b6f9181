package org.australis.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.catalog.RingCluster.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.core.time.Timestamps;
import org.australis.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicatedCatalogTest {
    private static final String NODE = "r12-n01";

    @ParameterizedTest
    @CsvSource({"1, 1", "1, 2", "1, 3", "3, 1", "12, 3"})
    void commitReachesEveryNodeAndSurvivesPowerLoss(int regionCount, int nodesPerRegion) {
        CatalogCluster cluster = new CatalogCluster(1, regionCount, nodesPerRegion).start();
        cluster.writeValue("r01-n01", "x", 1);
        cluster.catalogs.keySet().forEach(node -> cluster.world.getProcess(node).powerOff());
        List.copyOf(cluster.catalogs.keySet())
                .forEach(node -> cluster.world.getProcess(node).restart());
        cluster.waitUntilAllNodesHave("x", 1);
        cluster.writeValue("r01-n01", "x", 2);
        cluster.waitUntilAllNodesHave("x", 2);
    }

    @Test
    void oneOfTwoConflictingTransactionsWinsAndTheLoserSeesIt() {
        CatalogCluster cluster = new CatalogCluster(2, 12, 1).start();
        CompletableFuture<Boolean> first = cluster.submitValue("r02-n01", "x", 1);
        CompletableFuture<Boolean> second = cluster.submitValue(NODE, "x", 2);
        cluster.world.runUntil(() -> first.isDone() && second.isDone(), 5 * SECOND);
        assertThat(first.join()).isNotEqualTo(second.join());
        assertThat(cluster.readValue("r02-n01", "x"))
                .isEqualTo(cluster.readValue(NODE, "x"))
                .isEqualTo(first.join() ? 1 : 2);
    }

    @Test
    void cutOffNodeRestartsFromItsCopyAndCatchesUpWithDeletes() {
        CatalogCluster cluster = new CatalogCluster(3, 12, 1).start();
        cluster.writeValue(NODE, "x", 1);
        cluster.world.getNetwork().isolate("r12");
        cluster.world.getProcess(NODE).powerOff();
        cluster.world.getProcess(NODE).restart();
        assertThat(cluster.readValue(NODE, "x")).isEqualTo(1);
        assertThatThrownBy(() -> cluster.writeValue(NODE, "x", 2)).hasMessageContaining("the catalog did not confirm");
        assertThat(cluster.catalogs.get(NODE).isAvailable()).isFalse();

        Transaction transaction = Transaction.create();
        transaction.delete(CatalogCluster.COUNTERS, "x");
        assertThat(cluster.world.await(cluster.catalogs.get("r02-n01").submit(transaction), 5 * SECOND))
                .isTrue();
        cluster.writeValue("r02-n01", "y", 7);
        cluster.world.getNetwork().heal();
        cluster.waitUntilAllNodesHave("y", 7);
        assertThat(cluster.readValue(NODE, "x")).isZero();
    }

    @Test
    void transactionCommitsWithinThreeSecondsOfLosingTheLeadersRegion() {
        List<Long> delays = new ArrayList<>();
        for (long seed = 0; seed < 100; seed++) {
            CatalogCluster cluster = new CatalogCluster(seed, 12, 1).start();
            cluster.writeValue(NODE, "x", 1);
            cluster.world.runFor(SECOND + cluster.world.createRandom().nextLong(SECOND));
            cluster.world.getNetwork().isolate(cluster.getLeader());
            long faultTime = cluster.world.getTime();
            cluster.writeValue(NODE, "x", 2);
            delays.add((cluster.world.getTime() - faultTime) / Timestamps.MILLISECOND);
        }
        Collections.sort(delays);
        assertThat(delays.getLast()).isLessThan(3000);
    }

    @Test
    void nodeWhoseWatchedVotersAreBothLostFindsAnother() {
        CatalogCluster cluster = new CatalogCluster(4, 12, 1).start();
        cluster.world.getNetwork().isolate("r01", "r10");
        cluster.writeValue("r06-n01", "x", 1);
        cluster.world.runUntil(() -> cluster.readValue(NODE, "x") == 1, 10 * SECOND);
    }

    @Test
    void laggingVoterCatchesUpFromASnapshot() {
        CatalogCluster cluster = new CatalogCluster(5, 3, 1).start();
        String leader = cluster.getLeader();
        List<String> followers = cluster.listFollowers();
        cluster.world.getProcess(followers.get(0)).powerOff();
        for (int value = 1; value <= 200; value++) {
            cluster.writeValue(leader, "x", value);
        }
        cluster.world.getProcess(followers.get(0)).restart();
        cluster.waitUntilAllNodesHave("x", 200);
        cluster.world.getProcess(followers.get(1)).powerOff();
        cluster.writeValue(leader, "x", 201);
        assertThat(cluster.world.getProcess(leader).getDisk().listFiles()).hasSize(2);
    }

    @Test
    void voterWithAFullDiskResumesWhenThereIsSpace() {
        CatalogCluster cluster = new CatalogCluster(6, 3, 1).start();
        String leader = cluster.getLeader();
        SimulatedDisk disk = cluster.world.getProcess(leader).getDisk();
        disk.setCapacity(disk.getUsedBytes());
        List<String> followers = cluster.listFollowers();
        cluster.writeValue(followers.get(0), "x", 1);
        cluster.waitUntilAllNodesHave("x", 1);
        disk.setCapacity(1 << 30);
        cluster.world.getProcess(followers.get(1)).powerOff();
        cluster.writeValue(leader, "x", 2);
    }

    @Test
    void idleCostIsLinearInTheNodeCount() {
        CatalogCluster cluster = new CatalogCluster(7, 12, 25).start();
        cluster.writeValue(NODE, "x", 1);
        cluster.world.runFor(40 * SECOND);
        long frameCount = cluster.world.getNetwork().getFrameCount();
        cluster.world.runFor(10 * SECOND);
        long framesPerSecond = (cluster.world.getNetwork().getFrameCount() - frameCount) / 10;
        // Two watches per node, each with a heartbeat in both directions every 675 ms.
        assertThat(framesPerSecond).isLessThan(7 * 300);
    }
}
