package org.australis.server.backup;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.australis.catalog.CatalogImage;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.placement.PlacedFragment;
import org.australis.catalog.raft.RestoredGroup;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Storage;
import org.australis.core.storage.RestoreMarkers;
import org.australis.ingest.RetainedCopy;
import org.australis.runtime.ClusterDirectory;
import org.australis.runtime.Directories;
import org.australis.runtime.ProcessEnvironment;
import org.australis.server.backup.Manifest.StoredFile;

/** Fills the empty data directories of stopped nodes from a backup. Every member or replica gets the one copy that the backup has. */
public final class ClusterRestore {
    /** Exists in a data directory until all of its files are durable. */
    private static final String INCOMPLETE_MARKER = "restore-incomplete";

    private static final Set<String> IGNORED_NAMES = Set.of(".lock", "lost+found");
    private static final int CONCURRENT_FILE_COUNT = 16;

    private final Manifest manifest;
    private final BlockStore blocks;
    private final CatalogImage catalog;

    /** Reads the whole backup, and throws unless it is complete and intact. */
    public ClusterRestore(Path directory) throws IOException {
        manifest = Manifest.readManifest(directory);
        blocks = new BlockStore(directory);
        var _ = ConcurrentTasks.mapAll(manifest.listAllFiles(), CONCURRENT_FILE_COUNT, this::verifyFile);
        catalog = blocks.readCatalog(manifest.catalog()).createRestoredImage(manifest.restoredCatalogId());
    }

    /** Throws CORRUPT if a node must not start on {@code dataDirectory}. */
    public static void requireNoIncompleteRestore(Path dataDirectory) {
        if (Files.exists(dataDirectory.resolve(INCOMPLETE_MARKER))) {
            throw AustralisException.corrupt(
                    "the restore of " + dataDirectory + " has not finished; run 'australis restore' again");
        }
    }

    public String describeBackup() {
        return manifest.describeContent();
    }

    /** Returns the statements that keep the paused streams of the backup paused. */
    public List<String> listPauseStatements() {
        return manifest.pausedStreams().stream()
                .map(stream -> "ALTER STREAM '" + stream.name().replace("'", "''") + "' INTO \""
                        + stream.table().replace("\"", "\"\"") + "\" PAUSE;")
                .sorted()
                .toList();
    }

    /** Changes nothing unless all {@code nodes} can be restored. Repeating an interrupted call completes it. */
    public void restoreNodes(ClusterDirectory cluster, List<String> nodes) throws IOException {
        ClusterConfig config = cluster.readConfig();
        requireSameNodes(config);
        for (String node : nodes) {
            requireNoData(cluster.getDataDirectory(config.getNode(node).name()));
        }
        Map<String, Set<String>> directoriesByNode = assignDirectories(catalog.state());
        // No connection is opened: the environment only runs the catalog's writers.
        try (ProcessEnvironment process = ProcessEnvironment.startClient(
                config,
                "restore",
                config.listRegions().getFirst(),
                cluster.getCredentials().loadTlsContext(config, null))) {
            Map<String, Storage> storagesByNode = new LinkedHashMap<>();
            for (String node : nodes) {
                storagesByNode.computeIfAbsent(
                        node,
                        _ -> process.compute(() -> process.openStorage(cluster.getDataDirectory(node))
                                        .getStorage())
                                .join());
            }
            for (String node : storagesByNode.keySet()) {
                writeFile(cluster.getDataDirectory(node).resolve(INCOMPLETE_MARKER), List.of());
            }
            for (Map.Entry<String, Storage> entry : storagesByNode.entrySet()) {
                String node = entry.getKey();
                writeFiles(cluster.getDataDirectory(node), directoriesByNode.getOrDefault(node, Set.of()));
                process.submit(() -> catalog.writeCopy(entry.getValue())).join();
                if (config.catalogVoters().contains(node)) {
                    process.submit(() ->
                                    RestoredGroup.writeLog(entry.getValue(), node, config.catalogVoters(), catalog))
                            .join();
                }
            }
            for (String node : storagesByNode.keySet()) {
                Files.delete(cluster.getDataDirectory(node).resolve(INCOMPLETE_MARKER));
                Directories.syncPath(cluster.getDataDirectory(node));
            }
        }
    }

