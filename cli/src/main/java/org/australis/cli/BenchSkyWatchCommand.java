package org.australis.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.australis.core.AustralisException;
import org.australis.lab.skywatch.SkyWatchBenchmark;
import org.australis.lab.skywatch.report.BenchmarkReport;
import org.australis.lab.skywatch.report.RunVerifier;
import org.australis.lab.skywatch.run.RunListener;
import org.australis.lab.skywatch.run.RunOptions;
import org.australis.lab.skywatch.run.Scenario;
import org.australis.lab.wan.WanProfile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code australis bench skywatch}. */
@Command(
        name = "skywatch",
        description = "Run the Sky Watch benchmark on a local cluster. It exits with 1 if a promise is broken.",
        sortOptions = false)
final class BenchSkyWatchCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Option(
            names = "--scenario",
            paramLabel = "NAME",
            description =
                    "healthy (the default), lossy, crashes, restarts, rolling-restart, restart-all, region-split, half-split,"
                            + " storm, uplink, disk-stall, cpu-throttle or hot-key.")
    String scenarioName = "healthy";

    @Mixin
    WorkloadOptions workload = new WorkloadOptions();

    @Option(names = "--nodes-per-region", paramLabel = "M", description = "Default: 25.")
    int nodesPerRegion = 25;

    @Mixin
    NodeProcessOptions processOptions = new NodeProcessOptions();

    @Option(
            names = "--ramp",
            paramLabel = "DURATION",
            converter = Converters.SecondsConverter.class,
            description =
                    "How long the rate rises before the warm-up, while the JVMs compile. Its latencies count. Default: 10s.")
    Duration ramp = Duration.ofSeconds(10);

    @Option(
            names = "--warmup",
            paramLabel = "DURATION",
            converter = Converters.SecondsConverter.class,
            description = "The load before the fault. Default: 60s.")
    Duration warmup = Duration.ofSeconds(60);

    @Option(
            names = {"--fault-duration", "--duration"},
            paramLabel = "DURATION",
            converter = Converters.SecondsConverter.class,
            description =
                    "The load after the warm-up. Default: 10m for an outage, 2m for crashes, 30s for disk-stall and"
                            + " cpu-throttle, 10s for hot-key, 5s for restart-all, otherwise 1m.")
    @Nullable
    Duration faultDuration;

    @Option(
            names = "--measure-after",
            paramLabel = "DURATION",
            converter = Converters.SecondsConverter.class,
            description = "Leave the first part of the warm-up out of the latency figures. Default: 0s.")
    Duration unmeasuredDuration = Duration.ZERO;

    @Option(
            names = "--restart-nodes",
            paramLabel = "NODE",
            split = ",",
            description = "The nodes of scenario restarts. Default: one node of each role.")
    List<String> restartNodes = new ArrayList<>();

    @Option(
            names = "--recovery-timeout",
            paramLabel = "DURATION",
            converter = Converters.SecondsConverter.class,
            description = "How long to wait for the correction, and for the end of the output. Default: 5m.")
    Duration recoveryTimeout = Duration.ofMinutes(5);

    @Option(
            names = "--retention",
            paramLabel = "DURATION",
            converter = Converters.SecondsConverter.class,
            description = "The retention of the tables, to fit a small disk.")
    @Nullable
    Duration retention;

    @Option(names = "--report", paramLabel = "FILE", description = "Also write the figures to this file, as JSON.")
    @Nullable
    Path reportFile;

    @Option(
            names = "--output-dir",
            paramLabel = "DIRECTORY",
            description = "For the cluster, its logs, the report and the timeline. Default: a new temporary directory.")
    @Nullable
    Path outputDirectory;

    @Option(names = "--keep", description = "Keep the nodes' data after the run.")
    boolean keepData;

    @Override
    public Integer call() throws IOException, SQLException {
        RunOptions options = createRunOptions();
        if (reportFile != null) {
            Files.createDirectories(reportFile.toAbsolutePath().getParent());
        }
        Path directory = outputDirectory != null
                ? Files.createDirectories(outputDirectory)
                : Files.createTempDirectory("australis-skywatch-");
        ProgressPrinter progress = new ProgressPrinter(spec.commandLine().getErr());
        progress.onProgress("the logs, the report and " + RunVerifier.TIMELINE_FILE_NAME + " go to " + directory);
        BenchmarkReport report =
                new SkyWatchBenchmark(options, directory, keepData, unmeasuredDuration).runBenchmark(progress);
        spec.commandLine().getOut().print(report.formatText());
        report.writeJson(directory.resolve("report.json"));
        if (reportFile != null) {
            report.writeJson(reportFile);
        }
        return report.hasPassed() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private RunOptions createRunOptions() {
        if (unmeasuredDuration.compareTo(ramp.plus(warmup)) > 0) {
            throw AustralisException.invalid(
                    "--measure-after is longer than --ramp and --warmup, so it would hide the fault");
        }
        Scenario scenario = Scenario.parseName(scenarioName);
        return new RunOptions(
                scenario,
                workload.seed,
                workload.rate,
                processOptions.createClusterOptions(workload.regionCount, nodesPerRegion, WanProfile.RING),
                workload.listQueries(),
                ramp,
                warmup,
                faultDuration != null ? faultDuration : scenario.getDefaultFaultDuration(),
                restartNodes,
                recoveryTimeout,
                retention);
    }

    /** Prefixes each line with the seconds since the start of the command or, once it has begun, of the load. */
    private static final class ProgressPrinter implements RunListener {
        private final PrintWriter output;
        private long originTime = System.nanoTime();
        private String originName = "setup";

        ProgressPrinter(PrintWriter output) {
            this.output = output;
        }

        @Override
        public synchronized void onPhase(Phase phase) {
            onProgress(phase.name().toLowerCase(Locale.ROOT).replace('_', ' '));
            if (phase == Phase.LOADING) {
                originTime = System.nanoTime();
                originName = "load";
            }
        }

        @Override
        public synchronized void onProgress(String message) {
            output.printf(
                    Locale.ROOT, "[%-5s %5.1f s] %s%n", originName, (System.nanoTime() - originTime) / 1e9, message);
            output.flush();
        }
    }
}
