package org.australis.node.admin;

import static org.australis.catalog.RingCluster.SECOND;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.RingCluster;
import org.australis.client.admin.AdminClient;
import org.australis.node.ClusterNode;
import org.australis.protocol.admin.AdminMethods.StatementResult;
import org.australis.testkit.SimulatedWorld;

/** Whole nodes on a ring, and a client in the last region. */
final class AdminFixture {
    static final String CREATE_TABLE =
            "CREATE TABLE events (ts TIMESTAMP(6) NOT NULL, stream_id INT NOT NULL, site INT, snr DOUBLE)"
                    + " WITH (time_column = 'ts', stream_column = 'stream_id', site_column = 'site');";

    final RingCluster ring;
    final SimulatedWorld world;
    final AdminClient client;
    private int clientCount;

    AdminFixture(int regionCount, int nodesPerRegion) {
        ring = new RingCluster(1, regionCount, nodesPerRegion);
        world = ring.world;
        ring.startNodes(endpoint -> new ClusterNode(endpoint).start());
        client = startClient(ring.config.listRegions().getLast());
    }

    AdminClient startClient(String region) {
        return new AdminClient(ring.startClient("client-" + clientCount++, region));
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
