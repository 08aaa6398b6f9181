package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.australis.catalog.metadata.PartitionId;
import org.australis.core.time.Timestamps;
import org.australis.ingest.streams.StreamMethods;
import org.australis.runtime.ClusterDirectory;
import org.australis.runtime.Directories;
import org.australis.server.backup.ClusterBackup;
import org.australis.server.backup.ClusterRestore;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backup repeats an attempt whose captures would restore another record. */
class BackupAttemptTest {
    @TempDir
    Path directory;

    /** The fence is the first step of the statement, which completes only once the backup has met it. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            CREATE OR REPLACE QUERY q AS SELECT -n AS n FROM t | SHOW QUERIES | q@
            CREATE STREAM 'added' INTO t                       | SHOW STREAMS | added
            """)
    void backupThatHasTheFenceOfAStatementHasItsCatalogChange(String statement, String listing, String expectedName)
            throws Exception {
        ClusterDirectory clusterDirectory = TestCluster.createDirectory(directory.resolve("cluster"), 1);
        try (TestCluster cluster = new TestCluster(clusterDirectory)) {
            createQuery(cluster);
            NodeServer node = cluster.getNode("n0");
            node.getProcess()
                    .submit(() -> node.getEndpoint()
                            .rpc()
                            .call(
                                    "n0",
                                    StreamMethods.FENCE,
                                    new StreamMethods.FenceRequest(new PartitionId("t", "r01"), 1),
                                    60 * Timestamps.SECOND))
                    .join();
            takeBackup(cluster, cause -> {
                if (cause.contains("in progress")) {
                    cluster.getClient().executeSql(statement);
                }
            });
        }

        try (TestCluster cluster = restoreCluster(clusterDirectory)) {
            assertThat(cluster.getClient().executeSql(listing).toString()).contains(expectedName);
        }
    }

    private static void createQuery(TestCluster cluster) {
        cluster.getClient().executeSql("""
                CREATE TABLE t (ts TIMESTAMP(6), n INT);
                CREATE STREAM 's' INTO t WITH (start = '2020-01-01T00:00:00Z');
                CREATE QUERY q AS SELECT n FROM t""");
    }

    private void takeBackup(TestCluster cluster, Consumer<String> retryListener) throws Exception {
        new ClusterBackup(
                        cluster.getClient(),
                        cluster.getDirectory().readConfig(),
                        directory.resolve("backup"),
                        retryListener)
                .takeBackup(Duration.ofMinutes(1));
    }

    private TestCluster restoreCluster(ClusterDirectory clusterDirectory) throws Exception {
        List<String> nodes = clusterDirectory.readConfig().listNodeNames("r01");
        nodes.forEach(node -> Directories.deleteRecursively(clusterDirectory.getDataDirectory(node)));
        new ClusterRestore(directory.resolve("backup")).restoreNodes(clusterDirectory, nodes);
        return new TestCluster(clusterDirectory);
    }
}
