package org.australis.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.client.AustralisClient;
import org.australis.protocol.admin.ClusterStatus.StreamStatus;
import org.australis.runtime.ClusterDirectory;
import org.australis.server.NodeServer;
import org.australis.testkit.LoopbackPorts;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Runs commands against a node in this JVM. Each test has its own table. */
abstract class SingleNodeFixture {
    @TempDir
    static Path directory;

    static NodeServer node;

    @BeforeAll
    static void startNode() throws IOException {
        runCommand(
                        "init",
                        "--nodes-per-region",
                        1,
                        "--first-port",
                        LoopbackPorts.findFreePorts(2).getFirst())
                .assertSuccess();
        node = NodeServer.start(new ClusterDirectory(directory), "r01-n01");
    }

    @AfterAll
    static void stopNode() {
        node.close();
    }

    /** Starts a command in a JVM of its own. */
    static CommandProcess startCommand(Object... arguments) throws IOException {
        return new CommandProcess(directory, Main.class, appendClusterOption(arguments));
    }

    /** Waits until the record is stable up to {@code second}, and returns it. */
    static String readRecordUntil(String table, int second) {
        CommandResult result = runCommand(
                "subscribe", table + "_rows", "--stable-only", "--format=csv", "--until", formatTime(second));
        return result.assertSuccess().output().lines().skip(1).collect(Collectors.joining(" "));
    }

    static String formatTime(double second) {
        return Instant.parse("2027-01-01T00:00:00Z")
                .plusMillis(Math.round(second * 1000))
                .toString();
    }

    /** Stream N has site 10 + N. */
    static void createTable(String name, int... streams) {
        String sql = "CREATE TABLE " + name + " (ts TIMESTAMP(6), id INT NOT NULL, site INT NOT NULL, n INT)"
                + " WITH (stream_column = 'id', site_column = 'site');"
                + Arrays.stream(streams)
                        .mapToObj(
                                id -> "CREATE STREAM '" + id + "' INTO " + name + " WITH (site = '" + (10 + id) + "');")
                        .collect(Collectors.joining())
                + "CREATE QUERY " + name + "_rows WITH (replicas = 1) AS SELECT id, site, n FROM " + name;
        runCommand("sql", "-e", sql).assertSuccess();
    }

    static String readRecord(String table) {
        CommandResult result = runCommand("subscribe", table + "_rows", "--stable-only", "--format", "csv");
        return result.assertSuccess().output().lines().skip(1).collect(Collectors.joining(" "));
    }

    /** Each row is "second,id,n". */
    static String formatRows(String... rows) {
        return Arrays.stream(rows)
                .map(row -> "2027-01-01 00:00:0" + row + "\n")
                .collect(Collectors.joining("", "ts,id,n\n", ""));
    }

    static Path writeFile(String... rows) throws IOException {
        return Files.writeString(Files.createTempFile(directory, "input", ".csv"), formatRows(rows));
    }

    /** Returns the status of each stream of a table. */
    static List<StreamStatus> listStatuses(String table) {
        try (AustralisClient client = AustralisClient.connect(new ClusterDirectory(directory), "r01")) {
            return client.getStatus().streams().stream()
                    .filter(status -> status.table().equals(table))
                    .toList();
        }
    }

    /** Waits until an agent has {@code text} among the unparsed bytes of its spool. */
    static void waitForCapturedText(String table, String text) throws IOException, InterruptedException {
        while (!RowAudit.readText(directory.resolve("spool/" + table + ".captures"))
                .contains(text)) {
            Thread.sleep(20);
        }
    }

    static void appendText(Path file, String text) throws IOException {
        Files.writeString(file, text, StandardOpenOption.APPEND);
    }

    static String readNodeUrl() throws IOException {
        return new ObjectMapper()
                .readTree(runCommand("status", "--json").assertSuccess().output())
                .at("/nodes/0/url")
                .asText();
    }

    /** Sends comma-separated segments in JSON to the HTTP API. */
    static HttpResponse<String> postSegments(String table, String segments) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create(readNodeUrl() + "/v1/tables/" + table + "/segments"))
                .header(
                        "Authorization",
                        "Bearer "
                                + Files.readString(directory.resolve("admin.token"))
                                        .strip())
                .POST(HttpRequest.BodyPublishers.ofString("{\"segments\": [" + segments + "]}"))
                .build();
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(request, HttpResponse.BodyHandlers.ofString());
        }
    }

    static CommandResult runWithInput(String text, Object... arguments) {
        return CommandResult.runWithInput(text, appendClusterOption(arguments));
    }

    static CommandResult runCommand(Object... arguments) {
        return CommandResult.runCommand(appendClusterOption(arguments));
    }

    private static Object[] appendClusterOption(Object... arguments) {
        return Stream.concat(Arrays.stream(arguments), Stream.of("--cluster", directory))
                .toArray();
    }
}
