package org.australis.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Storage;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileSnapshotTest {
    private static final byte[] CONTENT = "x".repeat(1000).getBytes(StandardCharsets.UTF_8);

    @TempDir
    Path directory;

    @AutoClose
    private ProcessEnvironment process;

    private Storage.File file;

    @BeforeEach
    void createFile() {
        var node = new ClusterConfig.Node("n", "r", "127.0.0.1", 1, "http://127.0.0.1:2");
        process =
                ProcessEnvironment.startNode(new ClusterConfig(List.of(node), List.of("n"), Map.of()), "n", directory);
        file = process.compute(() -> getStorage().open("log")).join();
        process.execute(() -> file.append(CONTENT, 0, CONTENT.length));
    }

    @Test
    void laterAppendsHeadersAndDeletionsChangeNothing() {
        FileSnapshot snapshot = takeSnapshotBefore(() -> {
            file.append(CONTENT, 0, CONTENT.length);
            file.overwrite(8, new byte[16]);
            getStorage().delete("log");
        });

        assertThat(snapshot.readBytes(0, 0, 4096)).isEqualTo(CONTENT);
        assertThat(process.compute(snapshot::isIntact).join()).isTrue();
    }

    @Test
    void replacedTailOfTheSameSizeIsDetected() {
        FileSnapshot snapshot = takeSnapshotBefore(() -> {
            file.truncate(500);
            file.append(new byte[500], 0, 500);
        });

        assertThat(process.compute(snapshot::isIntact).join()).isFalse();
    }

    /** A read beyond the end fails as one of a bad sector does. */
    @Test
    void unreadableSectorsAreZeros() throws IOException {
        FileSnapshot snapshot = takeSnapshotBefore(() -> {});
        Files.write(directory.resolve("log"), Arrays.copyOf(CONTENT, 512));

        assertThat(snapshot.readBytes(0, 0, 4096))
                .isEqualTo(Arrays.copyOf(Arrays.copyOf(CONTENT, 512), CONTENT.length));
    }

    /** Returns when {@code change}, which follows in the same task, is on the disk. */
    private FileSnapshot takeSnapshotBefore(Runnable change) {
        return process.submit(() -> {
                    CompletableFuture<FileSnapshot> snapshot = process.takeSnapshot(List.of("log"));
                    change.run();
                    CompletableFuture<Boolean> synced = new CompletableFuture<>();
                    file.sync(() -> synced.complete(true));
                    return synced.thenCompose(_ -> snapshot);
                })
                .join();
    }

    private Storage getStorage() {
        return process.getEnvironment().storage();
    }
}
