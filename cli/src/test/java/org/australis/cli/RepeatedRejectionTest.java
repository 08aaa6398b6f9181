package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.cli.SpooledRowsTest.startFollowing;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A restart rejects the rows that its predecessor has left out of a sent span, although the catalog has changed. */
@Timeout(90)
class RepeatedRejectionTest extends SingleNodeFixture {
    @Test
    void aRowThatPrecededTheCreationOfItsStreamIsRejectedAgain() throws Exception {
        createTable("grown", 1, 3);
        Path file = writeFile("1,1,10", "2,2,20");
        Object[] command = {"ingest", "grown", file, "--follow", "--all-streams", "--on-error=skip"};
        try (CommandProcess agent = startCommand(command)) {
            agent.waitForOutput("skipped");
            executeSql("CREATE STREAM '2' INTO grown WITH (site = '12', start = 'earliest')");
            appendText(file, formatTime(5) + ",2,50\n");
            readRecordUntil("grown", 4);
        }

        appendText(file, formatTime(8) + ",1,80\n");
        try (CommandProcess _ = startCommand(command)) {
            assertThat(readRecordUntil("grown", 7)).isEqualTo("1,11,10 2,12,50");
        }
    }

    @Test
    void aLateRowDoesNotRejectAnEqualLineOfAnotherStream() throws Exception {
        createTable("twins", 1, 2);
        String firstLines = "ts,n\n" + formatTime(1) + ",10\n";
        String secondRow = formatTime(2) + ",20\n";
        Path file = Files.writeString(
                Files.createDirectory(directory.resolve("first")).resolve("live.csv"), firstLines);
        Path otherFile =
                Files.writeString(directory.resolve("live.csv"), firstLines + secondRow + formatTime(9) + ",90\n");
        try (CommandProcess agent =
                startCommand("ingest", "twins", file, "--follow", "--stream=1", "--max-lag=100ms", "--on-error=skip")) {
            agent.waitForOutput("boundary (?!beginning|2027-01-01)\\d");
            appendText(file, secondRow);
            agent.waitForOutput("the row is late");

            try (CommandProcess _ =
                    startCommand("ingest", "twins", otherFile, "--follow", "--stream=2", "--on-error=skip")) {
                assertThat(readRecordUntil("twins", 8)).isEqualTo("1,11,10 2,12,10 2,12,20");
            }
        }
    }

    @Test
    void aRowOfAnUnknownStreamIsAcceptedOnceTheStreamExistsIfItsSpanIsOpen() {
        createTable("completed", 1, 3);
        String input = formatRows("1,1,10", "2,2,20");
        runWithInput(input, "ingest", "completed", "--on-error=skip").assertSuccess();
        executeSql("CREATE STREAM '2' INTO completed WITH (site = '12', start = 'earliest')");

        runWithInput(input, "ingest", "completed", "--all-streams", "--close").assertSuccess();

        assertThat(readRecord("completed")).isEqualTo("1,11,10 2,12,20");
    }

    @Test
    void aLateRowIsRejectedAgainAfterAChangeOfTheClockSkew() throws Exception {
        createTable("late", 1);
        Path file = writeFile("1,1,10");
        try (CommandProcess agent =
                startFollowing("late", file, "--max-lag=100ms", "--max-disorder=1s", "--on-error=skip")) {
            appendText(file, formatTime(0.5) + ",1,5\n" + getTimeAfter(3) + ",1,20\n");
            agent.waitForOutput("acknowledged 2|line 4");
        }
        executeSql("ALTER TABLE late SET (max_clock_skew = '7m')");

        try (CommandProcess agent =
                startFollowing("late", file, "--max-lag=100ms", "--max-disorder=1s", "--on-error=skip")) {
            assertThat(agent.waitForOutput("error|rows read").group()).isEqualTo("rows read");
        }
        assertThat(SpooledRowsTest.closeAndReadRecord("late"))
                .startsWith("1,11,10")
                .doesNotContain(",5");
    }

    @Test
    void aRaisedClockSkewAdmitsOnlyTheRowsWhoseSpanIsOpen() {
        createTable("ahead", 1);
        executeSql("ALTER TABLE ahead SET (max_clock_skew = '1m')");
        String input = formatRows("1,1,10") + getTimeAfter(3600) + ",1,20\n" + getTimeAfter(7200) + ",1,30\n";
        runWithInput(input, "ingest", "ahead", "--on-error=skip").assertSuccess();
        executeSql("ALTER TABLE ahead SET (max_clock_skew = 'unlimited')");
        runWithInput("", "ingest", "ahead", "--until", getTimeAfter(5400)).assertSuccess();

        runWithInput(input, "ingest", "ahead", "--on-error=skip").assertFailure("Committed spans cannot change");
        runWithInput(input, "ingest", "ahead", "--on-error=skip", "--resume", "--close")
                .assertFailure("all other input is sent, but the record may lack skipped rows");

        assertThat(readRecord("ahead")).isEqualTo("1,11,10 1,11,30");
    }

    @Test
    void aSiteInARowOfAStreamWithoutOneMakesOnlyThatRowBad() {
        executeSql("""
                CREATE TABLE siteless (ts TIMESTAMP(6), id INT, n INT) WITH (site_column = 'id'); CREATE STREAM 's' INTO siteless;
                CREATE QUERY siteless_rows WITH (replicas = 1) AS SELECT n FROM siteless""");

        runWithInput(formatRows("1,,10", "2,5,20"), "ingest", "siteless", "--on-error=skip", "--close")
                .assertSuccess();

        assertThat(readRecord("siteless")).isEqualTo("10");
    }

    @Test
    void aRaisedClockSkewDoesNotAdmitARowThatSentRowsFollow() {
        createTable("passed", 1);
        String input = formatRows("1,1,10") + getTimeAfter(3600) + ",1,20\n" + formatTime(3) + ",1,30\n";
        runWithInput(input, "ingest", "passed", "--on-error=skip").assertSuccess();
        executeSql("ALTER TABLE passed SET (max_clock_skew = 'unlimited')");

        runWithInput(input, "ingest", "passed", "--on-error=skip", "--close")
                .assertFailure("Committed spans cannot change");
        assertThat(SpooledRowsTest.closeAndReadRecord("passed")).isEqualTo("1,11,10 1,11,30");
    }

    @Test
    void repeatedInputAddsOnlyItsNewBadRowsToTheRejectsFile() throws Exception {
        createTable("logged", 1);
        Path rejects = directory.resolve("logged.rejects");
        Object[] command = {"ingest", "logged", "--on-error=skip", "--rejects", rejects};
        runWithInput(formatRows("1,1,10", "2,1,x"), command).assertSuccess();
        appendText(rejects, "{\"file\":");
        runWithInput(formatRows("1,1,10", "2,1,x", "2,1,x"), command).assertSuccess();
        assertThat(Files.readAllLines(rejects))
                .satisfiesExactly(
                        line -> assertThat(line).contains("\"line\":3"),
                        line -> assertThat(line).isEqualTo("{\"file\":"),
                        line -> assertThat(line).contains("\"line\":4"));
    }

    private static Instant getTimeAfter(int seconds) {
        return Instant.now().plusSeconds(seconds).truncatedTo(ChronoUnit.MILLIS);
    }

    private static void executeSql(String sql) {
        runCommand("sql", "-e", sql).assertSuccess();
    }
}
