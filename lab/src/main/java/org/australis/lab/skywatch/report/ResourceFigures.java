package org.australis.lab.skywatch.report;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.HdrHistogram.Histogram;
import org.australis.core.time.Span;
import org.australis.lab.skywatch.run.GcPause;
import org.australis.lab.skywatch.run.LoadFigures;
import org.australis.lab.skywatch.run.MetricHistory;
import org.australis.lab.skywatch.run.ResourceSample;
import org.australis.lab.skywatch.run.RunRecord;
import org.australis.lab.skywatch.run.Scenario;
import org.australis.lab.skywatch.workload.QueryFamily;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.jspecify.annotations.Nullable;

/** The figures on acknowledgements, CPU, memory, network, disk and placement, and on the harness itself. */
final class ResourceFigures {
    private static final double MEBIBYTE = 1 << 20;

    private ResourceFigures() {}

    /** Returns a percentile of a histogram of microseconds, or NaN if it is empty. */
    static double getMillis(Histogram histogram, double percentile) {
        return histogram.getTotalCount() == 0 ? Double.NaN : histogram.getValueAtPercentile(percentile) / 1e3;
    }

    static void addFigures(RunRecord run, BenchmarkReport report) {
        LoadFigures load = run.load();
        report.addFigure("healthy_p50_acknowledgement_ms", getMillis(load.healthyAcknowledgementLatency(), 50));
        report.addFigure("healthy_p99_acknowledgement_ms", getMillis(load.healthyAcknowledgementLatency(), 99));
        report.addFigure("max_acknowledgement_ms", getMillis(load.acknowledgementLatency(), 100));

        RunRecord.Resources resources = run.resources();
        ResourceSample steady = resources.steady();
        ResourceSample faultStart = resources.faultStart();
        boolean hasFault = run.options().scenario() != Scenario.HEALTHY;
        report.addFigure(
                "healthy_cpu_cores",
                faultStart.computeRate(steady, ResourceSample::nodeCpuNanos),
                "4 as 36 nodes, 12 as 300");
        report.addFigure(
                "fault_cpu_cores",
                hasFault ? resources.end().computeRate(faultStart, ResourceSample::nodeCpuNanos) : null);
        addWorkFigures("healthy_", steady, faultStart, resources.metrics(), report);
        if (hasFault) {
            addWorkFigures("fault_", faultStart, resources.end(), resources.metrics(), report);
        }
        report.addFigure("max_unacknowledged_segment_count", load.maxUnacknowledgedSegmentCount());
        if (run.isDeployed()) {
            addSampledMemoryFigures(run, report);
        } else {
            addMemoryFigures(run, report);
        }
        report.addFigure(
                "wan_bytes", resources.end().wanByteCount() - resources.start().wanByteCount());
        report.addFigure(
                "healthy_wan_megabytes_per_second", faultStart.computeRate(steady, ResourceSample::wanByteCount) * 1e3);
        report.addFigure("peak_disk_bytes", run.isDeployed() ? null : resources.peakDiskBytes());
        addPlacementFigures(run, report);

        report.addFigure(
                "emulator_cpu_cores",
                run.isDeployed() ? null : faultStart.computeRate(steady, ResourceSample::emulatorCpuNanos));
        report.addFigure("harness_cpu_cores", faultStart.computeRate(steady, ResourceSample::harnessCpuNanos));
        report.addFigure(
                "harness_total_gc_pause_ms",
                resources.end().harnessPauseMillis() - resources.start().harnessPauseMillis());
        report.addFigure("p99_generator_lateness_ms", getMillis(load.lateness(), 99));
        report.addFigure("max_generator_lateness_ms", getMillis(load.lateness(), 100));
    }

