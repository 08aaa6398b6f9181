package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.client.AustralisClient;
import org.australis.client.StreamWriter;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.Json;
import org.australis.protocol.admin.AdminMethods;
import org.australis.runtime.ClusterDirectory;
import org.australis.server.NodeServer;
import org.australis.testkit.LoopbackPorts;
import org.jline.terminal.impl.DumbTerminal;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The commands init, sql, subscribe and status, against a node in this JVM. */
@Timeout(120)
class ClientCommandsTest {
    @TempDir
    static Path path;

    private static NodeServer node;

    @BeforeAll
    @Timeout(120)
    static void startNodeAndIngest() throws IOException {
        String firstPort = String.valueOf(LoopbackPorts.findFreePorts(2).getFirst());
        assertThat(runCommand("init", "--nodes-per-region", "1", "--first-port", firstPort)
                        .output())
                .contains("--name r01-n01");
        ClusterDirectory directory = new ClusterDirectory(path);
        node = NodeServer.start(directory, "r01-n01");
        Path script = Files.writeString(path.resolve("script.sql"), """
                CREATE TABLE t (ts TIMESTAMP(6) NOT NULL, name VARCHAR, snr DOUBLE) WITH (time_column = 'ts');
                CREATE STREAM 's' INTO t WITH (region = 'r01');
                CREATE QUERY q WITH (replicas = 1) AS SELECT name, snr FROM t;
                """);
        assertThat(runCommand("sql", "-f", script.toString()).errors()).isEmpty();
        try (AustralisClient client = AustralisClient.connect(directory, "r01")) {
            StreamWriter writer = client.openSource("t").openStream("s");
            writer.appendRow("2027-01-01 00:00:01", "a,\"b\"", 1.5);
            writer.appendRow("2027-01-01 00:00:02", "", null);
            writer.appendRow("2027-01-01 00:00:03", "=1+1", -2);
            writer.closeStream().join();
        }
    }

    @AfterAll
    static void stopNode() {
        node.close();
    }

    @Test
    void subscribePrintsTheStableRecordAsCsv() {
        CommandResult result = runCommand("subscribe", "q", "--stable-only", "--format", "csv");
        assertThat(result.exitCode()).isZero();
        assertThat(result.output()).isEqualTo("name,snr\n\"a,\"\"b\"\"\",1.5\n\"\",\n'=1+1,-2.0\n");
    }

    @Test
    void subscribePrintsOnlyTheRequestedSpan() throws IOException {
        CommandResult result = runCommand(
                "subscribe", "q", "--stable-only", "--from", "2027-01-01T00:00:02Z", "--until", "2027-01-01T00:00:03Z");
        JsonNode events = Json.MAPPER.readTree(result.output().lines().collect(Collectors.joining(",", "[", "]")));
        assertThat(events.findValuesAsText("time")).containsExactly("2027-01-01T00:00:02Z");
        assertThat(events.findValuesAsText("to")).last().isEqualTo("2027-01-01T00:00:03Z");
    }

    @Test
    void execGetsEachAlertOnceOnStandardInputAcrossRuns() throws IOException {
        Path log = path.resolve("triggers.jsonl");
        String command = "cat >> '" + log + "'";

        runCommand("subscribe", "q", "--from=beginning", "--exec", command, "--until", "2027-01-01T00:00:02Z")
                .assertSuccess();
        CommandResult resumed = runCommand("subscribe", "q", "--exec", command, "--format", "csv")
                .assertSuccess();
        CommandResult repeated = runCommand("subscribe", "q", "--exec", command).assertSuccess();

        JsonNode alerts = Json.MAPPER.readTree(Files.readAllLines(log).toString());
        assertThat(alerts.findValuesAsText("name")).containsExactlyInAnyOrder("a,\"b\"", "", "=1+1");
        assertThat(resumed.output().lines().map(line -> line.substring(0, line.indexOf(','))))
                .containsExactly("_event", "new", "confirmed", "new", "confirmed");
        assertThat(repeated.output()).isEmpty();
    }

    @Test
    void aFailedCommandIsReportedAndNotRetried() {
        runCommand("subscribe", "q", "--from=beginning", "--exec", "exit 7")
                .assertFailure("exited with 7", "failed for 3 of the alerts");
        runCommand("subscribe", "q", "--exec", "exit 7").assertSuccess();
    }

    @Test
    void csvMarksTentativeRowsAndUndos() throws IOException {
        Schema schema = Schema.of(new Field("n", DataType.INT));
        BatchBuilder rows = new BatchBuilder(schema, 1);
        rows.getColumn(0).appendInt(5);
        rows.endRow(0);
        StringWriter output = new StringWriter();
        var query = new AdminMethods.QueryDescription(1, "q", schema, List.of(0), 0, 1, false, 0, List.of());
        CsvEventPrinter printer = new CsvEventPrinter(output, () -> query, false);
        printer.printEvent(new QueryEvent.Tentative(Timestamps.BEGINNING, Timestamps.SECOND, rows.build(), List.of()));
        printer.printEvent(new QueryEvent.Undo(Timestamps.BEGINNING, Timestamps.SECOND));

        assertThat(output.toString().replaceAll("[0-9a-f]{16}", "ID")).isEqualTo("""
                _event,_from,_to,_id,_time,n
                tentative,,1970-01-01T00:00:01Z,ID,1970-01-01T00:00:00Z,5
                undo,,1970-01-01T00:00:01Z,,,
                """);
    }

