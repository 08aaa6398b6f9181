package org.australis.benchmarks;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.australis.benchmarks.throughput.PartitionedRun;
import org.australis.benchmarks.workload.DetectionInput;
import org.australis.benchmarks.workload.RecordedInput;
import org.australis.benchmarks.workload.Spread;
import org.australis.benchmarks.workload.Variant;
import org.australis.benchmarks.workload.Workload;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code australis bench peers scaling}. It exits with 1 if the result depends on the number of threads. */
@Command(
        name = "scaling",
        description = "Measure one partitioned query on 1, 2, 4 and 8 threads, with and without a hot key.")
final class ScalingCommand implements Callable<Integer> {
    private static final List<Integer> THREAD_COUNTS = List.of(1, 2, 4, 8);
    private static final int SCAN_COUNT = 8;
    private static final int REPEAT_COUNT = 3;

    @Option(names = "--query", paramLabel = "NAME", description = "A, B, C or D. Default: A.")
    Variant.Shape shape = Variant.Shape.A;

    @Option(
            names = "--hot-shares",
            split = ",",
            paramLabel = "SHARE",
            description = "The shares of the tuples that are moved to one sky cell. Default: 0,0.3.")
    List<Double> hotShares = List.of(0.0, 0.3);

    @Option(names = "--event-seconds", paramLabel = "COUNT", description = "The input of each run. Default: 300.")
    int secondCount = 300;

    @Mixin
    CommonOptions options = new CommonOptions();

    private record Figures(Spread tuplesPerSecond, Spread cpuNanosPerTuple) {
        static Figures summarizeRuns(List<PartitionedRun.Result> runs) {
            return new Figures(
                    Spread.summarizeValues(runs.stream().mapToDouble(PartitionedRun.Result::tuplesPerSecond)),
                    Spread.summarizeValues(runs.stream().mapToDouble(PartitionedRun.Result::cpuNanosPerTuple)));
        }
    }

    private record Report(
            long seed, double hotShare, Map<Integer, Figures> threads, double speedup, boolean resultsAgree) {}

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        List<Report> reports = new ArrayList<>();
        for (double hotShare : hotShares) {
            Report report = measureScaling(hotShare);
            report.threads()
                    .forEach((threadCount, figures) -> System.out.printf(
                            Locale.ROOT,
                            "hot share %.2f, %d threads: %s M tuples/s, %.1f ns of CPU each%n",
                            hotShare,
                            threadCount,
                            figures.tuplesPerSecond().formatMillions(),
                            figures.cpuNanosPerTuple().median()));
            System.out.printf(
                    Locale.ROOT,
                    "Speedup %.2f. The results %s.%n",
                    report.speedup(),
                    report.resultsAgree() ? "agree" : "differ");
            reports.add(report);
        }
        options.writeReport(reports);
        return reports.stream().allMatch(Report::resultsAgree) ? 0 : 1;
    }

    private Report measureScaling(double hotShare) throws InterruptedException, ExecutionException {
        Workload workload = Workload.create(shape.name());
        List<RecordedInput> inputs = DetectionInput.recordParts(options.seed, SCAN_COUNT, hotShare);
        Set<Long> resultHashes = new HashSet<>();
        Map<Integer, List<PartitionedRun.Result>> runs = new TreeMap<>();
        for (int repeat = 0; repeat <= REPEAT_COUNT; repeat++) {
            for (int threadCount : THREAD_COUNTS) {
                PartitionedRun.Result result =
                        new PartitionedRun(workload, inputs, threadCount, secondCount).measureThroughput();
                resultHashes.add(result.resultHash());
                runs.computeIfAbsent(threadCount, _ -> new ArrayList<>()).add(result);
            }
        }
        Map<Integer, Figures> figures = new TreeMap<>();
        // The first round is the warm-up.
        runs.forEach((threadCount, results) ->
                figures.put(threadCount, Figures.summarizeRuns(results.subList(1, results.size()))));
        List<Double> rates = figures.values().stream()
                .map(value -> value.tuplesPerSecond().median())
                .toList();
        return new Report(
                options.seed, hotShare, figures, rates.getLast() / rates.getFirst(), resultHashes.size() == 1);
    }
}
