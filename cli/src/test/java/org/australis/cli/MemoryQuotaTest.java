package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.cli.CommandResult.runCommand;
import static org.australis.core.time.Timestamps.BEGINNING;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.australis.client.AustralisClient;
import org.australis.client.Source;
import org.australis.client.StreamWriter;
import org.australis.client.Subscriber;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.io.Futures;
import org.australis.lab.cluster.LocalCluster;
import org.australis.runtime.ClusterDirectory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs queries that need more memory than their node has, on a real process with a heap of 256 MiB. */
@Timeout(120)
class MemoryQuotaTest {
    private static final int QUERY_COUNT = 8;

    @TempDir
    Path directory;

    @AfterEach
    void stopCluster() {
        runCommand("cluster", "down", "--cluster", directory);
    }

    @Test
    void queriesCompleteOrFailAloneAndTheNodeSurvives() throws IOException {
        startNode();
        try (AustralisClient client = AustralisClient.connect(new ClusterDirectory(directory), "r01")) {
            // Without this, the calls below would wait for the node to return.
            ProcessHandle node =
                    LocalCluster.open(directory).findProcess("r01-n01").orElseThrow();
            Futures.addCallbacks(node.onExit(), _ -> client.close(), _ -> {});
            for (int rowCount : new int[] {5000, 1550, 900}) {
                String table = "burst" + rowCount;
                int completedCount = runQueries(
                        client,
                        table,
                        "SELECT a.id AS first_id, b.id AS second_id FROM " + table + " a JOIN " + table
                                + " b ON a.ts = b.ts",
                        1,
                        rowCount);
                assertThat(completedCount).isEqualTo(rowCount == 900 ? QUERY_COUNT : 0);
            }
            // Each of these stays within its own quota, but together they exceed the heap. A short interval stays on
            // the heap.
            int completedCount = runQueries(
                    client,
                    "steady",
                    "SELECT a.id FROM steady a JOIN steady b ON a.id = -b.id AND b.ts BETWEEN a.ts - INTERVAL '1' MINUTE AND a.ts + INTERVAL '1' MINUTE",
                    35,
                    10_000);
            assertThat(completedCount).isStrictlyBetween(0, QUERY_COUNT);
            verifyExportOfFailedQuery("burst5000_0", "memory quota");
            client.executeSql("DROP QUERY burst5000_0");
            verifyExportOfFailedQuery("burst5000_0", "the record ends at the failure");
        }
    }

    private void verifyExportOfFailedQuery(String query, String expectedReason) {
        runCommand("export", query, "--cluster", directory).assertFailure(expectedReason);
        runCommand("export", query, "--from=1970-01-02", "--cluster", directory).assertFailure(expectedReason);
    }

    /** The burst has the size of the peak in the MeerTRAP sample. Its 891,780 pairs take twice the quota. */
    @Test
    void burstOfBeamPairsCompletes() throws IOException {
        startNode();
        try (AustralisClient client = AustralisClient.connect(new ClusterDirectory(directory), "r01")) {
            client.executeSql("""
                    CREATE TABLE hits (ts TIMESTAMP(6) NOT NULL, beam INT, dm DOUBLE, snr DOUBLE) WITH (time_column = 'ts');
                    CREATE STREAM 's' INTO hits WITH (region = 'r01');
                    CREATE QUERY pairs WITH (replicas = 1) AS
                      SELECT a.ts, a.beam, a.dm, a.snr, b.ts AS ts2, b.beam AS beam2, b.dm AS dm2, b.snr AS snr2
                      FROM hits a JOIN hits b ON a.beam < b.beam
                        AND b.ts BETWEEN a.ts - INTERVAL '0.01' SECOND AND a.ts + INTERVAL '0.01' SECOND""");
            try (Source source = client.openSource("hits")) {
                StreamWriter writer = source.openStream("s");
                for (int beam = 0; beam < 1336; beam++) {
                    writer.appendRow(Instant.ofEpochMilli(beam / 134), beam, beam * 0.1, beam * 0.01);
                }
                writer.closeStream().join();
            }
            assertThat(readRecord(client, "pairs").rowCount()).isEqualTo(1336 * 1335 / 2);
        }
    }

    private void startNode() {
        runCommand(
                        "cluster",
                        "up",
                        "--regions",
                        1,
                        "--nodes-per-region",
                        1,
                        "--wan",
                        "off",
                        "--heap",
                        "256m",
                        "--cluster",
                        directory)
                .assertSuccess();
    }

    /** Runs copies of {@code select} beside a query that must count every row, and returns how many copies completed. */
    private static int runQueries(
            AustralisClient client, String table, String select, int secondCount, int rowsPerSecond) {
        client.executeSql(
                "CREATE TABLE " + table + " (ts TIMESTAMP(6) NOT NULL, id BIGINT NOT NULL) WITH (time_column = 'ts');"
                        + "CREATE STREAM 's' INTO " + table + " WITH (region = 'r01');"
                        + "CREATE QUERY " + table
                        + "_count WITH (replicas = 1) AS SELECT COUNT(*) AS row_count FROM TABLE(TUMBLE(TABLE "
                        + table + ", DESCRIPTOR(ts), INTERVAL '1' HOUR)) GROUP BY window_start, window_end");
        List<String> queries = IntStream.range(0, QUERY_COUNT)
                .mapToObj(index -> table + "_" + index)
                .toList();
        queries.forEach(query -> client.executeSql("CREATE QUERY " + query + " WITH (replicas = 1) AS " + select));
        SplittableRandom random = new SplittableRandom(1);
        try (Source source = client.openSource(table)) {
            StreamWriter writer = source.openStream("s");
            for (int second = 0; second < secondCount; second++) {
                for (int row = 0; row < rowsPerSecond; row++) {
                    writer.appendRow(Instant.ofEpochSecond(second), random.nextLong());
                }
                writer.sendBoundary(Instant.ofEpochSecond(second + 1L)).join();
            }
            writer.closeStream().join();
        }
        int completedCount = (int)
                queries.stream().filter(query -> isCompleted(client, query)).count();
        assertThat(readRecord(client, table + "_count").getLongs(0))
                .containsExactly((long) secondCount * rowsPerSecond);
        return completedCount;
    }

    private static boolean isCompleted(AustralisClient client, String query) {
        try {
            readRecord(client, query);
            return true;
        } catch (AustralisException failure) {
            assertThat(failure).hasMessageContainingAll(query, "memory quota");
            return false;
        }
    }

    private static Batch readRecord(AustralisClient client, String query) {
        List<Batch> batches = new ArrayList<>();
        try (Subscriber subscriber = client.subscribe(query, BEGINNING)) {
            subscriber.forEachRemaining(event -> {
                if (event instanceof QueryEvent.Stable stable) {
                    batches.add(stable.rows());
                }
            });
        }
        return Batch.concatenate(batches);
    }
}
