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
import org.australis.core.config.ClusterConfig;
import org.australis.engine.plan.PlanNode.WindowAggregate.Phase;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.skywatch.SkyWatchBenchmark;
import org.australis.lab.skywatch.deployed.DeployedBenchmark;
import org.australis.lab.skywatch.deployed.FaultTimes;
import org.australis.lab.skywatch.report.BenchmarkReport;
import org.australis.lab.skywatch.report.ReportBuilder;
import org.australis.lab.skywatch.run.Boundaries;
import org.australis.lab.skywatch.run.QueryPart;
import org.australis.lab.skywatch.run.RegionLoad;
import org.australis.lab.skywatch.run.RunListener;
import org.australis.lab.skywatch.run.RunOptions;
import org.australis.lab.skywatch.run.Scenario;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import org.australis.lab.wan.WanProfile;
import org.australis.runtime.ClusterDirectory;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code australis bench skywatch}. */
@Command(
        name = "skywatch",
        description = "Run the Sky Watch benchmark on a local cluster. It exits with 1 if a promise is broken.",
        footer = "%nFor a deployed cluster, run these steps, each after the same options. See docs/benchmark.md.",
        sortOptions = false)
final class BenchSkyWatchCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Option(
            names = "--scenario",
            paramLabel = "NAME",
            description =
                    "healthy (the default), lossy, crashes, restarts, rolling-restart, restart-all, region-split, half-split,"
                            + " storm, uplink, disk-stall, cpu-throttle, hot-key or burst.")
    String scenarioName = "healthy";

    @Mixin
    WorkloadOptions workload = new WorkloadOptions();

    @Option(names = "--streams-per-site", paramLabel = "N", description = "Default: 50, or 3000 streams in 12 regions.")
    int streamsPerSite = SkyWatchTraffic.BEAMS_PER_SITE;

    @Option(
            names = "--boundaries",
            paramLabel = "KIND",
            description =
                    "aligned (the default): each site sends one segment per 50 ms. independent: each stream sends its own,"
                            + " every 100 ms at a random phase.")
    Boundaries boundaries = Boundaries.ALIGNED;

    @Option(
            names = "--burst-rate",
            paramLabel = "N",
            description = "For scenario burst: tuples per second during the fault, twice the cluster's highest rate.")
    int burstRate;

    @Option(names = "--nodes-per-region", paramLabel = "M", description = "Default: 25.")
    int nodesPerRegion = 25;

    @Option(
            names = "--query-regions",
            paramLabel = "REGION",
            split = ",",
            description =
                    "Give every query a chain in these regions, and a site_cluster query also in its own. Default: the cluster chooses.")
    List<String> queryRegions = new ArrayList<>();

    @Option(
            names = "--subscriber-regions",
            paramLabel = "main|all",
            description =
                    "Where each query has a subscriber. Default: main, which is r01, the opposite region and that of a site_cluster query.")
    RunOptions.SubscriberRegions subscriberRegions = RunOptions.SubscriberRegions.MAIN;

    @Option(names = "--no-fallback", description = "Create the queries with fallback = 'off'.")
    boolean disablesFallback;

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
                            + " cpu-throttle, 15s for burst, 10s for hot-key, 5s for restart-all, otherwise 1m.")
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

    @Option(
            names = "--churn",
            paramLabel = "DURATION",
            converter = Converters.SecondsConverter.class,
            description = "Create or drop a further query at this interval, and verify each over its own life.")
    @Nullable
    Duration churnInterval;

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

    @Option(
            names = "--cluster",
            paramLabel = "DIRECTORY",
            description = "The cluster.yaml, ca.crt and admin.token of a deployed cluster. It needs a step.")
    @Nullable
    Path clusterPath;

    @Option(
            names = "--start",
            paramLabel = "SECONDS",
            description = "With --cluster: the start of the load, in seconds since 1970, as from 'date +%%s'.")
    @Nullable
    Long startSeconds;

    @Option(
            names = "--final-load",
            paramLabel = "DURATION",
            converter = Converters.SecondsConverter.class,
            description = "With --cluster: the load after the scheduled end of the fault. Default: 60s.")
    Duration finalLoad = Duration.ofSeconds(60);

    @Override
    public Integer call() throws IOException, SQLException {
        refuseOptions(
                "needs one of the steps setup, load, verify, oracle and report",
                "--cluster",
                "--start",
                "--final-load");
        RunOptions options = createRunOptions(workload.regionCount, nodesPerRegion);
        createReportDirectory();
        Path directory = outputDirectory != null
                ? Files.createDirectories(outputDirectory)
                : Files.createTempDirectory("australis-skywatch-");
        RunListener progress = createProgressPrinter();
        progress.onProgress("the logs, the report and " + ReportBuilder.TIMELINE_FILE_NAME + " go to " + directory);
        return printReport(
                new SkyWatchBenchmark(options, directory, keepData, unmeasuredDuration).runBenchmark(progress),
                directory);
    }

    @Command(name = "setup", description = "Once: create the tables, streams and queries in an empty cluster.")
    void createWorkload() {
        RunOptions options = createDeployedOptions();
        DeployedBenchmark.requireSupportedScenario(options.scenario());
        RunListener progress = createProgressPrinter();
        RegionLoad.createWorkload(getCluster(), options, progress);
        progress.onProgress("created " + options.queries().size() + " queries");
    }

    @Command(name = "load", description = "In each region: run its sources and subscribers, and save their records.")
    void applyLoad(
            @Option(names = "--region", paramLabel = "REGION", required = true, description = "Such as r01.")
                    String region,
            @Mixin PartOption partOption)
            throws IOException, InterruptedException {
        createDeployedBenchmark()
                .applyLoad(getCluster(), LocalClusterOptions.parseRegionIndex(region), partOption.part);
    }

    @Command(
            name = "verify",
            description = "On the host of each load: check its records, and write a file for the report.")
    void verifyRecords(
            @Option(names = "--region", paramLabel = "REGION", required = true, description = "As for load.")
                    String region,
            @Mixin PartOption partOption,
            @Option(
                            names = "--fault-times",
                            paramLabel = "A,B,C,D",
                            converter = Converters.FaultTimesConverter.class,
                            description =
                                    "The fault took effect between A and B, and ended between C and D, in seconds since 1970.")
                    @Nullable
                    FaultTimes faultTimes)
            throws IOException {
        createDeployedBenchmark()
                .verifyRecords(
                        LocalClusterOptions.parseRegionIndex(region), partOption.part, faultTimes, unmeasuredDuration);
    }

    @Command(
            name = "oracle",
            description = "On any idle hosts: compare the queries with DuckDB, and write a file for the report.")
    void compareWithOracle(@Mixin PartOption partOption) throws IOException, SQLException {
        createDeployedBenchmark().compareWithOracle(partOption.part);
    }

    @Command(name = "report", description = "Once: merge the files of verify and oracle that are under --output-dir.")
    int mergeParts() throws IOException {
        createReportDirectory();
        return printReport(createDeployedBenchmark().buildReport(), requireOption("--output-dir", outputDirectory));
    }

    private DeployedBenchmark createDeployedBenchmark() throws IOException {
        return new DeployedBenchmark(
                createDeployedOptions(),
                requireOption("--start", startSeconds),
                finalLoad,
                Files.createDirectories(requireOption("--output-dir", outputDirectory)),
                createProgressPrinter());
    }

    private ClusterDirectory getCluster() {
        return new ClusterDirectory(requireOption("--cluster", clusterPath));
    }

    private RunOptions createDeployedOptions() {
        refuseOptions(
                "applies only to a local cluster",
                "--regions",
                "--nodes-per-region",
                "--heap",
                "--jvm-option",
                "--tls",
                "--restart-nodes",
                "--keep");
        ClusterConfig config = getCluster().readConfig();
        List<String> regions = config.listRegions();
        if (regions.stream().anyMatch(region -> LocalClusterOptions.parseRegionIndex(region) >= regions.size())) {
            throw AustralisException.invalid("the regions " + regions + " are not numbered consecutively from r01");
        }
        return createRunOptions(regions.size(), config.nodes().size() / regions.size());
    }

    private void refuseOptions(String reason, String... names) {
        for (String name : names) {
            if (spec.commandLine().getParseResult().hasMatchedOption(name)) {
                throw new ParameterException(spec.commandLine(), name + " " + reason);
            }
        }
    }

    private <T> T requireOption(String name, @Nullable T value) {
        if (value == null) {
            throw new ParameterException(spec.commandLine(), "this step needs " + name + " before its name");
        }
        return value;
    }

    private RunListener createProgressPrinter() {
        return new ProgressPrinter(spec.commandLine().getErr());
    }

    private void createReportDirectory() throws IOException {
        if (reportFile != null) {
            Files.createDirectories(reportFile.toAbsolutePath().getParent());
        }
    }

    /** Returns the exit code. */
    private int printReport(BenchmarkReport report, Path directory) throws IOException {
        spec.commandLine().getOut().print(report.formatText());
        report.writeJson(directory.resolve("report.json"));
        if (reportFile != null) {
            report.writeJson(reportFile);
        }
        return report.hasPassed() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private RunOptions createRunOptions(int regionCount, int regionNodeCount) {
        if (unmeasuredDuration.compareTo(ramp.plus(warmup)) > 0) {
            throw AustralisException.invalid(
                    "--measure-after is longer than --ramp and --warmup, so it would hide the fault");
        }
        Scenario scenario = Scenario.parseName(scenarioName);
        return new RunOptions(
                scenario,
                workload.seed,
                workload.rate,
                burstRate,
                streamsPerSite,
                boundaries,
                processOptions.createClusterOptions(regionCount, regionNodeCount, WanProfile.RING),
                SkyWatchWorkload.listQueries(regionCount, workload.queryPattern, workload.queryCount).stream()
                        .map(query -> SkyWatchWorkload.placeChains(query, queryRegions))
                        .map(query -> disablesFallback ? query.disableFallback() : query)
                        .toList(),
                subscriberRegions,
                ramp,
                warmup,
                faultDuration != null ? faultDuration : scenario.getDefaultFaultDuration(),
                restartNodes,
                recoveryTimeout,
                retention,
                churnInterval);
    }

    /** The option that divides a step among hosts, as a mixin. */
    static final class PartOption {
        @Option(
                names = "--part",
                paramLabel = "I/N",
                converter = Converters.QueryPartConverter.class,
                description =
                        "Only every N-th query, from the I-th on. Of a region's loads, part 1 has the sources. Default: 1/1.")
        QueryPart part = QueryPart.ALL;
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
