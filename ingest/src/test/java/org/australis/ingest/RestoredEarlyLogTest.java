package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.END;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores copies whose chunks store no terms. One chunk after a failover may have the entries that the new term has replaced. */
class RestoredEarlyLogTest {
    /** How one entry of the replaced chunk differs. Neither contradicts the checkpoint or overlaps another chunk. */
    enum Difference {
        SHORTER_SPAN,
        OTHER_ROWS,
        MORE_ROWS;

        EncodedEntry editEntry(EncodedEntry entry) {
            LogEntry.Segment segment = (LogEntry.Segment) entry.entry();
            long time = segment.from();
            return encodeSegment(
                    segment, time, this == SHORTER_SPAN ? time + 1 : segment.to(), this == MORE_ROWS ? 5 : 1);
        }
    }

    private static final int EDITED_OFFSET = 5;

    private final IngestCluster cluster = new IngestCluster(11);
    private final SimulatedWorld world = cluster.world;
    private final TestSite site = cluster.startSite();
    private List<SimulatedProcess> members = List.of();

    /** The start of the segment that {@link #restoreCopy} has edited. */
    private long editedTime;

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

    @Test
    void restoredMemberRepairsTheReplacedChunksOfTheOthers() {
        restoreOneSoundCopy(Difference.SHORTER_SPAN);
        members.forEach(SimulatedProcess::restart);

        assertEveryMemberHasAllRows();
    }

    @ParameterizedTest
    @CsvSource({"OTHER_ROWS, 0", "OTHER_ROWS, 2", "MORE_ROWS, 0", "MORE_ROWS, 2"})
    void onlyTheEntryOnWhichRestoredMembersDisagreeIsAnError(Difference difference, int lateMemberIndex) {
        restoreOneSoundCopy(difference);
        SimulatedProcess lateMember = members.get(lateMemberIndex);
        members.stream().filter(member -> !member.equals(lateMember)).forEach(SimulatedProcess::restart);
        world.runFor(30 * SECOND);
        lateMember.restart();
        world.runFor(30 * SECOND);
        members.forEach(member -> assertLacksRows(member.getName()));

        forceRecovery();

        cluster.getEntry().members().forEach(this::assertLacksOnlyTheEditedSegment);
    }

    /** The replaced entries end the first chunk later, so each copy has one chunk that includes the spans of the other's. */
    @Test
    void chunkWithMoreSpansDoesNotWinIfAnotherHasFewer() {
        members.forEach(SimulatedProcess::crash);
        members.subList(1, 3).forEach(member -> restoreCopy(member, entry -> entry));
        long chunkStartTime = editedTime - EDITED_OFFSET * TestSite.TICK;
        rewriteCopy(members.getFirst(), (_, entry) -> {
            if (entry.entry() instanceof LogEntry.Segment segment && segment.to() == chunkStartTime) {
                return encodeSegment(segment, segment.from(), chunkStartTime + 1, 1);
            }
            return entry.entry() instanceof LogEntry.Segment segment && segment.from() == chunkStartTime
                    ? encodeSegment(segment, chunkStartTime + 1, segment.to(), 1)
                    : entry;
        });
        members.forEach(SimulatedProcess::restart);
        world.runFor(30 * SECOND);

        forceRecovery();

        for (String node : cluster.getEntry().members()) {
            assertThat(cluster.findMember(node)
                            .getStore()
                            .getView()
                            .hasAllRows(chunkStartTime - TestSite.TICK, chunkStartTime))
                    .isFalse();
            assertRows(node, chunkStartTime + TestSite.TICK, site.getBoundary());
        }
    }

    /** The replaced chunk begins earlier than the committed one. Their predecessors would show that, but only one side has its own. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void chunkWithMoreSpansDoesNotWinIfAHolderLacksItsPredecessor(boolean isReplacedCopyTrimmed) {
        members.forEach(SimulatedProcess::crash);
        members.subList(1, 3).forEach(member -> restoreCopy(member, entry -> entry));
        long chunkStartTime = editedTime - EDITED_OFFSET * TestSite.TICK;
        rewriteCopy(members.getFirst(), (_, entry) -> {
            if (entry.entry() instanceof LogEntry.Segment segment && segment.to() == chunkStartTime) {
                return encodeSegment(segment, segment.from(), chunkStartTime - 1, 1);
            }
            return entry.entry() instanceof LogEntry.Segment segment && segment.from() == chunkStartTime
                    ? encodeSegment(segment, chunkStartTime - 1, segment.to(), 1)
                    : entry;
        });
        (isReplacedCopyTrimmed ? members.subList(0, 1) : members.subList(1, 3)).forEach(this::keepLastTwoChunks);
        members.forEach(SimulatedProcess::restart);
        world.runFor(30 * SECOND);

        members.forEach(member -> assertLacksRows(member.getName(), chunkStartTime, chunkStartTime + TestSite.TICK));
        forceRecovery();
        cluster.getEntry()
                .members()
                .forEach(node -> assertRows(node, chunkStartTime + TestSite.TICK, site.getBoundary()));
    }

    /** The member that returns afterwards has the replaced entry, and no other holder has one to compare it with. */
    @Test
    void forcedRecoveryComparesTheMembersThatAnswer() {
        restoreOneSoundCopy(Difference.OTHER_ROWS);
        members.subList(1, 3).forEach(SimulatedProcess::restart);
        world.runFor(20 * SECOND);

        forceRecovery();
        members.getFirst().restart();
        world.runFor(60 * SECOND);

        cluster.getEntry().members().forEach(this::assertLacksOnlyTheEditedSegment);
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

        members.forEach(member -> assertLacksRows(member.getName()));
    }

