package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.END;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.Map;
import org.australis.core.io.Storage;
import org.australis.testkit.FileLoss;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage costs only the damaged entries. Each region has one node, so a set has two members. */
class DamagedEntryTest {
    /** The last chunk has about 8 KiB, so that two damaged sectors do not overlap and intact entries follow them. */
    private static final String LARGE_LAST_CHUNK = "large-last-chunk";

    private final IngestCluster cluster = new IngestCluster(11, 3, 1, Map.of("retention", "10s"));
    private final SimulatedWorld world = cluster.world;
    private final TestSite site = cluster.startSite();
    private final List<SimulatedProcess> members = List.of(cluster.getMember(0), cluster.getMember(1));

    @BeforeEach
    void commitSeveralChunks(TestInfo test) {
        world.runFor(30 * SECOND);
        if (test.getTags().contains(LARGE_LAST_CHUNK)) {
            SimulatedProcess member = members.getFirst();
            world.runUntil(() -> member.getDisk().getFileSize(listChunks(member).getLast()) / 1024 == 8, 30 * SECOND);
        }
        site.finish();
        world.runFor(5 * SECOND);
    }

    /** The positions on the first member are in the file header, the marker, the chunk header, a length, rows, the index and the trailer. */
    @ParameterizedTest
    @ValueSource(ints = {1, 10, 35, 42, 1000, -500, -1})
    void membersRepairDifferentRecordsOfOneChunkFromEachOther(int position) {
        SimulatedDisk disk = members.get(0).getDisk();
        String path = listChunks(members.get(0)).get(1);
        disk.corruptFile(path, Math.floorMod(position, disk.getFileSize(path)));
        members.get(1).getDisk().corruptFile(listChunks(members.get(1)).get(1), 9000);
        members.forEach(SimulatedProcess::restart);
        world.runFor(60 * SECOND);

        assertThat(members)
                .allMatch(member -> cluster.findView(member.getName()).getRetainedFrom() == BEGINNING);
        site.finishAndVerify();
    }

    @Test
    void chunkFromABackupFillsTheGapsOfAllMembers() {
        SimulatedProcess restored = members.getFirst();
        String path = listChunks(restored).get(1);
        byte[] backup = new byte[(int) restored.getDisk().getFileSize(path)];
        restored.getEnvironment().storage().open(path).read(0, backup, 0, backup.length);
        for (SimulatedProcess member : members) {
            member.getDisk().corruptFile(listChunks(member).get(1), 3000);
            member.getDisk().corruptFile(listChunks(member).get(1), 9000);
            member.restart();
        }
        world.runFor(60 * SECOND);
        assertThat(members)
                .allMatch(member -> cluster.findView(member.getName()).getRetainedFrom() > BEGINNING);

        Storage.File file = restored.getEnvironment().storage().open(path);
        restored.crash();
        file.truncate(0);
        file.append(backup, 0, backup.length);
        restored.restart();
        world.runFor(30 * SECOND);

        assertThat(members)
                .allMatch(member -> cluster.findView(member.getName()).getRetainedFrom() == BEGINNING);
        site.finishAndVerify();
    }

    @Test
    void membersRepairDifferentRecordsOfTheLastChunkAfterAForcedRecovery() {
        for (int index = 0; index < 2; index++) {
            SimulatedDisk disk = members.get(index).getDisk();
            String path = listChunks(members.get(index)).getLast();
            disk.corruptFile(path, disk.getFileSize(path) * (index + 1) / 3);
        }
        restartAndForceRecovery();

        assertThat(members)
                .allMatch(member -> cluster.findView(member.getName()).getRetainedFrom() == BEGINNING);
        site.finishAndVerify();
    }

    @Test
    void rowsAfterAnEntryThatEveryMemberHasLostStayReadable() {
        for (SimulatedProcess member : members) {
            member.getDisk().corruptFile(listChunks(member).getLast(), 200);
        }
        restartAndForceRecovery();

        assertLastRowsAreReadable();
    }

    @Test
    @Tag(LARGE_LAST_CHUNK)
    void membersRepairDifferentSectorsOfTheLastChunk() {
        for (int index = 0; index < 2; index++) {
            SimulatedDisk disk = members.get(index).getDisk();
            String path = listChunks(members.get(index)).getLast();
            for (int offset = 0; offset < 512; offset++) {
                disk.corruptFile(path, disk.getFileSize(path) * (index + 1) / 3 + offset);
            }
        }
        restartAndForceRecovery();

        assertThat(cluster.findView(members.getFirst().getName()).getRetainedFrom())
                .isEqualTo(BEGINNING);
        site.finishAndVerify();
    }

