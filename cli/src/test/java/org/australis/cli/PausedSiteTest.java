package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.australis.core.wire.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The site agent while its site is paused. Stream 2 stays active, so the pause of stream 1 follows its boundary. */
@Timeout(120)
class PausedSiteTest extends SingleNodeFixture {
    @Test
    void anAgentThatStartsOrRunsDuringAPauseKeepsTheAbandonedRowsAndRejoins() throws Exception {
        createTable("rejoined", 1, 2);
        runCommand("ingest", "rejoined", writeFile("1,1,10"), "--until", formatTime(2))
                .assertSuccess();
        pauseUntil("rejoined", 4);
        Path file = writeFile("1,1,10", "2,1,20", "3,1,30", "3,1,30", "4,1,40");
        appendText(file, "#end " + formatTime(5) + "\n");
        try (CommandProcess ingest =
                startCommand("ingest", "rejoined", file, "--follow", "--marker=#end", "--resume")) {
            ingest.waitForOutput("3 rows of abandoned spans.*stream '1' is paused, waiting for RESUME");
            runCommand("sql", "-e", "ALTER SITE '11' INTO rejoined RESUME").assertSuccess();
            ingest.waitForOutput("acknowledged 1;");

            pauseUntil("rejoined", 7);
            appendText(file, formatTime(6) + ",1,60\n" + formatTime(8) + ",1,80\n#end " + formatTime(9) + "\n");
            ingest.waitForOutput("sent 3.*waiting for RESUME");
            runCommand("sql", "-e", "ALTER SITE '11' INTO rejoined RESUME").assertSuccess();
            ingest.waitForOutput("acknowledged 2;.*4 rows of abandoned spans");
        }
        runCommand("ingest", "rejoined", writeFile(), "--all-streams", "--close")
                .assertSuccess();
        assertThat(readRecord("rejoined")).isEqualTo("1,11,10 1,11,40 1,11,80");
        assertThat(readAbandonedNumbers("rejoined")).containsExactly(20, 30, 30, 60);
        assertThat(readAbandonedSpans("rejoined").findValuesAsText("from"))
                .containsExactly(formatTime(2), formatTime(5));
    }

    @Test
    void inputThatIsRepeatedAfterResumeKeepsEachAbandonedRowOnce() throws Exception {
        createTable("repeated", 1, 2);
        runCommand("ingest", "repeated", writeFile("1,1,10"), "--until", formatTime(2))
                .assertSuccess();
        pauseUntil("repeated", 4);
        runCommand("sql", "-e", "ALTER SITE '11' INTO repeated RESUME").assertSuccess();
        Path file = writeFile("1,1,10", "2,1,20", "3,1,30", "5,1,50");
        assertThat(runCommand("ingest", "repeated", file, "--resume")
                        .assertSuccess()
                        .errors())
                .contains("acknowledged 1 rows", "skipped 1 rows", "2 rows of abandoned spans");
        assertThat(runCommand("ingest", "repeated", file, "--all-streams", "--close")
                        .assertSuccess()
                        .errors())
                .contains("acknowledged 2 rows", "2 rows of abandoned spans");
        assertThat(readRecord("repeated")).isEqualTo("1,11,10 1,11,50");
        assertThat(readAbandonedNumbers("repeated")).containsExactly(20, 30);
        assertThat(readAbandonedSpans("repeated").findValuesAsText("to")).containsExactly(formatTime(4));
    }

    @Test
    void theActiveStreamsOfAnAgentContinueWhileAnotherIsPaused() throws Exception {
        createTable("mixed", 1, 2);
        runCommand("sql", "-e", "ALTER SITE '11' INTO mixed PAUSE").assertSuccess();
        runCommand("ingest", "mixed", writeFile("1,1,10", "2,2,20", "3,1,30")).assertSuccess();
        assertThat(readRecordUntil("mixed", 3)).isEqualTo("2,12,20");
        assertThat(readAbandonedNumbers("mixed")).containsExactlyInAnyOrder(10, 30);
    }

    private static void pauseUntil(String table, int second) throws IOException {
        runCommand("sql", "-e", "ALTER SITE '11' INTO " + table + " PAUSE").assertSuccess();
        runCommand("ingest", table, writeFile(), "--stream=2", "--until", formatTime(second))
                .assertSuccess();
        readRecordUntil(table, second);
    }

    private static List<Integer> readAbandonedNumbers(String table) throws IOException {
        Path path = directory.resolve("spool").resolve(table + ".abandoned.jsonl");
        return Json.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(Files.readString(path)).readAll().stream()
                .map(row -> row.get("n").asInt())
                .toList();
    }

    private static JsonNode readAbandonedSpans(String table) throws IOException {
        String status =
                runCommand("status", table + "_rows", "--json").assertSuccess().output();
        return Json.MAPPER.readTree(status).at("/streams/0/abandoned_spans");
    }
}
