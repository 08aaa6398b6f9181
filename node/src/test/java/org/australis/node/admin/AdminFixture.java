package org.australis.node.admin;

import static org.australis.catalog.RingCluster.SECOND;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.RingCluster;
import org.australis.client.admin.AdminClient;
import org.australis.node.ClusterNode;
import org.australis.protocol.admin.AdminMethods.StatementResult;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;
import org.australis.transport.Endpoints;

/** Whole nodes on a ring, and a client in the last region. */
final class AdminFixture {
    static final String CREATE_TABLE =
            "CREATE TABLE events (ts TIMESTAMP(6) NOT NULL, stream_id INT NOT NULL, site INT, snr DOUBLE)"
                    + " WITH (time_column = 'ts', stream_column = 'stream_id', site_column = 'site');";

    final RingCluster ring;
    final SimulatedWorld world;
    final AdminClient client;
    private final Map<String, ClusterNode> nodes = new HashMap<>();
    private int clientCount;

    AdminFixture(int regionCount, int nodesPerRegion) {
        ring = new RingCluster(1, regionCount, nodesPerRegion);
        world = ring.world;
        ring.startNodes(endpoint -> {
            ClusterNode node = new ClusterNode(endpoint);
            node.start();
            nodes.put(endpoint.name(), node);
        });
        client = startClient(ring.config.listRegions().getLast());
    }

    AdminClient startClient(String region) {
        return new AdminClient(ring.startClient("client-" + clientCount++, region));
    }

    Endpoint startClientWithToken(String region, String token) {
        String name = "client-" + clientCount++;
        return Endpoints.createClient(
                name, region, ring.config, world.addProcess(name, region).start(), token);
    }

    ClusterNode getNode(String name) {
        return Objects.requireNonNull(nodes.get(name));
    }

    <T> T await(CompletableFuture<T> future) {
        return world.await(future, 60 * SECOND);
    }

    List<StatementResult> executeSql(String sql) {
        return await(client.executeSql(sql)).results();
    }

    List<String> listFirstColumn(String sql) {
        return executeSql(sql).getFirst().rows().stream().map(List::getFirst).toList();
    }
}
