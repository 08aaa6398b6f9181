package org.australis.benchmarks.throughput;

import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.australis.benchmarks.workload.Spread;
import org.australis.benchmarks.workload.Workload;
import org.jspecify.annotations.Nullable;

/**
 * The figures of one workload. A ratio is the median throughput of Australis divided by that of the other engine, or
 * null if either did not run.
 *
 * @param netLoopRatio {@code loopRatio} after the time to decode the input is subtracted from both
 * @param differences how the results of the other engines differ from those of the first
 */
public record WorkloadReport(
        Map<String, EngineReport> engines,
        @Nullable Double flinkRatio,
        @Nullable Double jetRatio,
        @Nullable Double loopRatio,
        @Nullable Double netLoopRatio,
        List<String> differences) {
    /** The figures of one engine. {@code comparedRowCount} counts its result rows that equal the first engine's. */
    public record EngineReport(Spread tuplesPerCpuSecond, double allocatedBytesPerTuple, long comparedRowCount) {}

    private record Figures(double tuplesPerCpuSecond, double allocatedBytesPerTuple, long comparedRowCount) {}

    /** Runs the engines alternately, once for each seed. */
    public static WorkloadReport measureWorkload(
            Workload workload, List<Engine> engines, long[] seeds, Trial.Settings settings)
            throws IOException, InterruptedException {
        Map<Engine, List<Figures>> figures = new EnumMap<>(Engine.class);
        List<String> differences = new ArrayList<>();
        for (long seed : seeds) {
            Trial.Result expected = null;
            for (Engine engine : engines.stream()
                    .filter(candidate -> candidate.canRun(workload))
                    .sorted()
                    .toList()) {
                Trial.Result result = new Trial(engine, workload.name(), seed, settings).runInNewProcess();
                expected = expected == null ? result : expected;
                Agreement agreement = Agreement.compareResults(expected, result);
                agreement
                        .differences()
                        .forEach(text -> differences.add(engine.formatName() + ", seed " + seed + ": " + text));
                figures.computeIfAbsent(engine, _ -> new ArrayList<>())
                        .add(new Figures(
                                result.tuplesPerCpuSecond(),
                                result.allocatedBytesPerTuple(),
                                agreement.comparedRowCount()));
            }
        }
        Map<String, EngineReport> reports = new LinkedHashMap<>();
        figures.forEach((engine, trials) -> reports.put(engine.formatName(), summarizeTrials(trials)));
        double cost = getCost(reports, Engine.AUSTRALIS);
        double inputCost = getCost(reports, Engine.INPUT);
        return new WorkloadReport(
                reports,
                divideCosts(getCost(reports, Engine.FLINK), cost),
                divideCosts(getCost(reports, Engine.JET), cost),
                divideCosts(getCost(reports, Engine.LOOP), cost),
                divideCosts(getCost(reports, Engine.LOOP) - inputCost, cost - inputCost),
                differences);
    }

    /** Returns one line for each engine and for each difference. */
    public String formatLines(String name) {
        StringBuilder text = new StringBuilder();
        engines.forEach((engine, report) -> text.append(String.format(
                Locale.ROOT,
                "%-9s %-10s %-26s %10.2f %12.1f %,16d%n",
                name,
                engine,
                report.tuplesPerCpuSecond().formatMillions(),
                1
                        / (getCost(engines, Engine.AUSTRALIS)
                                * report.tuplesPerCpuSecond().median()),
                report.allocatedBytesPerTuple(),
                report.comparedRowCount())));
        differences.forEach(difference ->
                text.append("DIFFERENT RESULT from ").append(difference).append('\n'));
        return text.toString();
    }

    public static String formatHeader() {
        return "%-9s %-10s %-26s %10s %12s %16s"
                .formatted("Workload", "Engine", "M tuples/CPU-s (range)", "Ratio", "Bytes/tuple", "Rows compared");
    }

    private static EngineReport summarizeTrials(List<Figures> trials) {
        return new EngineReport(
                Spread.summarizeValues(trials.stream().mapToDouble(Figures::tuplesPerCpuSecond)),
                Spread.summarizeValues(trials.stream().mapToDouble(Figures::allocatedBytesPerTuple))
                        .median(),
                trials.stream().mapToLong(Figures::comparedRowCount).sum());
    }

    /** Returns the median CPU-seconds per tuple, or NaN if the engine did not run. */
    private static double getCost(Map<String, EngineReport> reports, Engine engine) {
        EngineReport report = reports.get(engine.formatName());
        return report == null ? Double.NaN : 1 / report.tuplesPerCpuSecond().median();
    }

    private static @Nullable Double divideCosts(double dividend, double divisor) {
        return Double.isNaN(dividend / divisor) ? null : dividend / divisor;
    }
}
