package org.australis.lab.skywatch.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.australis.core.time.Timestamps;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class CpuThrottleTest {
    /** A busy machine gives the processes less and delays the signals, so the test has only a loose upper bound. */
    @Test
    void limitsBusyProcessesToAFractionOfOneCoreAndReleasesThem() throws IOException {
        ProcessBuilder builder = new ProcessBuilder("/bin/sh", "-c", "while :; do :; done");
        List<ProcessHandle> processes =
                List.of(builder.start().toHandle(), builder.start().toHandle());
        try {
            String permittedCores = readStatus(processes.getFirst(), "Cpus_allowed:");
            WallClock clock = new WallClock();
            CpuThrottle throttle = new CpuThrottle(processes, clock);
            Duration startCpuTime = sumCpuTime(processes);

            throttle.throttleUntil(0.1, clock.getTime() + 2 * Timestamps.SECOND);

            assertThat(sumCpuTime(processes).minus(startCpuTime)).isLessThan(Duration.ofSeconds(1));
            for (ProcessHandle process : processes) {
                assertThat(readStatus(process, "Cpus_allowed:")).isEqualTo(permittedCores);
                assertThat(readStatus(process, "State:")).doesNotContain("stopped");
            }
        } finally {
            processes.forEach(ProcessHandle::destroyForcibly);
        }
    }

    private static Duration sumCpuTime(List<ProcessHandle> processes) {
        return processes.stream()
                .map(process -> process.info().totalCpuDuration().orElseThrow())
                .reduce(Duration.ZERO, Duration::plus);
    }

    private static String readStatus(ProcessHandle process, String fieldName) throws IOException {
        return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
                .filter(line -> line.startsWith(fieldName))
                .findFirst()
                .orElseThrow();
    }
}
