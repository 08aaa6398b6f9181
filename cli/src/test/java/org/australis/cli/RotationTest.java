package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.cli.SpooledRowsTest.closeAndReadRecord;
import static org.australis.cli.SpooledRowsTest.startFollowing;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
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
        assertOldRowsAreRead("renamed", directory);
    }

    @Test
    @ExpectedToFail(value = "N427", withExceptions = AssertionError.class)
    void aRestartReadsAFileThatWasMovedToAnotherDirectory() throws Exception {
        assertOldRowsAreRead("moved", Files.createDirectory(directory.resolve("archive")));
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

    private static void assertOldRowsAreRead(String table, Path rotationDirectory) throws Exception {
        createTable(table, 1);
        Path file = writeFile("1,1,10", "3,1,30");
        startFollowing(table, file).close();
        appendText(file, formatTime(5) + ",1,50\n");
        Files.move(file, rotationDirectory.resolve(table + ".1"));
        Files.writeString(file, formatRows("4.5,1,45", "9,1,90"));
        try (CommandProcess _ = startFollowing(table, file)) {
            assertThat(readRecordUntil(table, 8)).isEqualTo("1,11,10 1,11,30 1,11,45 1,11,50");
        }
    }
}
