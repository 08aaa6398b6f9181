package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.australis.core.io.Capacities;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.simulation.workload.Row;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Fresh tentative rows have the earlier input that is reachable. Streams 1 and 2 send readings, and stream 3 markers or versions. */
class TentativeHistoryTest {
    private static final String TEMPORAL_JOIN =
            "SELECT c.amount FROM readings r LEFT JOIN catalogue FOR SYSTEM_TIME AS OF r.ts AS c ON c.stream_id = r.stream_id + 2";

    private final ScriptedCluster script = new ScriptedCluster(
            1, new Topology(3, 3, 1), new Capacities(16, 4 << 20, 256, 32 << 20, 96 << 20, 1L << 30), "");

    @Test
    void laterStageHasTheOpenWindowOfItsScanInAnOutage() {
        script.createStream(ScriptedCluster.READINGS, 1);
        script.createStream(ScriptedCluster.READINGS, 2);
        script.createStream(ScriptedCluster.MARKERS, 3);
        String count =
                "SELECT COUNT(*) AS row_count FROM TABLE(TUMBLE(TABLE %s, DESCRIPTOR(ts), INTERVAL '%d' SECOND)) GROUP BY window_start, window_end";
        RecordReader reader = script.createQuery(
                "counts",
                "placement = 'staged'",
                count.formatted(ScriptedCluster.READINGS, 1) + " UNION ALL "
                        + count.formatted(ScriptedCluster.MARKERS, 60));

        runSeconds(0, 63, second -> {
            script.sendSecond(1, second);
            script.sendSecond(3, second);
            if (second < 50) {
                script.sendSecond(2, second);
            }
        });

        assertThat(reader.getTentativeRows()).extracting(Row::values).contains(List.of(60L));
    }

    @ParameterizedTest
    @CsvSource({"fused", "staged"})
    void newSubscriberGetsTheWholeOutageAfterARollingRestart(String placement) {
        script.createStream(ScriptedCluster.READINGS, 1);
        script.createStream(ScriptedCluster.READINGS, 2);
        script.createQuery("amounts", "placement = '" + placement + "'", "SELECT amount FROM readings");
        runSeconds(0, 5, second -> script.sendSecond(2, second));
        runSeconds(0, 60, second -> script.sendSecond(1, second));

        int endSecond = 60;
        for (String node : script.cluster.listReplicas("amounts", -1)) {
            script.world.getProcess(node).restart();
            runSeconds(endSecond, endSecond + 8, second -> script.sendSecond(1, second));
            endSecond += 8;
        }
        RecordReader reader = script.subscribe("amounts", 5 * SECOND);
        runSeconds(endSecond, endSecond + 8, second -> script.sendSecond(1, second));

        assertThat(reader.getTentativeRows())
                .extracting(row -> (int) (row.time() / SECOND))
                .containsAll(IntStream.range(5, endSecond).boxed().toList());
    }

    @ParameterizedTest
    @CsvSource({"1, 5", "2, 5", "1, 40", "2, 40"})
    void temporalJoinGetsNewVersionsWhileTheyLag(int parallelism, int lagSeconds) {
        assertThat(findVersionAge(parallelism, lagSeconds)).isLessThan(2 * lagSeconds + 10);
    }

    @Test
    void temporalJoinGetsLaggingVersionsWhileAnotherSiteIsSilent() {
        createCatalogue();
        script.createStream(ScriptedCluster.READINGS, 2);
        RecordReader reader = script.createQuery("matches", "parallelism = 1", TEMPORAL_JOIN);
        runSeconds(0, 65, second -> {
            script.sendSecond(1, second);
            if (second < 15) {
                script.sendSecond(2, second);
            }
            if (second >= 5) {
                script.sendSecond(3, second - 5);
            }
        });

        assertThat(65 - Objects.requireNonNull(findNewestValue(reader))).isLessThan(2 * 5 + 10);
    }

    /** Returns the age in seconds of the version of the newest row, after 6 times the lag and at least 65 s. */
    private double findVersionAge(int parallelism, int lagSeconds) {
        createCatalogue();
        RecordReader reader = script.createQuery("matches", "parallelism = " + parallelism, TEMPORAL_JOIN);
        int endSecond = Math.max(65, 6 * lagSeconds);
        runSeconds(0, endSecond, second -> {
            script.sendSecond(1, second);
            if (second >= lagSeconds) {
                script.sendSecond(3, second - lagSeconds);
            }
        });
        return endSecond - Objects.requireNonNullElse(findNewestValue(reader), 0.0);
    }

    @Test
    void stagedBackfillInAnOutageHasItsHistoryOnceItHasReachedThatOutage() {
        createCatalogue();
        script.createStream(ScriptedCluster.READINGS, 2);
        script.commitSegment(3, 0, 10_000, new Reading(1, 7));
        script.commitSegment(
                1,
                0,
                1000,
                IntStream.range(0, 1000)
                        .mapToObj(second -> new Reading(second, 0))
                        .toArray(Reading[]::new));
        script.commitSegment(2, 0, 1000);
        runSeconds(1000, 1020, second -> script.sendSecond(1, second));
        script.listNodeNames().forEach(node -> script.world.getProcess(node).setMaxStepNanos(SECOND / 10));
        RecordReader reader = script.createQuery("matches", "start = 'earliest', parallelism = 2", TEMPORAL_JOIN);

        runSeconds(1020, 1080, second -> script.sendSecond(1, second));

        assertThat(reader.getFrontier()).isEqualTo(1000 * SECOND);
        assertThat(findNewestValue(reader)).isEqualTo(7);
    }

    private void createCatalogue() {
        script.createStream(ScriptedCluster.READINGS, 1);
        script.cluster.executeSql("CREATE TABLE catalogue (ts TIMESTAMP(6), stream_id INT PRIMARY KEY, amount DOUBLE)");
        script.createStream("catalogue", 3);
    }

    private static Double findNewestValue(RecordReader reader) {
        return (Double) Collections.max(reader.getTentativeRows(), Comparator.comparingLong(Row::time))
                .values()
                .getFirst();
    }

    private void runSeconds(int from, int to, IntConsumer sender) {
        for (int second = from; second < to; second++) {
            sender.accept(second);
            script.world.runFor(SECOND);
        }
    }
}
