package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.Random;
import org.australis.catalog.metadata.ReferenceTableEntry;
import org.australis.catalog.metadata.ReferenceVersionEntry;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.io.Capacities;
import org.australis.protocol.admin.AdminMethods.StatementResult;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.simulation.overload.HeapEstimator;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;

class ReferenceReplacementTest {
    private static final int ROW_COUNT = 300_000;
    private static final String SCALED = "SELECT amount * factor AS amount FROM readings, factors";

    private final ScriptedCluster script = new ScriptedCluster(
            1,
            new Topology(3, 2, 1),
            Capacities.DEFAULT.withDiskSizes(1024, Capacities.DEFAULT.spoolQuotaBytes()),
            ", retention = '20s'");

    ReferenceReplacementTest() {
        script.createStream(ScriptedCluster.READINGS, 1);
        script.cluster.executeSql("CREATE REFERENCE TABLE factors (factor INT NOT NULL)");
        replaceRows(1);
    }

    @Test
    void readersChangeAtOneBoundaryAndKeepTheirRecords() {
        script.createStream(ScriptedCluster.MARKERS, 2);
        script.cluster.executeSql("CREATE VIEW scaled AS SELECT ts, amount * factor AS amount FROM readings, factors");
        RecordReader sums = script.createQuery(
                "sums",
                "replicas = 2",
                "SELECT SUM(amount) FROM TABLE(TUMBLE(TABLE scaled, DESCRIPTOR(ts), INTERVAL '10' SECOND)) GROUP BY window_start, window_end");
        RecordReader markers = script.createQuery("marked", "replicas = 2", SCALED.replace("readings", "markers"));
        script.cluster.executeSql("CREATE OR REPLACE VIEW scaled AS SELECT ts, -amount AS amount FROM readings");
        script.commitSegment(1, 0, 15, new Reading(5, 1), new Reading(12, 2));
        script.commitSegment(2, 0, 5);

        assertThat(replaceRows(100))
                .containsExactly(
                        "loaded 1 rows into factors",
                        "query marked reads them from 1970-01-01T00:00:15Z",
                        "query sums reads them from 1970-01-01T00:00:15Z");
        assertThat(replaceRows(100)).hasSize(1);
        script.commitSegment(1, 15, 20, new Reading(17, 3));
        script.commitSegment(2, 5, 20, new Reading(14, 1), new Reading(15, 2));

        script.waitUntilStable(sums, 20);
        script.waitUntilStable(markers, 20);
        assertThat(sums.formatStableValues()).containsExactly("[1.0]", "[500.0]");
        assertThat(markers.formatStableValues()).containsExactly("[1.0]", "[200.0]");
    }

    @Test
    void recordOutlivesTheRowsOfItsFirstVersions() {
        script.createQuery(
                "q",
                "replicas = 2",
                "SELECT factor FROM (SELECT CAST(MAX(amount) AS INT) AS amount" + ScriptedCluster.TUMBLING_WINDOWS
                        + ") JOIN factors ON factor = amount");
        for (int factor = 1; factor <= 6; factor++) {
            script.commitSegment(1, 10L * (factor - 1), 10L * factor, new Reading(10L * factor - 1, factor));
            int[] factors =
                    new Random(factor).ints(ROW_COUNT, 100, Integer.MAX_VALUE).toArray();
            factors[0] = factor + 1;
            replaceRows(factors);
            script.world.runFor(20 * SECOND);
        }
        assertThat(script.cluster.getCatalog().getEntryVersion(ReferenceTableEntry.KIND, "factors@1"))
                .isZero();
        for (String node : script.cluster.listReplicas("q", -1)) {
            assertThat(HeapEstimator.estimateBytes(script.cluster.getNode(node)).values().stream()
                            .mapToLong(Long::longValue)
                            .sum())
                    .as("the heap with 12 MB of catalog, and 11 MB for each version that is decoded and indexed")
                    .isLessThan(30 << 20);
        }
        script.restartNodes();

        RecordReader reader = script.subscribe("q", 0);
        script.waitUntilStable(reader, 60);
        assertThat(reader.formatStableValues()).containsExactly("[1]", "[2]", "[3]", "[4]", "[5]", "[6]");
        assertThatThrownBy(() -> script.cluster.executeSql("DROP TABLE factors"))
                .hasMessageContaining("query 'q' reads 'factors'");
        script.cluster.executeSql("DROP QUERY q PURGE; DROP TABLE factors");
        script.world.runFor(SECOND);
        assertThat(script.cluster.getCatalog().list(ReferenceTableEntry.KIND)).isEmpty();
    }

    @Test
    void endedReaderKeepsItsRowsAndItsDefinition() {
        script.createQuery("q", "replicas = 2", SCALED);
        script.cluster.executeSql("ALTER STREAM '1' INTO readings CLOSE");

        assertThat(replaceRows(2)).containsExactly("loaded 1 rows into factors");
        assertThat(script.cluster
                        .executeSql("CREATE OR REPLACE QUERY q AS " + SCALED)
                        .results()
                        .getFirst()
                        .message())
                .contains("is unchanged");
    }

    @Test
    void readerThatWouldLoseItsStatePreventsTheReplacement() {
        script.createQuery(
                "q", "replicas = 2", "SELECT factor * LAG(amount) OVER (ORDER BY ts) FROM readings, factors");
        for (int second = 0; second < 90; second++) {
            script.sendSecond(1, second);
            script.world.runFor(SECOND);
        }

        assertThatThrownBy(() -> replaceRows(2)).hasMessageContainingAll("query q cannot take new ones", "has expired");
        assertThat(ReferenceVersionEntry.findVersion(script.cluster.getCatalog(), "factors"))
                .isZero();
    }

    private List<String> replaceRows(int... factors) {
        Batch rows = new Batch(factors.length, new long[factors.length], new Column[] {new Column.Ints(factors, null)});
        return script
                .cluster
                .await(script.cluster.getAdmin().replaceReferenceTable("factors", rows, null))
                .results()
                .stream()
                .map(StatementResult::message)
                .toList();
    }
}
