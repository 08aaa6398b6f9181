package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.australis.lab.cluster.LocalCluster;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.wan.WanProfile;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts node processes on the data that each release has stored, and continues from it. src/test/released-data/generate.py
 * writes the archives and describes their content. An archive is never written again after its release.
 */
@Timeout(300)
class ReleasedDataTest {
    private static final Path ARCHIVE_DIRECTORY = Path.of("src", "test", "released-data");
    private static final Pattern ALERT_ID = Pattern.compile("\"id\":\\s*\"(\\w+)\"");

    @TempDir
    Path directory;

    static List<Path> listArchives() throws IOException {
        return listFiles(ARCHIVE_DIRECTORY).stream()
                .filter(path -> path.toString().endsWith(".zip"))
                .toList();
    }

    @ParameterizedTest
    @MethodSource("listArchives")
    void continuesFromTheDataOfARelease(Path archive) throws IOException {
        extractArchive(archive, directory);
        runOffline();
        boolean hasStoredBoundaries = Files.exists(directory.resolve("cluster/boundaries"));
        try (var _ = LocalCluster.start(directory.resolve("cluster"), new LocalClusterOptions(3, 1, WanProfile.OFF))) {
            // No query can recompute its open state from the ingest logs, so the records depend on the checkpoints.
            runCommand("sql", "-e", "CREATE QUERY q WITH (start = '2020-01-01T00:00:39Z') AS SELECT * FROM detections")
                    .assertFailure("retained");
            runCommand("sql", "-e", "CREATE QUERY all_notices WITH (start = 'earliest') AS SELECT * FROM notices")
                    .assertSuccess();
            runCommand(
                            "sql",
                            "-e",
                            "CREATE QUERY names AS SELECT name FROM significant JOIN known_sources USING (sky_cell)")
                    .assertSuccess();
            sendRemainingInput();

            // The nodes have no boot memory, so an ingest that has neither a spool nor a stored boundary leaves a hole.
            runCommand("sql", "-e", "ALTER STREAM 'broker' INTO notices ABANDON HOLES")
                    .assertSuccess();
            if (!hasStoredBoundaries) {
                runCommand("sql", "-e", "ALTER STREAM '2' INTO detections ABANDON HOLES")
                        .assertSuccess();
            }

            assertRecordsEqualOfflineResults();
            assertThat(readRecord("all_notices"))
                    .hasSameSizeAs(Files.readAllLines(directory.resolve("input/notices.csv")));
            assertThat(readRecord("names")).containsOnly("name", "PSR 1", "PSR 4", "PSR 6");
            assertEachAlertTriggersOnce();
            assertThat(runCommand("sql", "-e", "SHOW QUERIES").assertSuccess().output())
                    .doesNotContain("outdated");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"cc10a336.zip", "8c515bd9.zip", "322e186d.zip", "811f8c43.zip"})
    void continuesAFailedQueryAndALogWithARefusedStream(String archiveName) throws IOException {
        extractArchive(ARCHIVE_DIRECTORY.resolve(archiveName), directory);
        try (var _ = LocalCluster.start(directory.resolve("cluster"), new LocalClusterOptions(3, 1, WanProfile.OFF))) {
            assertThat(runCommand("sql", "-e", "SHOW QUERIES").assertSuccess().output())
                    .containsPattern("pairs.*failed");
            runCommand("sql", "-e", """
                    CREATE OR REPLACE QUERY pairs AS SELECT n, n AS partner FROM bursts WHERE n >= 5999;
                    CREATE STREAM 'r02' INTO bursts WITH (region = 'r02');
                    CREATE STREAM 'r03' INTO bursts WITH (region = 'r03')""").assertSuccess();
            for (String stream : List.of("r02", "r03")) {
                CommandResult.runWithInput(
                                "ts,n\n2020-01-01 00:01:00,70" + stream.substring(1) + "\n",
                                appendClusterOption("ingest", "bursts", "--stream", stream, "--close"))
                        .assertSuccess();
            }
            runCommand("sql", "-e", "ALTER STREAM 'first' INTO bursts CLOSE").assertSuccess();

            assertThat(readRecord("pairs"))
                    .containsExactlyElementsOf(Stream.concat(
                                    Files.readAllLines(directory.resolve("failed.csv")).stream(),
                                    Stream.of("5999,5999", "7002,7002", "7003,7003"))
                            .toList());
        }
    }

