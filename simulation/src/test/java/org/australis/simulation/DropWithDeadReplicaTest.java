package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import org.australis.core.io.Capacities;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;

class DropWithDeadReplicaTest {
    private final ScriptedCluster script = new ScriptedCluster(1, new Topology(3, 4, 1), Capacities.DEFAULT, "");
    private int nextSecond;

    @Test
    void subscriptionEndsAtTheFinalEndOfTheRecord() {
        script.createStream(READINGS, 1);
        script.createQuery("q", "regions = 'r2,r3'", "SELECT amount FROM readings");
        RecordReader reader = script.subscribe("q", BEGINNING);
        sendSeconds(10);
        String node = script.cluster.listReplicas("q", -1).getLast();
        script.world.getProcess(node).crash();
        sendSeconds(5);
        script.cluster.executeSql("DROP QUERY q");
        sendSeconds(20);

        assertThat(reader.getFailure()).contains("query q was dropped");

        script.world.getProcess(node).restart();
        sendSeconds(20);
        RecordReader laterReader = script.subscribe("q", BEGINNING);
        sendSeconds(5);
        assertThat(laterReader.getFailure()).contains("query q was dropped");
        assertThat(reader.getFrontier()).isEqualTo(laterReader.getFrontier());
    }

    private void sendSeconds(int count) {
        for (int index = 0; index < count; index++) {
            script.sendSecond(1, nextSecond++);
            script.world.runFor(SECOND);
        }
    }
}
