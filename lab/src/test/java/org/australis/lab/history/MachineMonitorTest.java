package org.australis.lab.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineMonitorTest {
    @Test
    void violationListsOnlyTheStallsThatOverlapIt(@TempDir Path directory) throws IOException {
        Path logFile = Files.writeString(directory.resolve("r01-n01.log"), """
                2027-01-01T00:00:02.000Z [r01-n01] WARN NettyEventLoop - event loop stalled for 240 ms
                2027-01-01T00:00:14.000Z [r01-n01] WARN NettyEventLoop - event loop stal""");
        MachineMonitor monitor =
                new MachineMonitor(List.of(logFile), new InputLog(), Instant.parse("2027-01-01T00:00:00Z"));
        monitor.collectSample(14 * SECOND);
        Files.writeString(logFile, "led for 2500 ms\n", StandardOpenOption.APPEND);
        monitor.collectSample(15 * SECOND);

        assertThat(monitor.describeConditions(
                        new Violation(Violation.Promise.FRESHNESS, "", 10 * SECOND, 13 * SECOND, "")))
                .contains("from 2027-01-01T00:00:10Z", "1 event-loop stalls", "stalled for 2500 ms");
    }
}
