package org.australis.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Storage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class FileStorageTest {
    private static final ClusterConfig CONFIG = new ClusterConfig(
            List.of(new ClusterConfig.Node("a", "r01", "127.0.0.1", 1, "http://127.0.0.1:2")), List.of("a"), Map.of());

    @TempDir
    Path directory;

    private Path root;
    private ProcessEnvironment process;
    private Storage storage;

    @BeforeEach
    void startProcess() {
        root = directory.resolve("nodes/a");
        process = ProcessEnvironment.startNode(CONFIG, "a", root);
        storage = process.getEnvironment().storage();
    }

    @AfterEach
    void stopProcess() {
        process.close();
    }

    @Test
    void appendsReadsAndTruncates() {
        byte[] bytes = new byte[1_000_003];
        new Random(1).nextBytes(bytes);
        runOnLoop(() -> {
            Storage.File file = storage.open("logs/1/data");
            file.append(bytes, 3, 1_000_000);
            byte[] copy = new byte[1_000_003];
            System.arraycopy(bytes, 0, copy, 0, 3);
            file.read(0, copy, 3, 1_000_000);
            assertThat(copy).isEqualTo(bytes);

            file.truncate(2);
            appendText(file, "x");
            assertThat(file.size()).isEqualTo(3);
            assertThatThrownBy(() -> file.read(1, copy, 0, 3)).isInstanceOf(UncheckedIOException.class);
        });
        process.close();
        assertThat(root.resolve("logs/1/data")).hasBinaryContent(new byte[] {bytes[3], bytes[4], 'x'});
    }

    @Test
    void handlesOfOneFileShareItsSize() {
        runOnLoop(() -> {
            Storage.File first = storage.open("data");
            Storage.File second = storage.open("data");
            appendText(first, "ab");
            first.close();
            first.close();
            appendText(second, "cd");
        });
        process.close();
        assertThat(root.resolve("data")).hasContent("abcd");
    }

    @Test
    void runsSyncCallbacksInOrderAlsoAfterCloseAndDelete() throws Exception {
        List<Integer> order = new ArrayList<>();
        CountDownLatch done = new CountDownLatch(100);
        runOnLoop(() -> {
            Storage.File file = storage.open("logs/data");
            for (int index = 0; index < 100; index++) {
                int request = index;
                if (index % 3 == 0) {
                    appendText(file, "x");
                }
                file.sync(() -> {
                    order.add(request);
                    done.countDown();
                });
            }
            file.close();
            storage.delete("logs");
            assertThat(order).isEmpty();
        });
        done.await();
        assertThat(order).isEqualTo(IntStream.range(0, 100).boxed().toList());
        process.close();
        assertThat(root.resolve("logs")).doesNotExist();
    }

    @Test
    void aSyncWithoutANewWriteCompletesBeforeTheNextTask() throws Exception {
        CompletableFuture<Boolean> wasSynced = new CompletableFuture<>();
        runOnLoop(() -> {
            Storage.File file = storage.open("data");
            appendText(file, "x");
            file.sync(() -> {
                file.sync(() -> wasSynced.complete(true));
                process.getEnvironment().scheduler().execute(() -> wasSynced.complete(false));
            });
        });
        assertThat(wasSynced.get()).isTrue();
    }

    @Test
    void aDeletedOrReplacedPathOpensTheNewFile() throws Exception {
        CountDownLatch renamed = new CountDownLatch(2);
        runOnLoop(() -> {
            appendText(storage.open("deleted"), "old");
            storage.delete("deleted");
            assertThat(storage.open("deleted").size()).isZero();

            appendText(storage.open("a/target"), "old content");
            Storage.File source = storage.open("a/source");
            appendText(source, "new");
            storage.rename("a/source", "a/target", renamed::countDown);
            storage.rename("a", "b/c", renamed::countDown);
            appendText(storage.open("b/c/target"), "er");
            assertThat(source.size()).isEqualTo(5);
            assertThat(storage.exists("a/source")).isFalse();
        });
        renamed.await();
        process.close();
        assertThat(root.resolve("b/c/target")).hasContent("newer");
    }

    @Test
    void listsSortedNames() {
        runOnLoop(() -> {
            List.of("d/b", "d/c/x", "d/a").forEach(path -> storage.open(path).close());
            assertThat(storage.list("d")).containsExactly("a", "b", "c");
            assertThat(storage.list("absent")).isEmpty();
            assertThat(storage.getUsableBytes()).isPositive();
        });
    }

    @Test
    void refusesAPathOutsideTheDataDirectory() {
        runOnLoop(() -> assertThatThrownBy(() -> storage.open("x/../../b/data")).hasMessageContaining("outside"));
    }

    @Test
    void locksThePrivateDataDirectoryUntilClosed() throws IOException {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root)))
                .isEqualTo("rwx------");
        assertThatThrownBy(() -> ProcessEnvironment.startNode(CONFIG, "a", root))
                .hasMessageContaining("in use");
        process.close();
        process = ProcessEnvironment.startNode(CONFIG, "a", root);
    }

    @Test
    void aFailedSyncStopsTheLoopWithoutTheCallback() throws IOException {
        NettyEventLoop loop = new NettyEventLoop("test", new SystemClock());
        loop.start();
        FileChannel closedChannel =
                FileChannel.open(root.resolve("data"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        closedChannel.close();
        CountDownLatch callback = new CountDownLatch(1);
        try (DiskSyncer syncer = new DiskSyncer(new StorageThread(loop), root, "test")) {
            loop.post(() -> syncer.sync(root.resolve("data"), closedChannel, List.of(), callback::countDown));
            assertThatThrownBy(loop.getTermination()::join).hasMessageContaining("fsync failed");
        }
        assertThat(callback.getCount()).isOne();
    }

    @Test
    void closingFailsPendingAndLaterOperations() {
        CompletableFuture<String> pending = process.submit(CompletableFuture::new);
        process.close();
        assertThatThrownBy(pending::join).hasMessageContaining("closed");
        assertThatThrownBy(process.compute(() -> 1)::join).hasMessageContaining("closed");
    }

    private void runOnLoop(Runnable task) {
        process.compute(() -> {
                    task.run();
                    return true;
                })
                .join();
    }

    private static void appendText(Storage.File file, String text) {
        file.append(text.getBytes(StandardCharsets.UTF_8), 0, text.length());
    }
}
