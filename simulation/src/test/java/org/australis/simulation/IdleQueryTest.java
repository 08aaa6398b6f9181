package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.WorkKind;
import org.junit.jupiter.api.Test;

class IdleQueryTest {
    private static final int QUERY_COUNT = 600;

    @Test
    void idleQueriesTakeABoundedShareOfTheLoopAndResumeAtOnce() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        script.cluster.executeSql(IntStream.range(0, QUERY_COUNT)
                .mapToObj(index -> "CREATE QUERY q" + index
                        + " WITH (regions = 'r2', start = 'earliest') AS SELECT amount FROM readings")
                .collect(Collectors.joining(";")));
        RecordReader reader = script.subscribe("q" + (QUERY_COUNT - 1), BEGINNING);
        script.commitSegment(1, 0, 1);
        script.world.runFor(6 * SECOND);
        SimulatedProcess node =
                script.world.getProcess(script.listFragments("q0").getFirst().node());
        node.assignHost(script.world.createHost(2));

        script.world.runFor(2 * SECOND);

        // Polling every query takes over 12,000 tasks.
        assertThat(node.getWorkAccount().getUnitCount(WorkKind.TASK)).isBetween(1L, 8_000L);
        script.commitSegment(1, 1, 2, new Reading(1, 7));
        script.world.runFor(SECOND);
        assertThat(reader.formatStableValues()).containsExactly("[7.0]");
    }
}
