package org.australis.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.catalog.RingCluster.SECOND;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.australis.catalog.Catalog;
import org.australis.catalog.RingCluster;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.client.admin.AdminClient;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.admin.NodeMethods;
import org.australis.transport.Endpoint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RemovedNodeTest {
    private static final String REMOVED = "r02-n02";
    private static final String CONSUMER = "r01-n02";

    private final RingCluster ring = new RingCluster(1, 3, 2);
    private final Map<String, ClusterNode> nodes = new TreeMap<>();
    private final Map<String, Endpoint> endpoints = new TreeMap<>();
    private final Endpoint client;

    RemovedNodeTest() {
        ring.startNodes(endpoint -> {
            ClusterNode node = new ClusterNode(endpoint);
            node.start();
            nodes.put(endpoint.name(), node);
            endpoints.put(endpoint.name(), endpoint);
        });
        ring.world.runUntil(() -> nodes.values().stream().allMatch(ClusterNode::isReady), 20 * SECOND);
        client = ring.startClient("client", "r01");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removedNodeIsNotReadyAndServesNoOne(boolean isDownAtRemoval) {
        sendPing(client, REMOVED);
        if (isDownAtRemoval) {
            ring.world.getProcess(REMOVED).crash();
        }
        removeNode();
        if (isDownAtRemoval) {
            ring.world.getProcess(REMOVED).restart();
        }
        ring.world.runFor(3 * SECOND);

        assertThat(nodes).allSatisfy((name, node) -> assertThat(node.isReady()).isEqualTo(!name.equals(REMOVED)));
        assertThatThrownBy(() -> sendPing(client, REMOVED)).hasMessageContaining("has been removed");
        assertThatThrownBy(() -> sendPing(getEndpoint(CONSUMER), REMOVED)).hasMessageContaining("no response");
        assertThatThrownBy(() -> sendPing(getEndpoint(REMOVED), CONSUMER)).hasMessageContaining("has been removed");
    }

    /** The catalog names a node that the configuration lacks, as after a restore from before its removal. */
    @Test
    void unconfiguredNodeBlocksNoQueryAndCanBeDrainedAndRemoved() {
        String unconfiguredNode = "r09-n01";
        executeSql("CREATE TABLE readings (ts TIMESTAMP NOT NULL); CREATE QUERY earlier AS SELECT ts FROM readings");
        ring.world.runFor(SECOND);
        Catalog catalog = Objects.requireNonNull(nodes.get(CONSUMER)).getCatalog();
        QueryEntry query = catalog.getSnapshot().get(QueryEntry.KIND, "earlier");
        Transaction transaction = Transaction.create();
        transaction.put(
                QueryEntry.KIND,
                "earlier",
                query.replaceReplicas(
                        0, 0, List.of(unconfiguredNode, query.listReplicas(0, 0).getLast())));
        ring.world.await(catalog.submit(transaction), 20 * SECOND);

        executeSql("CREATE QUERY later AS SELECT ts FROM readings");
        setNodeState(unconfiguredNode, NodeMethods.NodeState.DRAINING);
        ring.world.runFor(50 * SECOND);
        setNodeState(unconfiguredNode, NodeMethods.NodeState.REMOVED);

        assertThat(catalog.getSnapshot().list(QueryEntry.KIND))
                .hasSize(2)
                .allSatisfy(
                        entry -> assertThat(entry.listReplicas(0, 0)).hasSize(2).isSubsetOf(nodes.keySet()));
        assertThatThrownBy(() -> setNodeState("r09-n02", NodeMethods.NodeState.DRAINING))
                .hasMessageContaining("no node");
    }

    private void executeSql(String sql) {
        ring.world.await(new AdminClient(client).executeSql(sql), 30 * SECOND);
    }

    private Endpoint getEndpoint(String node) {
        return Objects.requireNonNull(endpoints.get(node));
    }

    private void removeNode() {
        setNodeState(REMOVED, NodeMethods.NodeState.REMOVED);
    }

    private void setNodeState(String node, NodeMethods.NodeState state) {
        NodeMethods.StateRequest request = new NodeMethods.StateRequest(node, state, false);
        ring.world.await(client.rpc().call("r01-n01", NodeMethods.SET_STATE, request, 10 * SECOND), 20 * SECOND);
    }

    private void sendPing(Endpoint caller, String node) {
        ring.world.await(caller.rpc().call(node, AdminMethods.PING, new AdminMethods.Ping(), 3 * SECOND), 5 * SECOND);
    }
}
