package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.australis.client.AustralisClient;
import org.australis.client.StreamWriter;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.config.ClusterConfig;
import org.australis.core.config.NodeRole;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.runtime.ClusterDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class AddedNodeTest {
    @Test
    void runningNodeGivesAQueryToANodeThatIsAddedToItsFile(@TempDir Path path) {
        ClusterDirectory directory = TestCluster.createDirectory(path, 2);
        List<ClusterConfig.Node> nodes = directory.readConfig().nodes();
        ClusterConfig.Node first = nodes.getFirst().withRoles(NodeRole.INGEST);
        directory.write(new ClusterConfig(List.of(first), List.of("n0"), Map.of()));
        try (TestCluster cluster = new TestCluster(directory)) {
            AustralisClient client = cluster.getClient();
            client.executeSql("""
                    CREATE TABLE t (ts TIMESTAMP(6) NOT NULL, id BIGINT NOT NULL) WITH (time_column = 'ts');
                    CREATE STREAM 's' INTO t WITH (region = 'r01')""");

            directory.write(new ClusterConfig(
                    List.of(first, nodes.getLast().withRoles(NodeRole.QUERY)), List.of("n0"), Map.of()));
            cluster.startNode("n1");
            TestCluster.waitUntil(() -> client.getStatus().nodes().stream()
                            .filter(ClusterStatus.NodeStatus::ready)
                            .count()
                    == 2);
            // A node that misses the probe of a placement is avoided.
            TestCluster.waitUntil(() -> {
                client.executeSql(
                        "DROP QUERY IF EXISTS q PURGE; CREATE QUERY q WITH (replicas = 1) AS SELECT id FROM t");
                return client.describeQuery("q").outputNodes().equals(List.of("n1"));
            });

            StreamWriter writer = client.openSource("t").openStream("s");
            writer.appendRow(Instant.parse("2027-01-01T00:00:00Z"), 7L);
            writer.closeStream().join();
            List<Long> ids = new ArrayList<>();
            client.subscribe("q", Timestamps.BEGINNING).forEachRemaining(event -> {
                if (event instanceof QueryEvent.Stable stable && !stable.rows().isEmpty()) {
                    ids.add(stable.rows().getLongs(0)[0]);
                }
            });
            assertThat(ids).containsExactly(7L);
        }
    }
}
