package org.australis.lab.cluster;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.australis.client.AustralisClient;
import org.australis.core.AustralisException;
import org.australis.lab.wan.WanProfile;
import org.australis.runtime.Directories;

/**
 * The JVM's ahead-of-time cache of a node's loaded and linked classes, which shortens a restart. It is a file beside the
 * jars, and is recorded from one node of a temporary cluster. See journal/cold-start-and-overload.md.
 */
public final class AotCache {
    private static final System.Logger LOG = System.getLogger(AotCache.class.getName());
    private static final String FILE_NAME = "node.aot";
    private static final String RECORDED_NODE = "r02-n01";
    private static final Duration RECORDING_TIMEOUT = Duration.ofMinutes(3);

    private AotCache() {}

    /** Returns where the cache belongs, or nothing if the class path has a directory, which the JVM cannot cache. */
    static Optional<Path> findPath() {
        List<String> entries = List.of(System.getProperty("java.class.path").split(File.pathSeparator, -1));
        return entries.size() > 1 && entries.stream().allMatch(entry -> entry.endsWith(".jar"))
                ? Optional.of(Path.of(entries.getFirst()).toAbsolutePath().resolveSibling(FILE_NAME))
                : Optional.empty();
    }

    /** Returns the JVM options that use the cache, or none if it does not exist. */
    static List<String> listJvmOptions() {
        return findPath().filter(Files::exists).map(path -> "-XX:AOTCache=" + path).stream()
                .toList();
    }

    /** Creates the cache if it can be used and is missing. Nodes also run without it, so a failure is only logged. */
    static void createIfMissing() {
        if (findPath()
                .filter(path -> !Files.exists(path) && Files.isWritable(path.resolveSibling(".")))
                .isPresent()) {
            try {
                createCache();
            } catch (IOException | AustralisException exception) {
                LOG.log(System.Logger.Level.WARNING, "Cannot create the AOT cache: {0}", exception.getMessage());
            }
        }
    }

    /** Creates or replaces the cache, and returns its path. */
    public static Path createCache() throws IOException {
        Path path = findPath()
                .orElseThrow(() -> AustralisException.invalid("an AOT cache needs a class path that has only jars"));
        Path temporaryPath =
                path.resolveSibling(FILE_NAME + "." + ProcessHandle.current().pid());
        // Fails at once if the directory is read-only.
        Files.write(temporaryPath, new byte[0]);
        Path clusterDirectory = Files.createTempDirectory("australis-aot");
        try (LocalCluster cluster =
                LocalCluster.start(clusterDirectory, new LocalClusterOptions(3, 1, WanProfile.RING))) {
            recordNode(cluster, temporaryPath);
            if (!Files.exists(temporaryPath) || Files.size(temporaryPath) == 0) {
                throw new IOException(
                        "the JVM wrote no AOT cache: " + Files.readString(cluster.getLogFile(RECORDED_NODE)));
            }
            return Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(temporaryPath);
            Directories.deleteRecursively(clusterDirectory);
        }
    }

    /** The recorded process starts after the planning, so the cache omits the SQL planner, which few nodes load. */
    private static void recordNode(LocalCluster cluster, Path output) throws IOException {
        try (AustralisClient client = AustralisClient.connect(cluster.getDirectory(), "r01")) {
            TrainingWorkload.createQueries(client);
            cluster.restartNode(RECORDED_NODE, List.of("-XX:AOTCacheOutput=" + output));
            cluster.waitUntilNodeListens(RECORDED_NODE);
            TrainingWorkload.runQueries(client);
        }
        cluster.findProcess(RECORDED_NODE).ifPresent(ProcessHandle::destroy);
        Polling.waitUntil(
                () -> cluster.findProcess(RECORDED_NODE).isEmpty(),
                RECORDING_TIMEOUT,
                () -> "the JVM did not finish writing " + output);
    }
}