    /** Returns the directories of the fragments and partitions that {@code snapshot} assigns to each node. */
    static Map<String, Set<String>> assignDirectories(CatalogSnapshot snapshot) {
        Map<String, Set<String>> directoriesByNode = new TreeMap<>();
        BiConsumer<String, List<String>> assigner = (directory, nodes) -> nodes.forEach(node ->
                directoriesByNode.computeIfAbsent(node, _ -> new HashSet<>()).add(directory));
        PlacedFragment.listFragments(snapshot)
                .forEach(fragment -> assigner.accept(
                        CapturePlanner.createFragmentId(fragment).toDirectory(), fragment.listReplicas()));
        snapshot.list(PartitionEntry.KIND)
                .forEach(partition ->
                        assigner.accept(RetainedCopy.formatRestoredDirectory(partition.id()), partition.members()));
        return directoriesByNode;
    }

    /** Returns the entries that make a directory non-empty. An absent directory has none. */
    static List<Path> listContent(Path directory) throws IOException {
        if (Files.notExists(directory)) {
            return List.of();
        } else if (!Files.isDirectory(directory)) {
            throw AustralisException.invalid(directory + " is not a directory");
        }
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.filter(path -> !IGNORED_NAMES.contains(String.valueOf(path.getFileName())))
                    .toList();
        }
    }

    private StoredFile verifyFile(StoredFile file) {
        Path path = Path.of(file.path());
        if (path.isAbsolute()
                || !path.normalize().equals(path)
                || path.startsWith("..")
                || file.blockHashes().stream()
                                .mapToLong(hash -> blocks.readBlock(hash).length)
                                .sum()
                        != file.size()) {
            throw AustralisException.corrupt(
                    "the backup is damaged: its manifest has an invalid entry for " + file.path());
        }
        return file;
    }

    private void requireSameNodes(ClusterConfig config) {
        manifest.regionsByNode().forEach((node, region) -> {
            if (!config.hasNode(node) || !config.findRegion(node).equals(region)) {
                throw AustralisException.invalid(
                        "the backup needs node " + node + " in region " + region + ", which cluster.yaml lacks");
            }
        });
    }

    private static void requireNoData(Path dataDirectory) throws IOException {
        if (!Files.exists(dataDirectory.resolve(INCOMPLETE_MARKER))
                && !listContent(dataDirectory).isEmpty()) {
            throw new AustralisException(
                    AustralisException.Code.CONFLICT,
                    dataDirectory + " is not empty; stop all nodes and move their data directories away");
        }
    }

    private void writeFiles(Path dataDirectory, Set<String> directories) throws IOException {
        listContent(dataDirectory).stream()
                .filter(path -> !path.endsWith(INCOMPLETE_MARKER))
                .forEach(Directories::deleteRecursively);
        List<StoredFile> files = manifest.files().stream()
                .filter(file -> Stream.iterate(Path.of(file.path()), Objects::nonNull, Path::getParent)
                        .anyMatch(ancestor -> directories.contains(ancestor.toString())))
                .toList();
        var _ = ConcurrentTasks.mapAll(
                files,
                CONCURRENT_FILE_COUNT,
                file -> writeFile(dataDirectory.resolve(file.path()), file.blockHashes()));
        writeFile(
                dataDirectory
                        .resolve(RestoreMarkers.DIRECTORY)
                        .resolve(UUID.randomUUID().toString()),
                List.of());
    }

    private Path writeFile(Path path, List<String> blockHashes) {
        Path parent = Objects.requireNonNull(path.getParent());
        try {
            Directories.createPrivate(parent);
            try (OutputStream output = Files.newOutputStream(path)) {
                for (String hash : blockHashes) {
                    output.write(blocks.readBlock(hash));
                }
            }
            Directories.syncPath(path);
            Directories.syncPath(parent);
            return path;
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write " + path, exception);
        }
    }
}
