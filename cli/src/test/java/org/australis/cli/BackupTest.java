package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.time.Timestamps;
import org.australis.runtime.ClusterDirectory;
import org.australis.runtime.Directories;
import org.australis.server.NodeServer;
import org.australis.testkit.LoopbackPorts;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code backup} and {@code restore} on nodes in this JVM, one per region. */
class BackupTest {
    private static final Instant START = Instant.parse("2020-01-01T00:00:00Z");

    @TempDir
    Path directory;

    private final Map<String, NodeServer> nodes = new TreeMap<>();

    @AfterEach
    void stopNodes() {
        nodes.values().forEach(NodeServer::close);
        nodes.clear();
    }

    @Test
    void backupUnderLoadAndAcrossAFailoverRestoresAPrefixThatTheSourceCompletes() throws Exception {
        createCluster(3);
        int rowCount = 8000;
        Path input = writeInput(rowCount);
        CompletableFuture<CommandResult> load = CompletableFuture.supplyAsync(
                () -> runCommand("ingest", "t", input, "--pace"), task -> new Thread(task).start());
        runCommand("export", "q", "--until", START.plusSeconds(1)).assertSuccess();
        nodes.remove("r01-n01").close();
        runCommand("backup", getBackup()).assertSuccess();
        load.join().assertSuccess();

        eraseNodes();
        runCommand("restore", getBackup()).assertSuccess();
        startNodes();

        assertThat(runCommand("nodes", "release").assertSuccess().toString()).contains("is released");
        assertThat(readRecord(1000)).isEqualTo(computeRecord(1000));
        runCommand("ingest", "t", writeInput(rowCount + 1000), "--resume", "--close")
                .assertSuccess();
        assertThat(readRecord(rowCount + 1000)).isEqualTo(computeRecord(rowCount + 1000));
        runCommand("backup", getBackup()).assertSuccess();
    }

    @Test
    void damagedOrPartialBackupIsRefusedUntilTheNextBackupRepairsIt() throws IOException {
        createCluster(1);
        runCommand("ingest", "t", writeInput(10)).assertSuccess();
        runCommand("backup", getBackup()).assertSuccess();
        Path target = directory.resolve("target");
        CommandResult.runCommand("init", "--nodes-per-region=1", "--cluster", target)
                .assertSuccess();

        for (Path file : listFiles(getBackup())) {
            byte[] bytes = Files.readAllBytes(file);
            byte[] damagedBytes = bytes.clone();
            damagedBytes[bytes.length / 2] ^= 1;
            for (byte[] content : List.of(damagedBytes, Arrays.copyOf(bytes, bytes.length - 1))) {
                Files.write(file, content);
                CommandResult.runCommand("restore", getBackup(), "--cluster", target)
                        .assertFailure("the backup is damaged", file.toString());
            }
            Files.delete(file);
            CommandResult.runCommand("restore", getBackup(), "--cluster", target)
                    .assertFailure("complete");
            Files.write(file, bytes);
        }
        assertThat(target.resolve("nodes/r01-n01")).doesNotExist();

        for (Path block : listFiles(getBackup().resolve("blocks"))) {
            Files.writeString(block, "damaged");
        }
        runCommand("backup", getBackup()).assertSuccess();
        assertThat(runCommand("restore", getBackup(), "--check").assertSuccess().output())
                .contains("is intact");
    }

    /** Long keys make a state of over 32 MiB from little input. */
    @Test
    @Timeout(600)
    void stateFilesAreRestored() throws IOException {
        createCluster(1);
        runCommand("sql", "-e", """
            DROP QUERY q PURGE;
            CREATE QUERY large AS
              SELECT n, LAG(n) OVER (PARTITION BY LPAD(CAST(n % 30000 AS VARCHAR), 1000, 'x') ORDER BY ts) AS previous_n FROM t""").assertSuccess();
        runCommand("ingest", "t", writeInput(50_000)).assertSuccess();
        while (listStateFiles().isEmpty()) {
            LockSupport.parkNanos(100 * Timestamps.MILLISECOND);
        }
        runCommand("backup", getBackup()).assertSuccess();
        eraseNodes();
        runCommand("restore", getBackup()).assertSuccess();
        assertThat(listStateFiles()).isNotEmpty();

        startNodes();
        runCommand("nodes", "release").assertSuccess();
        runCommand("ingest", "t", writeInput(50_010), "--resume", "--close").assertSuccess();
        assertThat(runCommand("subscribe", "large", "--stable-only", "--format=csv", "--from", START.plusSeconds(50))
                        .assertSuccess()
                        .output()
                        .lines()
                        .skip(1))
                .isEqualTo(IntStream.range(50_000, 50_010)
                        .mapToObj(row -> row + "," + (row - 30_000))
                        .toList());
    }

    /** It avoids a walk of the tree, in which a running node deletes files. */
    private List<String> listStateFiles() {
        return Stream.ofNullable(getCluster()
                        .getDataDirectory("r01-n01")
                        .resolve("fragments")
                        .toFile()
                        .listFiles())
                .flatMap(Stream::of)
                .flatMap(fragment -> Stream.ofNullable(
                        fragment.toPath().resolve("state").toFile().list()))
                .flatMap(Stream::of)
                .toList();
    }

