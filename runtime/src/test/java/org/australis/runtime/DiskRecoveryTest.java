package org.australis.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.australis.core.io.Storage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class DiskRecoveryTest {
    private static final int FILE_BYTES = 10_000;

    @TempDir
    Path root;

    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final FaultyDisk disk = new FaultyDisk();
    private WriteBehindStorage storage;

    @BeforeEach
    void createSyncedFile() throws InterruptedException {
        storage = new WriteBehindStorage(
                root,
                new StorageThread(tasks::add, failure::complete),
                "test",
                new SystemClock(),
                new WriteBehindStorage.Limits(1 << 20, 1 << 20),
                disk::decorateStorage);
        Storage.File file = storage.open("old/file");
        file.append(new byte[FILE_BYTES], 0, FILE_BYTES);
        file.sync(file::close);
        tasks.take().run();
    }

    @AfterEach
    void closeStorage() {
        disk.resume();
        storage.close();
        assertThat(failure).isNotDone();
    }

    @Test
    void deletionAndPrefetchOvertakeAFailingWrite() throws InterruptedException {
        disk.setFull(true);
        Storage.File file = storage.open("new");
        file.append(new byte[1], 0, 1);
        storage.delete("old");
        storage.prefetchUncached("new", 0, 1, () -> {});

        assertThat(tasks.poll(30, TimeUnit.SECONDS))
                .as("the callback of the prefetch")
                .isNotNull();
        assertThat(root.resolve("old/file")).doesNotExist();

        disk.setFull(false);
        file.sync(file::close);
        tasks.take().run();
        assertThat(root.resolve("new")).hasSize(1);
    }

    @Test
    void uncachedPrefetchReadsWhatTheFileHolds() throws InterruptedException, IOException {
        byte[] damagedContent = new byte[FILE_BYTES];
        damagedContent[FILE_BYTES - 1] = 1;
        Files.write(root.resolve("old/file"), damagedContent);
        byte[] lastByte = new byte[1];

        storage.prefetchUncached(
                "old/file", 5000, FILE_BYTES, () -> storage.open("old/file").read(FILE_BYTES - 1, lastByte, 0, 1));
        tasks.take().run();

        assertThat(lastByte).containsExactly(1);
    }

    @Test
    @ExpectedToFail(value = "K24", withExceptions = AssertionError.class)
    void appendToAFullQueueReturnsWhileTheDiskIsStalled() {
        Storage.File file = storage.open("new");
        disk.stall();
        CompletableFuture<Boolean> call = CompletableFuture.runAsync(() -> file.append(new byte[2 << 20], 0, 2 << 20))
                .thenRunAsync(() -> file.append(new byte[1], 0, 1))
                .handle((_, _) -> true);
        try {
            assertThat(call).succeedsWithin(1, TimeUnit.SECONDS);
        } finally {
            disk.resume();
            call.join();
        }
    }
}
