package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import org.junit.jupiter.api.Test;

/** Only a deadline can start the next step, since no further segment arrives. */
class SparseSegmentTest {
    private static final String SELECT = "SELECT amount FROM readings";

    @Test
    void firstSegmentAfterAReplacementMeetsItsBoundWhileAStreamOfItsRegionIsSilent() {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        script.cluster.executeSql("CREATE STREAM '2' INTO readings WITH (region = 'r1')");
        script.startSource(ScriptedCluster.READINGS, 2);
        RecordReader reader = script.createQuery("q", "max_delay = '3s'", SELECT);
        script.commitSegment(2, 0, 1);
        script.commitSegment(1, 0, 3);
        script.world.runFor(4 * SECOND);
        script.cluster.executeSql("CREATE OR REPLACE QUERY q WITH (max_delay = '3001ms') AS " + SELECT);
        script.world.runFor(2 * SECOND);

        script.sendSecond(1, 3);
        script.world.runFor(3 * SECOND);

        assertThat(reader.getTentativeRows()).hasSize(1);
    }
}
