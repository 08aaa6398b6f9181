package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.Objects;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.client.admin.AdminClient;
import org.australis.ingest.state.PartitionState;
import org.australis.ingest.streams.StreamMethods;
import org.australis.protocol.admin.ClusterStatus.QueryStatus;
import org.australis.simulation.ScriptedCluster.Reading;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The default end of {@code export} and {@code read_dataframe} is the status's stable frontier, if the record is reachable. */
class LaggingRecordTest {
    private static final PartitionId PARTITION = new PartitionId(ScriptedCluster.READINGS, "r1");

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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT amount FROM readings",
                "SELECT SUM(amount) AS total" + ScriptedCluster.HOPPING_WINDOWS,
                "SELECT a.amount FROM readings a JOIN readings b ON b.ts BETWEEN a.ts AND a.ts + INTERVAL '20' SECOND",
                "SELECT amount FROM TABLE(TUMBLE(TABLE readings, DESCRIPTOR(ts), INTERVAL '100' SECOND))"
                        + " QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY amount) <= 1"
            })
    void survivorProvesTheEndOfTheRecordUnderLiveInput(String select) {
        script.createQuery("q", "regions = 'r2,r3', placement = 'staged'", select);
        script.world.getProcess(script.cluster.listReplicas("q", -1).getLast()).crash();
        for (int second = 0; second < 400; second++) {
            int sentSecond = second;
            script.world.schedule(second * SECOND / 20, () -> script.sendSecond(1, sentSecond));
        }
        script.world.runFor(12 * SECOND);

        assertThat(fetchStatus("r1").recordReachable()).isTrue();
    }

    /** The remote member has synced the last segment, and the split keeps it from learning of the commit. */
    @Test
    void frontierOnTheMajoritySideIsALowerBoundWhileTheSourcesRegionMayHaveDeliveredMore() {
        RecordReader reader = script.createQuery("q", "regions = 'r1,r3'", "SELECT amount FROM readings");
        script.commitSegment(1, 0, 10, new Reading(5, 5));
        script.world.runFor(2 * SECOND);
        var _ = script.sendSegment(1, 10, 20, new Reading(15, 15));
        String primary = listMembers().getFirst();
        script.world.runUntil(() -> getCommitted(primary).computeCompleteTime() == 20 * SECOND, SECOND);

        script.world.getNetwork().isolate("r1");
        script.waitUntilStable(reader, 20);

        for (int attempt = 0; attempt < 5; attempt++) {
            QueryStatus status = fetchStatus("r3");
            assertThat(status.stableFrontier()).isEqualTo(10 * SECOND);
            assertThat(status.recordReachable()).isFalse();
        }
    }

    @Test
    void checkpointOfARestartedMemberDoesNotDetermineTheEndOfTheRecord() {
        RecordReader reader = script.createQuery("q", "regions = 'r2,r3'", "SELECT amount FROM readings");
        script.commitSegment(1, 0, 10, new Reading(5, 5));
        script.world.runFor(15 * SECOND);
        script.commitSegment(1, 10, 20, new Reading(15, 15));
        script.waitUntilStable(reader, 20);

        restartAllButOneMember();

        QueryStatus status = fetchStatus("r2");
        assertThat(status.stableFrontier()).isEqualTo(10 * SECOND);
        assertThat(status.recordReachable()).isFalse();
    }

    /** The replica in r3 has lost nothing that it had delivered itself, but that is less than its peer has delivered and lost. */
    @Test
    void intactReplicaDoesNotProveTheEndWhileItsRestartedPeerRecovers() {
        RecordReader reader = script.createQuery("q", "regions = 'r2,r3'", "SELECT amount FROM readings");
        script.commitSegment(1, 0, 10, new Reading(5, 5));
        script.world.runFor(15 * SECOND);
        List<String> replicas = script.cluster.listReplicas("q", -1);
        script.world.getProcess(replicas.getLast()).crash();
        script.commitSegment(1, 10, 20, new Reading(15, 15));
        script.waitUntilStable(reader, 20);

        restartAllButOneMember();

        QueryStatus status = fetchStatus("r2");
        assertThat(status.fragments()).hasSize(2);
        assertThat(status.stableFrontier()).isEqualTo(10 * SECOND);
        assertThat(status.recordReachable()).isFalse();
    }

    @Test
    void replicasThatStopAtTheirCheckpointsDoNotProveTheEndOfADroppedQuery() {
        RecordReader reader = script.createQuery("q", "regions = 'r2,r3'", "SELECT amount FROM readings");
        script.commitSegment(1, 0, 10, new Reading(5, 5));
        script.world.runFor(15 * SECOND);
        script.commitSegment(1, 10, 20, new Reading(15, 15));
        script.waitUntilStable(reader, 20);
        restartAllButOneMember();

        script.cluster.executeSql("DROP QUERY q");
        script.world.runFor(10 * SECOND);

        QueryStatus status = fetchStatus("r2");
        assertThat(status.stableFrontier()).isEqualTo(10 * SECOND);
        assertThat(status.recordReachable()).isFalse();
    }

    @Test
    void streamIsNotReportedAsPausedByAMemberWhoseCheckpointLacksItsResumption() {
        script.commitSegment(1, 0, 10);
        script.cluster.executeSql("ALTER STREAM '1' INTO readings PAUSE");
        script.world.runFor(5 * SECOND);
        assertThat(fetchProgress().state()).isEqualTo("paused");
        script.cluster.executeSql("ALTER STREAM '1' INTO readings RESUME");
        script.commitSegment(1, 10, 20, new Reading(15, 15));

        restartAllButOneMember();

        assertThat(fetchProgress().committedFrontier()).isEqualTo(10 * SECOND);
        assertThat(fetchProgress().state()).isEqualTo("active");
    }

    @Test
    void streamIsNotReportedAsPausedWhileItHasARestoreTime() {
        script.cluster.executeSql("ALTER STREAM '1' INTO readings PAUSE");

        script.restartNodes();
        script.world.runFor(10 * SECOND);

        assertThat(fetchProgress().state()).isEqualTo("active");
        script.cluster.executeSql("ALTER STREAM '1' INTO readings PAUSE");
        assertThat(fetchProgress().state()).isEqualTo("paused");
    }

    private void restartAllButOneMember() {
        String absentMember = listMembers().get(1);
        script.listNodeNames().forEach(node -> script.world.getProcess(node).crash());
        script.listNodeNames().stream()
                .filter(node -> !node.equals(absentMember))
                .forEach(node -> script.world.getProcess(node).restart());
        script.world.runFor(10 * SECOND);
    }

    private List<String> listMembers() {
        return script.cluster.listMembers(ScriptedCluster.READINGS, "r1");
    }

    private PartitionState getCommitted(String node) {
        return Objects.requireNonNull(
                        script.cluster.getNode(node).getIngestService().findMember(PARTITION))
                .getStore()
                .getCommitted();
    }

    private StreamMethods.ProgressGroup fetchProgress() {
        PartitionEntry partition = script.cluster.getCatalog().get(PartitionEntry.KIND, PARTITION.toString());
        return script.cluster
                .await(script.cluster.getNode("r3-n1").getStoredData().fetchProgress(partition))
                .groups()
                .getFirst();
    }

    private QueryStatus fetchStatus(String region) {
        AdminClient admin = new AdminClient(script.cluster.createClient(
                "operator-" + script.world.listProcesses().size(), region));
        return script.cluster.await(admin.getStatus("q")).queries().getFirst();
    }
}
