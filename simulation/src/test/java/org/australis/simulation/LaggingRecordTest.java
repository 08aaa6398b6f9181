package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import org.australis.client.admin.AdminClient;
import org.australis.protocol.admin.ClusterStatus.QueryStatus;
import org.australis.simulation.ScriptedCluster.Reading;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The default end of {@code export} and {@code read_dataframe} is the status's stable frontier, if the record is reachable. */
class LaggingRecordTest {
    private final ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);

    /** One of the two regions has the remote ingest member, whose committed frontier is stale too. */
    @ParameterizedTest
    @ValueSource(strings = {"r2", "r3"})
    void frontierOfAReplicaThatIsCutOffFromItsPeerAndItsInputIsALowerBound(String region) {
        RecordReader reader = script.createQuery("q", "regions = 'r1," + region + "'", "SELECT amount FROM readings");
        script.commitSegment(1, 0, 10, new Reading(5, 5));
        script.world.runFor(2 * SECOND);
        script.world.getNetwork().isolate(region);
        script.commitSegment(1, 10, 20, new Reading(15, 15));
        script.waitUntilStable(reader, 20);

        for (int attempt = 0; attempt < 5; attempt++) {
            QueryStatus status = fetchStatus(region);
            assertThat(status.stableFrontier()).isEqualTo(10 * SECOND);
            assertThat(status.recordReachable()).isFalse();
            assertThat(fetchStatus("r1").recordReachable()).isTrue();
        }
    }

    @Test
    void frontierOfACurrentReplicaIsTheEndOfTheRecordWhileItsPeerIsDown() {
        script.createQuery("q", "regions = 'r2,r3'", "SELECT amount FROM readings");
        script.world.getProcess(script.cluster.listReplicas("q", 0).getFirst()).crash();
        for (int second = 0; second < 5; second++) {
            script.sendSecond(1, second);
            script.world.runFor(SECOND);
        }
        script.sendSecond(1, 5);

        assertThat(fetchStatus("r1").recordReachable()).isTrue();
    }

    private QueryStatus fetchStatus(String region) {
        AdminClient admin = new AdminClient(script.cluster.createClient(
                "operator-" + script.world.listProcesses().size(), region));
        return script.cluster.await(admin.getStatus("q")).queries().getFirst();
    }
}
