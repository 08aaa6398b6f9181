package org.australis.benchmarks.throughput;

import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.australis.benchmarks.flink.FlinkJob;
import org.australis.benchmarks.workload.Variant;
import org.jspecify.annotations.Nullable;

/** The figures of all workloads. The ratios are geometric means over A to D, or null unless all four ran. */
public record ThroughputReport(
        @Nullable Double flinkRatio,
        @Nullable Double jetRatio,
        @Nullable Double loopRatio,
        boolean resultsAgree,
        long[] seeds,
        Trial.Settings settings,
        Map<String, String> flinkSettings,
        Map<String, WorkloadReport> workloads) {
    public static ThroughputReport summarizeWorkloads(
            Map<String, WorkloadReport> workloads, long[] seeds, Trial.Settings settings) {
        return new ThroughputReport(
                computeGeometricMean(workloads, WorkloadReport::flinkRatio),
                computeGeometricMean(workloads, WorkloadReport::jetRatio),
                computeGeometricMean(workloads, WorkloadReport::loopRatio),
                workloads.values().stream()
                        .allMatch(workload -> workload.differences().isEmpty()),
                seeds,
                settings,
                FlinkJob.SETTINGS,
                workloads);
    }

    public String formatSummary() {
        return formatMean("Flink", flinkRatio)
                + formatMean("Jet", jetRatio)
                + formatMean("the loop", loopRatio)
                + (resultsAgree ? "All results agree." : "The results differ.");
    }

    private static String formatMean(String engine, @Nullable Double ratio) {
        return ratio == null
                ? ""
                : String.format(Locale.ROOT, "Geometric mean of A to D: %.2f times %s.%n", ratio, engine);
    }

    private static @Nullable Double computeGeometricMean(
            Map<String, WorkloadReport> workloads, Function<WorkloadReport, @Nullable Double> ratios) {
        double product = 1;
        for (Variant.Shape shape : Variant.Shape.values()) {
            WorkloadReport report = workloads.get(shape.name());
            Double ratio = report == null ? null : ratios.apply(report);
            if (ratio == null) {
                return null;
            }
            product *= ratio;
        }
        return Math.pow(product, 1.0 / Variant.Shape.values().length);
    }
}
