package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.australis.client.RowBuffer;
import org.australis.client.Source;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus.QueryStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ScanErrorCountTest {
    @Test
    void countSurvivesARestart(@TempDir Path path) {
        try (TestCluster cluster = new TestCluster(path, 1)) {
            cluster.getClient()
                    .executeSql(
                            "CREATE TABLE t (ts TIMESTAMP(6) NOT NULL, n INT); CREATE STREAM 's' INTO t WITH (start = 'earliest');"
                                    + "CREATE QUERY q WITH (start = 'earliest', replicas = 1) AS SELECT 1 / n AS quotient FROM t");
            try (Source source = cluster.getClient().openSource("t")) {
                RowBuffer rows = new RowBuffer(source.getDefinition());
                rows.appendRow(Instant.EPOCH, 0);
                source.send(List.of("s"), Timestamps.BEGINNING, Timestamps.END, rows.takeRows())
                        .join();
            }
            TestCluster.waitUntil(() -> getStatus(cluster).scanErrorCount() == 1 && hasFinalCheckpoint(cluster));
            cluster.stopNode("n0");
            cluster.startNode("n0");
            TestCluster.waitUntil(() -> hasFinalCheckpoint(cluster));
            assertThat(getStatus(cluster).scanErrorCount())
                    .as("scan_error_count after the restart")
                    .isOne();
        }
    }

    private static boolean hasFinalCheckpoint(TestCluster cluster) {
        return getStatus(cluster).fragments().stream().anyMatch(replica -> replica.checkpointTime() == Timestamps.END);
    }

    private static QueryStatus getStatus(TestCluster cluster) {
        return cluster.getClient().getStatus("q").queries().getFirst();
    }
}
