package org.australis.catalog.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.catalog.RingCluster.SECOND;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.australis.catalog.InMemoryCatalog;
import org.australis.catalog.RingCluster;
import org.australis.catalog.metadata.DisplacementEntry;
import org.australis.catalog.metadata.NodeEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QuerySettings;
import org.australis.catalog.metadata.ReplacementEntry;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.protocol.admin.NodeMethods;
import org.australis.protocol.feed.FeedState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReplicaReplacerTest {
    private static final String LOST_NODE = "r01-n01";
    private static final String SURVIVOR = "r02-n01";
    private static final String NEW_NODE = "r01-n02";

    private RingCluster ring = new RingCluster(1, 2, 2);
    private final InMemoryCatalog catalog = new InMemoryCatalog();
    private final Map<String, Long> frontiersByNode = new TreeMap<>();
    private final Map<String, MeasuredLoad> loadsByNode = new TreeMap<>();

    @BeforeEach
    void startCluster() {
        catalog.put(
                QueryEntry.KIND,
                "q",
                new QueryEntry(
                        1,
                        "q",
                        "",
                        PlacementFixture.createPlan(1, 1, null),
                        List.of(),
                        0,
                        QuerySettings.ofMaxDelay(SECOND),
                        List.of(new QueryEntry.ScanAssignment(SECOND, Long.MAX_VALUE)),
                        List.of(new QueryEntry.StageAssignment(SECOND, List.of(List.of(LOST_NODE, SURVIVOR))))));
        ring.startNodes(endpoint -> {
            endpoint.rpc()
                    .register(
                            AdminMethods.PING,
                            ping -> CompletableFuture.completedFuture(new AdminMethods.PingResponse(true, false)));
            endpoint.rpc()
                    .register(
                            MeasuredLoad.MEASURE_LOAD,
                            _ -> CompletableFuture.completedFuture(
                                    loadsByNode.getOrDefault(endpoint.name(), new MeasuredLoad(0, List.of()))));
            new ReplicaReplacer(endpoint, catalog.createView(endpoint.scheduler(), 0), this::fetchStatuses).start();
        });
    }

    /** The catalog is from a backup that precedes the removal of region r02. */
    @Test
    void replicaOnANodeThatTheConfigurationLacksIsReplaced() {
        ring = new RingCluster(1, 1, 2, 1);
        startCluster();
        ring.world.runFor(180 * SECOND);
        assertThat(listReplicas()).contains(NEW_NODE);
        frontiersByNode.putAll(Map.of(LOST_NODE, 100L, NEW_NODE, 100L));
        ring.world.runFor(60 * SECOND);
        assertThat(listReplicas()).containsExactly(LOST_NODE, NEW_NODE);
        assertThat(catalog.getSnapshot().list(DisplacementEntry.KIND)).isEmpty();
    }

    @Test
    void lostReplicaIsEvictedOnlyAfterItsReplacementHasCaughtUp() {
        frontiersByNode.put(SURVIVOR, 100L);
        frontiersByNode.put(NEW_NODE, 50L);
        ring.world.getProcess(LOST_NODE).powerOff();
        ring.world.runFor(60 * SECOND);
        assertThat(listReplicas()).containsExactly(LOST_NODE, SURVIVOR);
        ring.world.runFor(120 * SECOND);
        assertThat(listReplicas()).containsExactly(LOST_NODE, SURVIVOR, NEW_NODE);
        frontiersByNode.put(NEW_NODE, 100L);
        ring.world.runFor(30 * SECOND);
        assertThat(listReplicas()).containsExactly(NEW_NODE, SURVIVOR);
        assertThat(catalog.getSnapshot().list(ReplacementEntry.KIND)).isEmpty();
    }

    @Test
    void replicaLeavesABusyNodeOnceItsSuccessorHasCaughtUp() {
        String busyNode = LOST_NODE;
        frontiersByNode.putAll(Map.of(busyNode, 100L, SURVIVOR, 100L, NEW_NODE, 50L));
        loadsByNode.put(busyNode, new MeasuredLoad(0.9, List.of(new MeasuredLoad.Replica("q", 0, 0, 0.6))));
        ring.world.runFor(60 * SECOND);
        assertThat(listReplicas()).containsExactly(busyNode, SURVIVOR, NEW_NODE);
        frontiersByNode.put(NEW_NODE, 100L);
        ring.world.runFor(60 * SECOND);
        assertThat(listReplicas()).containsExactly(NEW_NODE, SURVIVOR);
    }

    @Test
    void lastReplicaWithDataIsKeptAndItsReturnEndsTheReplacement() {
        frontiersByNode.put(SURVIVOR, 0L);
        frontiersByNode.put(NEW_NODE, 0L);
        ring.world.getProcess(LOST_NODE).powerOff();
        ring.world.runFor(600 * SECOND);
        assertThat(listReplicas()).containsExactly(LOST_NODE, SURVIVOR, NEW_NODE);
        frontiersByNode.put(LOST_NODE, 100L);
        ring.world.getProcess(LOST_NODE).restart();
        ring.world.runFor(30 * SECOND);
        assertThat(listReplicas()).containsExactly(LOST_NODE, SURVIVOR);
    }

    @Test
    void cutOffRegionKeepsItsReplicas() {
        ring.world.getNetwork().isolate("r01");
        ring.world.runFor(600 * SECOND);
        assertThat(listReplicas()).containsExactly(LOST_NODE, SURVIVOR);
    }

    @Test
    void regionWithoutACatalogMajorityReplacesNoOtherRegion() {
        ring.world.getProcess(LOST_NODE).powerOff();
        ring.world.getProcess(NEW_NODE).powerOff();
        ring.world.runFor(1800 * SECOND);
        assertThat(listReplicas()).containsExactly(LOST_NODE, SURVIVOR);
    }

    @Test
    void lastNodeOfARegionMonitorsIt() {
        ring = new RingCluster(1, 2, 5);
        startCluster();
        List.of(LOST_NODE, "r01-n02", "r01-n03", "r01-n04")
                .forEach(node -> ring.world.getProcess(node).powerOff());

        ring.world.runFor(120 * SECOND);

        assertThat(listReplicas()).containsExactly(LOST_NODE, SURVIVOR, "r01-n05");
    }

    @Test
    void drainOfANodeInASilentRegionBeginsAtOnce() {
        ring = new RingCluster(1, 3, 1);
        startCluster();
        ring.world.getProcess(LOST_NODE).powerOff();
        catalog.put(NodeEntry.KIND, LOST_NODE, new NodeEntry(LOST_NODE, NodeMethods.NodeState.DRAINING));

        ring.world.runFor(30 * SECOND);

        assertThat(listReplicas()).containsExactly(LOST_NODE, SURVIVOR, "r03-n01");
    }

    @Test
    void similarHeadsOfALostNodeMoveTogetherUntilTheirNodeIsFull() {
        ReplacementSelector selector = new ReplacementSelector(RingCluster.createConfig(2, 5), catalog.getSnapshot());
        QueryEntry query = catalog.getSnapshot().get(QueryEntry.KIND, "q");

        List<String> nodes = Stream.generate(
                        () -> selector.selectNode(query, 0, 0, LOST_NODE, List.of("r01-n03", "r01-n04", "r01-n05")))
                .limit(43)
                .toList();

        assertThat(nodes.subList(0, 42)).containsOnly(nodes.getFirst()).doesNotContain(nodes.getLast());
    }

    private List<String> listReplicas() {
        return catalog.getSnapshot().get(QueryEntry.KIND, "q").listOutputNodes();
    }

    private CompletableFuture<List<FragmentStatus>> fetchStatuses(String node) {
        Long frontier = frontiersByNode.get(node);
        return CompletableFuture.completedFuture(
                frontier == null
                        ? List.of()
                        : List.of(new FragmentStatus(
                                1,
                                0,
                                0,
                                node,
                                FeedState.STABLE,
                                frontier,
                                frontier,
                                frontier,
                                Timestamps.BEGINNING,
                                List.of(),
                                0,
                                0,
                                0,
                                "",
                                false,
                                false,
                                true,
                                false,
                                null,
                                new ClusterStatus.Cost(0, 0, null))));
    }
}
