package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.END;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.function.UnaryOperator;
import org.australis.core.batch.Batch;
import org.australis.core.io.Storage;
import org.australis.core.storage.RestoreMarkers;
import org.australis.ingest.log.EarlyChunks;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.store.SegmentRows;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores copies whose chunks store no terms. One chunk after a failover may have the entries that the new term has replaced. */
class RestoredEarlyLogTest {
    /** How one entry of the replaced chunk differs. Neither contradicts the checkpoint or overlaps another chunk. */
    enum Difference {
        SHORTER_SPAN,
        OTHER_ROWS;

        EncodedEntry editEntry(EncodedEntry entry) {
            LogEntry.Segment segment = (LogEntry.Segment) entry.entry();
            long time = segment.from();
            Batch rows = TestSite.buildRows(time, 0, 0, 7);
            return SegmentRows.encode(
                            LogEntry.Segment.describe(
                                    segment.streams(), time, this == SHORTER_SPAN ? time + 1 : segment.to(), rows),
                            rows)
                    .encoded();
        }
    }

    private final IngestCluster cluster = new IngestCluster(11);
    private final SimulatedWorld world = cluster.world;
    private final TestSite site = cluster.startSite();
    private List<SimulatedProcess> members = List.of();

    @BeforeEach
    void commitRowsAfterAFailover() {
        cluster.getMember(0).restart();
        world.runFor(40 * SECOND);
        site.finishAndVerify();
        world.runFor(5 * SECOND);
        members = cluster.getEntry().members().stream().map(world::getProcess).toList();
    }

    @ParameterizedTest
    @EnumSource
    void runningMembersRepairAReplacedChunk(Difference difference) {
        restoreCopy(members.getLast(), difference::editEntry);
        members.getLast().restart();

        assertEveryMemberHasAllRows();
    }

    @ParameterizedTest
    @EnumSource
    void restoredMemberRepairsTheReplacedChunksOfTheOthers(Difference difference) {
        members.forEach(SimulatedProcess::crash);
        members.forEach(member ->
                restoreCopy(member, member.equals(members.getLast()) ? entry -> entry : difference::editEntry));
        members.forEach(SimulatedProcess::restart);

        assertEveryMemberHasAllRows();
    }

    @Test
    void soundCopiesNeedNoOperator() {
        restoreAllCopies(entry -> entry);
        members.forEach(SimulatedProcess::restart);

        assertEveryMemberHasAllRows();
        assertThat(members)
                .allMatch(member -> member.getDisk().listFiles().stream().noneMatch(path -> path.endsWith(".damaged")));
    }

    @Test
    void spanThatEveryCopyLacksIsAnError() {
        assertNoCopyServesTheChunk(Difference.SHORTER_SPAN);
    }

    /** A cluster that has committed those other rows has the same files. */
    @Test
    @ExpectedToFail(value = "U7", withExceptions = AssertionError.class)
    void otherRowsThatEveryCopyHasAreAnError() {
        assertNoCopyServesTheChunk(Difference.OTHER_ROWS);
    }

    /** An error would be right too. */
    @Test
    @ExpectedToFail(value = "U7", withExceptions = AssertionError.class)
    void replacedChunkWithMoreRowsDoesNotWin() {
        members.forEach(SimulatedProcess::crash);
        members.subList(1, 3).forEach(member -> restoreCopy(member, entry -> entry));
        restoreCopy(members.getFirst(), entry -> {
            LogEntry.Segment segment = (LogEntry.Segment) entry.entry();
            Batch rows = Batch.concatenate(List.of(
                    site.generateRows(segment.from(), segment.to()), TestSite.buildRows(segment.from(), 0, 0, 7)));
            return SegmentRows.encode(
                            LogEntry.Segment.describe(segment.streams(), segment.from(), segment.to(), rows), rows)
                    .encoded();
        });
        members.forEach(SimulatedProcess::restart);
        world.runFor(30 * SECOND);

        members.stream()
                .map(SimulatedProcess::getName)
                .filter(node -> cluster.findView(node).getRetainedFrom() == BEGINNING)
                .forEach(this::assertAllRows);
    }

    private void assertNoCopyServesTheChunk(Difference difference) {
        restoreAllCopies(difference::editEntry);
        members.forEach(SimulatedProcess::restart);
        world.runFor(20 * SECOND);

        for (SimulatedProcess member : members) {
            assertThatThrownBy(() -> ViewReads.readRows(cluster.findView(member.getName()), BEGINNING, END))
                    .hasMessageContaining("lacks rows");
        }
    }

    @Test
    void forcedRecoveryEndsTheWaitForALostMember() {
        restoreAllCopies(entry -> entry);
        members.subList(0, 2).forEach(SimulatedProcess::restart);
        world.runFor(20 * SECOND);
        assertThat(cluster.findView(members.getFirst().getName())).isNull();

        cluster.await(cluster.getAdministration().forceRecovery(IngestCluster.TABLE, IngestCluster.HOME));

        world.runUntil(() -> !cluster.listPrimaries().isEmpty(), 20 * SECOND);
        assertAllRows(cluster.listPrimaries().getFirst());
    }

    private void assertEveryMemberHasAllRows() {
        world.runFor(30 * SECOND);
        assertThat(cluster.listPrimaries()).hasSize(1);
        cluster.getEntry().members().forEach(this::assertAllRows);
    }

    private void assertAllRows(String node) {
        assertThat(TestSite.formatRows(ViewReads.readRows(cluster.findView(node), BEGINNING, END)))
                .isEqualTo(TestSite.formatRows(site.generateRows(0, site.getBoundary())));
    }

    private void restoreAllCopies(UnaryOperator<EncodedEntry> entryEditor) {
        members.forEach(SimulatedProcess::crash);
        members.forEach(member -> restoreCopy(member, entryEditor));
    }

    /** Applies {@code entryEditor} to one entry of the last chunk but one. */
    private void restoreCopy(SimulatedProcess member, UnaryOperator<EncodedEntry> entryEditor) {
        SimulatedProcess host = world.addProcess("backup-of-" + member.getName(), IngestCluster.HOME);
        host.restoreDisk(member.getDisk().copy());
        Storage storage = host.start().storage();
        List<String> paths = host.getDisk().listFiles().stream()
                .filter(path -> path.contains("/log/"))
                .toList();
        for (String path : paths) {
            boolean isReplaced = path.equals(paths.get(paths.size() - 2));
            EarlyChunks.rewriteChunk(
                    storage, path, (offset, entry) -> isReplaced && offset == 5 ? entryEditor.apply(entry) : entry);
        }
        Storage.File marker = storage.open(RestoreMarkers.DIRECTORY + "/1");
        marker.sync(marker::close);
        world.runFor(SECOND / 10);
        member.restoreDisk(host.getDisk().copy());
    }
}
