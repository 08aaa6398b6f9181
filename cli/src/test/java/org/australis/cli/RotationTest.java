package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.cli.SpooledRowsTest.closeAndReadRecord;
import static org.australis.cli.SpooledRowsTest.startFollowing;

import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A followed file is rotated within a block, or while no agent reads it. */
@Timeout(90)
class RotationTest extends SingleNodeFixture {
    @Test
    void aSuccessorWithAnEarlierFirstRowIsNoCorrection() throws Exception {
        createTable("shuffled", 1);
        Path file = writeFile("4,1,40");
        appendText(file, "#end " + formatTime(2) + "\n");
        try (CommandProcess agent = startFollowing("shuffled", file, "--marker=#end")) {
            Files.move(file, directory.resolve("shuffled.1"));
            Files.writeString(file, formatRows("3,1,30") + "#end " + formatTime(5) + "\n");
            assertThat(agent.waitForExit()).isOne();
        }
        try (CommandProcess _ = startFollowing("shuffled", file, "--marker=#end")) {
            assertThat(readRecordUntil("shuffled", 5)).isEqualTo("1,11,30 1,11,40");
        }
        assertThat(closeAndReadRecord("shuffled", "3,1,30")).isEqualTo("1,11,30 1,11,40");
    }

    @Test
    void aRestartReadsTheRenamedFileFirst() throws Exception {
        Path file = createUnreadRow("renamed");
        Files.move(file, directory.resolve("renamed.1"));
        assertSuccessorFollowsOldRows("renamed", file);
    }

    @Test
    @ExpectedToFail(value = "N427", withExceptions = AssertionError.class)
    void aFileThatNoAgentHasSeenIsReadAfterItHasLeftTheDirectory() throws Exception {
        Path file = createUnreadRow("moved");
        Files.move(file, Path.of(file + ".1"));
        Files.writeString(file, formatRows("6,1,60"));
        Files.move(file, Files.createDirectory(directory.resolve("archive")).resolve("moved.1"));
        Files.writeString(file, formatRows("9,1,90"));
        try (CommandProcess _ = startFollowing("moved", file)) {
            assertThat(readRecordUntil("moved", 8)).isEqualTo("1,11,10 1,11,30 1,11,50 1,11,60");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"copied", "compressed"})
    void aRestartReadsTheCopyOfATruncatedFile(String table) throws Exception {
        Path file = createUnreadRow(table);
        boolean isCompressed = table.equals("compressed");
        try (OutputStream copy = Files.newOutputStream(Path.of(file + (isCompressed ? ".1.gz" : ".1")));
                OutputStream output = isCompressed ? new GZIPOutputStream(copy) : copy) {
            Files.copy(file, output);
        }
        assertSuccessorFollowsOldRows(table, file);
    }

    @Test
    void aMissingFileFailsEachRestartUntilItIsReturned() throws Exception {
        Path file = createUnreadRow("returned");
        Path movedFile = Files.move(
                file, Files.createDirectory(directory.resolve("returned")).resolve("old"));
        Files.writeString(file, formatRows("4.5,1,45", "9,1,90"));
        assertRestartFails("returned", file);
        assertRestartFails("returned", file);
        Files.copy(movedFile, Path.of(file + ".1"));
        assertSuccessorFollowsOldRows("returned", file);
    }

    @Test
    void resumeContinuesWithoutATruncatedFile() throws Exception {
        createTable("truncated", 1);
        Path file = writeFile("1,1,10", "3,1,30");
        try (CommandProcess agent = startFollowing("truncated", file)) {
            Files.writeString(file, formatRows("5,1,50", "9,1,90"));
            assertThat(agent.waitForExit()).isOne();
        }
        assertRestartFails("truncated", file);
        try (CommandProcess _ = startFollowing("truncated", file, "--resume")) {
            assertThat(readRecordUntil("truncated", 8)).isEqualTo("1,11,10 1,11,30 1,11,50");
        }
        appendText(file, formatTime(12) + ",1,120\n");
        try (CommandProcess _ = startFollowing("truncated", file)) {
            assertThat(readRecordUntil("truncated", 10)).isEqualTo("1,11,10 1,11,30 1,11,50 1,11,90");
        }
    }

