package org.australis.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.australis.catalog.RingCluster.SECOND;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.australis.catalog.RingCluster;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.admin.NodeMethods;
import org.australis.transport.Endpoint;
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

    private Endpoint getEndpoint(String node) {
        return Objects.requireNonNull(endpoints.get(node));
    }

    private void removeNode() {
        NodeMethods.StateRequest request = new NodeMethods.StateRequest(REMOVED, NodeMethods.NodeState.REMOVED, false);
        ring.world.await(client.rpc().call("r01-n01", NodeMethods.SET_STATE, request, 10 * SECOND), 20 * SECOND);
    }

    private void sendPing(Endpoint caller, String node) {
        ring.world.await(caller.rpc().call(node, AdminMethods.PING, new AdminMethods.Ping(), 3 * SECOND), 5 * SECOND);
    }
}
