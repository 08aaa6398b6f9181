package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Stream 2 is silent from second 2 on, and the query is replaced at second 5. */
class ReplacementInOutageTest {
    private static final String SELECT = "SELECT amount FROM readings";

    private final ScriptedCluster script = ScriptedCluster.startWithStreams(4, 2);
    private final RecordReader reader = script.createQuery("q", "max_delay = '3s'", SELECT);

    @BeforeEach
    void replaceQueryInOutage() {
        script.commitSegment(2, 0, 2);
        sendSeconds(0, 5);
        script.cluster.executeSql("CREATE OR REPLACE QUERY q WITH (max_delay = '3001ms') AS " + SELECT);
    }

    @Test
    void middleVersionDeliversLiveRows() {
        script.cluster.executeSql("CREATE OR REPLACE QUERY q WITH (start = '1970-01-01T01:00:00Z') AS " + SELECT);
        sendSeconds(5, 15);
        script.world.runFor(2 * SECOND);

        assertThat(reader.getTentativeRows()).hasSize(13);
    }

    @Test
    void newSubscriberFetchesTheTentativeRowsOfALaterVersion() {
        sendSeconds(5, 20);
        RecordReader lateReader = script.subscribe("q", BEGINNING);
        sendSeconds(20, 25);
        script.world.runFor(2 * SECOND);

        assertThat(lateReader.getTentativeRows()).hasSize(23);
    }

    private void sendSeconds(int fromSecond, int toSecond) {
        for (int second = fromSecond; second < toSecond; second++) {
            script.sendSecond(1, second);
            script.world.runFor(SECOND);
        }
    }
}
