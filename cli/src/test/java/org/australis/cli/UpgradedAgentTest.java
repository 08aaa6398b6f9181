package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class UpgradedAgentTest extends SingleNodeFixture {
    /** An earlier release left the same spool for a quoted empty field as this one does for an unquoted one, apart from its state file and cursor. */
    @Test
    void aRepetitionReplacesTheHeldRowsOfAnEarlierRelease() throws Exception {
        runCommand("sql", "-e", """
                CREATE TABLE t (ts TIMESTAMP(6), id INT, n VARCHAR); CREATE STREAM 's' INTO t;
                CREATE QUERY t_rows WITH (replicas = 1) AS SELECT id, n IS NULL AS is_null FROM t""").assertSuccess();
        SpooledRowsTest.startFollowing("t", writeFile("1,1,", "3,3,")).close();
        convertToLegacySpools("t");
        String input = formatRows("1,1,\"\"", "3,3,\"\"", "5,5,\"\"");

        runWithInput(input, "ingest", "t").assertFailure("--resume");
        runWithInput(input, "ingest", "t", "--resume", "--close")
                .assertFailure("all other input is sent, but the record may lack skipped rows");
        assertThat(readRecord("t")).isEqualTo("1,true 3,false 5,false");
    }

    @Test
    void emptyInputDoesNotEndTheBlockOfAnEarlierRelease() throws Exception {
        createTable("blocks", 1);
        Path file = writeFile("1,1,10", "4,1,40");
        appendText(file, "#end " + formatTime(2) + "\n");
        SpooledRowsTest.startFollowing("blocks", file, "--marker=#end").close();
        convertToLegacySpools("blocks");

        runWithInput("", "ingest", "blocks").assertSuccess();

        assertThat(SpooledRowsTest.closeAndReadRecord("blocks", "3,1,30")).isEqualTo("1,11,10 1,11,30 1,11,40");
    }

    @Test
    void aRowThatTheClockOfAnEarlierReleaseHasRejectedIsSkippedWithResume() throws Exception {
        createTable("late", 1);
        SpooledRowsTest.startFollowing("late", writeFile("1,1,10", "3,1,30")).close();
        convertToLegacySpools("late");
        Path file = writeFile("1,1,10", "0.5,1,5", "3,1,30", "6,1,60");
        try (CommandProcess agent = startCommand("ingest", "late", file, "--follow", "--resume")) {
            assertThat(agent.waitForOutput("error|acknowledged 1;").group()).isEqualTo("acknowledged 1;");
            assertThat(readRecordUntil("late", 5)).isEqualTo("1,11,10 1,11,30");
        }
    }

    private static void convertToLegacySpools(String table) throws IOException {
        try (DirectoryStream<Path> spools = Files.newDirectoryStream(directory.resolve("spool/" + table))) {
            for (Path spool : spools) {
                Files.delete(spool.resolve("input.v2.json"));
            }
        }
    }
}
