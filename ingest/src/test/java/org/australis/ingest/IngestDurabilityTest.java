package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.END;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.ingest.IngestCluster.HOME;
import static org.australis.ingest.IngestCluster.TABLE;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.io.Storage;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedNetwork;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules that lose acknowledged rows under a weaker protocol. Members 0 and 1 are at home, and 2 is remote. */
class IngestDurabilityTest {
    private final IngestCluster cluster = new IngestCluster(11);
    private final SimulatedWorld world = cluster.world;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void membersWithEmptyOrOldDisksDoNotVouchForEachOther(boolean rolledBack) {
        TestSite site = cluster.startSite();
        List<SimulatedProcess> homeMembers = List.of(cluster.getMember(0), cluster.getMember(1));
        List<SimulatedDisk> backups =
                homeMembers.stream().map(member -> member.getDisk().copy()).toList();
        SimulatedProcess remote = cluster.getMember(2);
        world.runFor(2 * SECOND);
        long acknowledgedBoundary = site.getAcknowledgedBoundary();

        remote.pause();
        for (int index = 0; index < 2; index++) {
            if (rolledBack) {
                homeMembers.get(index).restoreDisk(backups.get(index));
            } else {
                homeMembers.get(index).eraseDisk();
            }
        }
        homeMembers.forEach(SimulatedProcess::restart);
        world.runFor(30 * SECOND);

        assertThat(cluster.listPrimaries()).isEmpty();
        assertThat(site.getAcknowledgedBoundary()).isLessThanOrEqualTo(acknowledgedBoundary + TestSite.TICK);
        remote.resume();
        site.finishAndVerify();
    }

    @Test
    void acknowledgedSegmentCommitsAlthoughThePrimaryNeverAnnouncedIt() {
        TestSite site = cluster.createSite(0, HOME);
        SimulatedProcess primary = cluster.getMember(0);
        List<String> backups = cluster.getEntry().members().subList(1, 3);
        Batch rows = site.generateRows(0, SECOND);
        CompletableFuture<Void> future = site.sender.send(IngestCluster.listStreamNames(0), BEGINNING, SECOND, rows);
        world.runUntil(
                () -> backups.stream()
                        .allMatch(node ->
                                cluster.findMember(node).getStore().getLogged().getLatestTime() == SECOND),
                5 * SECOND);
        cluster.network.splitOneWay(List.of(primary.getName()), backups);
        cluster.await(future);
        primary.eraseDisk();
        site.sender.close();
        assertThat(backups).allMatch(node -> cluster.getCommittedFrontier(node) == BEGINNING);

        world.runFor(4 * SECOND);

        assertThat(backups).allMatch(node -> cluster.getCommittedFrontier(node) == SECOND);
        verifyRows(rows, SECOND);
    }

    /** models/ingest.pml shows how two such commits lose acknowledged rows. */
    @Test
    void newTermDoesNotCommitOnAnAcknowledgementFromBeforeTheLastPromise() {
        TestSite site = cluster.startSite();
        SimulatedProcess earlyBackup = cluster.getMember(1);
        SimulatedProcess lateBackup = cluster.getMember(2);
        lateBackup.pause();
        earlyBackup.restart();
        world.runFor(600 * MILLISECOND);
        long acknowledgedBoundary = site.getAcknowledgedBoundary();

        earlyBackup.powerOff();
        earlyBackup.eraseDisk();
        lateBackup.resume();
        world.runFor(500 * MILLISECOND);

        assertThat(site.getAcknowledgedBoundary()).isEqualTo(acknowledgedBoundary);
        earlyBackup.restart();
        site.finishAndVerify();
    }

    @Test
    void remoteMemberSeedsANewSetWhenTheHomeNodesAreDestroyed() {
        TestSite site = cluster.startSite();
        destroyHomeNodes();
        world.runFor(8 * SECOND);

        site.finishAndVerify();
        assertThat(site.getMaxAcknowledgementGap()).isLessThan(4 * SECOND);
        assertThat(cluster.getEntry().members()).hasSize(3).noneMatch(node -> node.startsWith(HOME));

        List.of("r01-n01", "r01-n02").forEach(node -> world.getProcess(node).restart());
        site.start();
        world.runFor(20 * SECOND);
        site.finishAndVerify();
        assertThat(cluster.getEntry().members()).startsWith("r01-n01", "r01-n02");
        assertThat(cluster.listPrimaries()).containsExactly("r01-n01");
    }

