package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.io.Futures;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;

/** Both replicas of one partition of the first of eight stages die, so the last stage must request a tree without it. */
class RequestedTreeDelayTest {
    private static final long MAX_DELAY = 3 * SECOND;

    @Test
    void firstRowsMeetTheirBoundOverOrdinaryLinks() {
        assertThat(measureMaxDelay(100 * MILLISECOND, true)).isLessThanOrEqualTo(MAX_DELAY);
    }

    @Test
    void healthyRowsMeetTheirBoundOverLongLinks() {
        assertThat(measureMaxDelay(230 * MILLISECOND, false)).isLessThanOrEqualTo(MAX_DELAY);
    }

    @Test
    void firstRowsMeetTheirBoundOverLongLinks() {
        assertThat(measureMaxDelay(230 * MILLISECOND, true)).isLessThanOrEqualTo(MAX_DELAY);
    }

    /** Returns the longest time from the sending of a second to its first result, once the sessions have opened. */
    private static long measureMaxDelay(long roundTripNanos, boolean losesPartition) {
        ScriptedCluster script = new ScriptedCluster(1, new Topology(6, 6, 1));
        script.createStream(ScriptedCluster.READINGS, 1);
        script.world.getNetwork().setDefaultRoundTrips(MILLISECOND / 2, roundTripNanos);
        script.world.runFor(30 * SECOND);
        RecordReader reader = script.createQuery(
                "chain", "placement = 'scattered', parallelism = 2, max_delay = '3s'", createChain());
        script.world.runFor(10 * SECOND);
        List<Long> sendTimes = new ArrayList<>();
        int deliveredCount = 0;
        long maxDelay = 0;
        for (int second = 0; second < 20; second++) {
            if (second == 10 && losesPartition) {
                script.cluster
                        .getCatalog()
                        .get(QueryEntry.KIND, "chain")
                        .listReplicas(0, 1)
                        .forEach(node -> script.world.getProcess(node).kill());
            }
            sendTimes.add(script.world.getTime());
            Futures.addCallbacks(
                    script.sendSegment(1, second, second + 1L, createReadings(second)), _ -> {}, script.world::fail);
            for (int tick = 0; tick < 100; tick++) {
                script.world.runFor(10 * MILLISECOND);
                if (second >= 9 && deliveredCount < sendTimes.size()) {
                    maxDelay = Math.max(maxDelay, script.world.getTime() - sendTimes.get(deliveredCount));
                }
                deliveredCount = countDeliveredSeconds(reader);
            }
        }
        return maxDelay;
    }

    private static int countDeliveredSeconds(RecordReader reader) {
        return Stream.concat(reader.getStableRows().stream(), reader.getTentativeRows().stream())
                .mapToInt(row -> (int) (row.time() / SECOND) + 1)
                .max()
                .orElse(0);
    }

    private static Reading[] createReadings(int second) {
        return IntStream.range(0, 40)
                .mapToObj(amount -> new Reading(second, amount))
                .toArray(Reading[]::new);
    }

    private static String createChain() {
        StringBuilder select = new StringBuilder("WITH t0 AS (SELECT ts, amount FROM readings)");
        for (int index = 1; index <= 7; index++) {
            select.append("""
                    , t%d AS (SELECT window_time AS ts, amount + COUNT(*) AS amount
                    FROM TABLE(TUMBLE(TABLE t%d, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_end, window_time, amount)
                    """.formatted(index, index - 1));
        }
        return select + "SELECT * FROM t7";
    }
}