    @Test
    void secondBackupTransfersOnlyTheChanges() throws IOException {
        createCluster(1);
        runCommand("sql", "-e", "DROP QUERY q PURGE").assertSuccess();
        runCommand("ingest", "t", writeInput(200_000)).assertSuccess();
        assertThat(measureBackupBytes()).isGreaterThan(1 << 20);

        runCommand("sql", "-e", "ALTER STREAM 's' INTO t PAUSE").assertSuccess();

        assertThat(measureBackupBytes()).isLessThan(600 << 10);
        assertThat(getCluster().getDataDirectory("r01-n01").resolve("snapshots"))
                .isEmptyDirectory();
        eraseNodes();
        String statement = runCommand("restore", getBackup())
                .assertSuccess()
                .output()
                .lines()
                .toList()
                .getLast();
        startNodes();
        assertThat(runCommand("sql", "-e", statement).assertSuccess().output()).contains("stream 's' is paused");
    }

    @Test
    void badArgumentsChangeNothing() throws IOException {
        createCluster(1);
        runCommand("backup", getBackup()).assertSuccess();
        byte[] manifest = Files.readAllBytes(getBackup().resolve("manifest"));

        runCommand("backup", directory).assertFailure("is neither empty nor a backup");
        runCommand("backup", writeInput(1)).assertFailure("is not a directory");
        runCommand("restore", directory.resolve("absent")).assertFailure("is not a complete backup");
        runCommand("restore", getBackup()).assertFailure("is not empty");
        eraseNodes();
        runCommand("restore", getBackup(), "--node=r01-n01", "--node=absent").assertFailure("absent");
        assertThat(getCluster().getDataDirectory("r01-n01")).doesNotExist();
        startNodes();
        runCommand("backup", getBackup()).assertFailure("has the backup of another cluster");

        assertThat(getBackup().resolve("manifest")).hasBinaryContent(manifest);
    }

    @Test
    void nodeStartsOnlyAfterAnInterruptedRestoreIsRepeated() throws IOException {
        createCluster(1);
        runCommand("ingest", "t", writeInput(10), "--close").assertSuccess();
        runCommand("backup", getBackup()).assertSuccess();
        eraseNodes();
        runCommand("restore", getBackup()).assertSuccess();
        Path dataDirectory = getCluster().getDataDirectory("r01-n01");
        Files.createFile(dataDirectory.resolve("restore-incomplete"));
        Directories.deleteRecursively(dataDirectory.resolve("ingest"));

        assertThatThrownBy(this::startNodes).hasMessageContaining("run 'australis restore' again");

        runCommand("restore", getBackup()).assertSuccess();
        startNodes();
        assertThat(readRecord(10)).isEqualTo(computeRecord(10));
    }

    private void createCluster(int regionCount) throws IOException {
        runCommand(
                        "init",
                        "--regions",
                        regionCount,
                        "--nodes-per-region=1",
                        "--first-port",
                        LoopbackPorts.findFreePorts(2 * regionCount).getFirst())
                .assertSuccess();
        startNodes();
        runCommand("sql", "-e", """
            CREATE TABLE t (ts TIMESTAMP(6), n INT);
            CREATE STREAM 's' INTO t WITH (region = 'r01');
            CREATE QUERY q WITH (parallelism = %d) AS
              SELECT n, LAG(n) OVER (PARTITION BY n %% 2 ORDER BY ts) AS previous_n FROM t""".formatted(Math.min(2, regionCount))).assertSuccess();
    }

    private void startNodes() {
        getCluster()
                .readConfig()
                .nodes()
                .forEach(node -> nodes.put(node.name(), NodeServer.start(getCluster(), node.name())));
    }

    private void eraseNodes() {
        stopNodes();
        Directories.deleteRecursively(getCluster().path().resolve("nodes"));
    }

    /** Row n is at millisecond n. */
    private Path writeInput(int rowCount) throws IOException {
        return Files.writeString(
                directory.resolve(rowCount + ".csv"),
                IntStream.range(0, rowCount)
                        .mapToObj(row -> START.plusMillis(row) + "," + row + "\n")
                        .collect(Collectors.joining("", "ts,n\n", "")));
    }

    private static List<String> computeRecord(int rowCount) {
        return IntStream.range(0, rowCount)
                .mapToObj(row -> row + "," + (row < 2 ? "" : row - 2))
                .toList();
    }

    private List<String> readRecord(int rowCount) {
        return runCommand("subscribe", "q", "--stable-only", "--format=csv", "--until", START.plusMillis(rowCount))
                .assertSuccess()
                .output()
                .lines()
                .skip(1)
                .toList();
    }

    private long measureBackupBytes() {
        return Long.parseLong(runCommand("backup", getBackup())
                .assertSuccess()
                .output()
                .replaceAll("(?s).*transferred ([0-9]+).*", "$1"));
    }

    /** Omits empty files. */
    private static List<Path> listFiles(Path root) throws IOException {
        try (Stream<Path> paths = Files.find(
                root, Integer.MAX_VALUE, (_, attributes) -> attributes.isRegularFile() && attributes.size() > 0)) {
            return paths.toList();
        }
    }

    private ClusterDirectory getCluster() {
        return new ClusterDirectory(directory.resolve("cluster"));
    }

    private Path getBackup() {
        return directory.resolve("backup");
    }

    private CommandResult runCommand(Object... arguments) {
        return CommandResult.runCommand(Stream.concat(
                        Arrays.stream(arguments),
                        Stream.of("--cluster", getCluster().path()))
                .toArray());
    }
}
