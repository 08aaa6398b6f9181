package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The SQL that fills the span of a failed, replaced version has more stages than that version. */
class ContinuationStagesTest extends FailingQueryFixture {
    @Test
    void spanIsFilledFromTheLastStage() {
        script.createStream(ScriptedCluster.READINGS, 2);
        createQuery(PAIRS);
        script.commitSegment(2, 0, 60);
        sendSeconds(5);
        script.cluster.executeSql(REPLACEMENT);
        sendBurst();
        sendSeconds(60);
        script.commitSegment(2, 60, 10_000);

        script.cluster.executeSql(
                "CREATE OR REPLACE QUERY q WITH (parallelism = 2) AS " + PAIRS + " AND a.amount = b.amount");
        sendSeconds(30);

        assertThat(readCompleteRecord()).hasSize(nextSecond + BURST_ROW_COUNT - 1);
    }
}
