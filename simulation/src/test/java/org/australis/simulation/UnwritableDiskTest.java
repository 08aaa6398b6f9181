package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.ScriptedCluster.READINGS;

import java.util.List;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.io.Capacities;
import org.australis.core.selection.Selection;
import org.australis.core.time.Span;
import org.australis.dataflow.input.committed.CommittedInput;
import org.australis.dataflow.input.committed.CommittedReader;
import org.australis.protocol.admin.NodeMethods.NodeState;
import org.australis.protocol.feed.FeedState;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    void earlierHangDoesNotMakeALaterOneCountAsASlowDisk() {
        List<String> voters = script.cluster.getConfig().catalogVoters();
        getDisk(voters.getLast()).hangSyncs();
        checkStop(voters.getFirst());
        script.world.runFor(8 * SECOND);
        getDisk(voters.getLast()).releaseSyncs();
        script.world.runFor(20 * SECOND);

        getDisk(voters.getLast()).hangSyncs();

        assertThat(checkStop(voters.getFirst())).anyMatch(reason -> reason.contains("1 of 3 voters"));
    }

    @Test
    void voterWhoseSyncsHangIsNoSurvivor() {
        List<String> voters = script.cluster.getConfig().catalogVoters();
        getDisk(voters.getLast()).hangSyncs();

        assertThat(checkStop(voters.getFirst())).anyMatch(reason -> reason.contains("1 of 3 voters"));
    }

    /** A fence that the replica does not see resolved keeps its stable frontier before the end. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void dropEndsTheRecordWhileTheSyncsOfOneReplicaHang(boolean hasFence) {
        script.createStream(READINGS, 1);
        RecordReader reader = script.createQuery("q", "regions = 'r2,r3'", SELECT);
        sendSeconds(0, 5);
        getDisk(script.cluster.listReplicas("q", -1).getLast()).hangSyncs();
        if (hasFence) {
            script.cluster.executeSql("CREATE STREAM '2' INTO readings WITH (region = 'r1', paused = true)");
            sendSeconds(5, 10);
        }

        script.cluster.executeSql("DROP QUERY q");
        sendSeconds(hasFence ? 10 : 5, 45);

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

    @ParameterizedTest
    @CsvSource({"1, 1, 400", "1, 1, 4000", "1, 2, 1000", "3, 1, 1000"})
    void firstReplicaSetWaitsForASlowSyncOfANodeThatItNeeds(int regionCount, int nodeCount, long syncMillis) {
        ScriptedCluster small = new ScriptedCluster(1, new Topology(regionCount, nodeCount, 1));
        SimulatedDisk disk = small.world.getProcess("r1-n1").getDisk();
        disk.hangSyncs();
        small.world.schedule(syncMillis * MILLISECOND, disk::releaseSyncs);

        small.createStream(READINGS, 1);

        assertThat(small.cluster.listMembers(READINGS, "r1"))
                .hasSize(Math.min(2, regionCount * nodeCount))
                .contains("r1-n1");
        small.commitSegment(1, 0, 5, new ScriptedCluster.Reading(1, 1));
    }

    @Test
    void streamIsRefusedIfItsFirstReplicaSetNeedsAHungDisk() {
        ScriptedCluster small = new ScriptedCluster(1, new Topology(3, 1, 1));
        small.world.getProcess("r2-n1").getDisk().hangSyncs();

        assertThatThrownBy(() -> small.createStream(READINGS, 2))
                .hasMessageContaining("needs node r2-n1, whose disk is stalled");
        assertThat(small.cluster.getCatalog().list(PartitionEntry.KIND)).isEmpty();
    }

    @Test
    void firstReplicaSetAvoidsTwoHungDisks() {
        ScriptedCluster twin = new ScriptedCluster(1, new Topology(3, 4, 1), Capacities.DEFAULT, "");
        twin.createStream(READINGS, 1);
        List<String> preferredNodes = twin.cluster.listMembers(READINGS, "r1").subList(0, 2);
        preferredNodes.forEach(node -> getDisk(node).hangSyncs());

        script.createStream(READINGS, 1);

        assertThat(script.cluster.listMembers(READINGS, "r1")).hasSize(3).doesNotContainAnyElementsOf(preferredNodes);
        assertThat(script.cluster.getCatalog().list(PartitionEntry.KIND)).allMatch(entry -> entry.epoch() == 1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP QUERY q",
                "CREATE OR REPLACE QUERY q WITH (regions = 'r1,r2') AS SELECT -amount AS amount FROM readings"
            })
    void nodeWhoseSyncsHangIsSafeToStopAfterItsVersionHasEnded(String statement) {
        script.createStream(READINGS, 1);
        script.createQuery("q", "regions = 'r2,r3'", SELECT);
        String node = script.cluster.listReplicas("q", -1).getLast();
        sendSeconds(0, 5);
        getDisk(node).hangSyncs();
        script.cluster.executeSql(statement);
        sendSeconds(5, 35);

        assertThat(checkStop(node)).isEmpty();
    }

    @Test
    void drainPrefersANodeWithSpaceForTheHistory() {
        ScriptedCluster twin = new ScriptedCluster(1, new Topology(3, 4, 1), Capacities.DEFAULT, "");
        String preferredNode = drainMember(twin);
        getDisk(preferredNode).setCapacity(200 << 20);

        assertThat(drainMember(script)).isNotEqualTo(preferredNode);
    }

    @ParameterizedTest
    @ValueSource(strings = {"stalled", "full"})
    void statusNamesTheProblemAndTheReplicaMovesAway(String problem) {
        script.createStream(READINGS, 1);
        RecordReader reader = script.createQuery("q", "regions = 'r2,r3'", SELECT);
        String node = script.cluster.listReplicas("q", -1).getLast();
        sendSeconds(0, 15);

        breakDisk(node, problem);
        sendSeconds(15, 35);

        assertThat(script.cluster.await(script.cluster.getAdmin().getStatus("")).nodes())
                .allMatch(status -> status.diskProblem().equals(status.name().equals(node) ? problem : ""));
        sendSeconds(35, 150);
        assertThat(script.cluster.listReplicas("q", -1)).hasSize(2).doesNotContain(node);
        script.world.getProcess(script.cluster.listReplicas("q", -1).getFirst()).crash();
        sendSeconds(150, 155);
        script.waitUntilStable(reader, 155);
        assertThat(reader.getStableRows()).hasSize(155);
    }

    @ParameterizedTest
    @ValueSource(strings = {"stalled", "full"})
    void newQueryAvoidsANodeThatCannotWrite(String problem) {
        ScriptedCluster twin = new ScriptedCluster(1, new Topology(3, 4, 1), Capacities.DEFAULT, "");
        twin.createStream(READINGS, 1);
        twin.createQuery("q", "regions = 'r3', replicas = 1", SELECT);
        String preferredNode = twin.cluster.listReplicas("q", -1).getFirst();
        script.createStream(READINGS, 1);
        breakDisk(preferredNode, problem);
        // An idle node meets the stall with its next write.
        script.createStream(ScriptedCluster.MARKERS, 2);
        script.world.runFor(20 * SECOND);

        script.createQuery("q", "regions = 'r3', replicas = 1", SELECT);

        assertThat(script.cluster.listReplicas("q", -1)).doesNotContain(preferredNode);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void queryIsStableInTheStatusWhileOneReplicaCanDeliver(int hungIndex) {
        script.createStream(READINGS, 1);
        script.createQuery("q", "regions = 'r2,r3'", SELECT);
        sendSeconds(0, 5);
        getDisk(script.cluster.listReplicas("q", -1).get(hungIndex)).hangSyncs();
        sendSeconds(5, 20);

        assertThat(script.cluster
                        .await(script.cluster.getAdmin().getStatus("q"))
                        .queries()
                        .getFirst()
                        .state())
                .isEqualTo(FeedState.STABLE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void catalogIsUnavailableInTheStatusWhileOneVoterIsDownAndAnotherCannotSync(int hungIndex) {
        List<String> voters = script.cluster.getConfig().catalogVoters();
        getDisk(voters.get(hungIndex)).hangSyncs();
        script.createStream(READINGS, 1);
        script.world.runFor(20 * SECOND);
        assertThat(script.cluster.await(script.cluster.getAdmin().getStatus("")).catalogAvailable())
                .isTrue();

        script.world.getProcess(voters.get((hungIndex + 1) % 3)).crash();
        script.world.runFor(20 * SECOND);

        assertThat(script.cluster.await(script.cluster.getAdmin().getStatus("")).catalogAvailable())
                .isFalse();
    }

    @Test
    void replicaThatHasHadNoInputMovesAway() {
        script.createStream(READINGS, 1);
        script.createQuery("q", "regions = 'r2,r3'", SELECT);
        String node = script.cluster.listReplicas("q", -1).getLast();
        script.world.runFor(5 * SECOND);

        breakDisk(node, "full");
        script.world.runFor(150 * SECOND);

        assertThat(script.cluster.listReplicas("q", -1)).hasSize(2).doesNotContain(node);
    }

    @ParameterizedTest
    @ValueSource(strings = {"stalled", "full"})
    void regionWhoseOnlyNodeCannotWriteCountsAsLost(String problem) {
        ScriptedCluster small = new ScriptedCluster(1, new Topology(3, 1, 1), Capacities.DEFAULT, "");
        small.createStream(READINGS, 1);
        small.createQuery("q", "regions = 'r2,r3'", SELECT);
        small.commitSegment(1, 0, 5, new ScriptedCluster.Reading(1, 1));
        breakDisk(small.world.getProcess("r3-n1").getDisk(), problem);

        for (long minute = 0; minute < 18; minute++) {
            small.sendSecond(1, 5 + minute);
            small.world.runFor(60 * SECOND);
        }

        assertThat(small.cluster.listReplicas("q", -1)).containsExactlyInAnyOrder("r1-n1", "r2-n1");
    }

    @Test
    void nodeWhoseSyncsHangReadsATableThatWasCreatedSince() {
        getDisk("r3-n4").hangSyncs();
        script.createStream(READINGS, 1);
        script.commitSegment(1, 0, 5, new ScriptedCluster.Reading(1, 1));
        script.world.runFor(SECOND);
        TableEntry table =
                script.cluster.getNode("r1-n1").getCatalog().getSnapshot().get(TableEntry.KIND, READINGS);

        CommittedReader reader = script.cluster
                .getNode("r3-n4")
                .getStoredData()
                .openTable(
                        List.of(new CommittedInput.Source(
                                new PartitionId(READINGS, "r1"),
                                table.streams(),
                                Selection.selectAll(table.definition().schema()),
                                new Span(0, 5 * SECOND))),
                        1);

        assertThat(script.cluster
                        .await(reader.readStep())
                        .rowsBySource()
                        .getFirst()
                        .rowCount())
                .isOne();
    }

    /** After a restart, the node would have the purged query again. */
    @Test
    void nodeThatCannotStoreAPurgeDoesNotConfirmIt() {
        script.createStream(READINGS, 1);
        script.createQuery("q", "regions = 'r2,r3'", SELECT);
        String node = script.cluster.listReplicas("q", -1).getLast();
        script.world.runFor(5 * SECOND);
        getDisk(node).setCapacity(0);
        script.cluster.executeSql("DROP QUERY q PURGE");
        script.world.runFor(20 * SECOND);

        assertThatThrownBy(() -> script.cluster.executeSql("CREATE QUERY q AS " + SELECT))
                .hasMessageContaining("may still be served by " + node);

        getDisk(node).setCapacity(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
        script.cluster.executeSql("CREATE QUERY q AS " + SELECT);
    }

    /** The first node of a region is its monitor, and one whose syncs hang sees no change of the catalog. */
    @Test
    void lostReplicaIsReplacedWhileTheSyncsOfItsRegionsMonitorHang() {
        script.createStream(READINGS, 1);
        getDisk("r3-n1").hangSyncs();
        script.world.runFor(20 * SECOND);
        script.createQuery("q", "regions = 'r2,r3'", SELECT);
        String node = script.cluster.listReplicas("q", -1).getLast();
        sendSeconds(0, 15);

        script.world.getProcess(node).crash();
        sendSeconds(15, 150);

        assertThat(script.cluster.listReplicas("q", -1)).hasSize(2).doesNotContain(node, "r3-n1");
    }

    private void breakDisk(String node, String problem) {
        breakDisk(getDisk(node), problem);
    }

    private static void breakDisk(SimulatedDisk disk, String problem) {
        if (problem.equals("full")) {
            disk.setCapacity(disk.getUsedBytes());
        } else {
            disk.hangSyncs();
        }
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
