package org.australis.benchmarks.workload;

import java.util.Locale;
import java.util.stream.DoubleStream;

/** The median and the range of repeated measurements. */
public record Spread(double median, double min, double max) {
    public static Spread summarizeValues(DoubleStream values) {
        double[] sorted = values.sorted().toArray();
        return new Spread(
                (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2,
                sorted[0],
                sorted[sorted.length - 1]);
    }

    public String formatMillions() {
        return String.format(
                Locale.ROOT,
                median < 1e8 ? "%.3g (%.3g-%.3g)" : "%.0f (%.0f-%.0f)",
                median / 1e6,
                min / 1e6,
                max / 1e6);
    }
}
