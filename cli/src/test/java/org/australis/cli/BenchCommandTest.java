package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.australis.core.wire.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class BenchCommandTest {
    @TempDir
    Path directory;

    private final StringWriter output = new StringWriter();

    private int runBenchmark(String arguments) {
        PrintWriter writer = new PrintWriter(output);
        return Main.createCommandLine()
                .setOut(writer)
                .setErr(writer)
                .execute(Stream.concat(
                                Arrays.stream(("bench skywatch " + arguments).split(" ")),
                                Stream.of("--output-dir", directory.toString()))
                        .toArray(String[]::new));
    }

    @Test
    void passesTheGateAcrossASplitAndWritesTheReport() throws Exception {
        int exitCode = runBenchmark(
                "--scenario region-split --regions 3 --nodes-per-region 2 --rate 3000 --ramp 0 --warmup 4"
                        + " --fault-duration 6 --recovery-timeout 60 --queries _00 --jvm-option=-XX:TieredStopAtLevel=1");

        assertThat(directory.resolve("report.json")).as(output::toString).exists();
        JsonNode report = Json.MAPPER.readTree(directory.resolve("report.json").toFile());
        BenchmarkAssertions.assertUntimedPromises(report, exitCode);
        assertThat(report.get("freshness_violation_count").isIntegralNumber()).isTrue();
        assertThat(Stream.of(
                        "required_row_count",
                        "tentative_span_count",
                        "max_latency_ms",
                        "p99_latency_ms",
                        "correction_seconds",
                        "healthy_cpu_cores",
                        "wan_bytes"))
                .allMatch(name -> report.get(name).asDouble() > 0);
        assertThat(DocumentBuilderFactory.newInstance()
                        .newDocumentBuilder()
                        .parse(directory.resolve("timeline.svg").toFile())
                        .getDocumentElement()
                        .getTagName())
                .isEqualTo("svg");
        assertThat(directory.resolve("cluster/nodes")).isEmptyDirectory();
    }

    /** The other four checks are time bounds, which the simulation requires in virtual time. */
    @Test
    void historyUnderASplitAndAKillKeepsEveryUntimedPromise() {
        CommandResult result = CommandResult.runCommand(
                "bench",
                "faults",
                "--seed=1",
                "--nodes-per-region=2",
                "--rate=1000",
                "--warmup=1s",
                "--duration=5s",
                "--faults=SPLIT_AND_KILL",
                "--output-dir",
                directory);

        assertThat(result.output())
                .as(result.errors())
                .contains(" 1 faults")
                .containsPattern("received: [1-9]\\d* stable rows");
        assertThat(List.of(
                        "STABLE_OUTPUT",
                        "UNDO_PROTOCOL",
                        "TENTATIVE_TRUTH",
                        "MISSING_INPUT",
                        "ACKNOWLEDGEMENT",
                        "ADMINISTRATION",
                        "NODE_SURVIVAL"))
                .allSatisfy(check -> assertThat(result.output()).containsPattern(check + " +0 violations"));
        assertThat(result.exitCode()).isEqualTo(result.output().contains("\nPASSED") ? 0 : 1);
    }

    @Test
    void refusesInvalidOptionsBeforeStartingACluster() {
        assertThat(Stream.of(
                        "--scenario flood",
                        "--queries no_such_query",
                        "--scenario storm --regions 1",
                        "--restart-nodes r01-n01",
                        "--ramp 0 --warmup 5 --measure-after 6"))
                .allMatch(arguments -> runBenchmark(arguments) == 1);
        assertThat(output.toString())
                .containsSubsequence(
                        "no scenario 'flood'",
                        "matches 'no_such_query'",
                        "needs at least 2 regions",
                        "instead of restarts",
                        "longer than --ramp and --warmup");
        assertThat(directory).isEmptyDirectory();
    }
}