    @Test
    void resumeWithoutADeletedFileReadsItsRotatedSuccessor() throws Exception {
        Path file = createUnreadRow("succeeded");
        Files.writeString(Path.of(file + ".1"), formatRows("6,1,60"));
        Files.move(writeFile("7,1,70", "9,1,90"), file, StandardCopyOption.REPLACE_EXISTING);

        try (CommandProcess _ = startFollowing("succeeded", file, "--resume")) {
            assertThat(readRecordUntil("succeeded", 8)).isEqualTo("1,11,10 1,11,30 1,11,60 1,11,70");
        }
    }

    @Test
    void aFileBetweenTwoRotationsIsRead() throws Exception {
        Path file = createUnreadRow("twice");
        Files.setLastModifiedTime(Files.move(file, Path.of(file + ".2")), FileTime.fromMillis(1000));
        Files.writeString(Path.of(file + ".1"), formatRows("6,1,60"));
        Files.writeString(file, formatRows("7,1,70", "9,1,90"));
        try (CommandProcess _ = startFollowing("twice", file)) {
            assertThat(readRecordUntil("twice", 8)).isEqualTo("1,11,10 1,11,30 1,11,50 1,11,60 1,11,70");
        }
    }

    @Test
    void aFileThatIsRotatedAfterABadRowIsReadFirst() throws Exception {
        createTable("failed", 1);
        Path file = writeFile("1,1,10", "3,1,x");
        runCommand("ingest", "failed", file, "--follow").assertFailure("line 3");
        appendText(Files.move(file, Path.of(file + ".1")), formatTime(5) + ",1,50\n");
        Files.writeString(file, formatRows("7,1,70", "9,1,90"));
        try (CommandProcess _ = startFollowing("failed", file, "--on-error=skip")) {
            assertThat(readRecordUntil("failed", 8)).isEqualTo("1,11,10 1,11,50 1,11,70");
        }
    }

    @Test
    void aFileThatIsRewrittenWhileItsAgentWaitsFailsTheCommand() throws Exception {
        createTable("rewritten", 1);
        Path file = writeFile("4,1,40");
        try (CommandProcess owner = startFollowing("rewritten", writeFile("1,1,10", "3,1,30"));
                CommandProcess agent = startCommand("ingest", "rewritten", file, "--follow")) {
            agent.waitForOutput("waiting until it ends");
            Files.writeString(file, formatRows("5,1,50"));
            owner.sendSignal("KILL");
            assertThat(agent.waitForOutput("truncated or replaced|rows read 1").group())
                    .isEqualTo("truncated or replaced");
        }
    }

    @Test
    void aRotationWithoutASpoolSendsTheHeldRows() throws Exception {
        createTable("unspooled", 1);
        Path file = writeFile("1,1,10", "3,1,30");
        try (CommandProcess agent = startFollowing("unspooled", file, "--no-spool")) {
            Files.move(file, directory.resolve("unspooled.1"));
            Files.writeString(file, formatRows("5,1,50"));
            assertThat(agent.waitForExit()).isOne();
        }
        assertThat(closeAndReadRecord("unspooled", "5,1,50")).isEqualTo("1,11,10 1,11,30 1,11,50");
    }

    @Test
    void theBackupOfACorrectedFileIsNotRead() throws Exception {
        createTable("edited", 1);
        Path file = writeFile("1,1,11", "3,1,x");
        runCommand("ingest", "edited", file, "--follow").assertFailure("line 3");
        Files.move(file, directory.resolve("edited.backup"));
        Files.writeString(file, formatRows("1,1,10", "3,1,30"));
        startFollowing("edited", file).close();
        assertThat(closeAndReadRecord("edited")).isEqualTo("1,11,10 1,11,30");
    }

    @ParameterizedTest
    @ValueSource(strings = {"reselected", "touched", "dated", "partial"})
    void aRestartReadsBothRotatedFiles(String table) throws Exception {
        Path file = createUnreadRow(table);
        Path oldFile = Files.move(file, Path.of(file + ".2"));
        Files.writeString(
                Path.of(table.equals("dated") ? file.toString().replace(".csv", "-20270102.csv") : file + ".1"),
                formatRows("6,1,60"));
        Files.writeString(file, formatRows("7,1,70", "9,1,90"));
        if (table.equals("touched")) {
            Files.setLastModifiedTime(oldFile, FileTime.fromMillis(System.currentTimeMillis() + 1));
        } else if (table.equals("partial")) {
            Files.writeString(
                    Path.of(file + ".3"), formatRows("1,1,10", "3,1,3").strip());
        }
        String[] options = table.equals("reselected") ? new String[] {"--stream=1"} : new String[0];
        try (CommandProcess _ = startFollowing(table, file, options)) {
            assertThat(readRecordUntil(table, 8)).isEqualTo("1,11,10 1,11,30 1,11,50 1,11,60 1,11,70");
        }
    }

