package org.australis.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.australis.runtime.ClusterDirectory;
import org.australis.runtime.Directories;
import org.australis.server.NodeServer;
import org.junit.jupiter.api.io.TempDir;

/** A node whose data directory can be copied and restored. */
abstract class RestoreFixture extends SingleNodeFixture {
    static final String NODE = "r01-n01";

    @TempDir
    Path copy;

    interface FileAction {
        void run() throws IOException;
    }

    /** Also releases the cluster, as an operator does after a restore. */
    static void restartNode(FileAction action) throws IOException {
        restartWithoutRelease(action);
        runCommand("nodes", "release").assertSuccess();
    }

    static void restartWithoutRelease(FileAction action) throws IOException {
        node.close();
        action.run();
        node = NodeServer.start(new ClusterDirectory(directory), NODE);
    }

    void saveCopy() throws IOException {
        copyDirectory(new ClusterDirectory(directory).getDataDirectory(NODE), copy.resolve(NODE));
    }

    void restoreCopy() throws IOException {
        Path dataDirectory = new ClusterDirectory(directory).getDataDirectory(NODE);
        Directories.deleteRecursively(dataDirectory);
        copyDirectory(copy.resolve(NODE), dataDirectory);
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
