package org.australis.lab.skywatch.report;

import java.util.NavigableMap;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;

/** One histogram per time. It is not thread-safe. */
record HistogramSeries(NavigableMap<Long, Histogram> histogramsByTime) {
    private static final int DIGIT_COUNT = 3;

    void recordValue(long time, long value) {
        getHistogram(time).recordValue(value);
    }

    void add(HistogramSeries other) {
        other.histogramsByTime.forEach((time, histogram) -> getHistogram(time).add(histogram));
    }

    Histogram sumBefore(long time) {
        Histogram sum = new Histogram(DIGIT_COUNT);
        histogramsByTime.headMap(time).values().forEach(sum::add);
        return sum;
    }

    private Histogram getHistogram(long time) {
        return histogramsByTime.computeIfAbsent(time, _ -> new PackedHistogram(DIGIT_COUNT));
    }
}
