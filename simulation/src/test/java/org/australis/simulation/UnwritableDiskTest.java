package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.List;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.core.io.Capacities;
import org.australis.protocol.admin.NodeMethods.NodeState;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;

/** A node that answers but cannot write counts as failed. */
class UnwritableDiskTest {
    private static final String SELECT = "SELECT amount FROM readings";

    private final ScriptedCluster script = new ScriptedCluster(1, new Topology(3, 4, 1), Capacities.DEFAULT, "");

    private SimulatedDisk getDisk(String node) {
        return script.world.getProcess(node).getDisk();
    }

    private List<String> checkStop(String node) {
        return script.cluster
                .await(script.cluster.getAdmin().checkStop(List.of(node)))
                .reasons();
    }

    private void sendSeconds(long from, long to) {
        for (long second = from; second < to; second++) {
            script.sendSecond(1, second);
            script.world.runFor(SECOND);
        }
    }

    @Test
    void replicaWhoseSyncsHangIsNoSurvivor() {
        script.createStream(READINGS, 1);
        script.createQuery("q", "regions = 'r2,r3'", SELECT);
        List<String> replicas = script.cluster.listReplicas("q", -1);
        sendSeconds(0, 5);
        assertThat(checkStop(replicas.getFirst())).isEmpty();

        getDisk(replicas.getLast()).hangSyncs();
        sendSeconds(5, 10);

        assertThat(checkStop(replicas.getFirst()))
                .anyMatch(reason -> reason.startsWith("fragment q/"))
                .anyMatch(reason -> reason.contains(replicas.getLast() + " cannot write"));
    }

    @Test
    void voterWhoseSyncsHangIsNoSurvivor() {
        List<String> voters = script.cluster.getConfig().catalogVoters();
        getDisk(voters.getLast()).hangSyncs();

        assertThat(checkStop(voters.getFirst())).anyMatch(reason -> reason.contains("1 of 3 voters"));
    }

    @Test
    void dropEndsTheRecordWhileTheSyncsOfOneReplicaHang() {
        script.createStream(READINGS, 1);
        RecordReader reader = script.createQuery("q", "regions = 'r2,r3'", SELECT);
        sendSeconds(0, 5);
        getDisk(script.cluster.listReplicas("q", -1).getLast()).hangSyncs();

        script.cluster.executeSql("DROP QUERY q");
        sendSeconds(5, 45);

        assertThat(reader.getFailure()).contains("dropped");
        assertThat(reader.getFrontier()).isBetween(5 * SECOND, 20 * SECOND);
    }

    @Test
    void firstReplicaSetAvoidsAFullDisk() {
        ScriptedCluster twin = new ScriptedCluster(1, new Topology(3, 4, 1), Capacities.DEFAULT, "");
        twin.createStream(READINGS, 1);
        String preferredNode = twin.cluster.listMembers(READINGS, "r1").getFirst();
        getDisk(preferredNode).setCapacity(getDisk(preferredNode).getUsedBytes() + (1 << 20));

        script.createStream(READINGS, 1);

        assertThat(script.cluster.getCatalog().list(PartitionEntry.KIND))
                .singleElement()
                .matches(entry -> entry.epoch() == 1 && !entry.members().contains(preferredNode));
    }

    @Test
    void drainPrefersANodeWithSpaceForTheHistory() {
        ScriptedCluster twin = new ScriptedCluster(1, new Topology(3, 4, 1), Capacities.DEFAULT, "");
        String preferredNode = drainMember(twin);
        getDisk(preferredNode).setCapacity(200 << 20);

        assertThat(drainMember(script)).isNotEqualTo(preferredNode);
    }

    /** Returns the node that takes the drained member's place. */
    private static String drainMember(ScriptedCluster target) {
        target.createStream(READINGS, 1);
        target.commitSegment(1, 0, 10, new ScriptedCluster.Reading(5, 1));
        List<String> members = target.cluster.listMembers(READINGS, "r1");
        target.cluster.await(target.cluster.getAdmin().setNodeState(members.get(1), NodeState.DRAINING));
        target.world.runUntil(() -> !target.cluster.listMembers(READINGS, "r1").equals(members), 60 * SECOND);
        return target.cluster.listMembers(READINGS, "r1").stream()
                .filter(node -> !members.contains(node))
                .findFirst()
                .orElseThrow();
    }
}
