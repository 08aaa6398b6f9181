package org.australis.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.australis.core.io.BlobStorage;
import org.australis.core.io.Storage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The test's thread acts as the event loop. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WriteBehindStorageTest {
    private static final int MEBIBYTE = 1 << 20;
    private static final List<String> PATHS = List.of("a", "b", "d", "d/a", "d/b", "d/e", "d/e/a", "d.x", "f/a", "f");

    @TempDir
    Path directory;

    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final StorageThread loop = new StorageThread(tasks::add, failure::complete);
    private final FaultyDisk disk = new FaultyDisk();
    private Path root;
    private WriteBehindStorage storage;

    @BeforeEach
    void createStorage() throws IOException {
        root = Files.createDirectory(directory.resolve("actual"));
        storage = openStorage();
    }

    @AfterEach
    void closeStorage() {
        disk.resume();
        storage.close();
    }

    @Test
    void unreachableBlobsAreFreedWhileOthersAreWritten() throws IOException {
        disk.setUsableBytes(300 * MEBIBYTE);
        storage.close();
        storage = openStorage();
        byte[] content = new byte[MEBIBYTE];
        for (int index = 0; index < 100; index++) {
            storage.getBlobStorage().createBlob().append(content, content.length);
        }

        while (Files.exists(root.resolve(LocalBlobStorage.DIRECTORY).resolve("1"))) {
            LockSupport.parkNanos(1_000_000);
        }
        disk.setUsableBytes(200 * MEBIBYTE);
        storage.close();
        storage = openStorage();
        assertThatThrownBy(() -> storage.getBlobStorage().createBlob().append(content, 1))
                .hasMessageContaining("fewer than 268435456 free bytes");
    }

    @Test
    void blobGetsAPathAgainAfterItsDeletionAndSurvivesARestart() throws Exception {
        byte[] content = new byte[MEBIBYTE];
        new Random(1).nextBytes(content);
        BlobStorage.BlobWriter writer = storage.getBlobStorage().createBlob();
        writer.append(content, content.length);
        BlobStorage.Blob blob = writer.finish();
        blob.sync();
        for (String path : List.of("d/a", "d/b", "d/b")) {
            storage.delete("d/a");
            storage.getBlobStorage().linkBlob(blob, path, () -> {});
            tasks.take().run();
        }
        storage.getBlobStorage().linkBlob(blob, "d/c", () -> {});
        blob.close();
        assertThatThrownBy(() -> storage.getBlobStorage().linkBlob(blob, "d/d", () -> {}))
                .hasMessageContaining("is closed");
        storage.getBlobStorage().createBlob().append(content, 1);
        storage.close();
        storage = openStorage();

        assertThat(storage.list("")).containsExactly("d");
        assertThat(storage.list("d")).containsExactly("b", "c");
        BlobStorage.Blob reopened = storage.getBlobStorage().openBlob("d/c");
        storage.delete("d");
        storage.awaitWrites(() -> {});
        byte[] actual = new byte[MEBIBYTE];
        reopened.read(0, actual, actual.length);
        assertThat(actual).isEqualTo(content);
        assertThat(failure).isNotDone();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void equalsTheSynchronousStorageUnderRandomOperations(int seed) throws Exception {
        Random random = new Random(seed);
        Path expectedRoot = Files.createDirectory(directory.resolve("expected"));
        disk.setMaxDelayNanos(seed % 2 * 200_000L);
        for (int restart = 0; restart < 4; restart++) {
            disk.setUsableBytes(restart == 2 ? MEBIBYTE : Long.MAX_VALUE);
            storage.close();
            storage = openStorage();
            try (FileStorage reference = new FileStorage(expectedRoot, loop, "reference")) {
                RandomCaller expected = new RandomCaller(reference);
                RandomCaller actual = new RandomCaller(storage);
                for (int step = 0; step < 1000; step++) {
                    long operationSeed = random.nextLong();
                    assertThat(actual.callOperation(operationSeed))
                            .as("step %d after %d restarts", step, restart)
                            .isEqualTo(expected.callOperation(operationSeed));
                    runQueuedTasks();
                }
                runTasksUntil(() -> expected.pendingCount + actual.pendingCount == 0);
            }
            storage.close();
            assertThat(readTree(root)).isEqualTo(readTree(expectedRoot));
        }
        assertThat(failure).isNotDone();
    }

    @Test
    void aStalledDiskBlocksNoCallAndCompletesNoSync() throws Exception {
        byte[] bytes = createBytes(300_000);
        Storage.File file = storage.open("logs/old");
        file.append(bytes, 0, bytes.length);
        awaitSync(file);
        long blockedNanos = storage.getStatistics().blockedNanos();

        disk.stall();
        List<String> completions = new ArrayList<>();
        file.append(bytes, 0, bytes.length);
        file.overwrite(8, new byte[] {bytes[8]});
        file.sync(() -> completions.add("sync"));
        file.truncate(500_000);
        file.close();
        storage.rename("logs/old", "logs/new", () -> completions.add("rename"));
        storage.open("temporary/file").close();
        storage.delete("temporary");
        assertThat(storage.listFiles("")).containsExactly("logs/new");
        assertThat(storage.getUsableBytes()).isPositive();
        assertThat(readBytes(storage.open("logs/new"), 0, 300_000)).isEqualTo(bytes);
        assertThat(readBytes(storage.open("logs/new"), 300_000, 200_000)).isEqualTo(Arrays.copyOf(bytes, 200_000));
        assertThat(storage.getStatistics().blockedNanos()).isEqualTo(blockedNanos);
        assertThat(storage.getStatistics().queuedBytes()).isGreaterThan(300_000);
        assertThat(tasks.poll(200, TimeUnit.MILLISECONDS)).isNull();

        disk.resume();
        runTasksUntil(() -> completions.size() == 2);
        assertThat(root.resolve("logs/new")).hasSize(500_000);
    }

    @Test
    void anAppendBlocksWhileTheQueueIsFull() throws Exception {
        disk.stall();
        Storage.File file = storage.open("data");
        byte[] bytes = createBytes(1000);
        CompletableFuture<Void> appends = CompletableFuture.runAsync(() -> {
            for (int index = 0; index < 5000; index++) {
                file.append(bytes, 0, bytes.length);
            }
        });
        while (storage.getStatistics().queuedBytes() < MEBIBYTE - bytes.length) {
            LockSupport.parkNanos(1_000_000);
        }
        assertThatThrownBy(() -> appends.get(200, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
        assertThat(storage.getStatistics().queuedBytes()).isLessThan(MEBIBYTE + 2L * bytes.length);

        disk.resume();
        appends.get();
        awaitSync(file);
        assertThat(root.resolve("data")).hasSize(5_000_000);
    }

    @Test
    void aNearlyFullDiskFailsTheAppendItself() throws Exception {
        Storage.File file = storage.open("data");
        disk.setUsableBytes(MEBIBYTE);
        while (storage.getUsableBytes() > MEBIBYTE) {
            LockSupport.parkNanos(1_000_000);
        }
        disk.setFull(true);
        assertThatThrownBy(() -> file.append(new byte[5], 0, 5)).hasRootCauseMessage("No space left on device");
        assertThat(file.size()).isZero();

        disk.setFull(false);
        file.append(new byte[] {7}, 0, 1);
        assertThat(root.resolve("data")).hasBinaryContent(new byte[] {7});
    }

    @Test
    void nothingWaitsOnTheHeapBehindAFailingWrite() throws Exception {
        Storage.File file = storage.open("data");
        file.append(createBytes(500_000), 0, 500_000);
        awaitSync(file);
        disk.setFull(true);
        file.append(new byte[] {1}, 0, 1);
        while (storage.getUsableBytes() > 0) {
            LockSupport.parkNanos(1_000_000);
        }

        assertThatThrownBy(() -> file.overwrite(100, new byte[1000])).hasRootCauseMessage("No space left on device");
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        for (int index = 0; index < 100; index++) {
            storage.prefetchUncached("data", 0, 500_000, () -> {});
        }
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(5_000_000);
    }

    @Test
    void anAcceptedWriteThatFailsIsRetriedAndRefusesLaterAppends() throws Exception {
        Storage.File file = storage.open("data");
        disk.setFull(true);
        file.append(new byte[] {1}, 0, 1);
        CompletableFuture<Boolean> synced = new CompletableFuture<>();
        file.sync(() -> synced.complete(true));
        assertThat(tasks.poll(200, TimeUnit.MILLISECONDS)).isNull();
        while (storage.getUsableBytes() > 0) {
            LockSupport.parkNanos(1_000_000);
        }
        assertThatThrownBy(() -> file.append(new byte[] {2}, 0, 1)).hasRootCauseMessage("No space left on device");

        disk.setFull(false);
        runTasksUntil(synced::isDone);
        file.append(new byte[] {3}, 0, 1);
        awaitSync(file);
        assertThat(root.resolve("data")).hasBinaryContent(new byte[] {1, 3});
        assertThat(failure).isNotDone();
    }

    @Test
    void aPrefetchedRangeIsReadFromMemory() throws Exception {
        byte[] bytes = createBytes(10_000);
        Files.write(root.resolve("old"), bytes);
        storage.close();
        storage = openStorage();
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        storage.prefetch("old", 1000, MEBIBYTE, () -> result.complete(readBytes(storage.open("old"), 2000, 8000)));
        runTasksUntil(result::isDone);
        assertThat(result.get()).isEqualTo(Arrays.copyOfRange(bytes, 2000, 10_000));
        assertThat(storage.getStatistics().blockedNanos()).isZero();
    }

    @Test
    void aPreparedReadJoinsStoredAndUnwrittenBytesWithoutTheWriter() throws Exception {
        byte[] bytes = createBytes(30_000);
        Files.write(root.resolve("old"), Arrays.copyOf(bytes, 10_000));
        storage.close();
        storage = openStorage();
        disk.stall();
        Storage.File file = storage.open("old");
        file.append(bytes, 10_000, 10_000);
        file.append(bytes, 20_000, 10_000);

        assertThat(storage.prepareRead("old", 100, 900, byte[]::new).resultNow().get())
                .isEqualTo(Arrays.copyOfRange(bytes, 100, 1000));
        assertThat(storage.prepareRead("old", 0, 30_000, byte[]::new)
                        .resultNow()
                        .get())
                .isEqualTo(bytes);
        disk.resume();
        awaitSync(file);
        assertThat(root.resolve("old")).hasBinaryContent(bytes);
    }

    @Test
    void awaitWritesCallsBackAfterTheEarlierWrites() throws Exception {
        byte[] bytes = createBytes(30_000);
        disk.stall();
        storage.open("new").append(bytes, 0, bytes.length);
        CompletableFuture<Void> completion = new CompletableFuture<>();
        storage.awaitWrites(() -> completion.complete(null));

        assertThat(tasks.poll(50, TimeUnit.MILLISECONDS)).isNull();
        assertThat(completion).isNotDone();
        disk.resume();
        tasks.take().run();

        assertThat(completion).isDone();
        assertThat(root.resolve("new")).hasBinaryContent(bytes);
    }

    @Test
    void aPrefetchSurvivesAChangeOfTheSyncMarker() throws Exception {
        byte[] bytes = createBytes(10_000);
        Files.write(root.resolve("old"), bytes);
        storage.close();
        storage = openStorage();
        Storage.File file = storage.open("old");
        readBytes(file, 0, 8);
        long blockedNanos = storage.getStatistics().blockedNanos();
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        storage.prefetch("old", 0, MEBIBYTE, () -> result.complete(readBytes(file, 0, bytes.length)));
        bytes[20]++;
        file.overwrite(20, new byte[] {bytes[20]});
        runTasksUntil(result::isDone);
        assertThat(result.get()).isEqualTo(bytes);
        assertThat(storage.getStatistics().blockedNanos()).isEqualTo(blockedNanos);
    }

    @Test
    void isCongestedBeforeItsQueueIsFull() throws Exception {
        disk.stall();
        Storage.File file = storage.open("data");
        file.append(new byte[MEBIBYTE / 2], 0, MEBIBYTE / 2);
        assertThat(storage.isCongested()).isFalse();
        file.append(new byte[MEBIBYTE / 3], 0, MEBIBYTE / 3);
        assertThat(storage.isCongested()).isTrue();
        disk.resume();
        awaitSync(file);
        assertThat(storage.isCongested()).isFalse();
    }

    @Test
    void aPrefetchOfUnwrittenBytesDoesNotWaitForAStalledDisk() {
        disk.stall();
        storage.open("data").append(createBytes(10_000), 0, 10_000);
        CompletableFuture<Boolean> prefetched = new CompletableFuture<>();
        storage.prefetch("data", 100, MEBIBYTE, () -> prefetched.complete(true));
        assertThat(prefetched).isDone();
    }

    @Test
    void aWriteToAFileThatAnotherProcessHasChangedStopsTheLoop() throws Exception {
        Storage.File file = storage.open("data");
        file.append(new byte[9], 0, 9);
        awaitSync(file);
        file.close();
        storage.close();
        storage = openStorage();
        Files.delete(root.resolve("data"));
        storage.open("data").append(new byte[1], 0, 1);
        assertThat(failure.get()).hasMessageContaining("has 0 bytes instead of 9");
    }

    private WriteBehindStorage openStorage() {
        return new WriteBehindStorage(
                root,
                loop,
                "test",
                new SystemClock(),
                new WriteBehindStorage.Limits(MEBIBYTE, 2 * WriteBuffer.PAGE_BYTES),
                disk::decorateStorage);
    }

    private void awaitSync(Storage.File file) throws InterruptedException {
        CompletableFuture<Boolean> synced = new CompletableFuture<>();
        file.sync(() -> synced.complete(true));
        runTasksUntil(synced::isDone);
    }

    private void runTasksUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Runnable task = tasks.poll(1, TimeUnit.SECONDS);
            assertThat(failure).isNotDone();
            if (task != null) {
                task.run();
            }
        }
    }

    private void runQueuedTasks() {
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            task.run();
        }
    }

    private static byte[] createBytes(int length) {
        byte[] bytes = new byte[length];
        new Random(length).nextBytes(bytes);
        return bytes;
    }

    private static byte[] readBytes(Storage.File file, long position, int length) {
        byte[] bytes = new byte[length];
        file.read(position, bytes, 0, length);
        return bytes;
    }

    /** Returns a hash of each file's content, and 0 for each directory. */
    private static Map<Path, Integer> readTree(Path root) throws IOException {
        Map<Path, Integer> hashes = new TreeMap<>();
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.toList()) {
                hashes.put(
                        root.relativize(path), Files.isDirectory(path) ? 0 : Arrays.hashCode(Files.readAllBytes(path)));
            }
        }
        return hashes;
    }

    /** Calls the operation that a seed selects. */
    private static final class RandomCaller {
        private final Storage target;
        private final List<Storage.File> handles = new ArrayList<>();
        private int pendingCount;

        RandomCaller(Storage target) {
            this.target = target;
        }

        /** Returns all that the caller can observe. */
        List<Object> callOperation(long seed) {
            Random random = new Random(seed);
            String path = PATHS.get(random.nextInt(PATHS.size()));
            Object result;
            try {
                result = handles.isEmpty() || random.nextInt(6) == 0 ? callOnPath(path, random) : callOnHandle(random);
            } catch (UncheckedIOException _) {
                result = "failed";
            }
            return List.of(
                    result,
                    target.exists(path),
                    target.list(path),
                    target.listFiles("d"),
                    target.list(""),
                    handles.stream().map(Storage.File::size).toList());
        }

        private Object callOnPath(String path, Random random) {
            switch (random.nextInt(8)) {
                case 0 -> {
                    // The synchronous storage throws for a path below a file, although that does not exist.
                    if (target.exists(path)) {
                        target.delete(path);
                    }
                }
                case 1, 2 -> {
                    String targetPath = PATHS.get(random.nextInt(PATHS.size()));
                    // The synchronous storage creates the target's parent even if the rename fails.
                    if (target.exists(path) && !targetPath.startsWith(path + "/")) {
                        target.rename(path, targetPath, () -> pendingCount--);
                        pendingCount++;
                    }
                }
                default -> handles.add(target.open(path));
            }
            return "done";
        }

        private Object callOnHandle(Random random) {
            int handleIndex = random.nextInt(handles.size());
            Storage.File file = handles.get(handleIndex);
            long position =
                    random.nextBoolean() ? random.nextLong(file.size() + 1) : Math.min(file.size(), random.nextInt(70));
            int length = random.nextInt(1 << random.nextInt(21));
            int existingLength = (int) Math.min(length, file.size() - position);
            switch (random.nextInt(12)) {
                case 0, 1, 2, 3 -> file.append(createBytes(length + 3), 3, length);
                case 4 -> file.overwrite(position, createBytes(existingLength));
                case 5 -> file.truncate(random.nextBoolean() ? position : Math.max(0, file.size() + 5 - length));
                case 6 -> handles.remove(handleIndex).close();
                case 7 -> {
                    if (random.nextInt(4) == 0) {
                        file.sync(() -> pendingCount--);
                        pendingCount++;
                    }
                }
                case 8 -> {
                    return Arrays.hashCode(readBytes(file, position, length));
                }
                case 9 -> {
                    return Arrays.hashCode(readBytes(file, 0, (int) file.size()));
                }
                default -> {
                    return Arrays.hashCode(readBytes(file, position, existingLength));
                }
            }
            return "done";
        }
    }
}