    private void runOffline() throws IOException {
        Stream<String> inputs =
                listFiles(directory.resolve("input")).stream().map(file -> "--input=" + getBaseName(file) + "=" + file);
        Stream<Object> arguments =
                Stream.of("run", "-f", directory.resolve("offline.sql"), "--output-dir", directory.resolve("offline"));
        CommandResult.runCommand(Stream.concat(arguments, inputs).toArray()).assertSuccess();
    }

    /** The first rows of stream 1 are only in the spool, which an ingest of standard input recovers. */
    private void sendRemainingInput() throws IOException {
        // With a capture, the segments can be sent before the message counts them.
        String segmentCount =
                Files.exists(directory.resolve("cluster/spool/detections.captures")) ? "\\d+" : "[1-9]\\d*";
        CommandResult result = CommandResult.runWithInput(
                Files.readString(directory.resolve("remaining/1.csv")),
                appendClusterOption("ingest", "detections", "--stream", "1", "--from=boundary", "--close"));
        assertThat(result.assertSuccess().errors())
                .containsPattern("recovered " + segmentCount + " unacknowledged segments and [1-9]\\d* unsent rows");
        runCommand("ingest", "detections", directory.resolve("remaining/2.csv"), "--close")
                .assertSuccess();
        runCommand("ingest", "notices", directory.resolve("remaining/notices.csv"), "--close")
                .assertSuccess();
    }

    private void assertRecordsEqualOfflineResults() throws IOException {
        List<Path> storedRecords = listFiles(directory.resolve("records"));
        assertThat(storedRecords).hasSameSizeAs(listFiles(directory.resolve("offline")));
        for (Path storedRecord : storedRecords) {
            String query = getBaseName(storedRecord);
            List<String> storedLines = Files.readAllLines(storedRecord);
            assertThat(readRecord(query))
                    .as(query)
                    .startsWith(storedLines.toArray(String[]::new))
                    .hasSizeGreaterThan(storedLines.size())
                    .isEqualTo(Files.readAllLines(directory.resolve("offline/" + query + ".csv")));
        }
    }

    private void assertEachAlertTriggersOnce() throws IOException {
        String storedChanges = Files.readString(directory.resolve("alerts/java.jsonl"));
        assertThat(listAlertIds(storedChanges, "new"))
                .as("some stored alerts are tentative")
                .hasSizeGreaterThan(listAlertIds(storedChanges, "confirmed").size());

        String changes = storedChanges
                + runCommand("subscribe", "bright_rows", "--state", directory.resolve("alerts/java.state"))
                        .assertSuccess()
                        .output();
        List<String> expectedIds = listAlertIds(
                runCommand("subscribe", "bright_rows", "--changes")
                        .assertSuccess()
                        .output(),
                "confirmed");
        assertThat(expectedIds).hasSize(readRecord("bright_rows").size() - 1);
        assertThat(listAlertIds(changes, "new")).containsExactlyInAnyOrderElementsOf(expectedIds);
        assertThat(listAlertIds(changes, "confirmed")).isEqualTo(expectedIds);
        assertThat(listAlertIds(changes, "withdrawn")).isEmpty();
    }

    private static List<String> listAlertIds(String changes, String type) {
        return changes.lines()
                .filter(line -> line.contains("\"type\":\"" + type + "\""))
                .map(line -> ALERT_ID.matcher(line)
                        .results()
                        .findFirst()
                        .orElseThrow()
                        .group(1))
                .toList();
    }

    /** Returns the header and the rows, when the query's output has ended. */
    private List<String> readRecord(String query) {
        return runCommand("subscribe", query, "--stable-only", "--format", "csv")
                .assertSuccess()
                .output()
                .lines()
                .toList();
    }

    private CommandResult runCommand(Object... arguments) {
        return CommandResult.runCommand(appendClusterOption(arguments));
    }

    private Object[] appendClusterOption(Object... arguments) {
        return Stream.concat(Arrays.stream(arguments), Stream.of("--cluster", directory.resolve("cluster")))
                .toArray();
    }

    static void extractArchive(Path archive, Path directory) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(archive);
                Stream<Path> entries = Files.walk(zip.getPath("/"))) {
            for (Path entry : entries.skip(1).toList()) {
                Files.copy(entry, directory.resolve(entry.toString().substring(1)));
            }
        }
    }

    static List<Path> listFiles(Path parent) throws IOException {
        try (Stream<Path> files = Files.list(parent)) {
            return files.sorted().toList();
        }
    }

    private static String getBaseName(Path csvFile) {
        return csvFile.getFileName().toString().replace(".csv", "");
    }
}
