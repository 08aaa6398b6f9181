package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.client.admin.AdminClient;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.protocol.admin.ClusterStatus.QueryStatus;
import org.australis.protocol.admin.NodeMethods.NodeState;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers see one record, with one start and one end, while its replicas are lost and rebuilt. */
class LostReplicaRecordTest extends FailingQueryFixture {
    private static final String SELECT = "SELECT amount FROM readings";

    @Test
    void recordOfADroppedQueryEndsWhereItsSubscriberEnded() {
        RecordReader reader = createQuery(SELECT);
        sendSeconds(3);
        String node = listReplicas().getLast();
        script.cluster.executeSql("DROP QUERY q");
        script.world.runUntil(() -> !reader.getFailure().isEmpty(), 10 * SECOND);

        script.world.getProcess(node).powerOff();
        sendSeconds(10);
        script.world.getProcess(node).restart();
        sendSeconds(10);

        assertRecordEndsAfter(reader.getStableRows(), "was dropped");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recomputingReplicaDoesNotDetermineTheEndOfTheRecord(boolean isPeerRunning) {
        createQuery(SELECT);
        sendSeconds(15);
        List<String> replicas = listReplicas();
        SimulatedProcess survivor = script.world.getProcess(replicas.getFirst());
        SimulatedDisk backup = survivor.getDisk().copy();
        sendSeconds(30);
        script.world.getProcess(replicas.getLast()).powerOff();
        if (isPeerRunning) {
            eraseFragments(replicas.getLast());
        }
        survivor.restoreDisk(backup);
        survivor.restart();
        AdminClient admin = new AdminClient(script.cluster.createClient("exporter", "r2"));
        List<CompletableFuture<ClusterStatus>> responses = new ArrayList<>();
        for (int index = 0; index < 50; index++) {
            responses.add(admin.getStatus("q"));
            script.world.runFor(40 * MILLISECOND);
        }

        assertThat(responses.stream()
                        .map(response ->
                                script.cluster.await(response).queries().getFirst()))
                .filteredOn(QueryStatus::recordReachable)
                .extracting(QueryStatus::stableFrontier)
                .containsOnly(nextSecond * SECOND);
    }

    @Test
    void subscriberContinuesAfterAnOutageOfAllReplicasThatOutlastsTheRetention() {
        RecordReader reader = createQuery(SELECT);
        outlastRetention();
        List<String> lostNodes = listReplicas();
        lostNodes.forEach(node -> script.world.getProcess(node).crash());
        lostNodes.forEach(this::drainNode);
        outlastRetention();

        lostNodes.forEach(
                node -> script.cluster.await(script.cluster.getAdmin().setNodeState(node, NodeState.REMOVED, true)));
        sendSeconds(90);

        script.waitUntilStable(reader, nextSecond);
        assertThat(reader.getStableRows()).hasSize(nextSecond);
    }

    @Test
    void inputIsKeptForErasedReplicasThatCannotRecomputeYet() {
        createQuery(SELECT);
        sendSeconds(300);
        List<String> replicas = listReplicas();
        replicas.forEach(node -> script.world.getProcess(node).powerOff());
        replicas.forEach(this::eraseFragments);
        replicas.forEach(node -> script.world.getProcess(node).getDisk().hangSyncs());
        sendSeconds(10);
        for (int index = 0; index < 40; index++, nextSecond += 50) {
            script.commitSegment(1, nextSecond, nextSecond + 50, new ScriptedCluster.Reading(nextSecond, 0));
            script.world.runFor(SECOND);
        }

        replicas.forEach(node -> script.world.getProcess(node).powerOff());
        replicas.forEach(node -> script.world.getProcess(node).getDisk().releaseSyncs());
        replicas.forEach(this::eraseFragments);

        assertThat(readCompleteRecord()).hasSize(350);
    }
}