    private void assertLacksRows(String node) {
        assertLacksRows(node, BEGINNING, END);
    }

    private void assertLacksRows(String node, long from, long to) {
        assertThatThrownBy(() -> ViewReads.readRows(cluster.findView(node), from, to))
                .hasMessageContaining("lacks rows");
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

    private void assertLacksOnlyTheEditedSegment(String node) {
        assertLacksRows(node);
        // Only the committed version of the segment has a row at its last instant.
        assertLacksRows(node, editedTime + TestSite.TICK - 1, editedTime + TestSite.TICK);
        assertRows(node, 0, editedTime);
        assertRows(node, editedTime + TestSite.TICK, site.getBoundary());
    }

    private void assertRows(String node, long from, long to) {
        assertThat(TestSite.formatRows(ViewReads.readRows(cluster.findView(node), from, to)))
                .isEqualTo(TestSite.formatRows(site.generateRows(from, to)));
    }

    private void forceRecovery() {
        cluster.await(cluster.getAdministration().forceRecovery(IngestCluster.TABLE, IngestCluster.HOME));
        world.runFor(60 * SECOND);
        assertThat(cluster.listPrimaries()).hasSize(1);
    }

    /** Returns a segment of the streams of {@code template} with {@code rowCount} rows at {@code from}. */
    private static EncodedEntry encodeSegment(LogEntry.Segment template, long from, long to, int rowCount) {
        Batch rows = Batch.concatenate(Collections.nCopies(rowCount, TestSite.buildRows(from, 0, 0, 7)));
        return SegmentRows.encode(LogEntry.Segment.describe(template.streams(), from, to, rows), rows)
                .encoded();
    }

    /** Only the last member has the committed entries. */
    private void restoreOneSoundCopy(Difference difference) {
        members.forEach(SimulatedProcess::crash);
        members.forEach(member ->
                restoreCopy(member, member.equals(members.getLast()) ? entry -> entry : difference::editEntry));
    }

    private void restoreAllCopies(UnaryOperator<EncodedEntry> entryEditor) {
        members.forEach(SimulatedProcess::crash);
        members.forEach(member -> restoreCopy(member, entryEditor));
    }

    /** Applies {@code entryEditor} to one entry of the last chunk but one. */
    private void restoreCopy(SimulatedProcess member, UnaryOperator<EncodedEntry> entryEditor) {
        rewriteCopy(member, (isEdited, entry) -> {
            if (!isEdited) {
                return entry;
            }
            editedTime = ((LogEntry.Segment) entry.entry()).from();
            return entryEditor.apply(entry);
        });
    }

    /** {@code entryEditor} takes whether an entry is at {@link #EDITED_OFFSET} of the last chunk but one, and that entry. */
    private void rewriteCopy(SimulatedProcess member, BiFunction<Boolean, EncodedEntry, EncodedEntry> entryEditor) {
        editChunkFiles(member, "backup-of-", (storage, paths) -> {
            for (String path : paths) {
                boolean isReplaced = path.equals(paths.get(paths.size() - 2));
                EarlyChunks.rewriteChunk(
                        storage,
                        path,
                        (offset, entry) -> entryEditor.apply(isReplaced && offset == EDITED_OFFSET, entry));
            }
            Storage.File marker = storage.open(RestoreMarkers.DIRECTORY + "/1");
            marker.sync(marker::close);
        });
    }

    private void keepLastTwoChunks(SimulatedProcess member) {
        editChunkFiles(
                member,
                "trimmed-",
                (storage, paths) -> paths.subList(0, paths.size() - 2).forEach(storage::delete));
    }

    /** {@code editor} takes the storage of a copy of the member's disk, and the paths of its chunks. The copy then replaces that disk. */
    private void editChunkFiles(SimulatedProcess member, String hostPrefix, BiConsumer<Storage, List<String>> editor) {
        SimulatedProcess host = world.addProcess(hostPrefix + member.getName(), IngestCluster.HOME);
        host.restoreDisk(member.getDisk().copy());
        editor.accept(
                host.start().storage(),
                host.getDisk().listFiles().stream()
                        .filter(path -> path.contains("/log/"))
                        .toList());
        world.runFor(SECOND / 10);
        member.restoreDisk(host.getDisk().copy());
    }
}
