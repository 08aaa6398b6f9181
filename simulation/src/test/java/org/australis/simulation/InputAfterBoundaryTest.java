package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.stream.IntStream;
import org.australis.simulation.ScriptedCluster.Reading;
import org.junit.jupiter.api.Test;

class InputAfterBoundaryTest extends FailingQueryFixture {
    private static final String SELECT_FORMAT = """
            SELECT amount, CHAR_LENGTH(MAX(REPEAT(CAST(amount AS VARCHAR), 1000))) AS text_length
            FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '10' SECOND)) %s GROUP BY window_start, window_end, amount""";

    @Test
    void burstAfterTheBoundaryDoesNotFailTheScanOfAFinishingVersion() {
        script.createStream(READINGS, 2);
        RecordReader reader = createQuery(SELECT_FORMAT.formatted(""));
        script.commitSegment(1, 0, 30, new Reading(29, 1));
        script.commitSegment(2, 0, 10);
        script.cluster.executeSql("CREATE OR REPLACE QUERY q AS " + SELECT_FORMAT.formatted("WHERE amount = 0"));
        script.world.runFor(2 * SECOND);

        script.commitSegment(
                1,
                30,
                50,
                IntStream.range(0, 1000)
                        .mapToObj(amount -> new Reading(45, amount))
                        .toArray(Reading[]::new));
        script.world.runFor(15 * SECOND);
        script.commitSegment(2, 10, 50, new Reading(29, 2));

        script.waitUntilStable(reader, 50);
        assertThat(reader.getStableRows()).hasSize(3);
    }
}
