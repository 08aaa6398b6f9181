package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query's retention waits for its subscribers, but not for one whose process has ended. */
class SlowReaderRetentionTest {
    private static final String SELECT = "SELECT amount FROM readings";

    private final ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
    private final RecordReader reader = script.createQuery("q", "retention = '10s'", SELECT);
    private int nextSecond;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void subscriberThatIsBehindByMoreThanTheRetentionGetsEveryRow(boolean isReplaced) {
        sendSeconds(5);
        reader.getSubscription().pause();
        sendSeconds(5);
        if (isReplaced) {
            script.cluster.executeSql("CREATE OR REPLACE QUERY q WITH (retention = '10s') AS " + SELECT);
        }
        sendSeconds(90);
        reader.getSubscription().resume();
        script.waitUntilStable(reader, nextSecond);

        assertThat(reader.getStableRows()).hasSize(nextSecond);
    }

    @Test
    void leaseOfACrashedSubscriberExpires() {
        sendSeconds(5);
        script.world.getProcess("q").crash();
        sendSeconds(90);
        RecordReader laterReader = script.subscribe("q", BEGINNING);
        script.waitUntilStable(laterReader, nextSecond);

        assertThat(laterReader.getStableRows()).hasSizeBetween(10, 40);
    }

    @Test
    void retentionWaitsForAnEarlierVersionThatIsStillFinishing() {
        script.createStream(ScriptedCluster.READINGS, 2);
        reader.getSubscription().close();
        sendSeconds(5);
        script.cluster.executeSql(
                "CREATE OR REPLACE QUERY q WITH (retention = '10s') AS " + SELECT + " WHERE stream_id = 1");
        sendSeconds(60);
        RecordReader resumedReader = script.subscribe("q", 0);
        script.commitSegment(2, 0, nextSecond);
        script.waitUntilStable(resumedReader, nextSecond);

        assertThat(resumedReader.getStableRows()).hasSize(nextSecond);
    }

    private void sendSeconds(int count) {
        for (int index = 0; index < count; index++) {
            script.sendSecond(1, nextSecond++);
            script.world.runFor(SECOND);
        }
    }
}
