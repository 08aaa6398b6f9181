package org.australis.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.catalog.RingCluster.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class VoterRollbackTest {
    /** Three voters, of which {@code holder} alone has x = 1, because the disk of {@code restored} has been rolled back. */
    private record Rollback(CatalogCluster cluster, String holder, String restored, String lagging) {
        static Rollback create(long seed) {
            CatalogCluster cluster = new CatalogCluster(seed, 3, 1).start();
            cluster.world.runFor(2 * SECOND);
            String leader = cluster.getLeader();
            List<String> followers = cluster.listFollowers();
            SimulatedProcess restored = cluster.world.getProcess(followers.get(0));
            SimulatedDisk backup = restored.getDisk().copy();
            cluster.world.getNetwork().isolate(followers.get(1));
            cluster.writeValue(leader, "x", 1);
            cluster.world.getProcess(leader).powerOff();
            restored.powerOff();
            restored.restoreDisk(backup);
            cluster.world.runFor(10 * SECOND);
            cluster.world.getNetwork().heal();
            restored.restart();
            return new Rollback(cluster, leader, followers.get(0), followers.get(1));
        }
    }

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("catalog.seedCount", 10));
    }

    @Test
    void rebootedVoterWaitsForTheSilentHolderOfACommit() {
        Rollback rollback = Rollback.create(1);
        CatalogCluster cluster = rollback.cluster();
        cluster.world.runFor(600 * SECOND);
        assertThatThrownBy(() -> cluster.writeValue(rollback.lagging(), "x", 2)).isInstanceOf(AustralisException.class);
        assertThat(cluster.voters.get(rollback.restored()).describeWait())
                .contains("waits for " + rollback.holder(), "nodes force-vote " + rollback.restored());

        cluster.world.runFor(10 * SECOND);
        cluster.world.getProcess(rollback.holder()).restart();
        cluster.waitUntilAllNodesHave("x", 1);
        cluster.waitUntilAllVote();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void commitSurvivesAPowerLossOfAllVotersAndOneRollback(int seed) {
        Rollback rollback = Rollback.create(seed);
        CatalogCluster cluster = rollback.cluster();
        cluster.world.getProcess(rollback.lagging()).powerOff();
        cluster.world.getProcess(rollback.lagging()).restart();
        cluster.world.runFor(SECOND);
        // The holder may have time to send its hello, but not to win an election.
        cluster.world.getProcess(rollback.holder()).restart();
        cluster.world.runFor(SECOND / 50 * (1 + seed % 10));
        cluster.world.getProcess(rollback.holder()).pause();
        cluster.world.runFor(10 * SECOND);
        cluster.world.getProcess(rollback.holder()).resume();
        cluster.writeValue(rollback.lagging(), "y", 1);
        cluster.waitUntilAllNodesHave("x", 1);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void damagedVoterDoesNotVoteUntilRepairedAfterAPowerLossOfAllVoters(int seed) {
        CatalogCluster cluster = new CatalogCluster(seed, 3, 1).start();
        cluster.world.runFor(2 * SECOND);
        String leader = cluster.getLeader();
        List<String> followers = cluster.listFollowers();
        cluster.world.getNetwork().isolate(followers.get(1));
        cluster.writeValue(leader, "x", 1);
        cluster.voterNames.forEach(voter -> cluster.world.getProcess(voter).powerOff());
        SimulatedDisk disk = cluster.world.getProcess(followers.get(0)).getDisk();
        disk.listFiles().stream()
                .filter(path -> path.startsWith("catalog/raft/"))
                .forEach(path -> disk.corruptFile(path, disk.getFileSize(path) - 1 - 5L * seed % 50));
        cluster.world.getNetwork().heal();

        followers.forEach(voter -> cluster.world.getProcess(voter).restart());
        cluster.world.runFor(60 * SECOND);
        assertThat(followers).noneMatch(voter -> cluster.voters.get(voter).isVoting());
        cluster.world.getProcess(leader).restart();
        cluster.waitUntilAllVote();
        cluster.waitUntilAllNodesHave("x", 1);
    }

    @Test
    void rebootedVoterOfFiveRejoinsThroughTheLeaderWhileAnotherIsLost() {
        CatalogCluster cluster = new CatalogCluster(2, 5, 1).start();
        String leader = cluster.getLeader();
        List<String> followers = cluster.listFollowers();
        cluster.world.getProcess(followers.get(0)).powerOff();
        cluster.world.getProcess(followers.get(1)).powerOff();
        cluster.writeValue(leader, "x", 1);
        cluster.world.getProcess(followers.get(1)).restart();
        cluster.world.runUntil(() -> cluster.voters.get(followers.get(1)).isVoting(), 5 * SECOND);
        cluster.world.runFor(2 * SECOND);
        cluster.world.getProcess(leader).powerOff();
        cluster.writeValue(followers.get(1), "x", 2);
    }

    @Test
    void operatorMakesARebootedVoterVoteWhileAnotherIsLost() {
        CatalogCluster cluster = new CatalogCluster(4, 3, 1).start();
        List<String> followers = cluster.listFollowers();
        cluster.world.getProcess(cluster.getLeader()).powerOff();
        cluster.writeValue(followers.get(0), "x", 1);
        cluster.world.getProcess(followers.get(0)).powerOff();
        cluster.world.getProcess(followers.get(0)).restart();
        cluster.world.runFor(60 * SECOND);
        assertThat(cluster.voters.get(followers.get(0)).isVoting()).isFalse();
        cluster.voters.get(followers.get(0)).forceVote();
        cluster.writeValue(followers.get(1), "x", 2);
        assertThat(cluster.voters.get(followers.get(0)).describeWait()).isEmpty();
    }

    @Test
    void restartWithoutARebootNeedsNoSilentVoter() {
        CatalogCluster cluster = new CatalogCluster(3, 3, 1).start();
        List<String> followers = cluster.listFollowers();
        cluster.world.getProcess(cluster.getLeader()).powerOff();
        cluster.writeValue(followers.get(0), "x", 1);
        followers.forEach(voter -> cluster.world.getProcess(voter).restart());
        cluster.writeValue(followers.get(0), "x", 2);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void deposedLeaderDoesNotAnswerAReadFromItsOwnState(int seed) {
        CatalogCluster cluster = new CatalogCluster(seed, 3, 1).start();
        String leader = cluster.getLeader();
        String follower = cluster.listFollowers().getFirst();
        cluster.writeValue(leader, "x", 1);
        cluster.world.runFor(SECOND);
        // Delayed acknowledgements still arrive when the followers have elected another leader.
        for (int step = 1; step <= 12; step++) {
            for (String voter : cluster.listFollowers()) {
                String leaderRegion = cluster.world.getProcess(leader).getRegion();
                String voterRegion = cluster.world.getProcess(voter).getRegion();
                cluster.world.getNetwork().setRoundTrip(leaderRegion, voterRegion, step * SECOND / 5);
            }
            cluster.world.runFor(SECOND);
        }
        cluster.world.getNetwork().splitOneWay(List.of(leader), cluster.listFollowers());
        cluster.writeValue(follower, "x", 2);
        CompletableFuture<CatalogState> read = cluster.catalogs.get(leader).synchronize(20 * SECOND);
        cluster.world.runFor(2 * SECOND);
        cluster.world.getNetwork().heal();
        assertThat(cluster.world.await(read, 20 * SECOND).find(CatalogCluster.COUNTERS, "x"))
                .isEqualTo(new CatalogCluster.Counter(2));
    }

    /** A minority of the voters is rolled back at will. Reads must include every increment acknowledged before them. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void incrementsAndReadsAreLinearizableUnderRollbacks(int seed) {
        CatalogCluster cluster = new CatalogCluster(seed, seed % 2 == 0 ? 5 : 3, 2).start();
        SimulatedWorld world = cluster.world;
        SplittableRandom random = world.createRandom();
        List<String> nodes = List.copyOf(cluster.catalogs.keySet());
        List<List<SimulatedDisk>> backupsByVoter = IntStream.range(0, cluster.voterNames.size() / 2)
                .<List<SimulatedDisk>>mapToObj(_ -> new ArrayList<>())
                .toList();
        List<Long> acknowledgedValues = new ArrayList<>(List.of(0L));
        for (int round = 0; round < 30; round++) {
            int voterIndex = random.nextInt(backupsByVoter.size());
            List<SimulatedDisk> backups = backupsByVoter.get(voterIndex);
            SimulatedProcess process = world.getProcess(cluster.voterNames.get(voterIndex));
            backups.add(process.getDisk().copy());
            if (random.nextBoolean()) {
                if (random.nextInt(4) > 0) {
                    process.powerOff();
                }
                process.restoreDisk(backups.get(random.nextInt(backups.size())));
                process.restart();
            }
            injectFault(cluster, random);
            for (int step = random.nextInt(12); step > 0; step--) {
                startIncrementAndRead(cluster, nodes.get(random.nextInt(nodes.size())), acknowledgedValues);
                world.runFor(random.nextLong(2 * SECOND));
            }
        }
        world.getNetwork().heal();
        world.runFor(20 * SECOND);
        cluster.waitUntilAllVote();
        cluster.writeValue(nodes.getLast(), "end", 1);
        cluster.waitUntilAllNodesHave("end", 1);
        assertThat(acknowledgedValues).hasSizeGreaterThan(1).doesNotHaveDuplicates();
    }

    private static void injectFault(CatalogCluster cluster, SplittableRandom random) {
        SimulatedProcess process =
                cluster.world.getProcess(cluster.voterNames.get(random.nextInt(cluster.voterNames.size())));
        switch (random.nextInt(6)) {
            case 0 -> process.restart();
            case 1 -> {
                process.powerOff();
                process.restart();
            }
            case 2, 3 -> cluster.world.getNetwork().isolate(process.getRegion());
            default -> cluster.world.getNetwork().heal();
        }
    }

    private static void startIncrementAndRead(CatalogCluster cluster, String node, List<Long> acknowledgedValues) {
        long expectedMinimum =
                acknowledgedValues.stream().mapToLong(Long::longValue).max().orElseThrow();
        Futures.addCallbacks(
                cluster.catalogs.get(node).synchronize(2 * SECOND),
                snapshot -> {
                    CatalogCluster.Counter counter = snapshot.find(CatalogCluster.COUNTERS, "x");
                    if ((counter == null ? 0 : counter.value()) < expectedMinimum) {
                        cluster.world.fail(new AssertionError(node + " read " + counter + " after " + expectedMinimum));
                    }
                },
                _ -> {});
        long value = cluster.readValue(node, "x") + 1;
        Futures.addCallbacks(
                cluster.submitValue(node, "x", value),
                applied -> {
                    if (applied) {
                        acknowledgedValues.add(value);
                    }
                },
                _ -> {});
    }
}
