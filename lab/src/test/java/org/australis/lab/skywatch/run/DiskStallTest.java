package org.australis.lab.skywatch.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
@Timeout(120)
class DiskStallTest {
    private static final List<String> CALL_NAMES =
            List.of("write", "read", "force", "truncate", "create", "createDirectory", "move", "delete", "size");

    @TempDir
    Path directory;

    /** Makes each call in both directories, after a byte of input, and prints the name of each call that has returned. */
    static final class FileCalls {
        private FileCalls() {}

        static void main(String[] directories) throws IOException {
            List<Map<String, Callable<?>>> calls = List.of(createCalls(directories[0]), createCalls(directories[1]));
            System.out.println("ready");
            var _ = System.in.read();
            try (var executor = Executors.newCachedThreadPool()) {
                calls.forEach(namedCalls -> namedCalls.forEach((name, call) -> {
                    var _ = executor.submit(() -> {
                        call.call();
                        System.out.println((calls.indexOf(namedCalls) == 0 ? "stalled " : "other ") + name);
                        return name;
                    });
                }));
            }
        }

        private static Map<String, Callable<?>> createCalls(String directoryName) throws IOException {
            Path directory = Path.of(directoryName);
            FileChannel written = openFile(directory.resolve("write"));
            FileChannel read = openFile(directory.resolve("read"));
            FileChannel forced = openFile(directory.resolve("force"));
            FileChannel truncated = openFile(directory.resolve("truncate"));
            for (String name : List.of("move", "delete", "size")) {
                Files.createFile(directory.resolve(name));
            }
            return Map.of(
                    "write", () -> written.write(ByteBuffer.allocate(1), 0),
                    "read", () -> read.read(ByteBuffer.allocate(1), 0),
                    "force",
                            () -> {
                                forced.force(false);
                                return directory;
                            },
                    "truncate", () -> truncated.truncate(1),
                    "create", () -> Files.createFile(directory.resolve("new")),
                    "createDirectory", () -> Files.createDirectory(directory.resolve("child")),
                    "move", () -> Files.move(directory.resolve("move"), directory.resolve("moved")),
                    "delete", () -> Files.deleteIfExists(directory.resolve("delete")),
                    "size", () -> Files.size(directory.resolve("size")));
        }

        private static FileChannel openFile(Path path) throws IOException {
            return FileChannel.open(Files.writeString(path, "text"), StandardOpenOption.READ, StandardOpenOption.WRITE);
        }
    }

    @Test
    void blocksOnlyTheCallsOnTheDirectoryUntilTheStallEnds() throws IOException, InterruptedException {
        Path stalledDirectory = directory.toRealPath().resolve("nodes");
        DiskStall stall = new DiskStall(directory);
        ProcessBuilder builder = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        FileCalls.class.getName(),
                        stalledDirectory.toString(),
                        Files.createDirectory(directory.resolve("logs")).toString())
                .redirectErrorStream(true);
        builder.environment().putAll(stall.createEnvironment(stalledDirectory));
        Process process = builder.start();
        try (BufferedReader output = process.inputReader()) {
            assertThat(output.readLine()).isEqualTo("ready");
            stall.setStalled(true);
            process.getOutputStream().close();
            for (int index = 0; index < CALL_NAMES.size(); index++) {
                assertThat(output.readLine()).startsWith("other ");
            }
            Thread.sleep(200);
            assertThat(output.ready()).as("a stalled call has returned").isFalse();

            stall.setStalled(false);
            assertThat(output.lines())
                    .containsExactlyInAnyOrderElementsOf(
                            CALL_NAMES.stream().map(name -> "stalled " + name).toList());
        } finally {
            process.destroyForcibly();
        }
    }
}
