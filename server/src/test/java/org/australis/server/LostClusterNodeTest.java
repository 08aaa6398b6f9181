package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.placement.NodeProbe;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.ingest.streams.StreamMethods;
import org.australis.protocol.RpcMethod;
import org.australis.protocol.admin.AdminMethods;
import org.australis.runtime.ClusterDirectory;
import org.australis.runtime.Directories;
import org.australis.server.backup.ClusterBackup;
import org.australis.server.backup.ClusterRestore;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TrafficClass;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** All three nodes have been restored from a backup, and n2 then starts with another directory. */
@Timeout(120)
class LostClusterNodeTest {
    @TempDir
    Path directory;

    private TestCluster cluster;
    private Path dataDirectory;

    @BeforeEach
    @Timeout(120)
    void restoreClusterAndEraseOneNode() throws Exception {
        ClusterDirectory clusterDirectory = TestCluster.createDirectory(directory.resolve("cluster"), 3);
        try (TestCluster lostCluster = new TestCluster(clusterDirectory)) {
            lostCluster.getClient().executeSql("CREATE TABLE t (ts TIMESTAMP(6)); CREATE STREAM 's' INTO t");
            new ClusterBackup(
                            lostCluster.getClient(),
                            clusterDirectory.readConfig(),
                            directory.resolve("backup"),
                            _ -> {})
                    .takeBackup(Duration.ofSeconds(50));
        }
        List<String> nodes = clusterDirectory.readConfig().listNodeNames("r01");
        for (String node : nodes) {
            Files.move(clusterDirectory.getDataDirectory(node), directory.resolve(node));
        }
        new ClusterRestore(directory.resolve("backup")).restoreNodes(clusterDirectory, nodes);
        cluster = new TestCluster(clusterDirectory);
        cluster.stopNode("n2");
        dataDirectory = clusterDirectory.getDataDirectory("n2");
        Directories.deleteRecursively(dataDirectory);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @Test
    void nodeOfTheLostClusterExchangesNoDataAndIsReportedAsDiverged() throws Exception {
        Files.move(directory.resolve("n2"), dataDirectory);

        cluster.startNode("n2");

        for (List<String> pair : List.of(List.of("n2", "n0"), List.of("n0", "n2"))) {
            // A call fails in another way while the restarted node is not connected.
            TestCluster.waitUntil(() -> callNode(
                            pair.getFirst(), pair.getLast(), StreamMethods.GET_PROGRESS, new PartitionId("t", "r01"))
                    .handle((_, error) -> String.valueOf(error).contains("do not follow the same catalog"))
                    .join());
        }
        assertThat(waitForSessionEnd("n2", "n0", Service.INGEST_REPLICATION)).succeedsWithin(Duration.ofSeconds(30));
        TestCluster.waitUntil(() ->
                callNode("n0", "n0", AdminMethods.GET_STATUS, new AdminMethods.NameRequest("")).join().nodes().stream()
                        .anyMatch(node -> node.name().equals("n2")
                                && node.catalogProblem().contains("has diverged")));
        NodeServer prober = cluster.getNode("n0");
        TestCluster.waitUntil(() -> prober.getProcess()
                .submit(() -> new NodeProbe(prober.getEndpoint())
                        .findFailedNodes(List.of("n2"))
                        .thenApply(failedNodes -> failedNodes.contains("n2")
                                && prober.getEndpoint().messenger().isResponsive("n2")))
                .join());
        // The node's own sessions are accepted as a client's are.
        TestCluster.waitUntil(() -> callNode("n2", "n2", AdminMethods.PING, new AdminMethods.Ping())
                .handle((_, error) -> String.valueOf(error).contains("do not follow the same catalog"))
                .join());
        assertThat(waitForSessionEnd("n2", "n2", Service.FEED)).succeedsWithin(Duration.ofSeconds(30));
    }

    @Test
    void nodeOfAnEarlierRestoreOfTheSameBackupExchangesNoData() throws Exception {
        ClusterDirectory clusterDirectory = cluster.getDirectory();
        List<String> nodes = clusterDirectory.readConfig().listNodeNames("r01");
        // Until n1 has reached the leader of the first restore, its directory equals the backup's.
        TestCluster.waitUntil(() -> callNode("n1", "n1", AdminMethods.GET_STATUS, new AdminMethods.NameRequest(""))
                .join()
                .restoreHold()
                .contains("nodes release"));
        cluster.close();
        Files.move(clusterDirectory.getDataDirectory("n1"), directory.resolve("earlier"));
        Directories.deleteRecursively(clusterDirectory.getDataDirectory("n0"));
        new ClusterRestore(directory.resolve("backup")).restoreNodes(clusterDirectory, nodes);
        cluster = new TestCluster(clusterDirectory);
        cluster.stopNode("n1");
        Directories.deleteRecursively(clusterDirectory.getDataDirectory("n1"));
        Files.move(directory.resolve("earlier"), clusterDirectory.getDataDirectory("n1"));

        cluster.startNode("n1");

        // A call fails in another way if n0 learns its origin meanwhile, which closes its links. None may succeed.
        TestCluster.waitUntil(() -> {
            Throwable error = callNode("n1", "n0", AdminMethods.PING, new AdminMethods.Ping())
                    .handle((_, failure) -> failure)
                    .join();
            assertThat(error).isNotNull();
            return error.toString().contains("do not follow the same catalog");
        });
    }

    @Test
    void emptyNodeJoinsTheRestoredCluster() {
        cluster.startNode("n2");

        TestCluster.waitUntil(() -> answersPing("n2", "n0") && answersPing("n0", "n2"));

        assertThat(cluster.getNode("n2").getEndpoint().authenticator().getCatalogOrigin())
                .isNotZero()
                .isEqualTo(cluster.getNode("n0").getEndpoint().authenticator().getCatalogOrigin());
    }

    private boolean answersPing(String caller, String target) {
        return callNode(caller, target, AdminMethods.PING, new AdminMethods.Ping())
                .handle((_, error) -> error == null)
                .join();
    }

    private <Q, R> CompletableFuture<R> callNode(String caller, String target, RpcMethod<Q, R> method, Q request) {
        NodeServer node = cluster.getNode(caller);
        return node.getProcess()
                .submit(() -> node.getEndpoint().rpc().call(target, method, request, 60 * Timestamps.SECOND));
    }

    /** The session sends nothing, so only a refusal ends it. */
    private CompletableFuture<Boolean> waitForSessionEnd(String caller, String target, Service service) {
        NodeServer node = cluster.getNode(caller);
        return node.getProcess().submit(() -> {
            CompletableFuture<Boolean> end = new CompletableFuture<>();
            node.getEndpoint().messenger().connect(target, service, TrafficClass.INGEST, new SessionHandler() {
                @Override
                public void onMessage(Session session, WireReader message) {}

                @Override
                public void onClose(Session session) {
                    end.complete(true);
                }
            });
            return end;
        });
    }
}
