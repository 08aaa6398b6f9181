package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.wire.Json;
import org.australis.lab.cluster.LocalCluster;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.wan.WanCommand;
import org.australis.lab.wan.WanProfile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the steps of {@code bench skywatch --cluster}. Each has its own directory, as on its own host. */
@Timeout(300)
class DeployedBenchmarkTest {
    private static final String WORKLOAD =
            "--scenario storm --rate 2000 --queries (hotspot|brightest|cluster)_00 --ramp 0 --warmup 3"
                    + " --fault-duration 4 --final-load 3 --recovery-timeout 60";
    private static final List<String> LOADS =
            List.of("--region r01 --part 1/2", "--region r01 --part 2/2", "--region r02");

    @TempDir
    Path directory;

    private long startSeconds;

    @Test
    void mergesTheHostsOfASplitIntoOneReport() throws Exception {
        String faultTimes = applyLoadWithSplit();
        runStep("hosts/0", "verify " + LOADS.getFirst()).assertFailure("needs the fault times");
        runStep("hosts/0", "verify " + LOADS.getFirst() + " --fault-times 1,2,3,4")
                .assertFailure("is not between");
        for (int index = 0; index < LOADS.size(); index++) {
            runStep("hosts", "report").assertFailure("0 of the files verified-*");
            runStep("hosts/" + index, "verify " + LOADS.get(index) + " --fault-times " + faultTimes)
                    .assertSuccess();
        }
        runStep("hosts/0", "oracle --part 1/2").assertSuccess();
        runStep("hosts", "report").assertFailure("0 of the files oracle-*");
        runStep("hosts/1", "oracle --part 2/2").assertSuccess();
        runStep("hosts", "--seed 2 report").assertFailure("is from the run", "seed 1", "seed 2");

        CommandResult result = runStep("hosts", "report");
        assertThat(directory.resolve("hosts/report.json")).as(result.errors()).exists();
        JsonNode report =
                Json.MAPPER.readTree(directory.resolve("hosts/report.json").toFile());
        BenchmarkAssertions.assertUntimedPromises(report, result.exitCode());
        assertThat(report.get("subscription_count").asInt()).isEqualTo(6);
        assertThat(report.get("tuple_count").asInt()).isBetween(18_000, 22_000);
        assertThat(Stream.of(
                        "required_row_count",
                        "max_latency_ms",
                        "correction_seconds",
                        "healthy_cpu_cores",
                        "heap_limit_mib",
                        "wan_bytes"))
                .allMatch(name -> report.get(name).asDouble() > 0);

        Files.write(directory.resolve("hosts/2/events/brightest_00@r02"), new byte[0]);
        runStep("hosts/2", "verify " + LOADS.getLast() + " --fault-times " + faultTimes)
                .assertSuccess();
        result = runStep("hosts", "report");
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.output()).contains("GATE FAILED", "brightest_00@r02: differs from the failure-free run");
    }

    @Test
    void refusesOptionsOfTheOtherKindOfCluster() {
        CommandResult.runCommand("bench", "skywatch", "--cluster", directory).assertFailure("needs one of the steps");
        runStep("hosts", "--regions 3 setup").assertFailure("--regions applies only to a local cluster");
        runStep("hosts", "oracle --part 3/2").assertFailure("not between 1 and the part count 2");
        runStep("hosts", "verify --region r01 --fault-times 1,3,2,4").assertFailure("not in ascending order");
    }

    /** Returns the value of {@code --fault-times}. */
    private String applyLoadWithSplit() throws Exception {
        LocalClusterOptions options = new LocalClusterOptions(2, 2, WanProfile.RING);
        try (LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"), options);
                ExecutorService executor = Executors.newCachedThreadPool()) {
            runStep("hosts", "setup").assertSuccess();
            startSeconds = Instant.now().getEpochSecond() + 8;
            List<Future<CommandResult>> loads = IntStream.range(0, LOADS.size())
                    .mapToObj(index -> executor.submit(() -> runStep("hosts/" + index, "load " + LOADS.get(index))))
                    .toList();
            String cutTimes =
                    sendCommand(cluster, 3, new WanCommand.Split(List.of(List.of("r01"), List.of("r02")), false));
            String healTimes = sendCommand(cluster, 7, new WanCommand.Heal());
            for (Future<CommandResult> load : loads) {
                load.get().assertSuccess();
            }
            return cutTimes + "," + healTimes;
        }
    }

    /** Returns the times before and after the command, which is sent {@code offsetSeconds} after the start of the load. */
    private String sendCommand(LocalCluster cluster, int offsetSeconds, WanCommand command) throws Exception {
        Thread.sleep(Duration.between(Instant.now(), Instant.ofEpochSecond(startSeconds + offsetSeconds)));
        BigDecimal sendTime = BigDecimal.valueOf(System.currentTimeMillis(), 3);
        cluster.sendWanCommand(command);
        return sendTime + "," + BigDecimal.valueOf(System.currentTimeMillis() + 1, 3);
    }

    private CommandResult runStep(String outputDirectory, String step) {
        return CommandResult.runCommand(Stream.of(
                        List.of(
                                "bench",
                                "skywatch",
                                "--cluster",
                                directory.resolve("cluster"),
                                "--start",
                                startSeconds,
                                "--output-dir",
                                directory.resolve(outputDirectory)),
                        List.of(WORKLOAD.split(" ")),
                        List.of(step.split(" ")))
                .flatMap(List::stream)
                .toArray());
    }
}
