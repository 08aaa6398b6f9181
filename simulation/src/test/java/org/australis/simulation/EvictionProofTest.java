package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.protocol.admin.NodeMethods.NodeState;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that is down is evicted only if the others have, or can compute, all that it has. */
class EvictionProofTest extends FailingQueryFixture {
    @ParameterizedTest
    @ValueSource(strings = {"SHOW QUERIES", REPLACEMENT, "DROP QUERY q"})
    void replicaIsKeptWhileItsPeerHasAnOutdatedDisk(String statement) {
        createQuery(PAIRS);
        sendSeconds(15);
        List<String> replicas = listReplicas();
        SimulatedProcess survivor = script.world.getProcess(replicas.getLast());
        SimulatedDisk backup = survivor.getDisk().copy();
        outlastRetention();
        script.cluster.executeSql(statement);
        script.world.runFor(15 * SECOND);
        script.world.getProcess(replicas.getFirst()).crash();
        survivor.restoreDisk(backup);
        survivor.restart();
        sendSeconds(150);

        assertThat(listFirstVersionReplicas()).hasSize(3).contains(replicas.getFirst());
    }

    @Test
    void replicaIsKeptWhileItsPeerHasADamagedBlock() {
        createQuery(PAIRS);
        outlastRetention();
        List<String> replicas = listReplicas();
        script.world.getProcess(replicas.getFirst()).crash();
        damageOutput(replicas.getLast());
        sendSeconds(150);
        script.world.getProcess(replicas.getFirst()).restart();

        assertThat(readCompleteRecord()).hasSize(nextSecond);
    }

    @Test
    void replicaIsKeptWhileItsPeerHasADamagedLaterBlock() {
        createQuery(PAIRS);
        outlastRetention();
        List<String> replicas = listReplicas();
        script.world.getProcess(replicas.getFirst()).crash();
        SimulatedDisk disk = script.world.getProcess(replicas.getLast()).getDisk();
        disk.listFiles().stream()
                .filter(path -> path.contains("/output-0/stable/"))
                .forEach(path -> disk.corruptFile(path, disk.getFileSize(path) / 3));
        sendSeconds(150);

        script.world.getProcess(replicas.getFirst()).restart();

        assertThat(readCompleteRecord()).hasSize(nextSecond);
    }

    @Test
    void lostReplicaOfAQueryThatAnEarlierReleaseDroppedIsEvicted() {
        createQuery(PAIRS);
        sendSeconds(15);
        script.cluster.executeSql("DROP QUERY q");
        script.world.runFor(20 * SECOND);
        script.discardRecordEnds();
        script.restartNodes();
        script.world.runFor(20 * SECOND);
        String lostNode = listReplicas().getFirst();

        script.world.getProcess(lostNode).crash();
        script.world.runFor(150 * SECOND);

        assertThat(listReplicas()).hasSize(2).doesNotContain(lostNode);
    }

    @Test
    void bothLostReplicasAreReplacedIfTheirInputIsRetained() {
        createQuery(PAIRS);
        sendSeconds(15);
        List<String> lostNodes = listReplicas();
        lostNodes.forEach(node -> script.world.getProcess(node).crash());
        sendSeconds(180);

        assertThat(listReplicas()).hasSize(2).doesNotContainAnyElementsOf(lostNodes);
        assertThat(readCompleteRecord()).hasSize(nextSecond);
    }

    @Test
    void forcedRemovalOfBothLostReplicasContinuesAQueryWhoseInputIsTrimmed() {
        RecordReader reader = createQuery(PAIRS);
        outlastRetention();
        List<String> lostNodes = listReplicas();
        lostNodes.forEach(node -> script.world.getProcess(node).crash());
        assertThatThrownBy(() -> forceRemoval(lostNodes.getFirst())).hasMessageContaining("drain it first");
        lostNodes.forEach(this::drainNode);
        sendSeconds(120);
        assertThat(listReplicas()).containsAll(lostNodes);
        lostNodes.forEach(this::forceRemoval);
        sendSeconds(90);
        script.waitUntilStable(reader, nextSecond);

        assertThat(reader.getStableRows()).hasSize(nextSecond);
        assertThat(listFirstVersionReplicas()).doesNotContainAnyElementsOf(lostNodes);
        assertThat(listReplicas()).doesNotContainAnyElementsOf(lostNodes);
    }

    @Test
    void queryWhoseInputIsTrimmedWaitsForItsLostReplicas() {
        RecordReader reader = createQuery(PAIRS);
        outlastRetention();
        List<String> lostNodes = listReplicas();
        lostNodes.forEach(node -> script.world.getProcess(node).crash());
        long lossTime = nextSecond * SECOND;

        sendSeconds(240);

        assertThat(reader.getFrontier()).isLessThanOrEqualTo(lossTime);
        assertThat(reader.getFailure()).isEmpty();
        assertThat(listReplicas()).containsAll(lostNodes);
    }

    @Test
    void recordIsCompleteIfAllReplicasReturnLongAfterItsInputWasTrimmed() {
        createQuery(PAIRS);
        outlastRetention();
        List<String> replicas = listReplicas();
        replicas.forEach(node -> script.world.getProcess(node).crash());
        sendSeconds(240);

        replicas.forEach(node -> script.world.getProcess(node).restart());

        assertThat(readCompleteRecord()).hasSize(nextSecond);
    }

    private void forceRemoval(String node) {
        script.cluster.await(script.cluster.getAdmin().setNodeState(node, NodeState.REMOVED, true));
    }

    private List<String> listFirstVersionReplicas() {
        CatalogSnapshot catalog = script.cluster.getCatalog();
        return catalog.get(QueryEntry.KIND, "q")
                .listVersions(catalog)
                .getFirst()
                .listOutputNodes();
    }
}
