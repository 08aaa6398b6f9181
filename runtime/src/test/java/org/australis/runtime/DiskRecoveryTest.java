package org.australis.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.australis.core.io.Clock;
import org.australis.core.io.Storage;
import org.australis.core.io.UnreadableDataException;
import org.australis.core.time.Timestamps;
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
    private final AtomicReference<Long> frozenNanos = new AtomicReference<>();
    private volatile boolean isClockFast;

    @BeforeEach
    void createSyncedFile() throws InterruptedException {
        storage = openStorage();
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
    void fileThatAnotherProcessHasDeletedIsDamaged() throws IOException {
        storage.close();
        storage = openStorage();
        Files.delete(root.resolve("old/file"));

        assertThatThrownBy(() -> storage.open("old/file").read(5000, new byte[1], 0, 1))
                .isInstanceOf(UnreadableDataException.class);
    }

    @Test
    void appendToAFullQueueFailsWhileTheDiskIsStalled() throws InterruptedException {
        Storage.File file = storage.open("new");
        disk.stall();
        file.append(new byte[1 << 19], 0, 1 << 19);
        isClockFast = true;

        assertThatThrownBy(() -> file.append(new byte[1 << 20], 0, 1 << 20)).hasMessageContaining("completed no write");

        // A recovery overwrites unsynced blocks, whose copies would wait on the heap.
        assertThatThrownBy(() -> file.overwrite(1000, new byte[1])).hasMessageContaining("completed no write");
        // The marker of a sync that has ended is never refused.
        file.overwrite(0, new byte[] {1});
        isClockFast = false;
        disk.resume();
        file.sync(file::close);
        tasks.take().run();
        assertThat(root.resolve("new")).hasSize(1 << 19);
    }

    /** The clock stands still, so a longer timeout would never expire. */
    @Test
    void appendToAFullQueueWaitsForAStalledDiskForAtMostTenSeconds() {
        // Later than any reading of the running clock, which starts at 0.
        long startNanos = 3600 * Timestamps.SECOND;
        frozenNanos.set(startNanos);
        disk.stall();
        Storage.File file = storage.open("new");
        file.append(new byte[1 << 19], 0, 1 << 19);
        while (!disk.hasStalledCall()) {
            LockSupport.parkNanos(1_000_000);
        }
        frozenNanos.set(startNanos + 10 * Timestamps.SECOND);

        assertThat(CompletableFuture.runAsync(() -> file.append(new byte[1 << 20], 0, 1 << 20)))
                .failsWithin(60, TimeUnit.SECONDS)
                .withThrowableThat()
                .withMessageContaining("completed no write");
    }

    @Test
    void stalledAppendToANearlyFullDiskContinuesInTheBackground() throws InterruptedException {
        Storage.File file = storage.open("new");
        file.sync(() -> {});
        tasks.take().run();
        disk.setUsableBytes(1 << 20);
        while (storage.getUsableBytes() > 1 << 20) {
            LockSupport.parkNanos(1_000_000);
        }
        disk.stall();
        isClockFast = true;
        byte[] bytes = {1, 2};

        file.append(bytes, 0, bytes.length);

        bytes[0] = 3;
        assertThatThrownBy(() -> file.append(bytes, 0, bytes.length)).hasMessageContaining("completed no write");
        isClockFast = false;
        disk.resume();
        file.sync(file::close);
        tasks.take().run();
        assertThat(root.resolve("new")).hasBinaryContent(new byte[] {1, 2});
    }

    /** A named pipe without a writer stands for a device that does not answer. */
    @Test
    @ExpectedToFail(value = "K24", withExceptions = AssertionError.class)
    void readOfOldBytesReturnsWhileTheDiskIsStalled() throws Exception {
        Path path = root.resolve("old/file");
        storage.close();
        storage = openStorage();
        Files.delete(path);
        new ProcessBuilder("mkfifo", path.toString()).start().waitFor();
        isClockFast = true;

        CompletableFuture<Boolean> read = CompletableFuture.runAsync(
                        () -> storage.open("old/file").read(5000, new byte[1], 0, 1))
                .handle((_, _) -> true);

        try {
            assertThat(read).succeedsWithin(1, TimeUnit.SECONDS);
        } finally {
            try (FileChannel _ = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                read.join();
            }
        }
    }

    private WriteBehindStorage openStorage() {
        return new WriteBehindStorage(
                root,
                new StorageThread(tasks::add, failure::complete),
                "test",
                new AdjustableClock(),
                new WriteBehindStorage.Limits(1 << 20, 1 << 20),
                disk::decorateStorage);
    }

    /** While {@link #isClockFast}, each reading is 3 s later than the previous one. */
    private final class AdjustableClock implements Clock {
        private final Clock clock = new SystemClock();
        private final AtomicLong offsetNanos = new AtomicLong();

        @Override
        public long monotonicNanos() {
            Long frozen = frozenNanos.get();
            return frozen != null
                    ? frozen
                    : clock.monotonicNanos() + offsetNanos.addAndGet(isClockFast ? 3 * Timestamps.SECOND : 0);
        }

        @Override
        public long wallNanos() {
            return clock.wallNanos();
        }
    }
}
