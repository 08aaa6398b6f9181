package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import org.australis.client.subscriber.QueryDroppedException;
import org.junit.jupiter.api.Test;

/** All replicas lose the record of a query that has just been dropped, and its input is trimmed. */
class LostDrainTest extends FailingQueryFixture {
    @Test
    void recordThatIsLostDuringItsDrainDoesNotPassForComplete() {
        createQuery(PAIRS);
        outlastRetention();
        script.cluster.executeSql("DROP QUERY q");
        listReplicas().forEach(this::eraseFragments);

        RecordReader reader = script.subscribe("q", BEGINNING);
        script.world.runFor(60 * SECOND);

        assertThat(reader.getFrontier()).isLessThan(nextSecond * SECOND);
        assertThat(reader.getFailure()).contains("failed at the end of its record");
        assertThat(reader.findError())
                .isInstanceOfSatisfying(
                        QueryDroppedException.class,
                        error -> assertThat(error.isRecordComplete()).isFalse());
    }
}
