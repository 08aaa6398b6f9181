package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.australis.client.AustralisClient;
import org.australis.client.Source;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.batch.Column;
import org.australis.core.time.Timestamps;
import org.australis.runtime.ClusterDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes with a heap of 256 MiB replicate the largest segments, and replay them after all were killed. */
@Timeout(180)
class ReplicatedLimitTest {
    private static final int TEXT_LENGTH = (16 << 20) - 64;

    @TempDir
    Path path;

    @Test
    void largestSegmentsAreReplicatedAndReplayedAfterARestart() throws IOException {
        ClusterDirectory directory = TestCluster.createDirectory(path, 3);
        runCluster(directory, client -> {
            client.executeSql(
                    "CREATE TABLE texts (ts TIMESTAMP(9), body VARCHAR); CREATE TABLE numbers (ts TIMESTAMP(9), id BIGINT); CREATE STREAM 's' INTO texts; CREATE STREAM 's' INTO numbers");
            createQueries(client, "live");
            sendRows(client, "texts", DataLimitTest.createTextRow(TEXT_LENGTH));
            sendRows(client, "numbers", DataLimitTest.createRows(BatchCodec.MAX_ROW_COUNT, 2));
            verifyQueries(client, "live");
        });
        runCluster(directory, client -> {
            createQueries(client, "replay");
            verifyQueries(client, "replay");
            verifyQueries(client, "live");
        });
    }

    private void runCluster(ClusterDirectory directory, Consumer<AustralisClient> action) throws IOException {
        try (NodeProcess first = new NodeProcess(path, directory, "n0");
                NodeProcess second = new NodeProcess(path, directory, "n1");
                NodeProcess third = new NodeProcess(path, directory, "n2")) {
            List.of(first, second, third).forEach(NodeProcess::waitUntilReady);
            action.accept(first.client);
        }
    }

    private static void createQueries(AustralisClient client, String prefix) {
        client.executeSql(
                "CREATE QUERY " + prefix + "_texts WITH (start = 'earliest') AS SELECT body FROM texts; CREATE QUERY "
                        + prefix
                        + "_count WITH (start = 'earliest') AS SELECT COUNT(*) FROM TABLE(TUMBLE(TABLE numbers, DESCRIPTOR(ts), INTERVAL '1' HOUR)) GROUP BY window_start, window_end");
    }

    private static void sendRows(AustralisClient client, String table, Batch rows) {
        try (Source source = client.openSource(table)) {
            source.send(List.of("s"), Timestamps.BEGINNING, Timestamps.END, rows)
                    .join();
        }
    }

    private static void verifyQueries(AustralisClient client, String prefix) {
        assertThat(DataLimitTest.readRecord(client, prefix + "_count").getLongs(0))
                .containsExactly(BatchCodec.MAX_ROW_COUNT);
        Batch texts = DataLimitTest.readRecord(client, prefix + "_texts");
        assertThat(texts.rowCount()).isEqualTo(1);
        assertThat(((Column.Bytes) texts.getColumn(0)).getLength(0)).isEqualTo(TEXT_LENGTH);
    }
}
