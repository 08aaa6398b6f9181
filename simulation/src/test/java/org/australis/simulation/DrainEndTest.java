package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.List;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.io.Capacities;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;

/** A drain keeps input from being trimmed, so it must end even if no replica can reach the end of the record. */
class DrainEndTest {
    private final ScriptedCluster script = new ScriptedCluster(
            1,
            new Topology(3, 4, 1),
            Capacities.DEFAULT.withDiskSizes(512, Capacities.DEFAULT.spoolQuotaBytes()),
            ", retention = '40s'");
    private int nextSecond;

    @Test
    void drainEndsAfterEveryReplicaHasLostItsDisk() {
        script.createStream(READINGS, 1);
        script.createQuery("q", "regions = 'r2,r3'", "SELECT amount FROM readings");
        sendSeconds(120);
        List<String> replicas = script.cluster.listReplicas("q", -1);
        script.world.getProcess(replicas.getLast()).crash();
        script.cluster.executeSql("DROP QUERY q");
        sendSeconds(6);
        for (String node : replicas) {
            script.world.getProcess(node).eraseDisk();
            script.world.getProcess(node).restart();
        }

        sendSeconds(120);

        assertThat(script.cluster.getCatalog().list(QueryEntry.KIND)).noneMatch(query -> query.findDrain() != null);
    }

    private void sendSeconds(int count) {
        for (int index = 0; index < count; index++) {
            script.sendSecond(1, nextSecond++);
            script.world.runFor(SECOND);
        }
    }
}
