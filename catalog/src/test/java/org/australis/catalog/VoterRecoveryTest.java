package org.australis.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.catalog.RingCluster.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.australis.catalog.raft.CatalogVoter;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class VoterRecoveryTest {
    @Test
    void groupIsNotFoundedUntilEveryVoterHasAnswered() {
        CatalogCluster cluster = new CatalogCluster(1, 3, 1);
        cluster.ring.startNode("r01-n01", cluster::runNode);
        cluster.ring.startNode("r02-n01", cluster::runNode);
        assertThatThrownBy(() -> cluster.writeValue("r01-n01", "x", 1)).isInstanceOf(AustralisException.class);
        cluster.world.runFor(10 * SECOND);
        cluster.ring.startNode("r03-n01", cluster::runNode);
        cluster.writeValue("r01-n01", "x", 2);
        cluster.waitUntilAllVote();
    }

    @Test
    void emptyVoterDoesNotFormAMajorityWithVotersThatMissedACommit() {
        CatalogCluster cluster = new CatalogCluster(2, 5, 1).start();
        String leader = cluster.getLeader();
        List<String> followers = cluster.listFollowers();
        String erased = followers.get(0);
        cluster.world.runFor(2 * SECOND);
        cluster.world.getNetwork().isolate(followers.get(2), followers.get(3));
        cluster.world.runFor(5 * SECOND);
        cluster.writeValue(leader, "epoch", 1);

        cluster.world.getProcess(erased).eraseDisk();
        cluster.world.getNetwork().heal();
        cluster.world.getNetwork().isolate(leader, followers.get(1));
        cluster.world.getProcess(erased).restart();
        for (int attempt = 0; attempt < 3; attempt++) {
            assertThatThrownBy(() -> cluster.writeValue(followers.get(2), "epoch", 2))
                    .isInstanceOf(AustralisException.class);
        }

        cluster.world.getNetwork().heal();
        cluster.waitUntilAllNodesHave("epoch", 1);
        cluster.waitUntilAllVote();
    }

    @Test
    void everyVoterCanLoseItsDiskInTurn() {
        CatalogCluster cluster = new CatalogCluster(3, 12, 1).start();
        long value = 0;
        for (String voter : cluster.voterNames) {
            cluster.writeValue("r12-n01", "x", ++value);
            cluster.world.getProcess(voter).eraseDisk();
            cluster.world.getProcess(voter).restart();
            cluster.waitUntilAllVote();
        }
        cluster.waitUntilAllNodesHave("x", value);
    }

    @Test
    void voterWithARolledBackDiskRejoinsAsALearner() {
        CatalogCluster cluster = new CatalogCluster(4, 3, 1).start();
        String leader = cluster.getLeader();
        List<String> followers = cluster.listFollowers();
        SimulatedProcess process = cluster.world.getProcess(followers.get(0));
        SimulatedDisk backup = process.getDisk().copy();
        cluster.writeValue(leader, "x", 1);
        cluster.world.runFor(SECOND);
        process.restoreDisk(backup);
        process.restart();
        cluster.world.runFor(500 * Timestamps.MILLISECOND);
        assertThat(cluster.voters.get(followers.get(0)).isVoting()).isFalse();
        cluster.waitUntilAllVote();
        cluster.world.getProcess(followers.get(1)).powerOff();
        cluster.writeValue(leader, "x", 2);
    }

    @Test
    void runsOfOneSeedSendTheSameFrames() {
        assertThat(runRandomFaults(5)).isEqualTo(runRandomFaults(5));
    }

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("catalog.seedCount", 20));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void acknowledgedIncrementsSurviveRandomFaults(int seed) {
        runRandomFaults(seed);
    }

    /** Two writers increment one counter by compare-and-set. Returns the hash of the network trace. */
    private static long runRandomFaults(long seed) {
        CatalogCluster cluster = new CatalogCluster(seed, seed % 2 == 0 ? 12 : 3, 2).start();
        SimulatedWorld world = cluster.world;
        SplittableRandom random = world.createRandom();
        List<String> writers = cluster.catalogs.keySet().stream()
                .filter(node -> !cluster.voterNames.contains(node))
                .toList();
        List<Long> acknowledgedValues = new ArrayList<>();
        for (int round = 0; round < 20; round++) {
            injectFault(cluster, random);
            for (int step = random.nextInt(20); step > 0; step--) {
                String writer = random.nextBoolean() ? writers.getFirst() : writers.getLast();
                long value = cluster.readValue(writer, "x") + 1;
                Futures.addCallbacks(
                        cluster.submitValue(writer, "x", value),
                        applied -> {
                            if (applied) {
                                acknowledgedValues.add(value);
                            }
                        },
                        error -> {});
                world.runFor(random.nextLong(SECOND / 2));
            }
            if (random.nextBoolean()) {
                repairFaults(cluster);
            }
        }
        repairFaults(cluster);
        world.runFor(20 * SECOND);
        cluster.waitUntilAllVote();
        cluster.writeValue(writers.getFirst(), "end", 1);
        cluster.waitUntilAllNodesHave("end", 1);
        assertThat(acknowledgedValues).isNotEmpty().doesNotHaveDuplicates();
        assertThat(cluster.readValue(writers.getLast(), "x"))
                .isGreaterThanOrEqualTo(Collections.max(acknowledgedValues));
        return world.getNetwork().getTraceHash();
    }

    private static void injectFault(CatalogCluster cluster, SplittableRandom random) {
        SimulatedProcess process =
                cluster.world.getProcess(cluster.voterNames.get(random.nextInt(cluster.voterNames.size())));
        if (!process.isRunning()) {
            process.restart();
            return;
        }
        switch (random.nextInt(5)) {
            case 0 -> process.crash();
            case 1 -> process.powerOff();
            case 2 -> process.pause();
            case 3 -> cluster.world.getNetwork().isolate(process.getRegion());
            default -> {
                // Disks may be lost only while the voters that keep theirs are a majority.
                if (cluster.voters.values().stream().allMatch(CatalogVoter::isVoting)) {
                    process.eraseDisk();
                    process.restart();
                }
            }
        }
    }

    private static void repairFaults(CatalogCluster cluster) {
        cluster.world.getNetwork().heal();
        for (String voter : cluster.voterNames) {
            SimulatedProcess process = cluster.world.getProcess(voter);
            if (!process.isRunning()) {
                process.restart();
            } else if (process.isPaused()) {
                process.resume();
            }
        }
    }
}