    /** Adds the work per input row, the queues and the sync time between two samples. */
    private static void addWorkFigures(
            String prefix, ResourceSample start, ResourceSample end, MetricHistory metrics, BenchmarkReport report) {
        Span span = new Span(start.time(), end.time());
        double tupleCount = (double) (end.tupleCount() - start.tupleCount());
        ToDoubleFunction<String> sumIncreases =
                name -> metrics.summarizeIncreases(name, span).getSum();
        report.addFigure(
                prefix + "step_rows_per_input_row",
                sumIncreases.applyAsDouble("australis_step_rows_total") / tupleCount);
        report.addFigure(
                prefix + "cpu_microseconds_per_input_row",
                (end.nodeCpuNanos() - start.nodeCpuNanos()) / 1e3 / tupleCount);
        report.addFigure(prefix + "wan_bytes_per_input_row", (end.wanByteCount() - start.wanByteCount()) / tupleCount);
        report.addFigure(
                prefix + "mean_sync_ms",
                1e3
                        * sumIncreases.applyAsDouble("australis_disk_sync_seconds_total")
                        / sumIncreases.applyAsDouble("australis_disk_syncs_total"));
        report.addFigure(prefix + "max_disk_queue_bytes", metrics.findMaximum("australis_disk_queue_bytes", span));
        report.addFigure(
                prefix + "max_loop_queue_length", metrics.findMaximum("australis_event_loop_queue_length", span));
        report.addFigure(
                prefix + "max_link_unacknowledged_bytes",
                metrics.findMaximum("australis_link_unacknowledged_bytes", span));
        report.addFigure(
                prefix + "max_loop_utilization",
                metrics.summarizeIncreases("australis_event_loop_busy_seconds_total", span)
                                .getMax()
                        * 1e9
                        / (span.to() - span.from()));
        report.addFigure(
                prefix + "loop_stall_count",
                Math.round(sumIncreases.applyAsDouble("australis_event_loop_stalls_total")));
    }

    private static void addMemoryFigures(RunRecord run, BenchmarkReport report) {
        long faultStart = run.faultSpan().from();
        List<GcPause> pauses = run.resources().gcPauses().stream()
                .filter(pause -> pause.time() >= run.input().getStartTime())
                .toList();
        report.addFigure("heap_limit_mib", run.options().cluster().heapMebibytes(), "256");
        report.addFigure("healthy_max_heap_after_gc_mib", findMaxHeap(pauses, pause -> pause.time() < faultStart));
        report.addFigure(
                "fault_max_heap_after_gc_mib", findMaxHeap(pauses, pause -> pause.time() >= faultStart), "flat");
        report.addFigure("max_heap_after_full_gc_mib", findMaxHeap(pauses, GcPause::isFull));
        report.addFigure(
                "max_node_gc_pause_ms",
                pauses.stream().mapToDouble(GcPause::pauseMillis).max().orElse(Double.NaN));
    }

    /** The logs of deployed nodes are not read, so these figures have only each node's last collection before each scrape. */
    private static void addSampledMemoryFigures(RunRecord run, BenchmarkReport report) {
        MetricHistory metrics = run.resources().metrics();
        Span healthySpan = new Span(run.input().getStartTime(), run.faultSpan().from());
        Span faultSpan = new Span(run.faultSpan().from(), run.input().getEndTime());
        String heapAfterGc = "australis_heap_after_gc_bytes";
        report.addFigure(
                "heap_limit_mib", metrics.findMaximum("australis_heap_max_bytes", healthySpan) / MEBIBYTE, "256");
        report.addFigure("healthy_max_heap_after_gc_mib", metrics.findMaximum(heapAfterGc, healthySpan) / MEBIBYTE);
        report.addFigure("fault_max_heap_after_gc_mib", metrics.findMaximum(heapAfterGc, faultSpan) / MEBIBYTE, "flat");
        report.addFigure("max_heap_after_full_gc_mib", null);
        report.addFigure("max_node_gc_pause_ms", null);
    }

    private static @Nullable Integer findMaxHeap(List<GcPause> pauses, Predicate<GcPause> filter) {
        return pauses.stream()
                .filter(filter)
                .map(GcPause::heapAfterMebibytes)
                .max(Comparator.naturalOrder())
                .orElse(null);
    }

    private static void addPlacementFigures(RunRecord run, BenchmarkReport report) {
        List<String> stagedQueries = run.options().queries().stream()
                .filter(query -> query.family() == QueryFamily.TRANSIENT_ALERT)
                .map(SkyWatchQuery::name)
                .toList();
        if (!stagedQueries.isEmpty()) {
            report.addFigure(
                    "transient_alert_min_stage_count",
                    stagedQueries.stream()
                            .mapToLong(run.placement()::countStages)
                            .min()
                            .orElseThrow(),
                    "8");
            report.addFigure(
                    "transient_alerts_sharing_a_node_count",
                    stagedQueries.stream()
                            .filter(run.placement()::hasSharedNode)
                            .count(),
                    "0");
        }
    }
}
