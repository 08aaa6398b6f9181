package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The producer keeps its pipe open while an agent fails and the next one continues. */
@Timeout(90)
class FailedPipeTest extends SingleNodeFixture {
    @Test
    void theBacklogIsKeptWhileASpoolIsAbsent() throws Exception {
        Path spool = directory.resolve("volume");
        String[] options = {"--columns=ts,id,n", "--spool=" + spool};
        try (FileChannel producer = openPipe("unmounted")) {
            writeText(producer, formatTime(1) + ",1,10\n" + formatTime(3) + ",2,30\n");
            try (CommandProcess _ = startAgent("unmounted", options)) {
                readRecordUntil("unmounted", 2);
            }
            writeText(producer, formatTime(5) + ",1,50\n");
            Path detachedSpool = Files.move(spool, directory.resolve("detached"));
            assertAgentFails("unmounted", "--columns=ts,id,n");
            Files.move(detachedSpool, spool);
            writeText(producer, formatTime(9) + ",1,90\n" + formatTime(9) + ",2,91\n");

            try (CommandProcess _ = startAgent("unmounted", options)) {
                assertThat(readRecordUntil("unmounted", 8)).isEqualTo("1,11,10 2,12,30 1,11,50");
            }
        }
    }

    @Test
    void theAbsentSpoolOfAFurtherStreamStopsTheAgentWithoutALoss() throws Exception {
        Path spool = directory.resolve("later-volume");
        try (FileChannel producer = openPipe("later")) {
            writeText(producer, formatTime(1) + ",1,10\n" + formatTime(3) + ",1,30\n");
            try (CommandProcess agent = startAgent("later", "--columns=ts,id,n")) {
                SpooledRowsTest.startFollowing("later", writeFile("1,2,11", "3,2,31"), "--spool=" + spool)
                        .close();
                Path detachedSpool = Files.move(spool, directory.resolve("later-detached"));
                writeText(producer, formatTime(5) + ",2,51\n" + formatTime(9) + ",1,90\n");
                assertThat(agent.waitForExit()).isOne();
                Files.move(detachedSpool, spool);
            }
            writeText(producer, formatTime(9) + ",1,91\n" + formatTime(9) + ",2,92\n");
            try (CommandProcess _ = startAgent("later", "--columns=ts,id,n")) {

                assertThat(readRecordUntil("later", 8)).isEqualTo("1,11,10 2,12,11 1,11,30 2,12,31 2,12,51");
            }
        }
    }

    @Test
    void aBacklogWithoutAHeaderIsRejectedAndDoesNotFailTheNextRun() throws Exception {
        Path rejects = directory.resolve("headerless.jsonl");
        String[] options = {"--all-streams", "--marker=#end", "--rejects=" + rejects};
        try (FileChannel producer = openPipe("headerless")) {
            writeText(producer, formatTime(1) + ",1,10\n#end " + formatTime(2) + "\n" + formatTime(3) + ",1,30\n");
            assertAgentFails("headerless", options);
            assertThat(Files.readString(rejects)).contains(",1,10", ",1,30");
            writeText(producer, formatRows("5,1,50") + "#end " + formatTime(9) + "\n");

            try (CommandProcess _ = startAgent("headerless", options)) {
                assertThat(readRecordUntil("headerless", 8)).isEqualTo("1,11,50");
            }
        }
    }

    @Test
    void theBacklogMayBeginWithALogLineAndANullObject() throws Exception {
        try (FileChannel producer = openPipe("continued")) {
            writeText(producer, """
                    [WARN] interference
                    #end 2027-01-01T00:00:01Z
                    {"ts": "2027-01-01T00:00:01Z", "id": 1, "candidate": null}
                    {"ts": "2027-01-01T00:00:03Z", "id": 1, "candidate": {"n": 30}}
                    #end 2027-01-01T00:00:09Z
                    """);

            try (CommandProcess agent = startAgent(
                    "continued", "--all-streams", "--marker=#end", "--on-error=skip", "--set=n=candidate.n")) {
                agent.waitForOutput("skipped .*line 1: expected one JSON object");
                agent.waitForOutput("rows read 2");
                assertThat(readRecordUntil("continued", 8)).isEqualTo("1,11, 1,11,30");
            }
        }
    }

    @Test
    void theValidLinesAfterAnUnclosedQuoteAreKeptWithoutARejectsFile() throws Exception {
        String[] options = {"--all-streams", "--marker=#end", "--columns=ts,id,n"};
        try (FileChannel producer = openPipe("buffered")) {
            writeText(
                    producer,
                    formatTime(0) + ",1,5\n\"note\n" + formatTime(1) + ",1,10\n#end " + formatTime(2) + "\n"
                            + formatTime(3) + ",1,30\n");
            assertAgentFails("buffered", options);
            assertThat(directory.resolve("spool/buffered.bad-rows.jsonl"))
                    .content()
                    .hasLineCount(1)
                    .contains("note");
            writeText(producer, formatTime(5) + ",1,50\n#end " + formatTime(9) + "\n");

            try (CommandProcess _ = startAgent("buffered", options)) {
                assertThat(readRecordUntil("buffered", 8)).isEqualTo("1,11,5 1,11,10 1,11,30 1,11,50");
            }
        }
    }

    private static FileChannel openPipe(String table) throws Exception {
        createTable(table, 1, 2);
        Path pipe = directory.resolve(table + ".pipe");
        new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor();
        return FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE);
    }

    private static void writeText(FileChannel producer, String text) throws IOException {
        producer.write(StandardCharsets.UTF_8.encode(text));
    }

    private static CommandProcess startAgent(String table, String... options) throws IOException {
        return startCommand(Stream.concat(
                        Stream.of(
                                "ingest",
                                table,
                                directory.resolve(table + ".pipe").toString(),
                                "--follow",
                                "--from=boundary"),
                        Arrays.stream(options))
                .toArray());
    }

    private static void assertAgentFails(String table, String... options) throws Exception {
        try (CommandProcess agent = startAgent(table, options)) {
            assertThat(agent.waitForExit()).isOne();
        }
    }
}
