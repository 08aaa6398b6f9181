package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.MARKERS;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.client.admin.AdminClient;
import org.australis.core.io.Capacities;
import org.australis.protocol.admin.AdminMethods;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query reads every stream that the catalog lists and its condition matches. */
class StreamMembershipTest {
    private static final String WINDOW_COUNTS = "SELECT COUNT(*) AS row_count" + ScriptedCluster.TUMBLING_WINDOWS;

    @ParameterizedTest
    @ValueSource(strings = {"fused", "staged"})
    void inputWhoseStreamsWereAllClosedReadsItsNextStream(String placement) {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        script.createStream(MARKERS, 2);
        RecordReader reader = script.createQuery(
                "counts",
                "placement = '" + placement + "'",
                WINDOW_COUNTS + " UNION ALL " + WINDOW_COUNTS.replace(READINGS, MARKERS));
        script.commitSegment(2, 0, 12, new Reading(11, 0));
        script.cluster.executeSql("ALTER STREAM '2' INTO markers CLOSE");
        script.commitSegment(1, 0, 15);
        script.waitUntilStable(reader, 15);

        createStream(script, MARKERS, 3, "r3");
        script.commitSegment(3, 0, 20, new Reading(15, 0));
        script.commitSegment(1, 15, 20);
        script.waitUntilStable(reader, 20);

        assertThat(reader.formatStableValues()).containsExactly("[2]");
        assertThat(script.cluster
                        .getCatalog()
                        .get(TableEntry.KIND, MARKERS)
                        .streams()
                        .getLast()
                        .start())
                .isEqualTo(15 * SECOND);
    }

