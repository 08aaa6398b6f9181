package org.australis.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.australis.core.wire.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessRegistryTest {
    @TempDir
    Path directory;

    /** The main class of the test's processes. */
    static final class SleepingMain {
        private SleepingMain() {}

        public static void main(String[] arguments) throws InterruptedException {
            Thread.sleep(Duration.ofMinutes(1));
        }
    }

    @Test
    void killsAPausedProcessThroughAnotherRegistry() throws IOException {
        new ProcessRegistry(directory).startJvm("node", List.of(SleepingMain.class.getName()), false);
        ProcessRegistry registry = new ProcessRegistry(directory);
        assertThat(registry.listRunningNames()).containsExactly("node");
        registry.sendSignal("node", "STOP");
        registry.killProcesses(List.of("node"));
        assertThat(registry.listRunningNames()).isEmpty();
    }

    @Test
    void sparesAProcessWhoseStartTimeDiffersFromThePidFile() throws IOException {
        ProcessRegistry registry = new ProcessRegistry(directory);
        registry.startJvm("node", List.of(SleepingMain.class.getName()), false);
        ProcessHandle process = registry.findProcess("node").orElseThrow();
        try {
            long earlierStart = ProcessIdentity.describeProcess(process).startTimeMillis() - 10_000;
            Files.write(
                    directory.resolve("pids/node.json"), Json.encode(new ProcessIdentity(process.pid(), earlierStart)));
            registry.killProcesses(List.of("node"));
            assertThat(process.isAlive()).isTrue();
        } finally {
            process.destroyForcibly();
        }
    }
}