    @Test
    void operatorClosesTheStreamsOfARegionThatWasDestroyedWithItsSources() {
        TestSite site = cluster.startSite();
        long acknowledgedBoundary = site.getAcknowledgedBoundary();
        world.getProcess(site.endpoint.name()).powerOff();
        destroyHomeNodes();
        world.runFor(30 * SECOND);
        assertThat(cluster.getEntry().epoch())
                .as("the region might only be cut off")
                .isEqualTo(1);

        cluster.await(cluster.getAdministration()
                .changeStreamStates(TABLE, IngestCluster.listStreamNames(0), StreamState.CLOSED));

        cluster.awaitConvergence(END);
        for (String member : cluster.getEntry().members()) {
            assertThat(TestSite.formatRows(
                            ViewReads.readRows(cluster.findView(member), BEGINNING, acknowledgedBoundary)))
                    .isEqualTo(TestSite.formatRows(site.generateRows(0, acknowledgedBoundary)));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1900, 2000, 2100, 2200, 2300, 2400, 2500, 2600})
    void commitsResumeWhenTwoMembersEvictEachOtherAndLoseTheCatalog(int catalogLossMillis) {
        TestSite site = cluster.startSite();
        TestSite remoteSource = cluster.createSite(1, HOME);
        remoteSource.start();
        world.runFor(SECOND);
        List<String> firstSide = List.of("r01-n01", "r01-n03", "r03", site.endpoint.name());
        List<String> secondSide = List.of("r01-n02", "r02", "r04", remoteSource.endpoint.name());
        SimulatedNetwork.Split split = cluster.network.split(firstSide, secondSide);
        world.runFor(catalogLossMillis * MILLISECOND);
        cluster.network.isolate("catalog");
        world.runFor(5 * SECOND);

        cluster.network.heal(split);
        world.runFor(5 * SECOND);

        assertThat(site.getAcknowledgedBoundary()).isGreaterThan(world.getTime() - 300 * MILLISECOND);
        assertThat(remoteSource.getAcknowledgedBoundary()).isGreaterThan(world.getTime() - 300 * MILLISECOND);
        assertThat(cluster.listPrimaries()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void sealedMemberWithAnEmptyOrOldDiskDoesNotReviveTheOldEpoch(boolean rolledBack, boolean rebooted) {
        TestSite site = cluster.startSite();
        List<String> oldSide =
                List.of(cluster.getMember(0).getName(), cluster.getMember(2).getName());
        SimulatedProcess sealedMember = cluster.getMember(1);
        PartitionEntry oldEntry = cluster.getEntry();
        cluster.freezeCatalogCopy(sealedMember.getName());
        cluster.network.isolate(oldSide.toArray(String[]::new));
        // This image has every committed entry of epoch 1, and no trace of the takeover.
        world.runFor(500 * MILLISECOND);
        SimulatedDisk image = sealedMember.getDisk().copy();
        world.runFor(5500 * MILLISECOND);
        assertThat(cluster.getEntry().epoch()).isEqualTo(2);
        long oldFrontier = cluster.getCommittedFrontier(oldSide.getFirst());

        // The sealed member forgets epoch 2 and joins the two that never heard of it, with a source of other rows.
        TestSite rival = new TestSite(cluster, 0, HOME, 1);
        cluster.network.heal();
        cluster.network.isolate(oldSide.get(0), oldSide.get(1), sealedMember.getName(), rival.endpoint.name());
        if (rebooted) {
            sealedMember.powerOff();
        }
        if (rolledBack) {
            sealedMember.restoreDisk(image);
        } else {
            sealedMember.eraseDisk();
        }
        sealedMember.restart();
        rival.start();
        world.runFor(10 * SECOND);

        assertThat(cluster.findMember(sealedMember.getName()).getEntry()).isEqualTo(oldEntry);
        assertThat(cluster.getCommittedFrontier(oldSide.getFirst())).isEqualTo(oldFrontier);
        rival.stop();
        rival.sender.close();
        sealedMember.crash();
        cluster.network.heal();
        site.finishAndVerify();
    }

    @Test
    void evictedMemberRestoresTheRowsWhenTheNewSetIsLostBeforeItsFirstCommit() {
        TestSite site = cluster.startSite();
        SimulatedProcess evicted = cluster.getMember(2);
        evicted.pause();
        world.runUntil(() -> cluster.getEntry().epoch() == 2, 10 * SECOND);
        for (String member : cluster.getEntry().members()) {
            world.getProcess(member).eraseDisk();
            world.getProcess(member).restart();
        }
        world.runFor(10 * SECOND);
        assertThat(cluster.listPrimaries()).isEmpty();

        evicted.resume();
        site.finishAndVerify();
    }

    @Test
    void onlyAnOperatorOverridesTheTrustRule() {
        TestSite site = cluster.startSite();
        cluster.getMember(0).eraseDisk();
        cluster.getMember(1).restart();
        cluster.getMember(2).restart();
        world.runFor(20 * SECOND);
        assertThat(cluster.listPrimaries()).isEmpty();

        cluster.await(cluster.getAdministration().forceRecovery(TABLE, HOME));

        site.finishAndVerify();
    }

    @Test
    void newMemberReportsWhatItCannotReadUntilItHasCopiedIt() {
        TestSite site = cluster.startSite();
        world.runFor(200 * SECOND);
        cluster.getEntry()
                .members()
                .forEach(node -> cluster.findView(node).setConsumerFloor(world.getTime() - 5 * SECOND));
        cluster.network.setBandwidth(100_000);
        cluster.getMember(1).crash();
        world.runUntil(() -> cluster.getCommittedFrontier("r01-n03") > 203 * SECOND, 4 * SECOND);

        PartitionView view = cluster.findView("r01-n03");
        long retainedFrom = view.getRetainedFrom();
        assertThat(retainedFrom).isBetween(100 * SECOND, 197 * SECOND);
        assertThat(TestSite.formatRows(ViewReads.readRows(view, retainedFrom, 203 * SECOND)))
                .isEqualTo(
                        TestSite.formatRows(site.generateRows(0, 203 * SECOND).slice(retainedFrom, END)));
        assertThatThrownBy(() -> ViewReads.readRows(view, retainedFrom - 1, END))
                .isInstanceOf(AustralisException.class);
        assertThat(cluster.getEntry().predecessors()).isNotEmpty();
        site.finishAndVerify();
    }

    @Test
    void trimsOnlyBelowTheRetentionAndTheConsumerFloor() {
        IngestCluster retaining = new IngestCluster(12, 2, 3, Map.of("retention", "10s"));
        TestSite site = retaining.startSite();
        retaining.world.runFor(60 * SECOND);
        PartitionView view = retaining.findView("r01-n01");
        assertThat(view.getRetainedFrom()).as("the initial floor keeps all").isEqualTo(BEGINNING);

        retaining.getEntry().members().forEach(node -> retaining.findView(node).setConsumerFloor(30 * SECOND));
        retaining.world.runFor(3 * SECOND);
        assertThat(view.getRetainedFrom()).isBetween(20 * SECOND, 30 * SECOND);

        retaining.getEntry().members().forEach(node -> retaining.findView(node).setConsumerFloor(END));
        retaining.world.runFor(3 * SECOND);
        assertThat(view.getRetainedFrom()).isBetween(45 * SECOND, 58 * SECOND);
        assertThat(TrimLimitEntry.findLimit(retaining.catalog.getSnapshot(), TABLE))
                .isBetween(45 * SECOND, 58 * SECOND);

        retaining.getMember(0).powerOff();
        retaining.world.runFor(5 * SECOND);
        site.finish();
        retaining.awaitConvergence(site.getBoundary());
        assertThat(TestSite.formatRows(ViewReads.readRows(retaining.findView("r01-n03"), 65 * SECOND, END)))
                .isEqualTo(TestSite.formatRows(site.generateRows(65 * SECOND, site.getBoundary())));
    }

    @Test
    void waitingSourceWithOnlyBacklogMakesTheRemoteMemberTakeOver() {
        TestSite site = cluster.startSite();
        SimulatedNetwork.Split split = cluster.network.isolate(site.endpoint.name());
        world.runFor(SECOND);
        site.stop();
        destroyHomeNodes();
        world.runFor(5 * SECOND);

        cluster.network.heal(split);

        site.finishAndVerify();
    }

    @Test
    void copiesADamagedChunkAgain() {
        TestSite site = cluster.startSite();
        world.runFor(20 * SECOND);
        SimulatedProcess backup = cluster.getMember(1);
        String path = backup.getDisk().listFiles().stream()
                .filter(name -> name.contains("/log/"))
                .toList()
                .get(1);
        Storage.File file = backup.getEnvironment().storage().open(path);
        byte[] content = new byte[(int) file.size()];
        file.read(0, content, 0, content.length);
        content[1000] ^= 1;
        file.truncate(0);
        file.append(content, 0, content.length);

        assertThatThrownBy(() -> ViewReads.readRows(cluster.findView(backup.getName()), BEGINNING, END))
                .hasMessageContaining("corrupt record");
        world.runFor(3 * SECOND);

        site.finishAndVerify();
        assertThat(backup.getDisk().listFiles()).contains(path, path + ".damaged");
    }

    private void destroyHomeNodes() {
        for (String node : List.of("r01-n01", "r01-n02", "r01-n03")) {
            world.getProcess(node).powerOff();
            world.getProcess(node).eraseDisk();
        }
    }

    private void verifyRows(Batch expected, long boundary) {
        cluster.awaitConvergence(boundary);
        for (String member : cluster.getEntry().members()) {
            assertThat(TestSite.formatRows(ViewReads.readRows(cluster.findView(member), BEGINNING, END)))
                    .isEqualTo(TestSite.formatRows(expected));
        }
    }
}
