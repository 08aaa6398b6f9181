package org.australis.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskSyncerTest {
    /** Opening a link to itself throws the same exception as the limit of descriptors does. */
    @Test
    void syncWaitsUntilItsDirectoryCanBeOpened(@TempDir Path root) throws IOException {
        Path directory = root.resolve("directory");
        Files.createSymbolicLink(directory, directory);
        CompletableFuture<Boolean> sync = new CompletableFuture<>();
        try (DiskSyncer syncer =
                new DiskSyncer(new StorageThread(Runnable::run, sync::completeExceptionally), root, "test")) {
            Path file = directory.resolve("file");
            syncer.sync(file, null, List.of(file), () -> sync.complete(true));
            assertThatThrownBy(() -> sync.get(500, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);

            Files.delete(directory);

            assertThat(sync).succeedsWithin(60, TimeUnit.SECONDS);
        }
    }
}
