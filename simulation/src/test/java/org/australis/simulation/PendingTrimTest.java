package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import org.australis.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;

/** A SELECT leases a record and then reads from the start that its replicas report. */
class PendingTrimTest {
    private final ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
    private int nextSecond;

    @Test
    void reportedStartIncludesATrimThatWaitsForItsSync() {
        script.createQuery("q", "replicas = 1, regions = 'r3', retention = '10s'", "SELECT amount FROM readings");
        SimulatedDisk disk = script.world
                .getProcess(script.cluster.listReplicas("q", -1).getFirst())
                .getDisk();
        sendSeconds(40);
        disk.hangSyncs();
        sendSeconds(15);
        long reportedStart = script.listFragments("q").getFirst().retainedFrom();

        disk.releaseSyncs();
        script.world.runFor(SECOND);

        assertThat(script.listFragments("q").getFirst().retainedFrom())
                .isPositive()
                .isEqualTo(reportedStart);
    }

    private void sendSeconds(int count) {
        for (int index = 0; index < count; index++) {
            script.sendSecond(1, nextSecond++);
            script.world.runFor(SECOND);
        }
    }
}