    @Test
    void aRotatedFileWithABadFirstRowIsRead() throws Exception {
        createTable("early", 1);
        Path file = writeFile("1,1,x");
        runCommand("ingest", "early", file, "--follow").assertFailure("line 2");
        appendText(Files.move(file, Path.of(file + ".1")), formatTime(5) + ",1,50\n");
        Files.writeString(file, formatRows("7,1,70", "9,1,90"));
        try (CommandProcess _ = startFollowing("early", file, "--on-error=skip")) {
            assertThat(readRecordUntil("early", 8)).isEqualTo("1,11,50 1,11,70");
        }
    }

    @Test
    void theUnterminatedLastLineOfARotatedFileIsReported() throws Exception {
        Path file = createUnreadRow("unterminated");
        appendText(Files.move(file, Path.of(file + ".1")), formatTime(6) + ",1,6");
        Files.writeString(file, formatRows("7,1,x"));
        runCommand("ingest", "unterminated", file, "--follow").assertFailure("line 5");
    }

    @Test
    void anEmptyCurrentFileDoesNotHideARotatedSuccessor() throws Exception {
        Path file = createUnreadRow("hidden");
        Files.move(file, Path.of(file + ".2"));
        Files.writeString(Path.of(file + ".1"), formatRows("6,1,60", "9,1,90"));
        Files.createFile(file);
        try (CommandProcess _ = startFollowing("hidden", file)) {
            assertThat(readRecordUntil("hidden", 8)).isEqualTo("1,11,10 1,11,30 1,11,50 1,11,60");
        }
    }

    @Test
    void aNewCopyOfAFileFromBeforeTheFirstRunIsNotRead() throws Exception {
        createTable("archived", 1);
        Path file = writeFile("1,1,10", "3,1,30");
        Path oldFile = Files.writeString(Path.of(file + ".1"), formatRows("6,1,66"));
        startFollowing("archived", file).close();
        appendText(file, formatTime(5) + ",1,50\n");
        compressFile(oldFile, Path.of(file + ".2.gz"));
        Files.move(file, oldFile);
        assertSuccessorFollowsOldRows("archived", file);
    }

    @Test
    void aFileOlderThanAWriteAtThePathIsNotRead() throws Exception {
        createTable("unrelated", 1);
        Path file = writeFile("1,1,10", "3,1,30");
        try (CommandProcess agent = startFollowing("unrelated", file)) {
            Files.writeString(Path.of(file + ".4711"), formatRows("6,1,66"));
            appendText(file, formatTime(5) + ",1,50\n");
            readRecordUntil("unrelated", 4);
            appendText(file, formatTime(7) + ",1,70\n");
            readRecordUntil("unrelated", 6);
            Files.move(file, Path.of(file + ".1"));
            Files.writeString(file, formatRows("9,1,90"));
            assertThat(agent.waitForExit()).isOne();
        }
        try (CommandProcess agent = startFollowing("unrelated", file)) {
            assertThat(agent.waitForOutput("4711 first|rows read 1").group()).isEqualTo("rows read 1");
            assertThat(readRecordUntil("unrelated", 8)).isEqualTo("1,11,10 1,11,30 1,11,50 1,11,70");
        }
    }

    @Test
    @ExpectedToFail(value = "N651", withExceptions = AssertionError.class)
    void anUnrelatedFileWithANumericSuffixIsNotReadAfterARestart() throws Exception {
        Path file = createUnreadRow("suffixed");
        Files.writeString(Path.of(file + ".4711"), formatRows("6,1,66"));
        appendText(file, formatTime(7) + ",1,70\n");
        Files.move(file, Path.of(file + ".1"));
        Files.writeString(file, formatRows("9,1,90"));
        try (CommandProcess _ = startFollowing("suffixed", file)) {
            assertThat(readRecordUntil("suffixed", 8)).isEqualTo("1,11,10 1,11,30 1,11,50 1,11,70");
        }
    }

    @Test
    void aSuccessorThatIsCompressedBeforeItsFirstRowIsReadIsFound() throws Exception {
        createTable("unopened", 1);
        Path file = writeFile("1,1,10", "3,1,30");
        try (CommandProcess agent = startFollowing("unopened", file)) {
            Files.move(file, Path.of(file + ".2"));
            Files.writeString(file, formatRows("5,1,50"));
            assertThat(agent.waitForExit()).isOne();
        }
        compressFile(file, Path.of(file + ".1.gz"));
        assertSuccessorFollowsOldRows("unopened", file);
    }

