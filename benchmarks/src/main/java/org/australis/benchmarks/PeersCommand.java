package org.australis.benchmarks;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.australis.benchmarks.throughput.Engine;
import org.australis.benchmarks.throughput.ThroughputReport;
import org.australis.benchmarks.throughput.Trial;
import org.australis.benchmarks.throughput.WorkloadReport;
import org.australis.benchmarks.workload.Workload;
import org.australis.cli.ErrorReporter;
import org.australis.core.AustralisException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code australis bench peers}. It exits with 1 if the engines' results differ. */
@Command(
        name = "australis bench peers",
        sortOptions = false,
        subcommands = {OutageCommand.class, ScalingCommand.class, CsvCommand.class},
        description =
                "Compare the throughput and the results of Australis, Flink SQL, Hazelcast Jet and hand-written loops.")
public final class PeersCommand implements Callable<Integer> {
    private static final int CORES_PER_JOB = 4;

    @Option(names = "--workloads", split = ",", paramLabel = "NAME", description = "Default: ${DEFAULT-VALUE}.")
    List<String> workloadNames = Workload.NAMES;

    @Option(
            names = "--engines",
            split = ",",
            paramLabel = "NAME",
            description = "Default: australis, flink, jet, loop and input, which only decodes.")
    List<Engine> engines = List.of(Engine.values());

    @Option(names = "--repeats", paramLabel = "COUNT", description = "Trials per engine and workload. Default: 3.")
    int repeatCount = 3;

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "The unmeasured start of a trial. Default: 8.")
    double warmUpSeconds = 8;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "The measured part of a trial. Default: 4.")
    double durationSeconds = 4;

    @Option(
            names = "--rate-factor",
            paramLabel = "FACTOR",
            description = "Multiplies the tuples per second of event time. Default: 1.")
    double rateFactor = 1;

    @Option(names = "--narrow", description = "Give A to E only the 5 columns that they read, instead of all 9.")
    boolean isNarrow;

    @Option(
            names = "--jobs",
            paramLabel = "COUNT",
            description = "Workloads that run at the same time, with up to 6 GiB each. Default: one per 4 cores.")
    int jobCount = Math.max(1, Runtime.getRuntime().availableProcessors() / CORES_PER_JOB);

    @Option(names = "--jvm-option", paramLabel = "OPTION", description = "An option for the JVM of every trial.")
    List<String> jvmOptions = new ArrayList<>();

    @Mixin
    CommonOptions options = new CommonOptions();

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = CommandLine.ScopeType.INHERIT,
            description = "Show this help.")
    boolean helpRequested;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new PeersCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler(new ErrorReporter())
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        if (repeatCount < 1 || jobCount < 1 || !(rateFactor > 0) || !(durationSeconds > 0)) {
            throw AustralisException.invalid("--repeats, --jobs, --rate-factor and --duration must be positive");
        }
        List<Workload> workloads = workloadNames.stream()
                .distinct()
                .map(name -> Workload.create(name, isNarrow))
                .toList();
        long[] seeds =
                LongStream.range(options.seed, options.seed + repeatCount).toArray();
        Trial.Settings settings = new Trial.Settings(
                (long) (warmUpSeconds * 1000), (long) (durationSeconds * 1000), rateFactor, isNarrow, jvmOptions);
        System.err.println("Running " + workloads.size() + " workloads with the seeds " + Arrays.toString(seeds)
                + ". Each takes some minutes.");
        System.out.println(WorkloadReport.formatHeader());
        Map<String, WorkloadReport> reports = new LinkedHashMap<>();
        ExecutorService executor = Executors.newFixedThreadPool(jobCount);
        try {
            List<Future<WorkloadReport>> futures = workloads.stream()
                    .map(workload ->
                            executor.submit(() -> WorkloadReport.measureWorkload(workload, engines, seeds, settings)))
                    .toList();
            for (int index = 0; index < futures.size(); index++) {
                WorkloadReport report = futures.get(index).get();
                reports.put(workloads.get(index).name(), report);
                System.out.print(report.formatLines(workloads.get(index).name()));
            }
        } finally {
            executor.shutdownNow();
            executor.close();
        }
        ThroughputReport report = ThroughputReport.summarizeWorkloads(reports, seeds, settings);
        System.out.println(report.formatSummary());
        options.writeReport(report);
        return report.resultsAgree() ? 0 : 1;
    }
}
