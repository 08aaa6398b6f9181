package org.australis.lab.skywatch.run;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.australis.core.time.Span;

/** The samples of the nodes' Prometheus metrics. Each metric is summed over its labels. It is thread-safe. */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
public final class MetricHistory {
    static final String CPU_SECONDS = "process_cpu_seconds_total";
    static final String WAN_BYTES = "australis_wan_sent_bytes_total";

    private record Sample(long time, Map<String, Double> values) {
        double getValue(String name) {
            return values.getOrDefault(name, 0.0);
        }
    }

    private final Map<String, List<Sample>> samplesByNode = new HashMap<>();

    /** Adds a node's next sample. {@code text} is in the Prometheus text format, without timestamps. */
    synchronized void addSample(String node, long time, String text) {
        Map<String, Double> values = new HashMap<>();
        text.lines()
                .filter(line -> line.startsWith(CPU_SECONDS)
                        || (line.startsWith("australis_") && !line.startsWith("australis_fragment_")))
                .forEach(line -> values.merge(
                        line.split("[{ ]", 2)[0].intern(),
                        Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)),
                        Double::sum));
        samplesByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(new Sample(time, values));
    }

    /** Returns each node's increase of a counter in {@code span}. It interpolates linearly between samples. */
    public synchronized DoubleSummaryStatistics summarizeIncreases(String name, Span span) {
        return samplesByNode.values().stream()
                .mapToDouble(samples -> IntStream.range(1, samples.size())
                        .mapToDouble(index -> computeIncrease(name, span, samples.get(index - 1), samples.get(index)))
                        .sum())
                .summaryStatistics();
    }

    /** A counter that has decreased belongs to a restarted process, and has grown from zero. */
    private static double computeIncrease(String name, Span span, Sample earlier, Sample later) {
        long overlapNanos = Math.min(span.to(), later.time()) - Math.max(span.from(), earlier.time());
        double difference = later.getValue(name) - earlier.getValue(name);
        return overlapNanos <= 0
                ? 0
                : (difference < 0 ? later.getValue(name) : difference) * overlapNanos / (later.time() - earlier.time());
    }

    /** Returns the largest sample of a gauge on any node in {@code span}, or NaN if there is none. */
    public synchronized double findMaximum(String name, Span span) {
        return samplesByNode.values().stream()
                .flatMap(List::stream)
                .filter(sample -> sample.time() >= span.from() && sample.time() < span.to())
                .mapToDouble(sample -> sample.getValue(name))
                .max()
                .orElse(Double.NaN);
    }

    /** Returns the nodes whose CPU time has decreased, which takes a new process. */
    synchronized List<String> listRestartedNodes() {
        return samplesByNode.entrySet().stream()
                .filter(entry -> IntStream.range(1, entry.getValue().size())
                        .anyMatch(index -> entry.getValue().get(index).getValue(CPU_SECONDS)
                                < entry.getValue().get(index - 1).getValue(CPU_SECONDS)))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns the samples of both histories, which are complete and have different nodes. */
    synchronized MetricHistory merge(MetricHistory other) {
        MetricHistory union = new MetricHistory();
        union.samplesByNode.putAll(samplesByNode);
        union.samplesByNode.putAll(other.samplesByNode);
        return union;
    }
}
