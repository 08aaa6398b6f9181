package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.runtime.Directories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Input that is not known to continue its predecessor declares no span complete. */
@Timeout(90)
class GapTest extends SingleNodeFixture {
    @Test
    void aUnixSocketIsPrivateAndItsDowntimeIsAHoleUpToTheSecondMarker() throws Exception {
        createTable("socket", 1);
        Path path = directory.resolve("agent.socket");
        Object[] command = {"ingest", "socket", "--listen=unix:" + path, "--marker=#end"};
        try (CommandProcess agent = startCommand(command)) {
            agent.waitForOutput("listening on");
            assertThat(Files.getPosixFilePermissions(path)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
            runCommand(command).assertFailure("cannot listen");
            sendText(path, formatRows("1,1,10", "3,1,30") + "#end " + formatTime(2) + "\n");
            readRecordUntil("socket", 2);
        }
        try (CommandProcess agent = startCommand(command)) {
            agent.waitForOutput("listening on");
            sendText(
                    path,
                    formatRows("2,1,20") + "#end " + formatTime(3) + "\n#end " + formatTime(4) + "\n"
                            + formatRows("5,1,50") + "#end " + formatTime(6) + "\n");
            assertThat(waitForHole("socket")).isEqualTo(createSpan(2, 4));
            fillHole("socket", createSpan(2, 4), writeFile("2.5,1,25"));
            assertThat(readRecordUntil("socket", 6)).isEqualTo("1,11,10 1,11,20 1,11,25 1,11,30 1,11,50");
        }
    }

    @Test
    void aUnixSocketDoesNotReplaceAnotherFile() throws IOException {
        Path file = writeFile("1,1,10");
        runCommand("ingest", "absent", "--listen=unix:" + file).assertFailure("cannot listen");
        assertThat(file).hasContent(formatRows("1,1,10"));
    }

    /** Its first line is the rest of "41,...", as a pipe outside Linux can deliver it after a kill. */
    @Test
    void theFirstRowsOfANewPipeAreNotSent() throws Exception {
        createTable("piped", 1);
        runWithInput("10," + formatTime(1) + "\n", "ingest", "piped", "--columns=n,ts")
                .assertSuccess();
        runWithInput(
                        "1," + formatTime(4) + "\n60," + formatTime(6) + "\n",
                        "ingest",
                        "piped",
                        "--columns=n,ts",
                        "--resume",
                        "--close")
                .assertFailure("the cluster lacks", "1 rows of holes");
        assertThat(findGapFile("piped")).content().hasLineCount(1);
        Span hole = waitForHole("piped");
        runCommand("ingest", "piped", writeFile("1,1,10", "4,1,41"), "--until", Timestamps.format(hole.to()))
                .assertSuccess();
        assertThat(readRecord("piped")).isEqualTo("1,11,10 1,11,41 1,11,60");
    }

    @Test
    void aFirstRowExactlyAtTheBoundaryProvesNothing() {
        createTable("tied", 1);
        runWithInput(formatRows("1,1,10") + "#end " + formatTime(2) + "\n", "ingest", "tied", "--marker=#end")
                .assertSuccess();
        runWithInput(formatRows("2,1,20") + "#end " + formatTime(6) + "\n", "ingest", "tied", "--marker=#end")
                .assertFailure("lacks " + createSpan(2, 6));
    }

    @Test
    void theFirstMarkerWithoutATimeDoesNotEndAGap() {
        createTable("untimed", 1);
        runWithInput(formatRows("1,1,10") + "END\n", "ingest", "untimed", "--marker=END")
                .assertSuccess();
        runWithInput(
                        formatRows("3,1,30", "5,1,50", "7,1,70").replace("0\n", "0\nEND\n"),
                        "ingest",
                        "untimed",
                        "--marker=END",
                        "--on-gap=abandon",
                        "--close")
                .assertSuccess();
        assertThat(readRecord("untimed")).isEqualTo("1,11,10 1,11,70");
    }

    @Test
    void filesDeclareAGapEmptyAndSaySoUnlessAPolicyIsGiven() throws Exception {
        createTable("files", 1);
        runCommand("ingest", "files", writeFile("1,1,10"), "--until", formatTime(2))
                .assertSuccess();
        assertThat(runCommand("ingest", "files", writeFile("3,1,30"), "--until", formatTime(4))
                        .assertSuccess()
                        .errors())
                .contains("declaring that " + createSpan(2, 3));
        runCommand("ingest", "files", writeFile("5,1,50"), "--on-gap=abandon", "--until", formatTime(6))
                .assertSuccess();
        runCommand("ingest", "files", writeFile("7,1,70"), "--on-gap=hold").assertSuccess();
        assertThat(listStatuses("files").getFirst().abandonedSpans()).containsExactly(createSpan(4, 5));
        assertThat(waitForHole("files")).isEqualTo(createSpan(6, 7));
    }

    @Test
    void aDamagedCursorStopsTheAgent() throws Exception {
        createTable("damaged", 1);
        Path file = writeFile("1,1,x");
        runCommand("ingest", "damaged", file, "--follow").assertFailure("line 2");
        try (DirectoryStream<Path> cursors =
                Files.newDirectoryStream(directory.resolve("boundaries"), "damaged.*.cursor-*")) {
            Path cursor = Files.writeString(cursors.iterator().next(), "{");
            runCommand("ingest", "damaged", file, "--follow").assertFailure(cursor + " is damaged");
        }
    }

    /** A regular file in place of a directory makes a write fail, for root too. */
    @Test
    void nothingIsSentWhileTheBoundariesCannotBeStored() throws Exception {
        createTable("unstored", 1);
        runCommand("ingest", "unstored", writeFile("1,1,10"), "--until", formatTime(2))
                .assertSuccess();
        try (DirectoryStream<Path> paths =
                Files.newDirectoryStream(directory.resolve("boundaries"), "unstored.*.stream-*")) {
            Path path = paths.iterator().next();
            Directories.deleteRecursively(path);
            Files.createFile(path);
            runCommand("ingest", "unstored", writeFile("3,1,30")).assertFailure(path.toString());
        }
        assertThat(listStatuses("unstored").getFirst().liveFrontier())
                .isEqualTo(createSpan(1, 2).to());
    }

    static Span createSpan(int fromSecond, int toSecond) {
        return new Span(
                Timestamps.fromInstant(Instant.parse(formatTime(fromSecond))),
                Timestamps.fromInstant(Instant.parse(formatTime(toSecond))));
    }

    static Span waitForHole(String table) throws InterruptedException {
        while (listStatuses(table).getFirst().listHoles().isEmpty()) {
            Thread.sleep(50);
        }
        return listStatuses(table).getFirst().listHoles().getFirst();
    }

    /** Ingests the rows that the agent has kept of a gap, and {@code missedFile}. */
    static void fillHole(String table, Span hole, Path missedFile) throws IOException {
        runCommand(
                        "ingest",
                        table,
                        findGapFile(table),
                        missedFile,
                        "--resume",
                        "--from",
                        Timestamps.format(hole.from()),
                        "--until",
                        Timestamps.format(hole.to()))
                .assertSuccess();
    }

    private static Path findGapFile(String table) throws IOException {
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(directory.resolve("spool"), table + ".gap.*.jsonl")) {
            return files.iterator().next();
        }
    }

    static void sendText(Path path, String text) throws IOException {
        try (SocketChannel channel = SocketChannel.open(UnixDomainSocketAddress.of(path))) {
            channel.write(StandardCharsets.UTF_8.encode(text));
        }
    }
}