    @ParameterizedTest
    @CsvSource({"0, false", "100, true", "1024, false", "1024, true"})
    @Tag(LARGE_LAST_CHUNK)
    void rowsAfterASectorThatEveryMemberHasLostStayReadable(int position, boolean isUnreadable) {
        for (SimulatedProcess member : members) {
            String path = listChunks(member).getLast();
            if (isUnreadable) {
                member.getDisk().failReads(path, position);
            } else {
                for (int offset = 0; offset < 512; offset++) {
                    member.getDisk().corruptFile(path, position + offset);
                }
            }
        }
        restartAndForceRecovery();

        assertLastRowsAreReadable();
    }

    @ParameterizedTest
    @CsvSource({"1, 1000, false", "1, 0, true", "-1, 1000, true"})
    void unreadableSectorIsRepaired(int chunkIndex, int position, boolean isRestarted) {
        SimulatedProcess member = members.get(1);
        List<String> paths = listChunks(member);
        String path = paths.get(Math.floorMod(chunkIndex, paths.size()));
        member.getDisk().failReads(path, position);
        if (isRestarted) {
            member.restart();
        }
        world.runFor(60 * SECOND);

        assertThat(member.getDisk().listFiles()).contains(path + ".damaged");
        site.finishAndVerify();
    }

    @Test
    void trimmedLogIsReplayedWithoutItsCheckpoint() {
        long retainedFrom = trimLogs();
        members.forEach(member -> corruptFiles(member, ".*/checkpoint"));
        restartAndForceRecovery();

        for (SimulatedProcess member : members) {
            assertThat(TestSite.formatRows(ViewReads.readRows(cluster.findView(member.getName()), retainedFrom, END)))
                    .isEqualTo(TestSite.formatRows(
                            site.generateRows(0, site.getBoundary()).slice(retainedFrom, END)));
        }
    }

    @Test
    void chunksThatCannotBeReplayedAreKept() {
        trimLogs();
        SimulatedProcess member = members.getFirst();
        List<String> paths = listChunks(member);
        corruptFiles(member, ".*/checkpoint.*");
        member.restart();
        world.runFor(SECOND);

        assertThat(member.getDisk().listFiles())
                .containsAll(paths.stream().map(path -> path + ".damaged").toList());
    }

    @Test
    void chunksBeforeALostOneAreCopiedToANewMember() {
        for (SimulatedProcess member : members) {
            FileLoss.TRUNCATED_TO_0_BYTES.applyTo(
                    member.getEnvironment().storage(), listChunks(member).get(1));
            member.restart();
        }
        world.runFor(10 * SECOND);
        members.get(1).crash();
        world.runUntil(() -> cluster.getEntry().epoch() == 2, 20 * SECOND);
        members.get(1).restart();
        cluster.awaitConvergence(site.getBoundary());

        assertThat(listChunks(cluster.getMember(1)).getFirst()).endsWith("/0000000000000000001.log");
    }

    private void assertLastRowsAreReadable() {
        long from = site.getBoundary() - SECOND / 5;
        PartitionView view = cluster.findView(members.getFirst().getName());
        assertThat(view.getRetainedFrom()).isGreaterThan(BEGINNING).isLessThanOrEqualTo(from);
        assertThat(view.findReadableTime(from)).isEqualTo(from);
        assertThat(TestSite.formatRows(ViewReads.readRows(view, from, END)))
                .isNotEmpty()
                .isEqualTo(TestSite.formatRows(
                        site.generateRows(0, site.getBoundary()).slice(from, END)));
    }

    /** Returns the time from which both members have all rows. */
    private long trimLogs() {
        members.forEach(member -> cluster.findView(member.getName()).setConsumerFloor(END));
        world.runFor(10 * SECOND);
        long retainedFrom = cluster.findView(members.getFirst().getName()).getRetainedFrom();
        assertThat(retainedFrom).isBetween(10 * SECOND, 25 * SECOND);
        return retainedFrom;
    }

    private void restartAndForceRecovery() {
        members.forEach(SimulatedProcess::restart);
        world.runFor(5 * SECOND);
        cluster.await(cluster.getAdministration().forceRecovery(IngestCluster.TABLE, IngestCluster.HOME));
        world.runFor(20 * SECOND);
    }

    private static void corruptFiles(SimulatedProcess member, String pathPattern) {
        SimulatedDisk disk = member.getDisk();
        disk.listFiles().stream()
                .filter(path -> path.matches(pathPattern))
                .forEach(path -> disk.corruptFile(path, disk.getFileSize(path) - 1));
    }

    private static List<String> listChunks(SimulatedProcess member) {
        return member.getDisk().listFiles().stream()
                .filter(path -> path.contains("/log/") && path.endsWith(".log"))
                .toList();
    }
}
