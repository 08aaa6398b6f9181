package org.australis.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.catalog.RingCluster.SECOND;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.core.io.Storage;
import org.australis.testkit.FileLoss;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No voter has an intact Raft log. */
class LostRaftLogTest {
    private static final String VOTER = "r01-n01";

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void damagedVotersFoundNoCatalogAndKeepTheirFiles(int voterCount) {
        CatalogCluster cluster = startCluster(voterCount, 2);
        cluster.voterNames.forEach(voter -> damageLog(cluster, voter));
        SimulatedDisk disk = cluster.world.getProcess(VOTER).getDisk();
        List<String> paths = listLogFiles(disk);

        for (int restartCount = 0; restartCount < 2; restartCount++) {
            restartVoters(cluster);
            assertThat(cluster.voters.values()).noneMatch(voter -> voter.isVoting());
            assertThat(cluster.voters.get(VOTER).describeWait()).contains(paths.getLast(), "force-vote " + VOTER);
            assertThat(listLogFiles(disk)).isEqualTo(paths);
        }

        cluster.voters.get(VOTER).forceVote();
        assertCatalogContinues(cluster);
        assertThat(disk.listFiles()).contains(paths.getLast() + ".damaged");
    }

    @Test
    void firstVoterWithAnEmptyDiskFoundsNoCatalogWithDamagedVoters() {
        CatalogCluster cluster = startCluster(3, 1);
        cluster.voterNames.forEach(voter -> damageLog(cluster, voter));
        cluster.world.getProcess(VOTER).eraseDisk();
        restartVoters(cluster);
        assertThat(cluster.voters.values()).noneMatch(voter -> voter.isVoting());

        cluster.voters.get(cluster.voterNames.getLast()).forceVote();
        assertCatalogContinues(cluster);
    }

    @Test
    void operatorCannotRestoreTheCatalogWhileAVoterIsSilent() {
        CatalogCluster cluster = startCluster(3, 1);
        cluster.voterNames.subList(0, 2).forEach(voter -> damageLog(cluster, voter));
        cluster.world.getNetwork().isolate(cluster.voterNames.getLast());
        restartVoters(cluster);

        cluster.voters.get(VOTER).forceVote();
        cluster.world.runFor(10 * SECOND);

        assertThat(cluster.voters.get(VOTER).isVoting()).isFalse();
        assertThat(cluster.voters.get(VOTER).describeWait()).contains(cluster.voterNames.getLast());
    }

    @Test
    void restorationKeepsAVersionThatOnlyAnotherNodeHas() {
        CatalogCluster cluster = startCluster(1, 2);
        SimulatedProcess voter = cluster.world.getProcess(VOTER);
        SimulatedDisk diskWithOldCopy = voter.getDisk().copy();
        cluster.writeValue("r01-n02", "acknowledged", 1);
        voter.restoreDisk(diskWithOldCopy);
        damageLog(cluster, VOTER);
        restartVoters(cluster);

        cluster.voters.get(VOTER).forceVote();
        cluster.waitUntilAllVote();

        assertThat(cluster.readValue(VOTER, "acknowledged")).isEqualTo(1);
        assertCatalogContinues(cluster);
    }

    @Test
    void requestIsNotEvaluatedAgainAfterARestoration() {
        CatalogCluster cluster = startCluster(1, 2);
        cluster.writeValue("r01-n02", "x", 2);
        SimulatedProcess voter = cluster.world.getProcess(VOTER);
        // The response is delayed until the voter has lost its connections.
        cluster.world.getNetwork().setRoundTrip("r01", "r01", SECOND);
        CompletableFuture<Boolean> outcome = cluster.submitValue("r01-n02", "y", 1);
        cluster.world.runUntil(() -> cluster.readValue(VOTER, "y") == 1, SECOND);
        cluster.world.getNetwork().isolate(VOTER);
        damageLog(cluster, VOTER);
        cluster.world.runFor(4 * SECOND);
        cluster.world.getNetwork().setRoundTrip("r01", "r01", SECOND / 1000);
        cluster.world.getNetwork().heal();
        voter.restart();
        cluster.world.runFor(2 * SECOND);

        cluster.voters.get(VOTER).forceVote();
        cluster.world.runFor(10 * SECOND);

        assertThat(cluster.readValue(VOTER, "y")).isEqualTo(1);
        assertThat(outcome).isCompletedExceptionally();
    }

    @Test
    void onlyAForcedVoteDropsAVersionThatOnlyASilentNodeHas() {
        CatalogCluster cluster = startCluster(1, 2);
        SimulatedProcess voter = cluster.world.getProcess(VOTER);
        SimulatedDisk diskWithOldCopy = voter.getDisk().copy();
        cluster.writeValue("r01-n02", "acknowledged", 1);
        cluster.world.getProcess("r01-n02").powerOff();
        cluster.forgetVersions();
        voter.restoreDisk(diskWithOldCopy);
        damageLog(cluster, VOTER);
        restartVoters(cluster);
        cluster.world.runFor(60 * SECOND);
        assertThat(cluster.voters.get(VOTER).isVoting()).isFalse();

        cluster.voters.get(VOTER).forceVote();
        cluster.waitUntilAllVote();

        assertThat(cluster.readValue(VOTER, "acknowledged")).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void onlyNodeContinuesFromItsCopy(FileLoss loss) {
        CatalogCluster cluster = startCluster(1, 1);
        SimulatedProcess process = cluster.world.getProcess(VOTER);
        Storage storage = process.getEnvironment().storage();
        process.crash();
        listLogFiles(process.getDisk()).forEach(path -> loss.applyTo(storage, path));

        restartVoters(cluster);

        assertCatalogContinues(cluster);
    }

    private static CatalogCluster startCluster(int voterCount, int nodesPerRegion) {
        CatalogCluster cluster = new CatalogCluster(new RingCluster(1, voterCount, nodesPerRegion, voterCount)).start();
        cluster.writeValue(VOTER, "x", 1);
        cluster.waitUntilAllNodesHave("x", 1);
        return cluster;
    }

    private static void assertCatalogContinues(CatalogCluster cluster) {
        for (int value = 1; value <= 2; value++) {
            cluster.waitUntilAllVote();
            cluster.writeValue(VOTER, "y", value);
            cluster.waitUntilAllNodesHave("y", value);
            cluster.waitUntilAllNodesHave("x", 1);
            cluster.voterNames.forEach(voter -> cluster.world.getProcess(voter).powerOff());
            restartVoters(cluster);
        }
    }

    private static void restartVoters(CatalogCluster cluster) {
        cluster.voterNames.forEach(voter -> cluster.world.getProcess(voter).restart());
        cluster.world.runFor(10 * SECOND);
    }

    private static void damageLog(CatalogCluster cluster, String voter) {
        cluster.world.getProcess(voter).powerOff();
        SimulatedDisk disk = cluster.world.getProcess(voter).getDisk();
        listLogFiles(disk).forEach(path -> disk.corruptFile(path, disk.getFileSize(path) - 1));
    }

    private static List<String> listLogFiles(SimulatedDisk disk) {
        return disk.listFiles().stream()
                .filter(path -> path.startsWith("catalog/raft/"))
                .toList();
    }
}
