package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.MARKERS;
import static org.australis.simulation.ScriptedCluster.TUMBLING_WINDOWS;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scan or stage whose whole input falls silent neither keeps the rows of its open windows nor stops those of other input. */
class SilentProducerTest {
    private static final String HOP = "TABLE(HOP(TABLE %s, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '2' SECOND))";

    @Test
    void windowHasTheCommittedRowsOfASilentRegion() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 2);
        RecordReader reader =
                script.createQuery("counts", "replicas = 2", "SELECT COUNT(*) AS row_count" + TUMBLING_WINDOWS);

        sendSeconds(script, 0, 5, 1, 2);
        sendSeconds(script, 5, 12, 1);

        assertThat(reader.getTentativeRows())
                .map(row -> row.values().toString())
                .containsExactly("[15]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void alertsContinueWhileTheirVetoStageHasNoInput(boolean isPaused) {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 2);
        script.createStream(MARKERS, 3);
        RecordReader reader = script.createQuery(
                "alerts",
                "placement = 'staged'",
                "SELECT r.amount FROM readings r WHERE NOT EXISTS (SELECT 1 FROM (SELECT window_time AS ts, COUNT(*) AS row_count FROM "
                        + HOP.formatted(MARKERS) + " GROUP BY window_start, window_end, window_time) v"
                        + " WHERE v.row_count > 5 AND v.ts BETWEEN r.ts - INTERVAL '300' SECOND AND r.ts)");
        sendSeconds(script, 0, 5, 1, 2, 3);
        if (isPaused) {
            script.cluster.executeSql("ALTER STREAM '3' INTO markers PAUSE");
        }

        sendSeconds(script, 5, 20, 1);

        assertThat(reader.getTentativeRows())
                .map(row -> row.time() / SECOND)
                .containsAll(LongStream.range(5, 17).boxed().toList());
    }

    @Test
    void frameContinuesAfterTheScanOfATopNFallsSilent() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 2);
        RecordReader reader = script.createQuery(
                "sums",
                "placement = 'staged'",
                "SELECT SUM(amount) OVER (ORDER BY window_time RANGE INTERVAL '300' SECOND PRECEDING) AS amount_sum FROM"
                        + " (SELECT window_time, amount FROM " + HOP.formatted("readings")
                        + " QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY amount DESC) = 1)");

        sendSeconds(script, 0, 5, 1, 2);
        sendSeconds(script, 5, 20, 1);

        assertThat(reader.getTentativeRows())
                .map(row -> row.time() / SECOND)
                .containsAll(LongStream.range(5, 17).boxed().toList());
    }

    private static void sendSeconds(ScriptedCluster script, long fromSecond, long toSecond, int... streams) {
        for (long second = fromSecond; second < toSecond; second++) {
            for (int stream : streams) {
                script.sendSecond(stream, second);
            }
            script.world.runFor(SECOND);
        }
    }
}
