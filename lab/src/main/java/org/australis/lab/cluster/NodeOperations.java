package org.australis.lab.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.australis.client.AustralisClient;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.protocol.admin.NodeMethods;

/** The operations on nodes that wait for the cluster. Each wait reports its progress and fails after the timeout. */
public final class NodeOperations {
    private static final long POLL_PERIOD_NANOS = 200 * Timestamps.MILLISECOND;

    /** Each call places all queries, and a move takes at least 10 s. */
    private static final long REGROUP_PERIOD_NANOS = 5 * Timestamps.SECOND;

    private final AustralisClient client;
    private final Duration timeout;
    private final Consumer<String> progressListener;

    public NodeOperations(AustralisClient client, Duration timeout, Consumer<String> progressListener) {
        this.client = client;
        this.timeout = timeout;
        this.progressListener = progressListener;
    }

    public void waitUntilSafeToStop(List<String> nodes) {
        waitUntilEmpty(() -> client.checkStop(nodes), "not safe to stop " + String.join(", ", nodes));
    }

    /** Returns when the node holds no replica. After a timeout, the cluster continues to drain it. */
    public void drainNode(String name) {
        client.setNodeState(name, NodeMethods.NodeState.DRAINING);
        waitUntilEmpty(
                () -> client.listNodes().stream()
                        .filter(node -> node.name().equals(name))
                        .flatMap(node -> node.replicas().stream())
                        .toList(),
                name + " is still draining");
    }

    /** Returns when each query is where it would be placed now. After a timeout, only the moves in progress continue. */
    public void regroupQueries() {
        waitUntilEmpty(client::regroupQueries, "queries are still moving", REGROUP_PERIOD_NANOS);
    }

    /** Restarts each node when it is safe to stop and the previous one is ready. An empty list stands for all nodes. */
    public void restartNodes(LocalCluster cluster, List<String> names) throws IOException {
        List<String> nodes = new ArrayList<>(names.isEmpty() ? interleaveRegions(cluster.getConfig()) : names);
        nodes.removeAll(listRemovedNodes(client));
        for (int index = 0; index < nodes.size(); index++) {
            String name = nodes.get(index);
            waitUntilSafeToStop(List.of(name));
            progressListener.accept("restarting " + name + " (" + (index + 1) + " of " + nodes.size() + ")");
            cluster.restartNode(name);
            cluster.waitUntilNodeListens(name);
            waitUntilEmpty(
                    () -> client.getStatus().nodes().stream()
                            .filter(node -> node.name().equals(name) && !node.ready())
                            .map(ClusterStatus.NodeStatus::name)
                            .toList(),
                    "not ready");
        }
    }

    /** Returns the nodes that are never ready again. */
    static List<String> listRemovedNodes(AustralisClient client) {
        return client.listNodes().stream()
                .filter(node -> node.state() == NodeMethods.NodeState.REMOVED)
                .map(NodeMethods.NodeDescription::name)
                .toList();
    }

    /** A region then has time to restore its replica sets and to compile code between two of its restarts. */
    private static List<String> interleaveRegions(ClusterConfig config) {
        return config.nodes().stream()
                .sorted(Comparator.comparingInt(
                        node -> config.listNodeNames(node.region()).indexOf(node.name())))
                .map(ClusterConfig.Node::name)
                .toList();
    }

    private void waitUntilEmpty(Supplier<List<String>> pendingSupplier, String description) {
        waitUntilEmpty(pendingSupplier, description, POLL_PERIOD_NANOS);
    }

    private void waitUntilEmpty(Supplier<List<String>> pendingSupplier, String description, long periodNanos) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        String lastProgress = "";
        for (List<String> pending = pendingSupplier.get(); !pending.isEmpty(); pending = pendingSupplier.get()) {
            if (System.nanoTime() >= deadlineNanos) {
                throw new AustralisException(
                        AustralisException.Code.CONFLICT, description + ":\n  " + String.join("\n  ", pending));
            }
            String progress = description + ": " + pending.getFirst()
                    + (pending.size() > 1 ? ", and " + (pending.size() - 1) + " more" : "");
            if (!progress.equals(lastProgress)) {
                progressListener.accept(progress);
                lastProgress = progress;
            }
            LockSupport.parkNanos(periodNanos);
        }
    }
}
