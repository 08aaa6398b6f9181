package org.australis.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.australis.core.io.Storage;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kills a process whose slow disk keeps its queue full, right after an acknowledgement. */
@Timeout(120)
class WriteBehindKillTest {
    private static final int RECORD_BYTES = 10_000;

    @TempDir
    Path directory;

    /** Appends records to a log, and replaces a snapshot after each. It prints the index of each synced record. */
    static final class Writer {
        private Writer() {}

        static void main(String[] arguments) {
            BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
            FaultyDisk disk = new FaultyDisk();
            disk.setMaxDelayNanos(1_000_000);
            Storage storage = new WriteBehindStorage(
                    Path.of(arguments[0]),
                    new StorageThread(tasks::add, _ -> System.exit(1)),
                    "test",
                    new SystemClock(),
                    new WriteBehindStorage.Limits(1 << 20, 0),
                    disk::decorateStorage);
            Storage.File log = storage.open("log");
            for (int index = 0; index < 10_000; index++) {
                int recordIndex = index;
                log.append(createRecord(index), 0, RECORD_BYTES);
                log.sync(() -> System.out.println(recordIndex));
                Storage.File snapshot = storage.open("snapshot.tmp");
                snapshot.append(createRecord(index), 0, RECORD_BYTES);
                snapshot.close();
                storage.rename("snapshot.tmp", "snapshot", () -> {});
                for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
                    task.run();
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 70, 250})
    void leavesAPrefixOfTheCallsWithEveryAcknowledgedRecord(int killIndex) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Writer.class.getName(),
                        directory.toString())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        long acknowledgedCount;
        try (BufferedReader output = process.inputReader()) {
            for (int index = 0; index <= killIndex; index++) {
                assertThat(output.readLine()).isEqualTo(Integer.toString(index));
            }
            process.toHandle().destroyForcibly();
            try (Stream<String> lines = output.lines()) {
                acknowledgedCount = killIndex + 1 + lines.count();
            }
        } finally {
            process.destroyForcibly().waitFor();
        }

        byte[] log = Files.readAllBytes(directory.resolve("log"));
        int recordCount = log.length / RECORD_BYTES;
        assertThat((long) recordCount).isGreaterThanOrEqualTo(acknowledgedCount);
        for (int index = 0; index < recordCount; index++) {
            assertThat(Arrays.copyOfRange(log, index * RECORD_BYTES, (index + 1) * RECORD_BYTES))
                    .isEqualTo(createRecord(index));
        }
        assertThat(Files.readAllBytes(directory.resolve("snapshot")))
                .isIn(createRecord(recordCount - 1), createRecord(recordCount - 2));
    }

    private static byte[] createRecord(int index) {
        byte[] bytes = new byte[RECORD_BYTES];
        new Random(index).nextBytes(bytes);
        return bytes;
    }
}
