package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.australis.client.AustralisClient;
import org.australis.client.SourceOptions;
import org.australis.client.Subscriber;
import org.australis.client.subscriber.QueryEvent;
import org.australis.client.subscriber.QueryListener;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.runtime.ClusterDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class FatalErrorTest {
    private static final String MESSAGE = "thrown by the test";

    @TempDir
    Path path;

    /** Runs a node. A line on standard input makes an exception escape from another of its threads. */
    static final class FailingNode {
        private FailingNode() {}

        static void main(String[] arguments) {
            Thread.ofPlatform().daemon().start(() -> {
                throw new IllegalStateException(IO.readln());
            });
            NodeMain.runNode(new ClusterDirectory(Path.of(arguments[0])), "n0");
        }
    }

    @Test
    void escapedExceptionEndsTheProcess() throws Exception {
        TestCluster.createDirectory(path, 1);
        Process node = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        FailingNode.class.getName(),
                        path.toString())
                .start();
        try {
            assertThat(node.errorReader().lines().anyMatch(line -> line.contains("is serving")))
                    .isTrue();
            node.outputWriter().append(MESSAGE).append('\n').flush();

            assertThat(node.waitFor(20, TimeUnit.SECONDS)).isTrue();
            assertThat(node.exitValue()).isOne();
            assertThat(node.errorReader().lines()).anyMatch(line -> line.contains(MESSAGE));
        } finally {
            node.destroyForcibly().waitFor();
        }
    }

    @Test
    void exceptionOnTheLoopStopsTheNodeWhichThenRecovers() {
        try (TestCluster cluster = new TestCluster(path, 1)) {
            cluster.getClient().executeSql("CREATE TABLE t (ts TIMESTAMP(6) NOT NULL) WITH (time_column = 'ts')");
            NodeServer node = cluster.getNode("n0");
            node.getProcess().execute(() -> {
                throw new IllegalStateException(MESSAGE);
            });

            assertThatThrownBy(node.getTermination()::join).hasRootCauseMessage(MESSAGE);
            cluster.stopNode("n0");
            cluster.startNode("n0");
            assertThat(cluster.getClient().describeTable("t").definition().name())
                    .isEqualTo("t");
        }
    }

    @Test
    void listenersExceptionEndsItsSubscriptionAndAnErrorFailsTheClientsCalls() throws Exception {
        try (TestCluster cluster = new TestCluster(path.resolve("cluster"), 1);
                AustralisClient client = AustralisClient.connect(cluster.getDirectory(), "r01")) {
            client.executeSql("""
                    CREATE TABLE t (ts TIMESTAMP(6) NOT NULL) WITH (time_column = 'ts');
                    CREATE STREAM 's' INTO t WITH (region = 'r01');
                    CREATE QUERY q WITH (replicas = 1) AS SELECT ts FROM t""");
            SourceOptions options = new SourceOptions(1 << 20, path.resolve("spool"));
            client.openSource("t", options)
                    .openStream("s")
                    .sendBoundary(Instant.parse("2020-01-01T00:00:00Z"))
                    .join();
            Subscriber subscriber = client.subscribe("q", Timestamps.BEGINNING);

            assertThat(subscribeWithFailingListener(client, () -> {
                        throw new IllegalStateException(MESSAGE);
                    }))
                    .hasMessageContainingAll("listener", MESSAGE);
            assertThat(client.getStatus().ready()).isTrue();

            assertThat(subscribeWithFailingListener(client, () -> {
                        throw new LinkageError(MESSAGE);
                    }))
                    .hasMessageContainingAll("the event loop failed", MESSAGE);
            assertThatThrownBy(() -> subscriber.forEachRemaining(_ -> {})).hasMessageContaining(MESSAGE);
            assertThatThrownBy(client::getStatus).hasMessageContaining(MESSAGE);
            client.close();
            cluster.getClient().openSource("t", options).close();
        }
    }

    private static AustralisException subscribeWithFailingListener(AustralisClient client, Runnable eventAction)
            throws Exception {
        CompletableFuture<AustralisException> failure = new CompletableFuture<>();
        client.subscribe("q", Timestamps.BEGINNING, new QueryListener() {
            @Override
            public void onEvent(QueryEvent event) {
                eventAction.run();
            }

            @Override
            public void onFailure(AustralisException error) {
                failure.complete(error);
            }
        });
        return failure.get(20, TimeUnit.SECONDS);
    }
}
