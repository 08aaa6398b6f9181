package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.HOPPING_WINDOWS;
import static org.australis.simulation.ScriptedCluster.TUMBLING_WINDOWS;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TimeZone;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.simulation.workload.Row;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;

/** Inputs for which other stream engines have been reported to lose, repeat or change rows. */
class EventTimeTest {
    private static final String QUERY = "results";
    private static final String COUNT = "SELECT COUNT(*) AS row_count" + TUMBLING_WINDOWS;
    private static final String LEFT_JOIN = """
            SELECT r.amount, m.amount AS marker FROM readings r LEFT JOIN markers m
            ON m.ts BETWEEN r.ts - INTERVAL '5' SECOND AND r.ts + INTERVAL '5' SECOND""";
    private static final long DAY_SECONDS = 86_400;

    @Test
    void lastBoundaryEmitsItsWindowWithoutFurtherInput() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        RecordReader reader = createQuery(script, COUNT);
        script.commitSegment(1, 0, 10, new Reading(3, 0));
        script.world.runUntil(() -> reader.getFrontier() == 10 * SECOND, 3 * SECOND);
        assertThat(reader.formatStableValues()).containsExactly("[1]");
    }

    @Test
    void rowsThatStayUnreadForThirtySecondsAreCounted() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(2, 2);
        RecordReader reader = createQuery(script, COUNT);
        List<SimulatedProcess> members = script.cluster.listMembers(ScriptedCluster.READINGS, "r2").stream()
                .map(script.world::getProcess)
                .toList();
        members.forEach(SimulatedProcess::pause);
        CompletableFuture<?> unread = script.sendSegment(2, 0, 10, new Reading(4, 0), new Reading(5, 0));
        CompletableFuture<?> other = script.sendSegment(1, 0, 40, new Reading(2, 0));
        script.world.runFor(30 * SECOND);
        assertThat(unread).isNotDone();
        assertThat(reader.getStableRows()).isEmpty();
        members.forEach(SimulatedProcess::resume);
        script.cluster.await(other);
        script.waitUntilStable(reader, 10);
        assertThat(reader.formatStableValues()).containsExactly("[3]");
    }

    @Test
    void rowBehindTheBoundaryIsRefusedWithAReason() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(3, 1);
        RecordReader reader = createQuery(script, COUNT);
        script.commitSegment(1, 0, 20);
        assertThatThrownBy(() -> script.commitSegment(1, 15, 30, new Reading(15, 0)))
                .hasMessageContaining("already committed");
        assertThatThrownBy(() -> script.commitSegment(1, 20, 30, new Reading(15, 0)))
                .isInstanceOf(AustralisException.class)
                .hasMessageContaining("00:00:15");
        script.commitSegment(1, 20, 30);
        script.waitUntilStable(reader, 30);
        assertThat(reader.getStableRows()).isEmpty();
    }

    @Test
    void sourceWhoseClockIsADayFastMakesNoOtherRowLate() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(4, 2);
        RecordReader reader = createQuery(script, COUNT);
        script.world.getProcess(Topology.getSourceName(1)).stepWallClock(DAY_SECONDS * SECOND);
        script.commitSegment(1, 0, DAY_SECONDS + 5, new Reading(DAY_SECONDS + 4, 0));
        script.world.runFor(10 * SECOND);
        script.commitSegment(2, 0, 10, new Reading(5, 0), new Reading(6, 0));
        script.waitUntilStable(reader, 10);
        assertThat(reader.formatStableValues()).containsExactly("[2]");
    }

    @Test
    void joinStateFollowsTheWindowAndNotTheSkewOfAReplay() {
        assertThat(measureJoinStateBytes(20)).isPositive().isLessThanOrEqualTo(2 * measureJoinStateBytes(1));
    }

    @Test
    void hoppingWindowContinuesAfterARestoredCheckpoint() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(6, 1);
        RecordReader reader = createQuery(script, "SELECT SUM(amount) AS total" + HOPPING_WINDOWS);
        script.commitSegment(1, 0, 10, new Reading(2, 1), new Reading(7, 10));
        script.world.runFor(25 * SECOND);
        assertThat(reader.formatStableValues()).containsExactly("[1.0]", "[11.0]");
        assertThat(script.listFragments(QUERY))
                .isNotEmpty()
                .allMatch(fragment -> fragment.checkpointTime() == 10 * SECOND);
        script.restartNodes();
        script.commitSegment(1, 10, 15, new Reading(12, 100));
        script.waitUntilStable(reader, 15);
        assertThat(reader.formatStableValues()).containsExactly("[1.0]", "[11.0]", "[110.0]");
    }

    @Test
    void resendAfterALostAcknowledgementAndTwoRestartsCountsEachRowOnce() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(7, 1);
        RecordReader reader = createQuery(script, COUNT);
        Reading[] readings = LongStream.of(1, 2, 3, 4, 5, 6, 7, 8, 9, 9)
                .mapToObj(second -> new Reading(second, 0))
                .toArray(Reading[]::new);
        script.commitSegment(1, 0, 1);
        script.world.getNetwork().splitOneWay(script.listNodeNames(), List.of(Topology.getSourceName(1)));
        CompletableFuture<?> original = script.sendSegment(1, 1, 10, readings);
        script.waitUntilStable(reader, 10);
        assertThat(original).isNotDone();
        script.restartNodes();
        script.world.getNetwork().heal();
        script.commitSegment(1, 8, 10, Arrays.copyOfRange(readings, 7, 10));
        script.restartNodes();
        script.commitSegment(1, 8, 20, Arrays.copyOfRange(readings, 7, 10));
        RecordReader replay = script.createQuery("replay", "start = 'earliest'", COUNT);
        for (RecordReader subscriber : List.of(reader, replay)) {
            script.waitUntilStable(subscriber, 20);
            assertThat(subscriber.formatStableValues()).containsExactly("[10]");
        }
    }

    @Test
    void leftJoinEmitsNoStableNullRowForAPartnerThatArrivesLate() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(8, 1);
        script.createStream(ScriptedCluster.MARKERS, 2);
        RecordReader reader = createQuery(script, LEFT_JOIN);
        script.commitSegment(1, 0, 20, new Reading(1, 1));
        script.world.runFor(10 * SECOND);
        assertThat(reader.getTentativeRows()).extracting(Row::values).containsExactly(Arrays.asList(1.0, null));
        script.commitSegment(2, 0, 20, new Reading(3, 3));
        script.waitUntilStable(reader, 20);
        assertThat(reader.formatStableValues()).containsExactly("[1.0, 3.0]");
        assertThat(reader.getTentativeRows()).isEmpty();
    }

    @Test
    void signedZerosAndDifferentNansFormTwoGroupsAcrossNodes() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(9, 2);
        RecordReader reader = script.createQuery(
                QUERY, "parallelism = 5", "SELECT amount, COUNT(*) AS row_count" + TUMBLING_WINDOWS + ", amount");
        script.commitSegment(
                1, 0, 10, new Reading(1, -0.0), new Reading(2, Double.longBitsToDouble(0xFFF8_0000_0000_0001L)));
        script.commitSegment(2, 0, 10, new Reading(3, 0.0), new Reading(4, Double.NaN));
        script.waitUntilStable(reader, 10);
        assertThat(reader.formatStableValues()).containsExactly("[0.0, 2]", "[NaN, 2]");
    }

    @Test
    void sumIsExactInEveryArrivalOrder() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(10, 3);
        RecordReader reader = createQuery(script, "SELECT SUM(amount) AS total" + TUMBLING_WINDOWS);
        double[] amounts = {1e16, 1, -1e16};
        long second = 0;
        for (int[] order : new int[][] {{1, 2, 3}, {1, 3, 2}, {2, 1, 3}, {2, 3, 1}, {3, 1, 2}, {3, 2, 1}}) {
            for (int index = 0; index < order.length; index++) {
                script.commitSegment(
                        order[index], second, second + 10, new Reading(second + index, amounts[order[index] - 1]));
            }
            second += 10;
        }
        script.waitUntilStable(reader, second);
        assertThat(reader.formatStableValues()).hasSize(6).containsOnly("[1.0]");
    }

    @Test
    void replayAtHundredfoldSpeedInAnotherTimeZoneGivesTheSameRows() {
        List<Row> expected = replayNight(5 * SECOND, "UTC");
        assertThat(replayNight(5 * SECOND / 100, "Australia/Eucla"))
                .hasSizeGreaterThan(20)
                .isEqualTo(expected);
    }

    private static RecordReader createQuery(ScriptedCluster script, String select) {
        return script.createQuery(QUERY, "max_delay = '3s'", select);
    }

    /** Replays 1,000 s of both inputs after a split, the left one {@code speedRatio} times as fast as the right one. */
    private static long measureJoinStateBytes(int speedRatio) {
        int secondCount = 1000;
        ScriptedCluster script = ScriptedCluster.startWithStreams(5, 1);
        script.createStream(ScriptedCluster.MARKERS, 2);
        RecordReader reader = createQuery(script, LEFT_JOIN);
        script.world.getNetwork().isolate(Topology.getSourceName(1), Topology.getSourceName(2));
        script.world.runFor(60 * SECOND);
        script.world.getNetwork().heal();
        long maxStateBytes = 0;
        for (int second = 0; second < secondCount; second++) {
            for (int left = second * speedRatio; left < Math.min(secondCount, (second + 1) * speedRatio); left++) {
                script.sendSecond(1, left);
            }
            script.sendSecond(2, second);
            if (second % 10 == 0) {
                for (ClusterStatus.FragmentStatus fragment : script.listFragments(QUERY)) {
                    maxStateBytes = Math.max(maxStateBytes, fragment.stateBytes());
                }
            }
        }
        script.waitUntilStable(reader, secondCount);
        // Each row has 11 partners, except the 5 rows at either end.
        assertThat(reader.getStableRows()).hasSize(11 * secondCount - 30);
        return maxStateBytes;
    }

    /** Sends two minutes around midnight UTC, in one segment of 5 s per {@code periodNanos}. */
    private static List<Row> replayNight(long periodNanos, String zone) {
        TimeZone originalZone = TimeZone.getDefault();
        TimeZone.setDefault(TimeZone.getTimeZone(zone));
        try {
            ScriptedCluster script = ScriptedCluster.startWithStreams(periodNanos, 3);
            RecordReader reader = createQuery(
                    script,
                    "SELECT CAST(window_start AS VARCHAR) AS start_text,"
                            + " EXTRACT(HOUR FROM window_end) AS end_hour, AVG(SIN(amount)) AS mean" + HOPPING_WINDOWS);
            SplittableRandom random = new SplittableRandom(11);
            long from = 0;
            for (long to = DAY_SECONDS - 60; to <= DAY_SECONDS + 60; to += 5) {
                for (int stream = 1; stream <= 3; stream++) {
                    Reading reading = new Reading(to - 1 - random.nextInt(5), random.nextDouble());
                    Futures.addCallbacks(script.sendSegment(stream, from, to, reading), _ -> {}, script.world::fail);
                }
                from = to;
                script.world.runFor(periodNanos);
            }
            script.waitUntilStable(reader, from);
            return reader.getStableRows();
        } finally {
            TimeZone.setDefault(originalZone);
        }
    }
}
