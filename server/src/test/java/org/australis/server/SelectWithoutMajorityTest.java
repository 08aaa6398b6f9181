package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.australis.client.RowBuffer;
import org.australis.core.batch.Batch;
import org.australis.protocol.security.Principal;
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

    private static Batch readFirstBatch(TestCluster cluster, String sql) {
        try (SelectCursor cursor = cluster.getNode("n0")
                .getSelectService()
                .prepareSelect(Principal.ofNode("n0"), SqlText.of(sql), List.of())
                .openCursor()) {
            return cursor.readBatch().join();
        }
    }
}
