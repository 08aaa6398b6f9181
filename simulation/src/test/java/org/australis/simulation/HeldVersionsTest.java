package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.simulation.workload.Row;
import org.australis.testkit.SimulatedNetwork;
import org.junit.jupiter.api.Test;

class HeldVersionsTest {
    private static final String OPTIONS = "regions = 'r1,r3'";
    private static final String COUNTS = "SELECT COUNT(*) AS row_count"
            + " FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_end";

    /** Stream 3 is silent. When the subscriber learns of the replacement, the replica that it reaches has only stream 1. */
    @Test
    void replacementRemovesNoTentativeRowBeforeItsBoundary() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 3);
        SimulatedNetwork network = script.world.getNetwork();
        RecordReader reader = script.createQuery("q", OPTIONS, COUNTS);
        script.commitSegment(3, 0, 1);
        for (int second = 0; second < 8; second++) {
            script.sendSecond(1, second);
            script.sendSecond(2, second);
            script.world.runFor(SECOND);
        }
        List<Row> deliveredRows = reader.getTentativeRows().stream()
                .filter(row -> row.time() < 6 * SECOND)
                .toList();
        assertThat(deliveredRows).isNotEmpty();

        SimulatedNetwork.Split subscriberSplit = network.isolate("q");
        script.cluster.executeSql(
                "CREATE OR REPLACE QUERY q WITH (" + OPTIONS + ") AS " + COUNTS + " HAVING COUNT(*) > 0");
        script.world.runFor(2 * SECOND);
        network.isolate("r1");
        List.of("r1-n1", "r1-n2").forEach(node -> script.world.getProcess(node).restart());
        for (int second = 8; second < 40; second++) {
            if (second == 20) {
                network.heal(subscriberSplit);
            }
            var _ = script.sendSegment(1, second, second + 1, new ScriptedCluster.Reading(second, 0));
            script.world.runFor(SECOND);
        }

        assertThat(reader.getTentativeRows())
                .anyMatch(row -> row.time() > 30 * SECOND)
                .containsAll(deliveredRows);
    }
}