    @Test
    @ExpectedToFail(value = "N427", withExceptions = AssertionError.class)
    void aFileThatNoAgentHasSeenIsReadUnderAnUnrecognizedName() throws Exception {
        Path file = createUnreadRow("infixed");
        Files.move(file, Path.of(file.toString().replace(".csv", ".2.csv")));
        Files.writeString(Path.of(file.toString().replace(".csv", ".1.csv")), formatRows("6,1,60"));
        Files.writeString(file, formatRows("9,1,90"));
        try (CommandProcess _ = startFollowing("infixed", file)) {
            assertThat(readRecordUntil("infixed", 8)).isEqualTo("1,11,10 1,11,30 1,11,50 1,11,60");
        }
    }

    @Test
    void aSuccessorInAnUnsupportedFormatIsNotTakenForTheOpenFile() throws Exception {
        createTable("converted", 1);
        Path file = writeFile("1,1,10", "3,1,30");
        try (CommandProcess agent = startFollowing("converted", file)) {
            Files.setLastModifiedTime(
                    Files.writeString(Path.of(file + ".2.xz"), "first"), Files.getLastModifiedTime(file));
            Files.delete(file);
            Files.writeString(Path.of(file + ".1.xz"), "second");
            Files.writeString(file, formatRows("7,1,70", "9,1,90"));
            assertThat(agent.waitForExit()).isOne();
        }
        assertRestartFails("converted", file);
    }

    @Test
    @ExpectedToFail(value = "N427", withExceptions = AssertionError.class)
    void aFileThatNoAgentHasSeenIsReadInOrderAfterAnEdit() throws Exception {
        Path file = createUnreadRow("reordered");
        Files.move(file, Path.of(file + ".3"));
        Path editedFile = Files.writeString(Path.of(file + ".2"), formatRows("6,1,60"));
        Files.writeString(Path.of(file + ".1"), formatRows("7,1,70"));
        Files.writeString(file, formatRows("9,1,90"));
        Files.setLastModifiedTime(editedFile, FileTime.fromMillis(System.currentTimeMillis() + 1));
        try (CommandProcess agent = startFollowing("reordered", file)) {
            assertThat(agent.waitForOutput("\\.([12]) first").group(1)).isEqualTo("2");
        }
    }

    @Test
    void aFollowedFileMayBeginWithALogLineAndOnlyNullObjects() throws Exception {
        createTable("continued", 1);
        Path file = Files.writeString(directory.resolve("continued.jsonl"), """
                [WARN] interference
                {"ts": "2027-01-01T00:00:01Z", "id": 1, "candidate": null}
                """);
        try (CommandProcess agent =
                startCommand("ingest", "continued", file, "--follow", "--on-error=skip", "--set=n=candidate.n")) {
            agent.waitForOutput("rows read 1");
            appendText(file, """
                    {"ts": "2027-01-01T00:00:03Z", "id": 1, "candidate": {"n": 30}}
                    {"ts": "2027-01-01T00:00:09Z", "id": 1, "candidate": null}
                    """);
            assertThat(readRecordUntil("continued", 8)).isEqualTo("1,11, 1,11,30");
        }
    }

    /** Like {@code gzip -c source > target; rm source}, which does not preserve the modification time. */
    private static void compressFile(Path source, Path target) throws Exception {
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(target))) {
            Files.copy(source, output);
        }
        Files.delete(source);
    }

    private static void assertRestartFails(String table, Path file) throws Exception {
        try (CommandProcess agent = startCommand("ingest", table, file, "--follow")) {
            assertThat(agent.waitForOutput("may have unread rows|rows read 2").group())
                    .isEqualTo("may have unread rows");
            assertThat(agent.waitForExit()).isOne();
        }
    }

    private static Path createUnreadRow(String table) throws Exception {
        createTable(table, 1);
        Path file = writeFile("1,1,10", "3,1,30");
        startFollowing(table, file).close();
        appendText(file, formatTime(5) + ",1,50\n");
        return file;
    }

    private static void assertSuccessorFollowsOldRows(String table, Path file) throws Exception {
        Files.writeString(file, formatRows("4.5,1,45", "9,1,90"));
        try (CommandProcess _ = startFollowing(table, file)) {
            assertThat(readRecordUntil(table, 8)).isEqualTo("1,11,10 1,11,30 1,11,45 1,11,50");
        }
    }
}
