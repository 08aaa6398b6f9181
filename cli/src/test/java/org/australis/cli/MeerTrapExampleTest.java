package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.cli.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.australis.client.AustralisClient;
import org.australis.core.time.Timestamps;
import org.australis.core.value.TimestampParser;
import org.australis.lab.cluster.LocalCluster;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.wan.WanCommand;
import org.australis.lab.wan.WanProfile;
import org.australis.protocol.admin.ClusterStatus.StreamStatus;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs examples/meertrap. The expected values were computed independently, with DuckDB. */
@Timeout(300)
class MeerTrapExampleTest {
    private static final Path EXAMPLE = Path.of("..", "examples", "meertrap");
    private static final Path TABLES = EXAMPLE.resolve("tables.sql");
    private static final Path QUERIES = EXAMPLE.resolve("queries.sql");
    private static final Path DETECTIONS = EXAMPLE.resolve("meertrap/test_clusterer_candidates.spccl.log");
    private static final Path PULSARS = EXAMPLE.resolve("atnf/psrcat_v167.txt");
    private static final long MINUTE = 60 * Timestamps.SECOND;

    @TempDir
    static Path directory;

    @BeforeAll
    static void runExample() throws IOException {
        Path moreQueries = Files.writeString(directory.resolve("more.sql"), """
                CREATE QUERY separations AS SELECT b.ts, p.name, ANGULAR_SEPARATION(b.ra, b.decl, p.ra, p.decl) AS separation
                FROM best b JOIN pulsars p
                  ON ANGULAR_SEPARATION(b.ra, b.decl, p.ra, p.decl) <= 1.5 AND ABS(b.dm - p.dm) <= 0.05 * p.dm;
                """);
        runCommand(
                        "run",
                        "-f",
                        TABLES,
                        "-f",
                        QUERIES,
                        "-f",
                        moreQueries,
                        "--input",
                        "detections=" + DETECTIONS,
                        "--input",
                        "pulsars=" + PULSARS,
                        "--output-dir",
                        directory)
                .assertSuccess();
    }

    @Test
    void activityHasTheExpectedValues() throws IOException {
        List<List<String>> rows = readResult("activity", "window_start,hit_count,beam_count,peak_snr");
        assertThat(rows)
                .hasSize(103)
                .contains(
                        List.of("2019-09-17T15:05:00Z", "156", "145", "413.93"),
                        List.of("2019-09-17T16:21:00Z", "1894", "212", "73.21"));
        assertThat(rows.stream().mapToInt(row -> Integer.parseInt(row.get(1))).sum())
                .isEqualTo(7213);
    }

    @Test
    void burstsHaveTheExpectedValues() throws IOException {
        List<List<String>> rows = readResult("bursts", "ts,beam,dm,snr,ra,decl");
        assertThat(rows).hasSize(636);
        assertThat(rows.getFirst()).startsWith("2019-09-17T15:05:15.377556Z", "29", "380.066");
        List<String> brightest =
                Collections.max(rows, Comparator.comparingDouble(row -> Double.parseDouble(row.get(3))));
        assertThat(List.of(brightest.get(0), brightest.get(1), brightest.get(3)))
                .containsExactly("2019-09-17T15:23:23.087089Z", "280", "2143.69");
    }

    @Test
    void matchesHaveTheExpectedValues() throws IOException {
        List<List<String>> matches = readResult("matches", "ts,beam,snr,name");
        assertThat(matches).hasSize(722).filteredOn(row -> row.get(3).isEmpty()).hasSize(528);

        List<List<String>> separations = readResult("separations", "ts,name,separation");
        assertThat(separations.stream().map(row -> row.get(0) + row.get(1)))
                .containsExactlyInAnyOrderElementsOf(matches.stream()
                        .filter(row -> !row.get(3).isEmpty())
                        .map(row -> row.get(0) + row.get(3))
                        .toList());
        Map<String, String> nearestPulsars = new HashMap<>();
        separations.stream()
                .sorted(Comparator.comparingDouble(row -> Double.parseDouble(row.get(2))))
                .forEach(row -> nearestPulsars.putIfAbsent(row.get(0), row.get(1)));
        assertThat(nearestPulsars).hasSize(108);
        assertThat(Set.copyOf(nearestPulsars.values())).hasSize(38);
        assertThat(Collections.frequency(nearestPulsars.values(), "J1644-4559")).isEqualTo(21);
    }

    @Test
    void aClusterThatIsSplitDuringTheIngestGivesIdenticalResults(@TempDir Path path) throws Exception {
        List<List<String>> bursts = readResult("bursts", "ts,beam,dm,snr,ra,decl");
        long firstTime = TimestampParser.parseTimestamp(bursts.getFirst().getFirst());
        long lastTime = TimestampParser.parseTimestamp(bursts.getLast().getFirst());
        try (LocalCluster cluster = LocalCluster.start(path, new LocalClusterOptions(3, 2, WanProfile.RING));
                AustralisClient client = AustralisClient.connect(cluster.getDirectory(), "r01")) {
            runCommand("sql", "-f", TABLES, "--cluster", path).assertSuccess();
            runCommand("ingest", "pulsars", PULSARS, "--cluster", path).assertSuccess();
            runCommand("sql", "-f", QUERIES, "--cluster", path).assertSuccess();
            CompletableFuture<CommandResult> ingest = CompletableFuture.supplyAsync(() -> runCommand(
                    "ingest",
                    "detections",
                    DETECTIONS,
                    "--speed",
                    400,
                    "--close",
                    "--region",
                    "r01",
                    "--cluster",
                    path));

            waitForStream(client, ingest, stream -> stream.committedFrontier() > firstTime);
            cluster.sendWanCommand(new WanCommand.Split(List.of(List.of("r01"), List.of("r02", "r03")), false));
            StreamStatus duringSplit = waitForStream(
                    client,
                    ingest,
                    stream -> stream.committedFrontier() > firstTime
                            && stream.liveFrontier() > Timestamps.add(stream.committedFrontier(), 40 * MINUTE));
            assertThat(duringSplit.committedFrontier())
                    .as("the frontier at which the split stopped commits")
                    .isStrictlyBetween(firstTime, lastTime);
            assertThat(ingest).isNotDone();
            cluster.sendWanCommand(new WanCommand.Heal());

            assertThat(ingest.join().assertSuccess().errors())
                    .contains("no acknowledgement for", "acknowledged 7213 rows");
            for (String query : List.of("activity", "bursts", "matches")) {
                for (String region : List.of("r01", "r03")) {
                    CommandResult result = runCommand(
                            "subscribe",
                            query,
                            "--stable-only",
                            "--format",
                            "csv",
                            "--region",
                            region,
                            "--cluster",
                            path);
                    assertThat(result.assertSuccess().output())
                            .isEqualTo(Files.readString(directory.resolve(query + ".csv")));
                }
            }
        }
    }

    private static StreamStatus waitForStream(
            AustralisClient client, CompletableFuture<CommandResult> ingest, Predicate<StreamStatus> condition)
            throws InterruptedException {
        while (true) {
            assertThat(ingest).isNotDone();
            StreamStatus stream = client.getStatus().streams().getFirst();
            if (condition.test(stream)) {
                return stream;
            }
            Thread.sleep(50);
        }
    }

    private static List<List<String>> readResult(String query, String expectedHeader) throws IOException {
        List<String> lines = Files.readAllLines(directory.resolve(query + ".csv"));
        assertThat(lines.getFirst()).isEqualTo(expectedHeader);
        return lines.stream().skip(1).map(line -> List.of(line.split(",", -1))).toList();
    }
}
