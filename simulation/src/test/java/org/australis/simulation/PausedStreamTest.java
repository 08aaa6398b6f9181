package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.MARKERS;

import java.util.List;
import org.australis.client.subscriber.QueryEvent;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.protocol.feed.FeedState;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.simulation.history.SourceHistory;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No query waits for a paused stream. */
class PausedStreamTest {
    @Test
    void subscriberAndStatusAreStalledWhileAllStreamsArePaused() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        RecordReader earlierReader = script.createQuery("amounts", "replicas = 2", "SELECT amount FROM readings");
        script.commitSegment(1, 0, 10, new Reading(5, 0));
        script.cluster.executeSql("ALTER STREAM '1' INTO readings PAUSE");
        script.world.runFor(5 * SECOND);
        RecordReader laterReader = script.subscribe("amounts", 5 * SECOND);
        script.world.runFor(3 * SECOND);

        assertThat(script.cluster
                        .await(script.cluster.getAdmin().getStatus("amounts"))
                        .queries())
                .extracting(ClusterStatus.QueryStatus::state)
                .containsExactly(FeedState.STALLED);
        assertThat(List.of(earlierReader.getState(), laterReader.getState())).containsOnly(FeedState.STALLED);

        script.cluster.executeSql("ALTER STREAM '1' INTO readings RESUME");
        for (int second = 10; second < 30; second++) {
            script.commitSegment(1, second, second + 1L);
            script.world.runFor(100 * MILLISECOND);
        }
        assertThat(List.of(earlierReader.getState(), laterReader.getState())).containsOnly(FeedState.STABLE);
    }

    @Test
    void onlyStreamOfATableFollowsTheOtherInputOfItsQuery() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        script.createStream(MARKERS, 2);
        RecordReader reader = script.createQuery(
                "stream_ids", "replicas = 2", "SELECT stream_id FROM readings UNION ALL SELECT stream_id FROM markers");
        script.cluster.executeSql("ALTER STREAM '2' INTO markers PAUSE");

        script.commitSegment(1, 0, 10, new Reading(5, 0));
        script.waitUntilStable(reader, 10);
        script.cluster.executeSql("ALTER STREAM '2' INTO markers RESUME");
        script.commitSegment(2, 10, 20, new Reading(10, 0));
        script.commitSegment(1, 10, 20);
        script.waitUntilStable(reader, 20);

        assertThat(reader.formatStableValues()).containsExactly("[1]", "[2]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CLOSE", "PAUSE"})
    void streamFollowsTheLastBoundaryOfAnInputThatIsNotActive(String action) {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        script.createStream(MARKERS, 2);
        RecordReader reader = script.createQuery(
                "unmarked",
                "replicas = 2",
                "SELECT r.stream_id FROM readings r WHERE NOT EXISTS (SELECT 1 FROM markers m WHERE m.amount = r.amount"
                        + " AND m.ts BETWEEN r.ts AND r.ts + INTERVAL '10' SECOND)");
        script.commitSegment(2, 0, 10);
        script.commitSegment(1, 0, 100, new Reading(50, 0));

        script.cluster.executeSql("ALTER STREAM '1' INTO readings " + action + "; ALTER STREAM '2' INTO markers PAUSE");
        script.world.runFor(5 * SECOND);

        assertThat(reader.formatStableValues()).containsExactly("[1]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"readings", "markers"})
    void streamIsNotAbandonedBeyondADistantSlowStream(String fastTable) {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 0);
        script.createStream(fastTable, 1);
        script.createStream(ScriptedCluster.READINGS, 3);
        // Streams 5 and 6 keep the median of markers at second 10.
        for (int stream : List.of(4, 5, 6)) {
            script.cluster.executeSql(
                    "CREATE STREAM '" + stream + "' INTO markers WITH (region = 'r1', start = '1970-01-01T00:00:10Z')");
        }
        script.createQuery(
                "stream_ids",
                "replicas = 2",
                "SELECT stream_id FROM readings UNION ALL SELECT stream_id FROM markers WHERE stream_id IN (1, 4)");
        script.world.getNetwork().setDefaultRoundTrips(MILLISECOND, 300 * MILLISECOND);
        script.commitSegment(3, 0, 20);
        script.commitSegment(1, 0, 3600);

        script.cluster.executeSql("ALTER STREAM '4' INTO markers PAUSE");
        script.world.runFor(3 * SECOND);
        script.world.getNetwork().isolate("r3");
        script.world.runFor(5 * SECOND);

        assertThat(script.cluster.await(script.cluster.getAdmin().getStatus("")).streams())
                .filteredOn(stream -> stream.name().equals("4"))
                .extracting(ClusterStatus.StreamStatus::committedFrontier)
                .containsExactly(20 * SECOND);
    }

    @Test
    void silentNeighbourThatTheQueryExcludesHoldsNothingBack() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 2);
        script.cluster.executeSql("CREATE STREAM '3' INTO readings WITH (region = 'r2', paused = true);"
                + "CREATE STREAM '4' INTO readings WITH (region = 'r2', paused = true)");
        RecordReader reader = script.createQuery(
                "stream_ids", "replicas = 2", "SELECT stream_id FROM readings WHERE stream_id IN (1, 3)");
        script.commitSegment(2, 0, 2);

        script.commitSegment(1, 0, 10, new Reading(5, 0));
        script.waitUntilStable(reader, 10);

        assertThat(reader.formatStableValues()).containsExactly("[1]");
        // No query needs stream 4, so less of it is abandoned.
        assertThat(script.cluster.await(script.cluster.getAdmin().getStatus("")).streams())
                .extracting(ClusterStatus.StreamStatus::committedFrontier)
                .containsExactly(10 * SECOND, 2 * SECOND, 10 * SECOND, 2 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(ints = {110, 140, 170})
    void tightBoundStaysStableWhileAWholeRegionIsPaused(int roundTripMillis) {
        SimulatedWorld world = new SimulatedWorld(2);
        world.getNetwork().setDefaultRoundTrips(MILLISECOND, roundTripMillis * MILLISECOND);
        Simulation simulation = new Simulation(
                world,
                Scenarios.THREE_REGIONS,
                List.of(Scenarios.EVENTS.withMaxDelay(SECOND), Scenarios.TUMBLE.withMaxDelay(SECOND)));
        for (int site : List.of(4, 5)) {
            SourceHistory source = simulation.getSource(site);
            source.beginDraining();
            world.runUntil(source::isDrained, 30 * SECOND);
            source.stopSending();
            simulation.getCluster().executeSql("ALTER SITE '" + site + "' PAUSE");
        }
        simulation.runFor(10 * SECOND);
        long from = simulation.getEventTime();

        simulation.runFor(15 * SECOND);

        assertThat(simulation.getSubscribers()).allSatisfy(subscriber -> {
            assertThat(subscriber.countEvents(QueryEvent.Tentative.class, from)).isZero();
            assertThat(subscriber.getStableFrontier()).isGreaterThan(from + 13 * SECOND);
        });
    }

    @Test
    void queryStaysStableAfterThePausedRegionIsSwitchedOff() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        script.createStream(ScriptedCluster.READINGS, 3);
        RecordReader reader = script.createQuery("stream_ids", "regions = 'r1,r2'", "SELECT stream_id FROM readings");
        script.cluster.executeSql("ALTER STREAM '3' INTO readings PAUSE");
        script.world.runFor(20 * SECOND);
        List.of("r3-n1", "r3-n2").forEach(node -> script.world.getProcess(node).powerOff());

        script.commitSegment(1, 0, 10, new Reading(5, 0));
        script.waitUntilStable(reader, 10);

        assertThat(reader.formatStableValues()).containsExactly("[1]");
    }

    @Test
    void refusedGroupResumesNoStreamOfAnotherRegion() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 2);
        script.cluster.executeSql("ALTER STREAM '1' INTO readings PAUSE; ALTER STREAM '2' INTO readings CLOSE");

        assertThatThrownBy(() -> script.cluster.executeSql(
                        "ALTER STREAM '2' INTO readings RESUME; ALTER STREAM '1' INTO readings RESUME"))
                .hasMessageContaining("stream '2' is closed");
        script.world.runFor(SECOND);

        assertThat(script.cluster.await(script.cluster.getAdmin().getStatus("")).streams())
                .extracting(ClusterStatus.StreamStatus::state)
                .containsExactly("paused", "closed");
    }
}
