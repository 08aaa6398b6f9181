package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.ingest.FreshnessProbe.FRESHNESS_BOUND;
import static org.australis.ingest.IngestCluster.HOME;

import java.util.List;
import java.util.Map;
import org.australis.catalog.metadata.RegionLatencyEntry;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Availability and freshness while members fail. Member 0 is the primary, and member 2 is the remote one. */
class IngestFailoverTest {

    @Test
    void farMemberIsReplacedOnceANearRegionAnswersAgain() {
        IngestCluster cluster = new IngestCluster(3);
        cluster.catalog.put(
                RegionLatencyEntry.KIND,
                "r01",
                new RegionLatencyEntry(
                        "r01", Map.of("r02", 20 * MILLISECOND, "r03", 66 * MILLISECOND, "r04", 20 * MILLISECOND)));
        TestSite site = cluster.startSite();
        cluster.network.isolate("r02", "r04");
        cluster.world.runFor(40 * SECOND);
        assertThat(cluster.getMember(2).getRegion()).isEqualTo("r03");
        assertThat(cluster.getEntry().epoch()).isEqualTo(2);
        cluster.network.heal();
        cluster.world.runFor(40 * SECOND);
        assertThat(cluster.getMember(2).getRegion()).isIn("r02", "r04");
        assertThat(cluster.getEntry().epoch()).isEqualTo(3);
        site.finishAndVerify();
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 1", "1, 2, 2", "1, 3, 2", "2, 1, 2", "3, 1, 2", "2, 2, 3", "4, 3, 3"})
    void commitsAndRestartsInClustersOfEachSize(int regionCount, int nodesPerRegion, int expectedMemberCount) {
        IngestCluster cluster = new IngestCluster(1, regionCount, nodesPerRegion, Map.of());
        TestSite site = cluster.startSite();
        assertThat(cluster.getEntry().members()).hasSize(expectedMemberCount);
        assertThat(site.getAcknowledgedBoundary()).isGreaterThan(cluster.world.getTime() - 200 * MILLISECOND);

        cluster.getEntry()
                .members()
                .forEach(member -> cluster.world.getProcess(member).powerOff());
        cluster.getEntry()
                .members()
                .forEach(member -> cluster.world.getProcess(member).restart());
        cluster.world.runFor(3 * SECOND);

        site.finishAndVerify();
        assertThat(cluster.getEntry().epoch()).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({
        "0, crash",
        "0, pause",
        "0, powerOff",
        "0, isolate",
        "1, crash",
        "1, pause",
        "2, crash",
        "2, pause",
        "2, splitRegion",
        "2, splitRegionOneWay",
        "0, fillDisk",
        "1, fillDisk",
        "2, fillDisk"
    })
    void replacesALostMemberWithinFourSecondsAndStaysFresh(int memberIndex, String fault) {
        IngestCluster cluster = new IngestCluster(2);
        TestSite site = cluster.startSite();
        SimulatedProcess victim = cluster.getMember(memberIndex);
        List<FreshnessProbe> probes = FreshnessProbe.createForOtherMembers(cluster, victim.getName());

        switch (fault) {
            case "crash" -> victim.crash();
            case "pause" -> victim.pause();
            case "fillDisk" -> victim.getDisk().setCapacity(victim.getDisk().getUsedBytes());
            case "powerOff" -> victim.powerOff();
            case "isolate" -> cluster.network.isolate(victim.getName());
            case "splitRegionOneWay" ->
                cluster.network.splitOneWay(
                        cluster.listNodeNames().stream()
                                .filter(node -> !node.startsWith(victim.getRegion()))
                                .toList(),
                        List.of(victim.getRegion()));
            default -> cluster.network.isolate(victim.getRegion());
        }
        cluster.world.runFor(8 * SECOND);

        probes.forEach(probe -> probe.verify(FRESHNESS_BOUND));
        site.finishAndVerify();
        assertThat(site.getMaxAcknowledgementGap()).isLessThan(3500 * MILLISECOND);
        assertThat(cluster.getEntry().epoch()).isEqualTo(2);
        assertThat(cluster.getEntry().members())
                .doesNotContain(victim.getName())
                .filteredOn(node -> node.startsWith(HOME))
                .hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void keepsItsSetWhileAMemberPausesBriefly(int memberIndex) {
        IngestCluster cluster = new IngestCluster(3);
        TestSite site = cluster.startSite();
        List<String> primaries = cluster.listPrimaries();
        for (int round = 0; round < 10; round++) {
            cluster.getMember(memberIndex).pause();
            cluster.world.runFor(SECOND);
            cluster.getMember(memberIndex).resume();
            cluster.world.runFor(130 * MILLISECOND);
        }
        site.finishAndVerify();
        assertThat(cluster.getEntry().epoch()).isEqualTo(1);
        assertThat(cluster.listPrimaries()).isEqualTo(primaries);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void resumesWithoutTheCatalogAfterAQuickRestart(int memberIndex) {
        IngestCluster cluster = new IngestCluster(4);
        TestSite site = cluster.startSite();
        cluster.network.isolate("catalog");
        cluster.getMember(memberIndex).powerOff();
        cluster.world.runFor(SECOND);
        cluster.getMember(memberIndex).restart();
        cluster.world.runFor(3 * SECOND);

        site.finishAndVerify();
        assertThat(site.getMaxAcknowledgementGap()).isLessThan(2500 * MILLISECOND);
        assertThat(cluster.getEntry().epoch()).isEqualTo(1);
    }

    @Test
    void cutOffHomeRegionKeepsItsMembersAndCommitsItsBacklogAfterHealing() {
        IngestCluster cluster = new IngestCluster(5);
        TestSite site = cluster.startSite();
        FreshnessProbe backupProbe =
                new FreshnessProbe(cluster, cluster.getMember(1).getName());
        cluster.network.isolate(HOME);
        cluster.world.runFor(600 * SECOND);
        assertThat(site.getAcknowledgedBoundary()).isLessThan(5 * SECOND);

        // The backlog takes several seconds at this bandwidth, and live segments must overtake it.
        cluster.network.setBandwidth(400_000);
        cluster.network.heal();
        cluster.world.runFor(2 * SECOND);
        FreshnessProbe remoteProbe =
                new FreshnessProbe(cluster, cluster.getMember(2).getName());
        assertThat(site.getAcknowledgedBoundary()).isLessThan(600 * SECOND);
        cluster.world.runFor(8 * SECOND);

        assertThat(site.getAcknowledgedBoundary()).isGreaterThan(cluster.world.getTime() - 200 * MILLISECOND);
        backupProbe.verify(FRESHNESS_BOUND);
        remoteProbe.verify(FRESHNESS_BOUND);
        site.finishAndVerify();
        assertThat(cluster.getEntry().epoch()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1500, 2200, 2900, 3600, 4300, 5000, 8000})
    void keepsItsSetWhenAShortSplitHeals(int splitMillis) {
        IngestCluster cluster = new IngestCluster(splitMillis);
        TestSite site = cluster.startSite();
        cluster.network.isolate(HOME);
        cluster.world.runFor(splitMillis * MILLISECOND);
        cluster.network.heal();
        cluster.world.runFor(6 * SECOND);

        site.finishAndVerify();
        assertThat(cluster.getEntry().epoch()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {20_000, 20_500, 21_000, 21_500, 22_000, 22_500, 23_000})
    void keepsItsSetWhenASplitWithoutTheCatalogHeals(int splitMillis) {
        IngestCluster cluster = new IngestCluster(9);
        TestSite site = cluster.startSite();
        cluster.network.isolate(HOME, "r04");
        cluster.world.runFor(splitMillis * MILLISECOND);
        cluster.network.heal();
        cluster.world.runFor(6 * SECOND);

        site.finishAndVerify();
        assertThat(cluster.getEntry().epoch()).isEqualTo(1);
    }

    @Test
    void cutOffRegionServesLiveRowsWithoutAnyPrimary() {
        IngestCluster cluster = new IngestCluster(6);
        TestSite site = cluster.startSite();
        cluster.network.isolate(HOME);
        cluster.getMember(0).restart();
        cluster.getMember(1).restart();
        cluster.world.runFor(SECOND);
        long from = site.getBoundary();
        List<FreshnessProbe> probes = List.of(
                new FreshnessProbe(cluster, cluster.getMember(0).getName()),
                new FreshnessProbe(cluster, cluster.getMember(1).getName()));
        cluster.world.runFor(60 * SECOND);

        assertThat(cluster.listPrimaries()).isEmpty();
        probes.forEach(probe -> probe.verify(FRESHNESS_BOUND));
        assertThat(TestSite.formatRows(
                        ViewReads.readRows(cluster.findView(cluster.getMember(1).getName()), from, from + 50 * SECOND)))
                .isEqualTo(TestSite.formatRows(site.generateRows(from, from + 50 * SECOND)));
        cluster.network.heal();
        site.finishAndVerify();
        assertThat(cluster.getEntry().epoch()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(longs = {7, 8, 9})
    void sourceSendsLiveSegmentsBeforeItsBacklog(long seed) {
        IngestCluster cluster = new IngestCluster(seed);
        TestSite site = cluster.startSite();
        cluster.network.isolate(site.endpoint.name());
        cluster.world.runFor(300 * SECOND);
        PartitionView.StreamView stream =
                cluster.findView(cluster.getMember(2).getName()).getStreams().getFirst();
        assertThat(stream.isSourceResponsive()).isFalse();

        cluster.network.setBandwidth(200_000);
        cluster.network.heal();
        cluster.world.runFor(2 * SECOND);
        FreshnessProbe probe = new FreshnessProbe(cluster, cluster.getMember(2).getName());
        assertThat(stream.getCommittedFrontier()).isLessThan(300 * SECOND);
        assertThat(stream.getLiveFrontier()).isGreaterThan(cluster.world.getTime() - 200 * MILLISECOND);
        cluster.world.runFor(5 * SECOND);

        probe.verify(FRESHNESS_BOUND);
        site.finishAndVerify();
        cluster.world.runFor(5 * SECOND);
        assertThat(stream.isSourceResponsive())
                .as("an idle source sends heartbeats")
                .isTrue();
    }

    @Test
    void restoresTheDefaultSetAndDeletesTheEvictedCopy() {
        IngestCluster cluster = new IngestCluster(8, 3, 2, Map.of());
        TestSite site = cluster.startSite();
        SimulatedProcess victim = cluster.getMember(1);
        victim.crash();
        cluster.world.runFor(10 * SECOND);
        assertThat(cluster.getEntry().members()).hasSize(3).doesNotContain(victim.getName());

        victim.restart();
        cluster.world.runFor(20 * SECOND);

        site.finishAndVerify();
        assertThat(cluster.getEntry().members()).hasSize(3).contains(victim.getName());
        assertThat(cluster.listNodeNames())
                .filteredOn(node ->
                        !cluster.world.getProcess(node).getDisk().listFiles().isEmpty())
                .containsExactlyInAnyOrderElementsOf(cluster.getEntry().members());
    }
}
