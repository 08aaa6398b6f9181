package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import org.junit.jupiter.api.Test;

/** All replicas have lost a record whose input is trimmed. */
class CopiedGapTest extends FailingQueryFixture {
    @Test
    void gapThatAReplicaHasLearnedFromItsPeerIsReported() {
        createQuery(PAIRS);
        sendSeconds(5);
        script.cluster.executeSql("DROP QUERY q");
        outlastRetention();
        listReplicas().forEach(this::eraseFragments);
        script.world.runFor(30 * SECOND);
        eraseFragments(listReplicas().getFirst());
        script.world.runFor(30 * SECOND);

        RecordReader reader = script.subscribe("q", BEGINNING);
        script.world.runFor(30 * SECOND);

        assertThat(reader.getFailure()).contains("has a gap");
    }
}
