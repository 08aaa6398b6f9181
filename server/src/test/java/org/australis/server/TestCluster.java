package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.australis.client.AustralisClient;
import org.australis.core.config.ClusterConfig;
import org.australis.core.time.Timestamps;
import org.australis.runtime.ClusterDirectory;
import org.australis.testkit.LoopbackPorts;

/** Nodes of one region in this JVM, with real sockets and files. */
final class TestCluster implements AutoCloseable {
    private final ClusterDirectory directory;
    private final Map<String, NodeServer> nodes = new LinkedHashMap<>();
    private final AustralisClient client;

    TestCluster(Path path, int nodeCount) {
        this(createDirectory(path, nodeCount));
    }

    TestCluster(ClusterDirectory directory) {
        this.directory = directory;
        directory.readConfig().nodes().forEach(node -> startNode(node.name()));
        client = AustralisClient.connect(directory, "r01");
        waitUntil(() -> client.getStatus().ready());
    }

    /** Writes the configuration of the nodes n0, n1, ... */
    static ClusterDirectory createDirectory(Path path, int nodeCount) {
        return createDirectory(path, nodeCount, "http");
    }

    static ClusterDirectory createDirectory(Path path, int nodeCount, String scheme) {
        Iterator<Integer> ports = LoopbackPorts.findFreePorts(2 * nodeCount).iterator();
        List<ClusterConfig.Node> nodes = IntStream.range(0, nodeCount)
                .mapToObj(index -> new ClusterConfig.Node(
                        "n" + index, "r01", "127.0.0.1", ports.next(), scheme + "://127.0.0.1:" + ports.next()))
                .toList();
        ClusterDirectory directory = new ClusterDirectory(path);
        directory.write(new ClusterConfig(
                nodes, nodes.stream().map(ClusterConfig.Node::name).toList(), Map.of()));
        return directory;
    }

    /** Polls until the test's timeout interrupts it. */
    static void waitUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            assertThat(Thread.currentThread().isInterrupted()).as("timed out").isFalse();
            LockSupport.parkNanos(20 * Timestamps.MILLISECOND);
        }
    }

    ClusterDirectory getDirectory() {
        return directory;
    }

    AustralisClient getClient() {
        return client;
    }

    NodeServer getNode(String name) {
        return nodes.get(name);
    }

    void startNode(String name) {
        nodes.put(name, NodeServer.start(directory, name));
    }

    void stopNode(String name) {
        nodes.remove(name).close();
    }

    @Override
    public void close() {
        client.close();
        nodes.values().forEach(NodeServer::close);
    }
}
