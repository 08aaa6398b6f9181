package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.AustralisException;
import org.australis.protocol.admin.Blocker;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Input that is dated ahead of the nodes' clocks, and nodes whose clocks are wrong. The clocks start in 2027. */
class ClockSkewTest {
    private static final long HOUR_SECONDS = 3600;
    private static final long ORIGIN_SECOND = SimulatedWorld.WALL_CLOCK_ORIGIN / SECOND;
    private static final long SECOND_IN_2072 = ORIGIN_SECOND + 45 * 366 * 24 * HOUR_SECONDS;
    private static final String SELECT = "SELECT amount FROM readings";

    @Test
    void rowOrBoundaryBeyondTheSkewIsRefusedAndTheStreamStaysUsable() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        RecordReader reader = script.createQuery("amounts", "start = 'earliest'", SELECT);

        assertThatThrownBy(() -> script.commitSegment(1, 0, SECOND_IN_2072 + 1, new Reading(SECOND_IN_2072, 1)))
                .isInstanceOfSatisfying(
                        AustralisException.class,
                        error -> assertThat(error.code()).isEqualTo(AustralisException.Code.INVALID))
                .hasMessageContainingAll("row 1, column 'ts'", "2072-", "2027-01-01T00:00:", "max_clock_skew");
        assertThatThrownBy(() -> script.commitSegment(1, 0, getSecond(script) + 70))
                .hasMessageContainingAll("boundary 2027-01-01T00:01:", "2027-01-01T00:00:");

