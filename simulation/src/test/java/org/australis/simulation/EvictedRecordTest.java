package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.List;
import java.util.stream.Stream;
import org.australis.client.admin.AdminClient;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;

/** Drops a query in a split that lasts until the replica beside the input has been evicted. */
class EvictedRecordTest {
    @Test
    void droppedRecordKeepsTheRowsThatOnlyAnEvictedReplicaDelivered() {
        ScriptedCluster script = new ScriptedCluster(1, new Topology(5, 1, 1));
        script.createStream(READINGS, 5);
        List<String> minorityRegions = script.cluster.listMembers(READINGS, "r5").stream()
                .map(node -> script.cluster.getConfig().getNode(node).region())
                .distinct()
                .toList();
        List<String> majorityRegions = Stream.of("r1", "r2", "r3", "r4")
                .filter(region -> !minorityRegions.contains(region))
                .toList();
        script.createQuery("q", "regions = 'r5," + majorityRegions.getFirst() + "'", "SELECT amount FROM readings");
        RecordReader liveReader = new RecordReader(script.cluster.createClient("live", "r5"), "q", BEGINNING);
        script.sendSecond(5, 0);
        script.world.runFor(15 * SECOND);
        script.world.getNetwork().split(minorityRegions, majorityRegions);
        script.world.runFor(10 * SECOND);
        script.sendSecond(5, 1);
        script.waitUntilStable(liveReader, 2);
        script.cluster.await(new AdminClient(script.cluster.createClient("operator", majorityRegions.getFirst()))
                .executeSql("DROP QUERY q"));
        script.world.runFor(1100 * SECOND);
        assertThat(script.cluster.listReplicas("q", -1))
                .doesNotContainAnyElementsOf(script.cluster.getConfig().listNodeNames("r5"));
        script.world.getNetwork().heal();
        script.world.runFor(30 * SECOND);

        RecordReader reader = script.subscribe("q", BEGINNING);
        script.world.runFor(30 * SECOND);
        assertThat(reader.getStableRows()).hasSize(2).isEqualTo(liveReader.getStableRows());
        assertThat(reader.getFailure()).contains("was dropped");
    }
}
