package org.australis.server;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import org.australis.cluster.ClusterNode;
import org.australis.core.time.Timestamps;
import org.australis.runtime.LoopStatistics;
import org.australis.runtime.ProcessEnvironment;

/** The metrics of one node. A scrape sends nothing to other nodes, so it works during a split. */
final class NodeMetrics {
    private final ProcessEnvironment process;
    private final ClusterNode node;

    NodeMetrics(ProcessEnvironment process, ClusterNode node) {
        this.process = process;
        this.node = node;
    }

    static long getHeapUsedBytes() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    /** Returns the Prometheus text format. */
    byte[] formatMetrics() {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(collectProcessMetrics()));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return text.toByteArray();
    }

    private List<MetricSnapshot> collectProcessMetrics() {
        LoopStatistics loop = process.getLoopStatistics();
        Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
        long usableBytes = process.compute(
                        () -> process.getEnvironment().storage().getUsableBytes())
                .join();
        return List.of(
                createCounter("process_cpu_seconds", "CPU time of the process.", toSeconds(cpuTime.toNanos())),
                createGauge("australis_heap_used_bytes", "Heap in use, including garbage.", getHeapUsedBytes()),
                createGauge(
                        "australis_heap_max_bytes",
                        "Heap limit.",
                        Runtime.getRuntime().maxMemory()),
                createGauge("australis_disk_usable_bytes", "Free space for the data directory.", usableBytes),
                createCounter("australis_event_loop_turns", "Turns of the event loop.", (double) loop.turnCount()),
                createCounter(
                        "australis_event_loop_busy_seconds",
                        "Time that the event loop spent on work.",
                        toSeconds(loop.busyNanos())),
                createCounter(
                        "australis_event_loop_stalls", "Turns that took over 200 ms.", (double) loop.stallCount()));
    }

    private static MetricSnapshot createCounter(String name, String help, double value) {
        return CounterSnapshot.builder()
                .name(name)
                .help(help)
                .dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                        .value(value)
                        .build())
                .build();
    }

    private static MetricSnapshot createGauge(String name, String help, long value) {
        return GaugeSnapshot.builder()
                .name(name)
                .help(help)
                .dataPoint(createPoint(Labels.EMPTY, (double) value))
                .build();
    }

    private static GaugeSnapshot.GaugeDataPointSnapshot createPoint(Labels labels, double value) {
        return GaugeSnapshot.GaugeDataPointSnapshot.builder()
                .labels(labels)
                .value(value)
                .build();
    }

    private static double toSeconds(long nanos) {
        return (double) nanos / Timestamps.SECOND;
    }
}
