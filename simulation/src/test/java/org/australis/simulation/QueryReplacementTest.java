package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.protocol.admin.NodeMethods;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;

class QueryReplacementTest {
    private static final String SUMS = "SELECT SUM(amount) AS total" + ScriptedCluster.TUMBLING_WINDOWS;
    private static final String NEGATED_SUMS = "SELECT -SUM(amount) AS total" + ScriptedCluster.TUMBLING_WINDOWS;

    @Test
    void windowThatIsOpenAtTheBoundaryIsEmittedOnceAndWholeByTheNewVersion() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        RecordReader reader = script.createQuery("sums", "replicas = 2", SUMS);
        script.commitSegment(1, 0, 15, new Reading(5, 1), new Reading(12, 2));

        assertThat(replaceQuery(script, NEGATED_SUMS)).isEqualTo("replaced query sums at 1970-01-01T00:00:15Z");
        script.commitSegment(1, 15, 30, new Reading(17, 4), new Reading(25, 8));
        script.waitUntilStable(reader, 30);
        assertThat(reader.formatStableValues()).containsExactly("[1.0]", "[-6.0]", "[-8.0]");

        String firstVersion = script.formatFirstVersionName("sums");
        script.world.runUntil(
                () -> script.cluster
                        .getCatalog()
                        .get(QueryEntry.KIND, firstVersion)
                        .dropped(),
                10 * SECOND);
        script.restartNodes();
        assertThat(readRecord(script, BEGINNING, 30)).containsExactly("[1.0]", "[-6.0]", "[-8.0]");
        assertThat(readRecord(script, 15 * SECOND, 30)).containsExactly("[-6.0]", "[-8.0]");
        script.cluster.executeSql("DROP QUERY sums PURGE");
        assertThat(script.cluster.getCatalog().list(QueryEntry.KIND)).isEmpty();
    }

    @Test
    void newVersionAnswersTentativelyWhileASiteBlocksTheOldOne() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(2, 2);
        RecordReader reader = script.createQuery("sums", "replicas = 2", SUMS);
        script.commitSegment(2, 0, 3);
        script.commitSegment(1, 0, 15, new Reading(5, 1));
        replaceQuery(script, NEGATED_SUMS);

        script.commitSegment(1, 15, 20, new Reading(17, 4));
        script.world.runFor(3 * SECOND);
        assertThat(reader.getTentativeRows())
                .extracting(row -> row.values().toString())
                .containsExactlyInAnyOrder("[1.0]", "[-4.0]");

        script.commitSegment(2, 3, 20, new Reading(6, 16), new Reading(13, 32));
        script.waitUntilStable(reader, 20);
        assertThat(reader.formatStableValues()).containsExactly("[17.0]", "[-36.0]");
        assertThat(reader.getTentativeRows()).isEmpty();
    }

    /** The split comes when the first node learns of the replacement, so the far region r3 has only its fence. */
    @Test
    void replicaThatMissesTheReplacementStopsAtTheFence() {
        ScriptedCluster script = new ScriptedCluster(3, new Topology(5, 2, 1));
        // The remote ingest member stays with r3, so it must be neither a voter nor beside the leader in r1.
        List.of("r1-n1", "r1-n2", "r2-n1", "r4-n1", "r5-n1")
                .forEach(node -> script.cluster.await(
                        script.cluster.getAdmin().setNodeState(node, NodeMethods.NodeState.DRAINING)));
        script.createStream(ScriptedCluster.READINGS, 3);
        RecordReader reader = script.createQuery("sums", "regions = 'r3,r1'", SUMS);
        script.commitSegment(3, 0, 10);
        List.of("r1", "r2", "r4", "r5")
                .forEach(region -> script.world.getNetwork().setRoundTrip("r3", region, 200 * MILLISECOND));
        CompletableFuture<?> replacement =
                script.cluster.getAdmin().executeSql("CREATE OR REPLACE QUERY sums AS " + NEGATED_SUMS);
        script.world.runUntil(
                () -> script.cluster.getCatalog().list(QueryEntry.KIND).size() == 2, 10 * SECOND);
        script.world
                .getNetwork()
                .isolate(
                        "sums",
                        "r3",
                        script.cluster
                                .listMembers(ScriptedCluster.READINGS, "r3")
                                .getLast());

        script.commitSegment(3, 10, 20, new Reading(16, 1));
        script.world.runFor(5 * SECOND);
        assertThat(reader.getStableRows()).isEmpty();
        assertThat(reader.getTentativeRows())
                .extracting(row -> row.values().toString())
                .containsExactly("[1.0]");

        script.world.getNetwork().heal();
        script.cluster.await(replacement);
        script.waitUntilStable(reader, 20);
        assertThat(reader.formatStableValues()).containsExactly("[-1.0]");
        assertThat(reader.getTentativeRows()).isEmpty();
    }

    @Test
    void retentionOfTheNewVersionDeletesTheOldOne() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(4, 1);
        assertThat(replaceQuery(script, SUMS)).startsWith("created query sums");
        script.commitSegment(1, 0, 10, new Reading(5, 1));
        script.cluster.executeSql("CREATE OR REPLACE QUERY sums WITH (retention = '20s') AS " + NEGATED_SUMS);
        script.commitSegment(1, 10, 50, new Reading(45, 2));
        // A reader of the old version may renew its lease for 60 s.
        script.world.runFor((60 + 15) * SECOND);

        assertThat(script.cluster.getCatalog().list(QueryEntry.KIND)).hasSize(1);
        assertThat(readRecord(script, BEGINNING, 50)).containsExactly("[-2.0]");
    }

    @Test
    void queryWithoutStreamsIsReplacedFromItsStart() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(5, 1);
        RecordReader reader = script.createQuery("sums", "replicas = 2", "SELECT amount AS total FROM markers");
        script.commitSegment(1, 0, 10, new Reading(5, 1));
        replaceQuery(script, NEGATED_SUMS);
        script.waitUntilStable(reader, 10);
        assertThat(reader.formatStableValues()).containsExactly("[-1.0]");
    }

    @Test
    void otherColumnsAnotherKeyAndAnEndedRecordAreRefused() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(6, 1);
        script.createQuery("sums", "key = 'stream_id'", "SELECT stream_id, amount FROM readings");

        assertThatThrownBy(() -> replaceQuery(script, SUMS))
                .hasMessageContaining(
                        "has the columns (stream_id INT NOT NULL, amount DOUBLE), but its replacement has (total DOUBLE)");
        assertThatThrownBy(() -> replaceQuery(script, "SELECT stream_id, amount FROM readings"))
                .hasMessageContaining("same option key");
        script.cluster.executeSql("ALTER STREAM '1' INTO readings CLOSE");
        assertThatThrownBy(
                        () -> script.cluster.executeSql(
                                "CREATE OR REPLACE QUERY sums WITH (key = 'stream_id', max_delay = '3001ms') AS SELECT stream_id, amount FROM readings"))
                .hasMessageContaining("its record has ended");
        assertThat(script.cluster.getCatalog().list(QueryEntry.KIND)).hasSize(1);
    }

    private static String replaceQuery(ScriptedCluster script, String select) {
        return script.cluster
                .executeSql("CREATE OR REPLACE QUERY sums AS " + select)
                .results()
                .getFirst()
                .message();
    }

    private static List<String> readRecord(ScriptedCluster script, long from, long toSecond) {
        RecordReader reader = new RecordReader(script.cluster.createClient("reader" + from, "r2"), "sums", from);
        script.waitUntilStable(reader, toSecond);
        return reader.formatStableValues();
    }
}