    @Test
    void statusPrintsTablesOrJson() throws IOException {
        assertThat(runCommand("status").output())
                .containsPattern("r01-n01 +r01 +ready")
                .containsPattern("t +r01 +s +closed");
        assertThat(runCommand("status", "q").output()).containsPattern("STAGE +PARTITION +NODE.*\n0 +0 +r01-n01");
        JsonNode status = Json.MAPPER.readTree(runCommand("status", "--json").output());
        assertThat(status.at("/nodes/0/url").asText()).isEqualTo(node.getUrl());
    }

    @Test
    void sqlPrintsATableOrJson() throws IOException {
        assertThat(runCommand("sql", "-e", "SHOW QUERIES").output()).containsPattern("\nq +");
        JsonNode response = Json.MAPPER.readTree(
                runCommand("sql", "--json", "-e", "SHOW QUERIES").output());
        assertThat(response.at("/results/0/rows/0/0").asText()).isEqualTo("q");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            init                      | 1 | already exists
            sql -e DROP               | 1 | line 1
            sql -f absent.sql         | 1 | absent.sql: no such file
            sql -e x -f y             | 2 | mutually exclusive
            status absent             | 1 | absent
            status --region r09       | 1 | no region 'r09'
            subscribe q --max-age 5s  | 2 | --max-age requires --exec
            subscribe absent          | 1 | absent
            subscribe q --from monday | 2 | 'monday' is not a valid TIMESTAMP
            """)
    void reportsAnErrorWithoutAStackTrace(String command, int expectedExitCode, String expectedMessage) {
        CommandResult result = runCommand(command.split(" "));
        assertThat(result.exitCode()).isEqualTo(expectedExitCode);
        assertThat(result.output()).isEmpty();
        assertThat(result.errors()).contains(expectedMessage).doesNotContain("Exception", "\tat ");
    }

    private static CommandResult runCommand(String... arguments) {
        return CommandResult.runCommand(Stream.concat(Stream.of(arguments), Stream.of("--cluster", path))
                .toArray());
    }

    @Test
    void sqlPrintsASelectInEachFormat() throws IOException {
        String select = "SELECT name, snr FROM t ORDER BY snr LIMIT 2";
        CommandResult csv = runCommand("sql", "--format", "csv", "-e", select);
        assertThat(csv.output()).isEqualTo("name,snr\n\"\",\n'=1+1,-2.0\n");
        assertThat(csv.errors()).isEqualTo("2 rows; table t was complete\n");
        assertThat(runCommand("sql", "--format", "jsonl", "-e", select).output())
                .isEqualTo("{\"name\":\"\",\"snr\":null}\n{\"name\":\"=1+1\",\"snr\":-2.0}\n");
        assertThat(runCommand("sql", "-e", "SELECT '\u001b[2J' AS text, NULL AS n")
                        .output()
                        .lines())
                .containsExactly("text     n", "\\x1b[2J  NULL", "1 row");
        assertThat(Json.MAPPER
                        .readTree(runCommand("sql", "--json", "-e", "SHOW TABLES; " + select)
                                .output())
                        .at("/results/1/rows"))
                .hasSize(2);
    }

    @Test
    void shellCompletesNamesAndContinuesAfterAnError() throws IOException {
        StringWriter output = new StringWriter();
        ByteArrayOutputStream screen = new ByteArrayOutputStream();
        byte[] keys = "SELECT absent;\nSELECT ';\n' AS a, MAX(sn\t) AS b\nFROM t;\nquit\nSELECT 1;\n"
                .getBytes(StandardCharsets.UTF_8);
        try (AustralisClient client = AustralisClient.connect(new ClusterDirectory(path), "r01");
                DumbTerminal terminal = new DumbTerminal(
                        "test", "xterm", new ByteArrayInputStream(keys), screen, StandardCharsets.UTF_8)) {
            new SqlShell(
                            client,
                            new ResultPrinter(ResultPrinter.Format.JSONL, new PrintWriter(output), terminal.writer()),
                            terminal)
                    .runStatements(path.resolve("history"));
        }
        assertThat(output.toString()).isEqualTo("{\"a\":\";\\n\",\"b\":1.5}\n");
        assertThat(screen.toString(StandardCharsets.UTF_8))
                .contains("error: line 1, column 8: column 'absent' does not exist");
        assertThat(path.resolve("history")).content().contains("SELECT absent;");
    }
}
