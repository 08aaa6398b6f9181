package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.WorkKind;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ParallelismCostTest {
    private static final String TWO_AGGREGATIONS = """
            WITH cells AS (
              SELECT window_time AS ts, amount, COUNT(*) AS row_count
              FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_time, amount)
            SELECT row_count, COUNT(*) AS cell_count
            FROM TABLE(TUMBLE(TABLE cells, DESCRIPTOR(ts), INTERVAL '2' SECOND)) GROUP BY window_start, window_end, row_count""";

    /** Each pair of partitions has a feed with its own files, on the event loops that all queries of the nodes share. */
    @Test
    @ExpectedToFail(value = "N2093", withExceptions = AssertionError.class)
    void workGrowsNoFasterThanTheParallelism() {
        // Four times the partitions give a ratio of 5 if the added cost is linear, and of 17 if it is quadratic.
        long baseCount = countFileCalls(1);
        assertThat(countFileCalls(16) - baseCount).isLessThan(6 * (countFileCalls(4) - baseCount));
    }

    private static long countFileCalls(int parallelism) {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        script.createQuery("q", "start = 'earliest', parallelism = " + parallelism, TWO_AGGREGATIONS);
        sendSeconds(script, 0, 3);
        List<SimulatedProcess> nodes =
                script.listNodeNames().stream().map(script.world::getProcess).toList();
        nodes.forEach(node -> node.assignHost(script.world.createHost(2)));
        sendSeconds(script, 3, 7);
        return nodes.stream()
                .mapToLong(node -> node.getWorkAccount().getUnitCount(WorkKind.FILE_CALL))
                .sum();
    }

    private static void sendSeconds(ScriptedCluster script, int fromSecond, int toSecond) {
        for (int second = fromSecond; second < toSecond; second++) {
            script.sendSecond(1, second);
            script.world.runFor(SECOND);
        }
    }
}
