package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.ingest.FreshnessProbe.FRESHNESS_BOUND;

import java.util.List;
import java.util.Map;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Set changes while syncs hang or are slow. Member 0 is the primary, and member 2 is the remote one. */
class IngestHungDiskTest {

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void replacesAMemberWhoseSyncHangs(int memberIndex) {
        IngestCluster cluster = new IngestCluster(memberIndex);
        TestSite site = cluster.startSite();
        SimulatedProcess victim = cluster.getMember(memberIndex);
        List<FreshnessProbe> probes = FreshnessProbe.createForOtherMembers(cluster, victim.getName());

        victim.getDisk().hangSyncs();
        cluster.world.runFor(8 * SECOND);

        assertThat(cluster.getEntry().members()).hasSize(3).doesNotContain(victim.getName());
        probes.forEach(probe -> probe.verify(FRESHNESS_BOUND));
        site.finishAndVerify();
        assertThat(site.getMaxAcknowledgementGap()).isLessThan(4 * SECOND);
        assertThat(cluster.getEntry().epoch()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "0, 2", "1, 2"})
    void replacesTwoMembersWhoseSyncsHangInOneSetChange(int firstIndex, int secondIndex) {
        IngestCluster cluster = new IngestCluster(4);
        TestSite site = cluster.startSite();
        List<SimulatedProcess> victims = List.of(cluster.getMember(firstIndex), cluster.getMember(secondIndex));

        victims.forEach(victim -> victim.getDisk().hangSyncs());
        cluster.world.runFor(8 * SECOND);

        assertThat(cluster.getEntry().members()).doesNotContainAnyElementsOf(listNames(victims));
        site.finishAndVerify();
        assertThat(cluster.getEntry().epoch()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void replacesAMemberWhoseSyncHangsFromItsRestartOn(int memberIndex) {
        IngestCluster cluster = new IngestCluster(5);
        TestSite site = cluster.startSite();
        SimulatedProcess victim = cluster.getMember(memberIndex);

        victim.getDisk().hangSyncs();
        victim.restart();
        cluster.world.runFor(8 * SECOND);

        assertThat(cluster.getEntry().members()).doesNotContain(victim.getName());
        site.finishAndVerify();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 6, 7, 14, 16})
    void replacesAHungMemberWhileTheOthersAreSlow(long seed) {
        IngestCluster cluster = new IngestCluster(seed);
        TestSite site = cluster.startSite();
        SimulatedProcess victim = cluster.getMember(1);

        listDisks(cluster).forEach(disk -> disk.setSyncLatency(800 * MILLISECOND));
        victim.getDisk().hangSyncs();
        cluster.world.runFor(60 * SECOND);

        assertThat(cluster.getEntry().members()).hasSize(3).doesNotContain(victim.getName());
        site.finishAndVerify();
    }

    @Test
    void nodeWithAHungDiskRejoinsOnlyAfterItsDiskRecovers() {
        IngestCluster cluster = new IngestCluster(7, 3, 2, Map.of());
        TestSite site = cluster.startSite();
        SimulatedProcess victim = cluster.getMember(1);

        victim.getDisk().hangSyncs();
        cluster.world.runFor(60 * SECOND);
        assertThat(cluster.getEntry().epoch()).isEqualTo(2);

        victim.getDisk().releaseSyncs();
        cluster.world.runFor(25 * SECOND);
        assertThat(cluster.getEntry().members()).contains(victim.getName());
        site.finishAndVerify();
        assertThat(site.getMaxAcknowledgementGap()).isLessThan(4 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void keepsItsSetWhileEveryDiskHangsAndOneRecoversLate(int lateIndex) {
        IngestCluster cluster = new IngestCluster(8);
        TestSite site = cluster.startSite();
        List<String> primaries = cluster.listPrimaries();
        SimulatedDisk lateDisk = cluster.getMember(lateIndex).getDisk();

        listDisks(cluster).forEach(SimulatedDisk::hangSyncs);
        cluster.world.runFor(30 * SECOND);
        listDisks(cluster).stream().filter(disk -> !disk.equals(lateDisk)).forEach(SimulatedDisk::releaseSyncs);
        cluster.world.runFor(1500 * MILLISECOND);
        lateDisk.releaseSyncs();
        cluster.world.runFor(5 * SECOND);

        site.finishAndVerify();
        assertThat(cluster.getEntry().epoch()).isEqualTo(1);
        assertThat(cluster.listPrimaries()).isEqualTo(primaries);
    }

    @Test
    void replacesAMemberThatStaysHungAfterEveryDiskHung() {
        IngestCluster cluster = new IngestCluster(10);
        TestSite site = cluster.startSite();
        SimulatedProcess victim = cluster.getMember(0);

        listDisks(cluster).forEach(SimulatedDisk::hangSyncs);
        cluster.world.runFor(30 * SECOND);
        listDisks(cluster).stream()
                .filter(disk -> !disk.equals(victim.getDisk()))
                .forEach(SimulatedDisk::releaseSyncs);
        cluster.world.runFor(22 * SECOND);

        assertThat(cluster.getEntry().members()).doesNotContain(victim.getName());
        site.finishAndVerify();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 5, 12})
    void keepsItsSetWhileEveryDiskIsSlowAndALoopBlocksBriefly(int maxSyncSeconds) {
        IngestCluster cluster = new IngestCluster(maxSyncSeconds);
        TestSite site = cluster.startSite();

        listDisks(cluster).forEach(disk -> disk.setSyncLatency(maxSyncSeconds * SECOND));
        for (int round = 0; round < 10; round++) {
            cluster.world.runFor(3 * SECOND);
            cluster.getMember(1).pause();
            cluster.world.runFor(SECOND);
            cluster.getMember(1).resume();
        }
        listDisks(cluster).forEach(disk -> disk.setSyncLatency(2 * MILLISECOND));

        site.finishAndVerify();
        assertThat(cluster.getEntry().epoch()).isEqualTo(1);
    }

    @Test
    void secondSetChangeWaitsForTheHistoryUnlessTheDiskStaysHung() {
        IngestCluster cluster = new IngestCluster(9);
        TestSite site = cluster.startSite();
        cluster.getMember(1).crash();
        cluster.world.runUntil(() -> cluster.getEntry().epoch() == 2, 5 * SECOND);
        SimulatedProcess newcomer = cluster.getMember(1);

        newcomer.getDisk().hangSyncs();
        cluster.world.runFor(8 * SECOND);
        assertThat(cluster.getEntry().epoch()).isEqualTo(2);

        cluster.world.runFor(6 * SECOND);
        assertThat(cluster.getEntry().members()).doesNotContain(newcomer.getName());
        site.finishAndVerify();
    }

    @Test
    @ExpectedToFail(value = "N3520", withExceptions = AssertionError.class)
    void electsAPrimaryAfterAllMembersRestartAndTheFirstHasASlowDisk() {
        IngestCluster cluster = new IngestCluster(11);
        cluster.startSite().finishAndVerify();

        cluster.getMember(0).getDisk().setSyncLatency(4 * SECOND);
        cluster.getEntry().members().stream().map(cluster.world::getProcess).forEach(SimulatedProcess::restart);

        cluster.world.runUntil(() -> !cluster.listPrimaries().isEmpty(), 120 * SECOND);
    }

    private static List<SimulatedDisk> listDisks(IngestCluster cluster) {
        return cluster.listNodeNames().stream()
                .map(node -> cluster.world.getProcess(node).getDisk())
                .toList();
    }

    private static List<String> listNames(List<SimulatedProcess> processes) {
        return processes.stream().map(SimulatedProcess::getName).toList();
    }
}
