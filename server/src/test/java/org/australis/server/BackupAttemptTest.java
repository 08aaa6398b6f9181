package org.australis.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.catalog.metadata.PartitionId;
import org.australis.client.RowBuffer;
import org.australis.client.Source;
import org.australis.client.Subscriber;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.io.Capacities;
import org.australis.core.time.Timestamps;
import org.australis.ingest.streams.StreamMethods;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.runtime.ClusterDirectory;
import org.australis.runtime.Directories;
import org.australis.server.backup.ClusterBackup;
import org.australis.server.backup.ClusterRestore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup repeats an attempt whose captures fail, or would restore other rows. */
@Timeout(120)
class BackupAttemptTest {
    private static final Instant START = Instant.parse("2020-01-01T00:00:00Z");
    private static final int ROW_COUNT = 10_000;
    private static final long END = Timestamps.fromInstant(START.plusMillis(ROW_COUNT));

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
            AtomicBoolean hasMetFence = new AtomicBoolean();
            // The primary may resolve a fence before a slow backup has reached it.
            for (long version = 1; version <= 5 && !hasMetFence.get(); version++) {
                long fenceVersion = version;
                node.getProcess()
                        .submit(() -> node.getEndpoint()
                                .rpc()
                                .call(
                                        "n0",
                                        StreamMethods.FENCE,
                                        new StreamMethods.FenceRequest(new PartitionId("t", "r01"), fenceVersion),
                                        60 * Timestamps.SECOND))
                        .join();
                takeBackup(cluster, cause -> {
                    if (cause.contains("in progress") && !hasMetFence.get()) {
                        hasMetFence.set(true);
                        cluster.getClient().executeSql(statement);
                    }
                });
            }
        }

        try (TestCluster cluster = restoreCluster(clusterDirectory)) {
            assertThat(cluster.getClient().executeSql(listing).toString()).contains(expectedName);
        }
    }

    /** A file in place of the directory of the hard links fails as a full disk does. */
    @Test
    void nodeThatCannotCaptureItsFilesIsAvoided() throws Exception {
        ClusterDirectory clusterDirectory = TestCluster.createDirectory(directory.resolve("cluster"), 3);
        try (TestCluster cluster = new TestCluster(clusterDirectory)) {
            createQuery(cluster);
            sendRows(cluster);
            String node = cluster.getClient().describeQuery("q").outputNodes().getFirst();
            Files.createFile(clusterDirectory.getDataDirectory(node).resolve("snapshots"));

            takeBackup(cluster, _ -> {});
        }

        assertRestoresAllRows(clusterDirectory);
    }

    @Test
    void copyWithUndetectedDamageIsAvoided() throws Exception {
        ClusterDirectory clusterDirectory = TestCluster.createDirectory(directory.resolve("cluster"), 3);
        try (TestCluster cluster = new TestCluster(clusterDirectory)) {
            createQuery(cluster);
            sendRows(cluster);
            String node = cluster.getClient()
                    .describeTable("t")
                    .membersByRegion()
                    .get("r01")
                    .getFirst();
            damageFile(clusterDirectory.getDataDirectory(node), ".*/ingest/.*/log/[0-9]+\\.log");

            takeBackup(cluster, _ -> {});
        }

        assertRestoresAllRows(clusterDirectory);
    }

    /** Without new input, a restarted replica of the first stage never learns that it has all earlier output. */
    @Test
    void restartedReplicaStandsInForASilentOne() throws Exception {
        ClusterDirectory clusterDirectory = TestCluster.createDirectory(directory.resolve("cluster"), 3);
        try (TestCluster cluster = new TestCluster(clusterDirectory)) {
            createQuery(cluster);
            cluster.getClient()
                    .executeSql("CREATE QUERY pairs WITH (parallelism = 2) AS"
                            + " SELECT LAG(n) OVER (PARTITION BY MOD(n, 2) ORDER BY ts) AS previous_n FROM t");
            sendRows(cluster);
        }
        try (TestCluster cluster = new TestCluster(clusterDirectory)) {
            TestCluster.waitUntil(() -> listFirstStageNodes(cluster).size() == 4);
            cluster.stopNode(listFirstStageNodes(cluster).getFirst());

            takeBackup(cluster, _ -> {});
        }

        assertRestoresAllRows(clusterDirectory);
    }

    @Test
    void damagedRecordIsNotTakenWhileASilentReplicaMayHaveIt() throws Exception {
        ClusterDirectory clusterDirectory = TestCluster.createDirectory(directory.resolve("cluster"), 3);
        try (TestCluster cluster = new TestCluster(clusterDirectory)) {
            createQuery(cluster);
            sendRows(cluster);
            waitForCheckpoints(cluster);
            List<String> replicas = cluster.getClient().describeQuery("q").outputNodes();
            cluster.stopNode(replicas.getLast());
            damageFile(clusterDirectory.getDataDirectory(replicas.getFirst()), ".*/stable/.*\\.log");

            assertThatThrownBy(() -> takeBackup(cluster, _ -> {}, Duration.ofSeconds(8)))
                    .isInstanceOf(AustralisException.class);
        }
    }

    @Test
    void damagedRecordReplacesThePreviousBackupOnlyAfterItsRepair() throws Exception {
        ClusterDirectory clusterDirectory = TestCluster.createDirectory(directory.resolve("cluster"), 1);
        try (TestCluster cluster = new TestCluster(clusterDirectory)) {
            createQuery(cluster);
            sendRows(cluster);
            waitForCheckpoints(cluster);
            takeBackup(cluster, _ -> {});
            Path dataDirectory = clusterDirectory.getDataDirectory("n0");
            Path outputDirectory = findFile(dataDirectory, ".*/output-0/stable").orElseThrow();
            damageFile(outputDirectory, ".*\\.log");

            try {
                takeBackup(cluster, _ -> {}, Duration.ofSeconds(8));
            } catch (AustralisException _) {
                // The node has not repaired the block within the timeout.
                return;
            }

            assertThat(outputDirectory.toFile().list()).anyMatch(name -> name.matches("0+[1-9][_.].*"));
        }
    }

    /** With a parallelism of 2, the last stage reads only the first, whose empty replicas have trimmed nothing. */
    @ParameterizedTest
    @CsvSource({"1, -0-0/output-0, false", "2, -1-0/output-0, false", "1, -0-0/output-0, true"})
    void queryThatHasLostItsStateDoesNotReplaceItsBackup(int parallelism, String recordDirectory, boolean isDropped)
            throws Exception {
        ClusterDirectory clusterDirectory = TestCluster.createDirectory(directory.resolve("cluster"), 1);
        Path dataDirectory = clusterDirectory.getDataDirectory("n0");
        try (TestCluster cluster = new TestCluster(clusterDirectory)) {
            cluster.getClient().executeSql("""
                    CREATE TABLE t (ts TIMESTAMP(6), n INT, padding VARCHAR) WITH (retention = '1s');
                    CREATE STREAM 's' INTO t WITH (start = '2020-01-01T00:00:00Z');
                    CREATE QUERY q WITH (parallelism = %d) AS
                    SELECT LAG(n) OVER (PARTITION BY MOD(n, 2) ORDER BY ts) AS previous_n FROM t""".formatted(parallelism));
            fillChunk(cluster);
            TestCluster.waitUntil(
                    () -> findFile(dataDirectory, ".*/digests/[0-9]+_[0-9_-]+").isPresent());
            // Trimming needs only the checkpoints of the first stage, so the record may not be on disk yet.
            TestCluster.waitUntil(() -> listReplicas(cluster).stream()
                    .allMatch(replica -> replica.checkpointTime() > Timestamps.fromInstant(START.plusSeconds(2))));
            takeBackup(cluster, _ -> {});
        }
        Directories.deleteRecursively(dataDirectory.resolve("fragments"));

        try (TestCluster cluster = new TestCluster(clusterDirectory)) {
            TestCluster.waitUntil(() ->
                    cluster.getClient().executeSql("SHOW QUERIES").toString().contains("lost its state"));
            TestCluster.waitUntil(() -> listReplicas(cluster).stream()
                    .noneMatch(replica -> replica.failure().equals(FragmentStatus.TRIMMED_INPUT)));
            if (isDropped) {
                cluster.getClient().executeSql("DROP QUERY q");
                TestCluster.waitUntil(() -> cluster.getClient().getStatus("q").queries().getFirst().fragments().stream()
                        .allMatch(FragmentStatus::finished));
            }

            assertThatThrownBy(() -> takeBackup(cluster, _ -> {}, Duration.ofSeconds(5)))
                    .hasMessageContainingAll(recordDirectory, "use another directory");
        }
    }

    /** Both replicas lose their output after the input is trimmed, so the gap reaches the end of the version. */
    @Test
    void recordWithAPermanentGapIsTakenWhileItsPeerIsDown() throws Exception {
        ClusterDirectory clusterDirectory = TestCluster.createDirectory(directory.resolve("cluster"), 3);
        List<String> replicas;
        long queryId;
        try (TestCluster cluster = new TestCluster(clusterDirectory)) {
            cluster.getClient().executeSql("""
                    CREATE TABLE t (ts TIMESTAMP(6), n INT, padding VARCHAR) WITH (retention = '1s');
                    CREATE STREAM 's' INTO t WITH (start = '2020-01-01T00:00:00Z');
                    CREATE QUERY q AS SELECT n FROM t""");
            fillChunk(cluster);
            replicas = cluster.getClient().describeQuery("q").outputNodes();
            queryId = cluster.getClient()
                    .getStatus("q")
                    .queries()
                    .getFirst()
                    .fragments()
                    .getFirst()
                    .queryId();
            // The partition has two members.
            TestCluster.waitUntil(() -> Stream.of("n0", "n1", "n2")
                            .map(clusterDirectory::getDataDirectory)
                            .filter(path ->
                                    findFile(path, ".*/digests/[0-9]+_[0-9_-]+").isPresent())
                            .count()
                    == 2);
        }
        for (String node : replicas) {
            Directories.deleteRecursively(
                    clusterDirectory.getDataDirectory(node).resolve("fragments"));
        }

        try (TestCluster cluster = new TestCluster(clusterDirectory)) {
            // A backup reports a replica's gap only after the peer has refused its repair.
            List<String> retryMessages = new CopyOnWriteArrayList<>();
            while (!replicas.stream()
                    .allMatch(node -> retryMessages.stream()
                            .anyMatch(message -> message.contains(node + " has damage in fragments/" + queryId)))) {
                retryMessages.clear();
                takeBackup(cluster, retryMessages::add);
            }
            cluster.stopNode(replicas.getLast());
            retryMessages.clear();

            takeBackup(cluster, retryMessages::add);

            assertThat(retryMessages).anyMatch(message -> message.contains("-0-0/output-0/stable/"));
        }
    }

    /** The log of the record begins one lookback before its start, and that prefix is not recomputed. */
    @Test
    void recomputedRecordWithALookbackReplacesItsBackup() throws Exception {
        ClusterDirectory clusterDirectory = TestCluster.createDirectory(directory.resolve("cluster"), 1);
        try (TestCluster cluster = new TestCluster(clusterDirectory)) {
            cluster.getClient().executeSql("""
                    CREATE TABLE t (ts TIMESTAMP(6), n INT);
                    CREATE STREAM 's' INTO t;
                    CREATE QUERY q WITH (start = '2020-01-01T00:00:03Z') AS
                    SELECT COUNT(*) OVER (ORDER BY ts RANGE INTERVAL '2' SECOND PRECEDING) AS row_count FROM t""");
            sendRows(cluster);
            cluster.getClient().executeSql("DROP QUERY q");
            waitForFinishedReplicas(cluster);
            takeBackup(cluster, _ -> {});
        }
        Directories.deleteRecursively(clusterDirectory.getDataDirectory("n0").resolve("fragments"));

        try (TestCluster cluster = new TestCluster(clusterDirectory)) {
            waitForFinishedReplicas(cluster);

            assertThatCode(() -> takeBackup(cluster, _ -> {}, Duration.ofSeconds(5)))
                    .doesNotThrowAnyException();
        }
    }

    private static List<FragmentStatus> listReplicas(TestCluster cluster) {
        return cluster.getClient().getStatus("q").queries().getFirst().fragments();
    }

    private static void waitForFinishedReplicas(TestCluster cluster) {
        TestCluster.waitUntil(() -> {
            List<FragmentStatus> replicas = listReplicas(cluster);
            return !replicas.isEmpty()
                    && replicas.stream().allMatch(replica -> replica.finished() && replica.checkpointTime() >= END);
        });
    }

    /** Sends one row per second until the ingest log has a sealed chunk, which can be trimmed. */
    private static void fillChunk(TestCluster cluster) {
        Random random = new Random(1);
        byte[] padding = new byte[768 << 10];
        try (Source source = cluster.getClient().openSource("t")) {
            RowBuffer rows = new RowBuffer(source.getDefinition());
            for (int row = 0; row < Capacities.DEFAULT.chunkBytes() / padding.length + 5; row++) {
                Instant time = START.plusSeconds(row);
                random.nextBytes(padding);
                rows.appendRow(time, row, Base64.getEncoder().encodeToString(padding));
                source.send(
                                List.of("s"),
                                Timestamps.fromInstant(time),
                                Timestamps.fromInstant(time.plusSeconds(1)),
                                rows.takeRows())
                        .join();
            }
        }
    }

    @Test
    void repairedRecordIsTakenWhileItsPeerIsDown() throws Exception {
        ClusterDirectory clusterDirectory = TestCluster.createDirectory(directory.resolve("cluster"), 3);
        try (TestCluster cluster = new TestCluster(clusterDirectory)) {
            createQuery(cluster);
            sendRows(cluster);
            waitForCheckpoints(cluster);
            List<String> replicas = cluster.getClient().describeQuery("q").outputNodes();
            Path dataDirectory = clusterDirectory.getDataDirectory(replicas.getFirst());
            damageFile(dataDirectory, ".*/stable/.*\\.log");
            TestCluster.waitUntil(
                    () -> findFile(dataDirectory, ".*/stable/0+[1-9]_.*\\.log").isPresent());
            waitForCheckpoints(cluster);
            cluster.stopNode(replicas.getLast());

            takeBackup(cluster, _ -> {});
        }

        assertRestoresAllRows(clusterDirectory);
    }

    /** An operator's copy keeps the id of the catalog. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void clusterThatHasGoneBackDoesNotReplaceALaterBackup(boolean hasLostRows) throws Exception {
        ClusterDirectory clusterDirectory = TestCluster.createDirectory(directory.resolve("cluster"), 1);
        try (TestCluster cluster = new TestCluster(clusterDirectory)) {
            createQuery(cluster);
        }
        Path dataDirectory = clusterDirectory.getDataDirectory("n0");
        // The other part of the data directory stays current.
        Path part = dataDirectory.resolve(hasLostRows ? "ingest" : "catalog");
        copyDirectory(part, directory.resolve("earlier"));
        try (TestCluster cluster = new TestCluster(clusterDirectory)) {
            sendRows(cluster);
            cluster.getClient().executeSql("CREATE TABLE later (ts TIMESTAMP(6))");
            takeBackup(cluster, _ -> {});
        }
        Directories.deleteRecursively(part);
        copyDirectory(directory.resolve("earlier"), part);

        try (TestCluster cluster = new TestCluster(clusterDirectory)) {
            assertThatThrownBy(() -> takeBackup(cluster, _ -> {}))
                    .hasMessageContaining(hasLostRows ? "that the cluster has lost" : "a later one");
        }
    }

    @Test
    void clusterThatIsRestoredFromABackupUpdatesIt() throws Exception {
        ClusterDirectory clusterDirectory = TestCluster.createDirectory(directory.resolve("cluster"), 1);
        try (TestCluster cluster = new TestCluster(clusterDirectory)) {
            createQuery(cluster);
            sendRows(cluster);
            takeBackup(cluster, _ -> {});
            cluster.getClient().executeSql("CREATE TABLE later (ts TIMESTAMP(6))");
        }

        try (TestCluster cluster = restoreCluster(clusterDirectory)) {
            takeBackup(cluster, _ -> {});
        }

        assertRestoresAllRows(clusterDirectory);
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }

    /** The rows arrive after the drop, so they are in the backup but not in the record. */
    @Test
    void backupJustAfterADropRestoresNoLaterRows() throws Exception {
        ClusterDirectory clusterDirectory = TestCluster.createDirectory(directory.resolve("cluster"), 1);
        long expectedRowCount;
        try (TestCluster cluster = new TestCluster(clusterDirectory)) {
            createQuery(cluster);
            cluster.getClient().executeSql("DROP QUERY q");
            submitRows(cluster);
            takeBackup(cluster, _ -> {});
            expectedRowCount = countRowsUntilDrop(cluster);
        }

        try (TestCluster cluster = restoreCluster(clusterDirectory)) {
            assertThat(countRowsUntilDrop(cluster)).isLessThanOrEqualTo(expectedRowCount);
        }
    }

    private static long countRowsUntilDrop(TestCluster cluster) {
        long rowCount = 0;
        try (Subscriber subscriber = cluster.getClient().subscribe("q", Timestamps.BEGINNING)) {
            while (true) {
                if (subscriber.next() instanceof QueryEvent.Stable stable) {
                    rowCount += stable.rows().rowCount();
                }
            }
        } catch (AustralisException exception) {
            assertThat(exception).hasMessageContaining("dropped");
            return rowCount;
        }
    }

    private static void waitForCheckpoints(TestCluster cluster) {
        TestCluster.waitUntil(() -> cluster.getClient().getStatus("q").queries().getFirst().fragments().stream()
                .allMatch(fragment -> fragment.checkpointTime() == END));
    }

    private static Optional<Path> findFile(Path dataDirectory, String pathPattern) {
        try (Stream<Path> paths = Files.walk(dataDirectory)) {
            return paths.filter(path -> path.toString().matches(pathPattern)).findFirst();
        } catch (IOException | UncheckedIOException _) {
            // The node has renamed a file during the listing.
            return Optional.empty();
        }
    }

    private static void damageFile(Path dataDirectory, String pathPattern) throws IOException {
        TestCluster.waitUntil(() -> findFile(dataDirectory, pathPattern).isPresent());
        try (RandomAccessFile file = new RandomAccessFile(
                findFile(dataDirectory, pathPattern).orElseThrow().toFile(), "rw")) {
            file.seek(file.length() / 2);
            file.writeBytes("damage");
        }
    }

    private static List<String> listFirstStageNodes(TestCluster cluster) {
        return cluster.getClient().getStatus("pairs").queries().getFirst().fragments().stream()
                .filter(fragment -> fragment.stage() == 0)
                .map(FragmentStatus::node)
                .toList();
    }

    private static void sendRows(TestCluster cluster) {
        submitRows(cluster);
        TestCluster.waitUntil(() -> cluster.getClient().getStatus().queries().stream()
                .flatMap(query -> query.fragments().stream())
                .allMatch(fragment -> fragment.stableFrontier() == END));
    }

    private static void submitRows(TestCluster cluster) {
        try (Source source = cluster.getClient().openSource("t")) {
            RowBuffer rows = new RowBuffer(source.getDefinition());
            IntStream.range(0, ROW_COUNT).forEach(row -> rows.appendRow(START.plusMillis(row), row));
            var _ = source.send(List.of("s"), Timestamps.BEGINNING, END, rows.takeRows());
            source.flush();
        }
    }

    private void assertRestoresAllRows(ClusterDirectory clusterDirectory) throws Exception {
        try (TestCluster cluster = restoreCluster(clusterDirectory)) {
            cluster.getClient().executeSql("CREATE QUERY copied WITH (start = 'earliest') AS SELECT n FROM t");
            for (String query : List.of("q", "copied")) {
                int rowCount = 0;
                try (Subscriber subscriber = cluster.getClient().subscribe(query, Timestamps.BEGINNING)) {
                    for (long frontier = Timestamps.BEGINNING; frontier < END; ) {
                        if (subscriber.next() instanceof QueryEvent.Stable(long _, long to, Batch rows)) {
                            frontier = to;
                            rowCount += rows.rowCount();
                        }
                    }
                }
                assertThat(rowCount).isEqualTo(ROW_COUNT);
            }
        }
    }

    private static void createQuery(TestCluster cluster) {
        cluster.getClient().executeSql("""
                CREATE TABLE t (ts TIMESTAMP(6), n INT);
                CREATE STREAM 's' INTO t WITH (start = '2020-01-01T00:00:00Z');
                CREATE QUERY q AS SELECT n FROM t""");
    }

    private void takeBackup(TestCluster cluster, Consumer<String> retryListener) throws Exception {
        takeBackup(cluster, retryListener, Duration.ofSeconds(50));
    }

    private void takeBackup(TestCluster cluster, Consumer<String> retryListener, Duration timeout) throws Exception {
        new ClusterBackup(
                        cluster.getClient(),
                        cluster.getDirectory().readConfig(),
                        directory.resolve("backup"),
                        retryListener)
                .takeBackup(timeout);
    }

    private TestCluster restoreCluster(ClusterDirectory clusterDirectory) throws Exception {
        List<String> nodes = clusterDirectory.readConfig().listNodeNames("r01");
        nodes.forEach(node -> Directories.deleteRecursively(clusterDirectory.getDataDirectory(node)));
        new ClusterRestore(directory.resolve("backup")).restoreNodes(clusterDirectory, nodes);
        return new TestCluster(clusterDirectory);
    }
}
