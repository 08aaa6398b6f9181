package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Path;
import java.util.List;
import org.australis.client.AustralisClient;
import org.australis.client.RowBuffer;
import org.australis.client.Source;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.protocol.security.Principal;
import org.australis.runtime.Directories;
import org.australis.server.select.SelectCursor;
import org.australis.sql.syntax.SqlText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SelectWithoutMajorityTest {
    @Test
    void referenceTableNeedsAConfirmedCatalog(@TempDir Path path) {
        try (TestCluster cluster = new TestCluster(path, 3)) {
            cluster.getClient().executeSql("CREATE REFERENCE TABLE thresholds (min_snr INT)");
            RowBuffer rows = new RowBuffer(
                    cluster.getClient().describeTable("thresholds").definition());
            rows.appendRow(5);
            cluster.getClient().loadReferenceTable("thresholds", rows.takeRows());
            assertThat(readFirstBatch(cluster, "SELECT * FROM thresholds").rowCount())
                    .isOne();
            List.of("n1", "n2").forEach(cluster::stopNode);
            assertThatThrownBy(() -> readFirstBatch(cluster, "SELECT * FROM thresholds"))
                    .hasMessageContaining("cannot confirm the definition of thresholds");
            assertThat(readFirstBatch(cluster, "SELECT 1").rowCount()).isOne();
        }
    }

    @Test
    void erasedReplicaOfAReplacedVersionShowsNoGapWhileItsPeerIsDown(@TempDir Path path) {
        try (TestCluster cluster = new TestCluster(path, 3)) {
            AustralisClient client = cluster.getClient();
            client.executeSql("CREATE TABLE t (ts TIMESTAMP(6)); CREATE STREAM 's' INTO t WITH (start = 'earliest');"
                    + "CREATE QUERY q WITH (start = 'earliest') AS SELECT ts FROM t");
            List<String> replicas = client.describeQuery("q").outputNodes();
            try (Source source = client.openSource("t")) {
                var _ = source.send(
                        List.of("s"),
                        Timestamps.BEGINNING,
                        Timestamps.SECOND,
                        new RowBuffer(source.getDefinition()).takeRows());
                source.flush();
            }
            client.executeSql("CREATE OR REPLACE QUERY q AS SELECT ts FROM t WHERE ts IS NOT NULL");
            TestCluster.waitUntil(
                    () -> client.executeSql("SHOW QUERIES").toString().contains("replaced"));
            replicas.forEach(cluster::stopNode);
            String erasedNode = replicas.getFirst();
            Directories.deleteRecursively(
                    cluster.getDirectory().getDataDirectory(erasedNode).resolve("fragments"));
            cluster.startNode(erasedNode);
            // Earlier attempts can fail for the lack of a catalog leader.
            TestCluster.waitUntil(() -> {
                Throwable error = catchThrowable(() -> readFirstBatch(cluster, erasedNode, "SELECT * FROM q"));
                assertThat(error).hasMessageNotContaining("gap");
                return String.valueOf(error.getMessage()).contains("is unreachable after");
            });
        }
    }

    private static Batch readFirstBatch(TestCluster cluster, String sql) {
        return readFirstBatch(cluster, "n0", sql);
    }

    private static Batch readFirstBatch(TestCluster cluster, String node, String sql) {
        try (SelectCursor cursor = cluster.getNode(node)
                .getSelectService()
                .prepareSelect(Principal.ofNode(node), SqlText.of(sql), List.of())
                .openCursor()) {
            return cursor.readBatch().join();
        }
    }
}
