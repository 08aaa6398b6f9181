package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.ingest.IngestCluster.HOME;

import java.util.List;
import java.util.SplittableRandom;
import org.australis.protocol.source.Term;
import org.australis.testkit.SimulatedHost;
import org.australis.testkit.SimulatedNetwork;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that affect every node alike. No other replica set or primary would do better, so none is chosen. */
class IngestOverloadTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void keepsItsSetAndPrimaryWhenAllNodesResumeFromAPause(int seed) {
        IngestCluster cluster = new IngestCluster(seed);
        TestSite site = cluster.startSite();
        List<String> primaries = cluster.listPrimaries();
        SplittableRandom random = cluster.world.createRandom();

        for (SimulatedProcess node : listNodes(cluster)) {
            node.pause();
            cluster.world.schedule(10 * SECOND + random.nextLong(1200 * MILLISECOND), node::resume);
        }
        cluster.world.runFor(20 * SECOND);

        site.finishAndVerify();
        assertThat(cluster.getEntry().epoch()).isEqualTo(1);
        assertThat(cluster.listPrimaries()).isEqualTo(primaries);
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 1000, 3000, 10_000, 30_000})
    void keepsItsSetAndTermWhileAllNodesAreSaturated(int slowdown) {
        IngestCluster cluster = new IngestCluster(slowdown);
        SimulatedHost host = cluster.world.createHost(4);
        listNodes(cluster).forEach(node -> node.assignHost(host));
        TestSite site = cluster.startSite();
        Term term = getTerm(cluster);

        host.setSlowdown(slowdown);
        cluster.world.runFor(30 * SECOND);
        host.setSlowdown(1);
        cluster.world.runFor(5 * SECOND);

        assertThat(site.getAcknowledgedBoundary()).isGreaterThan(cluster.world.getTime() - SECOND);
        site.finishAndVerify();
        assertThat(getTerm(cluster)).isEqualTo(term);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void keepsItsSetAndServesEachMemberAtOnceWhenAllNodesRestart(int seed) {
        IngestCluster cluster = new IngestCluster(seed);
        TestSite site = cluster.startSite();
        SplittableRandom random = cluster.world.createRandom();
        SimulatedProcess lastMember = cluster.getMember(seed % 2);
        long restartNanos = 8 * SECOND;

        for (SimulatedProcess node : listNodes(cluster)) {
            node.crash();
            long earlinessNanos = node.equals(lastMember) ? 0 : random.nextLong(4 * SECOND);
            cluster.world.schedule(restartNanos - earlinessNanos, node::restart);
        }
        cluster.world.runFor(restartNanos + 500 * MILLISECOND);
        FreshnessProbe probe = new FreshnessProbe(cluster, lastMember.getName());
        cluster.world.runFor(3 * SECOND);

        probe.verify(100 * MILLISECOND);
        assertThat(site.getAcknowledgedBoundary()).isGreaterThan(cluster.world.getTime() - SECOND);
        site.finishAndVerify();
        assertThat(cluster.getEntry().epoch()).isEqualTo(1);
    }

    @Test
    void electsAPrimaryAfterARestartWhileEverySyncOutlastsAProbe() {
        IngestCluster cluster = new IngestCluster(1);
        TestSite site = cluster.startSite();

        for (SimulatedProcess node : listNodes(cluster)) {
            node.getDisk().setSyncLatency(2 * SECOND);
            node.restart();
        }
        long restartTime = cluster.world.getTime();
        cluster.world.runUntil(() -> site.getAcknowledgedBoundary() > restartTime, 60 * SECOND);

        assertThat(cluster.getEntry().epoch()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {3000, 4000, 5000, 6000, 9000})
    void returnsToAHomeRegionWithinThreeSecondsOfItsRestart(int outageMillis) {
        IngestCluster cluster = new IngestCluster(outageMillis);
        TestSite site = cluster.startSite();
        List<SimulatedProcess> homeNodes = listNodes(cluster).stream()
                .filter(node -> node.getRegion().equals(HOME))
                .toList();

        homeNodes.forEach(SimulatedProcess::crash);
        cluster.world.runFor(outageMillis * MILLISECOND);
        homeNodes.forEach(SimulatedProcess::restart);
        cluster.world.runFor(3 * SECOND);
        cluster.network.isolate(HOME);
        cluster.world.runFor(2 * SECOND);

        List<String> homeMembers = cluster.getEntry().members().stream()
                .filter(node -> node.startsWith(HOME))
                .toList();
        assertThat(homeMembers).hasSize(2);
        List<FreshnessProbe> probes = homeMembers.stream()
                .map(member -> new FreshnessProbe(cluster, member))
                .toList();
        cluster.world.runFor(3 * SECOND);
        probes.forEach(probe -> probe.verify(100 * MILLISECOND));
        cluster.network.heal();
        site.finishAndVerify();
    }

    @ParameterizedTest
    @ValueSource(ints = {2600, 2900, 3200, 3500, 3800, 4100, 4400})
    void keepsItsSetWhenASplitHealsDuringARoundOfProbes(int splitMillis) {
        IngestCluster cluster = new IngestCluster(1);
        TestSite site = cluster.startSite();

        SimulatedNetwork.Split regionSplit = cluster.network.isolate(HOME);
        cluster.world.runFor(splitMillis * MILLISECOND);
        // Connections reopen at different moments, so the member answers after its neighbours.
        SimulatedNetwork.Split memberSplit =
                cluster.network.isolate(cluster.getMember(2).getName());
        cluster.network.heal(regionSplit);
        cluster.world.runFor(300 * MILLISECOND);
        cluster.network.heal(memberSplit);
        cluster.world.runFor(3 * SECOND);

        site.finishAndVerify();
        assertThat(cluster.getEntry().epoch()).isEqualTo(1);
    }

    private static Term getTerm(IngestCluster cluster) {
        return cluster.findMember(cluster.getMember(0).getName())
                .getStore()
                .getLogged()
                .getLastPosition()
                .term();
    }

    private static List<SimulatedProcess> listNodes(IngestCluster cluster) {
        return cluster.listNodeNames().stream().map(cluster.world::getProcess).toList();
    }
}