    @Test
    void lastWindowOfAClosedInputIsFreshWhileAnotherInputIsSilent() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 2);
        script.createStream(MARKERS, 3);
        RecordReader reader = script.createQuery(
                "counts",
                "placement = 'staged'",
                WINDOW_COUNTS + " UNION ALL " + WINDOW_COUNTS.replace(READINGS, MARKERS));
        script.commitSegment(3, 0, 2, new Reading(1, 0));
        script.cluster.executeSql("ALTER STREAM '3' INTO markers CLOSE");
        script.commitSegment(2, 0, 2);

        for (int second = 0; second < 13; second++) {
            script.sendSecond(1, second);
            script.world.runFor(SECOND);
        }

        assertThat(reader.getTentativeRows())
                .map(row -> row.values().toString())
                .containsExactly("[1]", "[10]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"fused", "staged"})
    void branchWithoutAStreamIsEmptyUntilItsFirstStreamStarts(String placement) {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        String branch = WINDOW_COUNTS.replace("GROUP BY", "WHERE stream_id = %d GROUP BY");
        RecordReader reader = script.createQuery(
                "counts", "placement = '" + placement + "'", branch.formatted(1) + " UNION ALL " + branch.formatted(2));
        script.commitSegment(1, 0, 10, new Reading(1, 0));
        script.waitUntilStable(reader, 10);

        createStream(script, READINGS, 2, "r2");
        script.commitSegment(2, 0, 20, new Reading(10, 0), new Reading(11, 0));
        script.commitSegment(1, 10, 20);
        script.waitUntilStable(reader, 20);

        assertThat(reader.formatStableValues()).containsExactly("[1]", "[2]");
    }

    @Test
    void streamInATrimmedRegionKeepsTheOpenWindow() {
        ScriptedCluster script = new ScriptedCluster(
                1, new Topology(3, 2, 1), Capacities.DEFAULT.withDiskSizes(512, 1 << 20), ", retention = '2s'");
        script.createStream(READINGS, 1);
        script.createStream(READINGS, 2);
        RecordReader reader = script.createQuery(
                "counts",
                "replicas = 2",
                WINDOW_COUNTS.replace("'10'", "'60'").replace("GROUP BY", "WHERE stream_id <> 2 GROUP BY"));
        for (int second = 0; second < 50; second++) {
            script.sendSecond(1, second);
            script.sendSecond(2, second);
            script.world.runFor(SECOND);
        }
        assertThat(TrimLimitEntry.findLimit(script.cluster.getCatalog(), READINGS))
                .isGreaterThan(30 * SECOND);

        createStream(script, READINGS, 3, "r2");
        script.commitSegment(3, 0, 60, new Reading(50, 0));
        script.commitSegment(1, 50, 60);
        script.waitUntilStable(reader, 60);

        assertThat(reader.formatStableValues()).containsExactly("[51]");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 200})
    void queryReadsAStreamThatIsCreatedConcurrently(int delayMillis) {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 2);
        script.createQuery("all_rows", "replicas = 2", "SELECT stream_id FROM readings");
        script.world.getNetwork().setDefaultRoundTrips(MILLISECOND, 200 * MILLISECOND);
        CompletableFuture<?> creation =
                script.cluster.getAdmin().executeSql("CREATE STREAM '3' INTO readings WITH (region = 'r2')");
        script.world.runFor(delayMillis * MILLISECOND);
        RecordReader reader = script.createQuery(
                "stream_ids", "start = 'earliest'", "SELECT stream_id FROM readings WHERE stream_id IN (1, 3)");
        script.cluster.await(creation);

        script.startSource(READINGS, 3);
        script.commitSegment(3, 0, 10, new Reading(5, 0));
        script.commitSegment(1, 0, 10);
        script.waitUntilStable(reader, 10);

        assertThat(reader.formatStableValues()).containsExactly("[3]");
    }

    @Test
    void refusedStreamHidesNoLaterStream() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 3);
        script.createQuery("all_rows", "replicas = 2", "SELECT stream_id FROM readings");
        List<CompletableFuture<AdminMethods.SqlResponse>> creations = Stream.of("r2", "r3")
                .map(region -> new AdminClient(script.cluster.createClient("operator-" + region, region))
                        .executeSql("CREATE STREAM '4' INTO readings WITH (region = '" + region + "')"))
                .toList();
        script.world.runFor(5 * SECOND);
        assertThat(creations)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .hasSize(1);
        String refusedRegion = creations.getFirst().isCompletedExceptionally() ? "r2" : "r3";

        for (int stream = 5; stream < 10; stream++) {
            RecordReader reader = script.createQuery(
                    "stream_" + stream,
                    "replicas = 2",
                    "SELECT stream_id FROM readings WHERE stream_id IN (1, " + stream + ")");
            createStream(script, READINGS, stream, refusedRegion);
            script.commitSegment(stream, 0, stream + 1, new Reading(stream, 0));
            script.commitSegment(1, 0, stream + 1);
            script.waitUntilStable(reader, stream + 1);

            assertThat(reader.formatStableValues()).containsExactly("[" + stream + "]");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void consumerThatMissedAReplacementStopsAtTheStartOfALaterStream(boolean replacementFails) {
        ScriptedCluster script = new ScriptedCluster(1, new Topology(4, 2, 1));
        createStream(script, READINGS, 1, "r4");
        createStream(script, READINGS, 2, "r4");
        String unrelated =
                "QUERY unrelated WITH (regions = 'r1,r2', max_delay = '%dms') AS SELECT amount FROM readings";
        script.cluster.executeSql("CREATE " + unrelated.formatted(3000));
        RecordReader reader = script.createQuery("stream_ids", "regions = 'r4,r1'", "SELECT stream_id FROM readings");
        script.commitSegment(1, 0, 20);
        script.commitSegment(2, 0, replacementFails ? 20 : 10);
        SimulatedProcess replica = script.world.getProcess(
                script.cluster.listReplicas("stream_ids", -1).getFirst());
        replica.kill();
        script.world.runFor(10 * SECOND);
        if (replacementFails) {
            script.world.getNetwork().isolate("r4");
            assertThatThrownBy(() -> script.cluster.executeSql("CREATE OR REPLACE " + unrelated.formatted(3001)))
                    .hasMessageContaining("is unavailable");
            script.world.runFor(5 * SECOND);
            script.world.getNetwork().heal();
            script.world.runFor(5 * SECOND);
        } else {
            script.cluster.executeSql("CREATE OR REPLACE " + unrelated.formatted(3001));
        }
        script.cluster.executeSql("CREATE STREAM '3' INTO readings WITH (region = 'r4', start = 'earliest')");
        long start = script.cluster
                .getCatalog()
                .get(TableEntry.KIND, READINGS)
                .streams()
                .getLast()
                .start();
        assertThat(start).isEqualTo((replacementFails ? 20 : 10) * SECOND);
        script.commitSegment(1, 0, 30);
        script.commitSegment(2, 0, 30);
        script.world.runFor(SECOND);

        script.world.getNetwork().isolate("r4");
        replica.restart();
        script.world.runFor(10 * SECOND);
        script.world.getNetwork().heal();
        script.world.runFor(5 * SECOND);
        script.startSource(READINGS, 3);
        script.commitSegment(3, 0, 30, new Reading(start / SECOND, 0));
        script.waitUntilStable(reader, 30);

        assertThat(reader.formatStableValues()).containsExactly("[3]");
    }

    @Test
    void switchedOffRegionWithOnlyClosedStreamsBlocksNoFence() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        script.createStream(READINGS, 3);
        RecordReader reader = script.createQuery("stream_ids", "regions = 'r1,r2'", "SELECT stream_id FROM readings");
        script.cluster.executeSql("ALTER STREAM '3' INTO readings CLOSE");
        script.world.runFor(20 * SECOND);
        List.of("r3-n1", "r3-n2").forEach(node -> script.world.getProcess(node).powerOff());

        script.createStream(READINGS, 2);
        script.commitSegment(2, 0, 10, new Reading(5, 0));
        script.commitSegment(1, 0, 10);
        script.waitUntilStable(reader, 10);

        assertThat(reader.formatStableValues()).containsExactly("[2]");
    }

    /** The statement on markers has planned for a query without output, and waits for its fence meanwhile. */
    @Test
    void firstStreamOfAQueryLimitsAConcurrentStreamOfItsOtherTable() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        script.createStream(MARKERS, 3);
        RecordReader reader = script.createQuery(
                "stream_ids",
                "regions = 'r1,r2'",
                "SELECT stream_id FROM readings WHERE stream_id = 4 UNION ALL SELECT stream_id FROM markers WHERE stream_id = 5");
        script.world.getNetwork().isolate("r3");
        script.commitSegment(1, 0, 10);
        script.world.runFor(5 * SECOND);
        CompletableFuture<?> creation =
                script.cluster.getAdmin().executeSql("CREATE STREAM '5' INTO markers WITH (region = 'r3')");
        script.world.runFor(SECOND);
        createStream(script, READINGS, 4, "r1");
        script.waitUntilStable(reader, 10);

        script.world.getNetwork().heal();
        script.cluster.await(creation);

        assertThat(script.cluster
                        .getCatalog()
                        .get(TableEntry.KIND, MARKERS)
                        .streams()
                        .getLast()
                        .start())
                .isEqualTo(10 * SECOND);
    }

    private static void createStream(ScriptedCluster script, String table, int stream, String region) {
        script.cluster.executeSql("CREATE STREAM '" + stream + "' INTO " + table + " WITH (region = '" + region + "')");
        script.startSource(table, stream);
    }
}
