package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.australis.core.time.Timestamps;
import org.australis.simulation.ScriptedCluster.Reading;
import org.australis.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All nodes are restored from a copy in which a stream is paused that was resumed later. */
class RestoredPauseTest {
    private static final String RESUME = "ALTER STREAM '2' INTO readings RESUME";

    @Test
    void rowsCanBeSentAgainIfResumeIsRepeatedFirst() {
        assertThat(restoreAndResend(true)).containsExactly("[2]");
    }

    @Test
    @ExpectedToFail(value = "N138", withExceptions = AssertionError.class)
    void rowsCanBeSentAgainAfterThoseOfAnotherStream() {
        assertThat(restoreAndResend(false)).containsExactly("[2]");
    }

    private static List<String> restoreAndResend(boolean resumesFirst) {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 2);
        script.cluster.executeSql(
                "CREATE QUERY stream_ids AS SELECT stream_id FROM readings; ALTER STREAM '2' INTO readings PAUSE");
        script.world.runFor(5 * SECOND);
        Map<String, SimulatedDisk> backups = new TreeMap<>();
        script.listNodeNames()
                .forEach(node -> backups.put(
                        node, script.world.getProcess(node).getDisk().copy()));
        script.cluster.executeSql(RESUME);
        script.commitSegment(2, 0, 10, new Reading(5, 0));

        backups.forEach((node, disk) -> script.world.getProcess(node).restoreDisk(disk));
        script.restartNodes();
        script.world.runFor(20 * SECOND);
        if (resumesFirst) {
            script.cluster.executeSql(RESUME);
        }
        script.commitSegment(1, 0, 10);
        script.world.runFor(SECOND);
        script.cluster.executeSql(RESUME);
        script.world.runUntil(script.sendSegment(2, 0, 10, new Reading(5, 0))::isDone, 30 * SECOND);

        RecordReader reader = script.subscribe("stream_ids", Timestamps.BEGINNING);
        script.waitUntilStable(reader, 10);
        return reader.formatStableValues();
    }
}