        long boundary = getSecond(script) + 50;
        script.commitSegment(1, 0, boundary, new Reading(boundary - 1, 2));
        script.waitUntilStable(reader, boundary);
        assertThat(reader.formatStableValues()).containsExactly("[2.0]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "1", "2", "0,1"})
    void membersWhoseClocksAreSlowRefuseNothing(String memberIndexes) {
        ScriptedCluster script = ScriptedCluster.startWithStreams(2, 1);
        List<String> members = script.cluster.listMembers(READINGS, "r1");
        for (String index : memberIndexes.split(",", -1)) {
            script.world.getProcess(members.get(Integer.parseInt(index))).stepWallClock(-HOUR_SECONDS * SECOND);
        }
        long boundary = getSecond(script);
        CompletableFuture<?> first = script.sendSegment(1, 0, boundary, new Reading(boundary - 1, 1));
        script.restartNodes();
        script.cluster.await(first);

        RecordReader reader = script.createQuery("amounts", "start = 'earliest'", SELECT);
        script.waitUntilStable(reader, boundary);
        assertThat(reader.formatStableValues()).containsExactly("[1.0]");
    }

    @Test
    void sourceWaitsUntilTheClockOfTheOnlyNodeIsCorrected() {
        ScriptedCluster script = new ScriptedCluster(3, new Topology(1, 1, 1));
        script.createStream(READINGS, 1);
        String node = script.listNodeNames().getFirst();
        script.world.getProcess(node).stepWallClock(-HOUR_SECONDS * SECOND);
        long boundary = getSecond(script);

        CompletableFuture<?> healthy = script.sendSegment(1, 0, boundary, new Reading(boundary - 1, 1));
        assertThatThrownBy(() -> script.commitSegment(1, boundary, SECOND_IN_2072))
                .hasMessageContaining("max_clock_skew");
        script.world.runFor(20 * SECOND);
        assertThat(healthy).isNotDone();

        script.world.getProcess(node).stepWallClock(HOUR_SECONDS * SECOND);
        script.cluster.await(healthy);
    }

    @Test
    void resendIsAcknowledgedAfterTheSkewIsLowered() {
        ScriptedCluster script = startWithoutLimit(4, 1);
        script.commitSegment(1, 0, SECOND_IN_2072, new Reading(SECOND_IN_2072 - 1, 1));
        setSkew(script, "1m");

        script.commitSegment(1, 0, SECOND_IN_2072, new Reading(SECOND_IN_2072 - 1, 1));
        assertThatThrownBy(() -> script.commitSegment(1, SECOND_IN_2072, SECOND_IN_2072 + 1))
                .hasMessageContaining("max_clock_skew");
    }

    /** The input is of 1970, so a retention that counted back from the clock would delete it too. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyStreamDoesNotAdvanceTheRetention(boolean closesStream) {
        ScriptedCluster script = startWithoutLimit(5, 1);
        RecordReader reader = script.createQuery("record", "retention = '30d', start = 'earliest'", SELECT);
        int rowCount = 4500;
        for (int second = 0; second < rowCount; second++) {
            script.sendSecond(1, second);
        }
        script.waitUntilStable(reader, rowCount);
        script.cluster.executeSql(
                "CREATE OR REPLACE QUERY record WITH (retention = '30d', max_delay = '3001ms') AS " + SELECT);

        script.commitSegment(1, rowCount, SECOND_IN_2072 + 1, new Reading(SECOND_IN_2072, -1));
        if (closesStream) {
            script.cluster.executeSql("ALTER STREAM '1' INTO readings CLOSE");
        }
        script.world.runFor(60 * SECOND);

        RecordReader record = new RecordReader(script.cluster.createClient("reader", "r1"), "record", BEGINNING);
        RecordReader replay = script.createQuery("replay", "start = 'earliest'", SELECT);
        for (RecordReader subscriber : List.of(record, replay)) {
            script.waitUntilStable(subscriber, SECOND_IN_2072 + 1);
            assertThat(subscriber.getStableRows().size()).isEqualTo(rowCount + 1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void onlyStreamDoesNotAdvanceLatestBeyondTheClock(boolean closesStream) {
        ScriptedCluster script = startWithoutLimit(6, 1);
        script.commitSegment(1, 0, SECOND_IN_2072 + 1, new Reading(SECOND_IN_2072, -1));
        if (closesStream) {
            script.cluster.executeSql("ALTER STREAM '1' INTO readings CLOSE");
        }

        script.cluster.executeSql("CREATE STREAM '2' INTO readings WITH (region = 'r1')");
        script.createQuery("amounts", "start = 'latest'", SELECT);

        assertThat(List.of(
                        getStreamStart(script, "2"), getQuery(script, "amounts").start()))
                .allMatch(start -> start >= ORIGIN_SECOND * SECOND && start <= (getSecond(script) + 1) * SECOND);
    }

    /** Stream 1 is ahead and alone in r1. With {@code region} r1, the new stream joins it. */
    @ParameterizedTest
    @ValueSource(strings = {"r1", "r2", "r3"})
    void newQueriesReplacementsAndStreamsStartAtTheOtherStreams(String region) {
        ScriptedCluster script = startWithoutLimit(7, 2);
        RecordReader reader = script.createQuery("amounts", "start = 'earliest'", SELECT);
        script.commitSegment(
                1, 0, SECOND_IN_2072 + 1, new Reading(5, 1), new Reading(25, 2), new Reading(SECOND_IN_2072, -1));
        script.commitSegment(2, 0, 10, new Reading(6, 3));
        script.waitUntilStable(reader, 10);

        script.createQuery("late", "start = 'latest'", SELECT);
        script.cluster.executeSql("CREATE STREAM '3' INTO readings WITH (region = '" + region + "')");
        assertThat(getQuery(script, "late").start()).isEqualTo(10 * SECOND);
        assertThat(getStreamStart(script, "3")).isEqualTo(10 * SECOND);

        script.startSource(READINGS, 3);
        script.commitSegment(2, 10, 20);
        script.commitSegment(3, 10, 20, new Reading(15, 4));
        script.cluster.executeSql("CREATE OR REPLACE QUERY amounts AS SELECT -amount AS amount FROM readings");
        script.commitSegment(2, 20, 30);
        script.commitSegment(3, 20, 30, new Reading(26, 5));
        script.waitUntilStable(reader, 30);
        assertThat(reader.formatStableValues()).containsExactly("[1.0]", "[3.0]", "[4.0]", "[-2.0]", "[-5.0]");
    }

    @Test
    void newStreamDoesNotStartBeforeStableOutputThatIsAhead() {
        ScriptedCluster script = startWithoutLimit(8, 1);
        RecordReader reader = script.createQuery("amounts", "start = 'earliest'", SELECT);
        script.commitSegment(1, 0, SECOND_IN_2072);
        script.waitUntilStable(reader, SECOND_IN_2072);

        script.createStream(READINGS, 2);

        assertThat(getStreamStart(script, "2")).isEqualTo(SECOND_IN_2072 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(strings = {"r1", "r3"})
    void pausedStreamDoesNotFollowAStreamThatIsAhead(String region) {
        ScriptedCluster script = startWithoutLimit(9, 2);
        script.cluster.executeSql("CREATE STREAM '3' INTO readings WITH (paused = true, region = '" + region + "')");
        script.startSource(READINGS, 3);
        RecordReader reader = script.createQuery("amounts", "start = 'earliest'", SELECT);
        script.commitSegment(2, 0, 10);
        script.world.runFor(SECOND);
        script.commitSegment(1, 0, SECOND_IN_2072);
        script.world.runFor(5 * SECOND);

        script.cluster.executeSql("ALTER STREAM '3' INTO readings RESUME");
        script.commitSegment(3, 10, 20, new Reading(15, 1));
        script.commitSegment(2, 10, 20);

        script.waitUntilStable(reader, 20);
        assertThat(reader.formatStableValues()).containsExactly("[1.0]");
    }

    @Test
    void simulatedTimeOfMostSitesCountsAsLatest() {
        ScriptedCluster script = startWithoutLimit(10, 3);
        script.cluster.executeSql("ALTER STREAM '3' INTO readings PAUSE");
        RecordReader reader = script.createQuery("amounts", "start = 'earliest'", SELECT);
        script.commitSegment(1, 0, SECOND_IN_2072, new Reading(SECOND_IN_2072 - 1, 1));
        script.commitSegment(2, 0, SECOND_IN_2072 + HOUR_SECONDS);
        script.waitUntilStable(reader, SECOND_IN_2072);

        script.createQuery("late", "start = 'latest'", SELECT);

        assertThat(getQuery(script, "late").start()).isEqualTo(SECOND_IN_2072 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1m", "unlimited"})
    void statusNamesOnlyTheSiteWhoseClockIsAnHourFast(String skew) {
        ScriptedCluster script = ScriptedCluster.startWithStreams(11, 3);
        setSkew(script, skew);
        script.createQuery("amounts", "max_delay = '3s'", SELECT);
        long from = 0;
        for (int round = 0; round < 10; round++) {
            long to = getSecond(script);
            CompletableFuture<?> _ = script.sendSegment(1, from == 0 ? 0 : from + HOUR_SECONDS, to + HOUR_SECONDS);
            CompletableFuture<?> _ = script.sendSegment(2, from, to);
            CompletableFuture<?> _ = script.sendSegment(3, from, to);
            from = to;
            script.world.runFor(SECOND);
        }

        List<Blocker> blockers = script.cluster
                .await(script.cluster.getAdmin().getStatus("amounts"))
                .queries()
                .getFirst()
                .blockers();

        assertThat(blockers).singleElement().satisfies(blocker -> {
            assertThat(blocker.cause() + " " + blocker.input().sites()).isEqualTo("CLOCK_AHEAD [1]");
            assertThat(blocker.detail()).contains("2027-01-01T01:00:", "2027-01-01T00:00:");
        });
    }

    private static ScriptedCluster startWithoutLimit(long seed, int streamCount) {
        ScriptedCluster script = ScriptedCluster.startWithStreams(seed, streamCount);
        setSkew(script, "unlimited");
        return script;
    }

    private static void setSkew(ScriptedCluster script, String skew) {
        script.cluster.executeSql("ALTER TABLE readings SET (max_clock_skew = '" + skew + "')");
        script.world.runFor(SECOND);
    }

    private static long getSecond(ScriptedCluster script) {
        return ORIGIN_SECOND + script.world.getTime() / SECOND;
    }

    private static QueryEntry getQuery(ScriptedCluster script, String name) {
        return script.cluster.getCatalog().get(QueryEntry.KIND, name);
    }

    private static long getStreamStart(ScriptedCluster script, String name) {
        return script.cluster.getCatalog().get(TableEntry.KIND, READINGS).streams().stream()
                .filter(stream -> stream.name().equals(name))
                .findFirst()
                .orElseThrow()
                .start();
    }
}
