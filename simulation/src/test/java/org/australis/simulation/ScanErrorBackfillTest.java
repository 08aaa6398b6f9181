package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.stream.IntStream;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each input row fails one expression of a scan. The steps of a backfill have more output than one chunk holds. */
class ScanErrorBackfillTest {
    private static final int ROW_COUNT = 3000;

    @Test
    @ExpectedToFail(value = "N3261", withExceptions = AssertionError.class)
    void rowsOfAStepThatAnotherRunCompletesCountOnce() {
        ScriptedCluster script = new ScriptedCluster(6, new Topology(3, 2, 1));
        script.createStream(READINGS, 1);
        script.commitSegment(
                1,
                0,
                ROW_COUNT,
                IntStream.range(0, ROW_COUNT)
                        .mapToObj(second -> new Reading(second, second))
                        .toArray(Reading[]::new));
        script.listNodeNames()
                .forEach(name -> script.world.getProcess(name).setStepNanos(500 * MILLISECOND, 900 * MILLISECOND));

        RecordReader reader = script.createQuery(
                "q",
                "replicas = 2, start = 'earliest'",
                "SELECT amount, REPEAT(CAST(amount AS VARCHAR), 30) AS padding, SUM(quotient) AS total"
                        + " FROM TABLE(HOP((SELECT ts, amount, 1 / (stream_id - stream_id) AS quotient FROM readings),"
                        + " DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '100' SECOND))"
                        + " GROUP BY window_start, window_end, amount");
        script.world.runFor(10 * SECOND);
        script.restartNodes();
        script.world.runUntil(() -> reader.getFrontier() >= (ROW_COUNT - 1) * SECOND, 600 * SECOND);
        script.world.runFor(10 * SECOND);

        assertThat(script.cluster
                        .await(script.cluster.getAdmin().getStatus("q"))
                        .queries()
                        .getFirst()
                        .scanErrorCount())
                .isEqualTo(ROW_COUNT);
    }
}
