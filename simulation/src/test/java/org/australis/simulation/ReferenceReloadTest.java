package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.catalog.metadata.ReferenceTableEntry;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.client.RowBuffer;
import org.australis.core.io.Capacities;
import org.australis.core.time.Timestamps;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReferenceReloadTest {
    private static final String FACTORS = "SELECT factor FROM readings, factors WHERE stream_id = 1";
    private static final String OPTIONS = "start = 'earliest', regions = 'r1,r3'";

    private final ScriptedCluster script = new ScriptedCluster(
            1, new Topology(3, 2, 1), Capacities.DEFAULT.withDiskSizes(512, Capacities.DEFAULT.spoolQuotaBytes()), "");
    private long nextSecond;

    @BeforeEach
    void loadFirstRows() {
        script.createStream(ScriptedCluster.READINGS, 1);
        script.createStream(ScriptedCluster.READINGS, 2);
        script.cluster.executeSql("CREATE REFERENCE TABLE factors (factor INT)");
        assertThat(reloadRows(1, null)).isEqualTo("loaded 1 rows into factors");
    }

    @Test
    void readerKeepsItsVersionAndItsStateAndHasNoTentativeRow() {
        RecordReader sums = script.createQuery(
                "sums",
                OPTIONS,
                "SELECT SUM(factor) FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND)), factors WHERE stream_id = 1 GROUP BY window_start, window_end");
        sendSeconds(4);

        assertThat(reloadRows(100, null)).isEqualTo("loaded 1 rows into factors at 1970-01-01T00:00:04Z");
        assertThat(reloadRows(100, null)).isEqualTo("factors already has these 1 rows");
        sendSeconds(6);

        script.waitUntilStable(sums, 10);
        assertThat(sums.formatStableValues()).containsExactly("[604]");
        assertThat(sums.getTentativeEventCount()).isZero();
        assertThat(script.showQueries()).hasSize(1);
    }

    @Test
    void restartAndRecomputationJoinTheSameRowsAndALaterQueryTheLatest() {
        script.createQuery("q", OPTIONS, FACTORS);
        for (int factor = 2; factor <= 3; factor++) {
            sendSeconds(2);
            reloadRows(factor, null);
        }
        sendSeconds(1);
        script.listNodeNames().forEach(node -> {
            SimulatedProcess process = script.world.getProcess(node);
            process.getEnvironment().storage().delete("fragments");
            process.kill();
            process.restart();
        });
        script.world.runFor(20 * SECOND);
        RecordReader reader = script.subscribe("q", Timestamps.BEGINNING);
        RecordReader later = script.createQuery("later", OPTIONS, FACTORS);

        script.waitUntilStable(reader, 5);
        script.waitUntilStable(later, 5);
        assertThat(reader.formatStableValues()).containsExactly("[1]", "[1]", "[2]", "[2]", "[3]");
        assertThat(later.formatStableValues()).hasSize(5).containsOnly("[3]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"fused", "staged"})
    void correctionAfterALoadJoinsTheRowsOfEachResultTime(String placement) {
        RecordReader reader = script.createQuery(
                "q",
                OPTIONS + ", placement = '" + placement + "'",
                "SELECT SUM(factor) OVER (ORDER BY ts RANGE INTERVAL '1' SECOND PRECEDING) FROM readings, factors WHERE stream_id = 1");
        sendSeconds(2);
        script.commitSegment(1, 3, 5, new ScriptedCluster.Reading(3, 0), new ScriptedCluster.Reading(4, 0));
        script.world.runFor(10 * SECOND);
        assertThat(reader.getTentativeRows()).isNotEmpty();

        assertThat(reloadRows(10, null)).endsWith("00:00:05Z");
        script.commitSegment(1, 2, 3, new ScriptedCluster.Reading(2, 0));
        script.commitSegment(1, 5, 6, new ScriptedCluster.Reading(5, 0));

        script.waitUntilStable(reader, 6);
        assertThat(reader.formatStableValues()).containsExactly("[1]", "[2]", "[2]", "[2]", "[2]", "[11]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"placement = 'fused'", "placement = 'staged'", "parallelism = 2"})
    void materializedViewJoinsTheNewRowsInAStreamThatIsAheadOfTheBoundary(String placement) {
        script.cluster.executeSql("CREATE MATERIALIZED VIEW totals WITH (" + OPTIONS + ", " + placement
                + ") AS SELECT stream_id, SUM(factor) AS total FROM readings, factors GROUP BY stream_id");
        RecordReader reader = script.subscribe("totals", Timestamps.BEGINNING);
        sendSeconds(2);
        for (long second = 2; second < 40; second++) {
            script.sendSecond(1, second);
            script.world.runFor(SECOND);
        }

        assertThat(reloadRows(100, 10 * SECOND)).endsWith("00:00:10Z");
        script.cluster.executeSql("ALTER TABLE readings ADD COLUMN width INT");
        script.cluster.executeSql("ALTER STREAM '2' INTO readings CLOSE");

        script.waitUntilStable(reader, 40);
        assertThat(reader.formatStableValues())
                .hasSize(42)
                .contains("[1, 10]", "[1, 110]")
                .endsWith("[1, 3010]");
    }

    /** A node whose syncs hang does not apply the catalog, so its tentative lane passes the boundary with the earlier rows. */
    @Test
    void tentativeRowsOfAReplicaThatMissedTheLoadNeverBecomeStable() {
        RecordReader sums = script.createQuery(
                "sums",
                "start = 'earliest', regions = 'r3', replicas = 1",
                "SELECT SUM(factor) FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '30' SECOND)), factors WHERE stream_id = 1 GROUP BY window_start, window_end");
        sendSeconds(4);
        SimulatedDisk disk = script.world
                .getProcess(script.cluster.listReplicas("sums", -1).getFirst())
                .getDisk();

        disk.hangSyncs();
        assertThat(reloadRows(100, 6 * SECOND)).endsWith("00:00:06Z");
        sendSeconds(27);
        assertThat(sums.getTentativeRows())
                .extracting(row -> row.values().toString())
                .containsExactly("[30]");
        disk.releaseSyncs();
        sendSeconds(2);

        script.waitUntilStable(sums, 30);
        assertThat(sums.formatStableValues()).containsExactly("[2406]");
    }

    @Test
    void failedLoadChangesNothing() {
        RecordReader reader = script.createQuery("q", OPTIONS, FACTORS);
        sendSeconds(2);

        assertThatThrownBy(() -> reloadRows(2, SECOND)).hasMessageContaining("may have stable output up to");
        script.createQuery(
                "parallel",
                "parallelism = 2",
                "SELECT n * factor FROM (SELECT COUNT(*) AS n" + ScriptedCluster.TUMBLING_WINDOWS
                        + ", stream_id), factors");
        assertThatThrownBy(() -> reloadRows(2, null)).hasMessageContaining("query parallel has several stages");
        sendSeconds(1);

        script.waitUntilStable(reader, 3);
        assertThat(reader.formatStableValues()).containsExactly("[1]", "[1]", "[1]");
    }

    @Test
    void earlierRowsAreDeletedOnceTheInputAndTheCheckpointsHavePassedThem() {
        script.cluster.executeSql("ALTER TABLE readings SET (retention = '5s')");
        script.createQuery("q", OPTIONS, FACTORS);
        sendSeconds(2);
        reloadRows(2, null);
        sendSeconds(2);
        reloadRows(3, null);
        assertThat(listEarlierGenerations()).containsExactly(0L, 1L);

        while (TrimLimitEntry.findLimit(script.cluster.getCatalog(), "readings") < 4 * SECOND) {
            sendSeconds(20);
        }
        sendSeconds(20);
        reloadRows(4, null);

        assertThat(listEarlierGenerations()).containsExactly(2L);
        script.cluster.executeSql("DROP TABLE factors CASCADE PURGE");
        script.world.runFor(SECOND);
        assertThat(script.cluster.getCatalog().list(ReferenceTableEntry.KIND)).isEmpty();
    }

    private List<Long> listEarlierGenerations() {
        script.world.runFor(SECOND);
        return ReferenceTableEntry.listEarlierGenerations(script.cluster.getCatalog(), "factors");
    }

    private String reloadRows(int factor, @Nullable Long boundary) {
        RowBuffer rows = new RowBuffer(script.cluster
                .await(script.cluster.getAdmin().describeTable("factors"))
                .definition());
        rows.appendRow(factor);
        return script.cluster
                .await(script.cluster.getAdmin().replaceReferenceRows("factors", rows.takeRows(), boundary))
                .results()
                .getFirst()
                .message();
    }

    private void sendSeconds(int count) {
        for (long end = nextSecond + count; nextSecond < end; nextSecond++) {
            script.sendSecond(1, nextSecond);
            script.sendSecond(2, nextSecond);
            script.world.runFor(SECOND);
        }
    }
}
