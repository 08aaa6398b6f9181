package org.australis.server;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.io.HeapBudget;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.input.InputStatistics;
import org.australis.dataflow.step.ScanErrors;
import org.australis.dataflow.step.WorkMeter;
import org.australis.node.ClusterNode;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.runtime.LoopQueue;
import org.australis.runtime.LoopStatistics;
import org.australis.runtime.ProcessEnvironment;
import org.australis.runtime.StorageStatistics;
import org.australis.transport.session.LinkStatistics;
import org.australis.transport.session.TrafficClass;
import org.jspecify.annotations.Nullable;

/** The metrics of one node. A scrape sends nothing to other nodes, so it works during a split. */
final class NodeMetrics {
    private final ProcessEnvironment process;
    private final ClusterNode node;

    private record Replica(Labels labels, ClusterStatus.FragmentStatus status) {}

    NodeMetrics(ProcessEnvironment process, ClusterNode node) {
        this.process = process;
        this.node = node;
    }

    static long getHeapUsedBytes() {
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    /** Returns 0 before the first collection. */
    private static long readHeapAfterGcBytes() {
        Set<String> heapPoolNames = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP)
                .map(MemoryPoolMXBean::getName)
                .collect(Collectors.toSet());
        return ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
                // ZGC reports its pauses as collections without memory figures.
                .filter(collector -> !collector.getName().endsWith(" Pauses"))
                .map(GarbageCollectorMXBean::getLastGcInfo)
                .filter(Objects::nonNull)
                .max(Comparator.comparingLong(GcInfo::getEndTime))
                .stream()
                .flatMap(collection -> collection.getMemoryUsageAfterGc().entrySet().stream())
                .filter(pool -> heapPoolNames.contains(pool.getKey()))
                .mapToLong(pool -> pool.getValue().getUsed())
                .sum();
    }

    /** Returns the Prometheus text format. */
    byte[] formatMetrics() {
        List<MetricSnapshot> metrics = new ArrayList<>(collectProcessMetrics());
        metrics.addAll(
                collectFragmentMetrics(process.compute(this::listReplicas).join()));
        metrics.addAll(process.compute(this::collectQueueMetrics).join());
        metrics.add(process.compute(this::collectScanErrors).join());
        List<WorkMeter.Total> totals = process.compute(node::listWorkTotals).join();
        metrics.add(createWorkCounter("australis_steps", "Steps of lanes.", totals, WorkMeter.Total::stepCount));
        metrics.add(
                createWorkCounter("australis_step_rows", "Input rows of steps.", totals, WorkMeter.Total::rowCount));
        metrics.add(createWaitCounter(process.compute(node::listWaitTotals).join()));
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(metrics));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return text.toByteArray();
    }

    private List<MetricSnapshot> collectProcessMetrics() {
        LoopStatistics loop = process.getLoopStatistics();
        StorageStatistics storage = process.getStorageStatistics();
        Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
        long usableBytes = process.compute(
                        () -> process.getEnvironment().storage().getUsableBytes())
                .join();
        return List.of(
                createCounter("process_cpu_seconds", "CPU time of the process.", toSeconds(cpuTime.toNanos())),
                createGauge("australis_heap_used_bytes", "Heap in use, including garbage.", getHeapUsedBytes()),
                createGauge(
                        "australis_heap_after_gc_bytes",
                        "Heap in use after the last collection.",
                        readHeapAfterGcBytes()),
                createGauge(
                        "australis_heap_max_bytes",
                        "Heap limit.",
                        Runtime.getRuntime().maxMemory()),
                createEnumGauge(
                        "australis_heap_counted_bytes",
                        "Heap that the memory budget counts.",
                        "holder",
                        List.of(HeapBudget.Holder.values()),
                        process.getEnvironment().heap()::getBytes),
                createGauge("australis_disk_usable_bytes", "Free space for the data directory.", usableBytes),
                createGauge("australis_disk_queue_bytes", "Writes that wait for the disk.", storage.queuedBytes()),
                createGauge(
                        "australis_disk_queue_max_bytes",
                        "Queue size at which writes block.",
                        storage.maxQueuedBytes()),
                createCounter(
                        "australis_disk_blocked_seconds",
                        "Time that the event loop waited for the disk.",
                        toSeconds(storage.blockedNanos())),
                createCounter("australis_disk_syncs", "Completed syncs.", (double) storage.syncCount()),
                createCounter(
                        "australis_disk_sync_seconds",
                        "Duration of the completed syncs.",
                        toSeconds(storage.syncNanos())),
                createCounter("australis_event_loop_turns", "Turns of the event loop.", (double) loop.turnCount()),
                createCounter(
                        "australis_event_loop_busy_seconds",
                        "Time that the event loop spent on work.",
                        toSeconds(loop.busyNanos())),
                createCounter(
                        "australis_event_loop_stalls", "Turns that took over 200 ms.", (double) loop.stallCount()));
    }

    /** Runs on the event loop. */
    private List<MetricSnapshot> collectQueueMetrics() {
        LinkStatistics links = node.getLinkStatistics();
        InputStatistics input = node.getInputStatistics();
        ClusterStatus.DiskStatus disk = node.describeDisk();
        return List.of(
                createEnumGauge(
                        "australis_event_loop_queue_length",
                        "Work that waits for the event loop.",
                        "queue",
                        List.of(LoopQueue.values()),
                        process::getQueueLength),
                createEnumGauge(
                        "australis_link_unacknowledged_bytes",
                        "Bytes that peers have not acknowledged.",
                        "class",
                        List.of(TrafficClass.values()),
                        trafficClass -> links.unacknowledgedBytes().getOrDefault(trafficClass, 0L)),
                createGauge(
                        "australis_fallback_heads",
                        "Fallback heads that run on this node.",
                        node.listFallbackStatuses().size()),
                createForecastGauge(disk.secondsUntilFull()),
                createTrimHoldGauge(disk.trimHolds()),
                createGauge("australis_relayed_links", "Links that pass through a relay.", links.relayedLinkCount()),
                createCounter("australis_wan_sent_bytes", "Frames sent to nodes of other regions.", (double)
                        links.wanSentBytes()),
                createCounter("australis_input_pushed_bytes", "Selected rows that ingest members have pushed.", (double)
                        input.pushedBytes()),
                createCounter("australis_input_fetched_bytes", "Selected rows that were fetched.", (double)
                        input.fetchedBytes()),
                createGauge("australis_input_buffered_bytes", "Selected rows in memory.", input.bufferedBytes()),
                createGauge("australis_input_spilled_bytes", "Selected rows in direct memory.", input.spilledBytes()));
    }

    private static MetricSnapshot createForecastGauge(@Nullable Long secondsUntilFull) {
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder()
                .name("australis_disk_full_seconds")
                .help("Time until input is refused for disk space, while the use grows.");
        if (secondsUntilFull != null) {
            gauge.dataPoint(createPoint(Labels.EMPTY, secondsUntilFull.doubleValue()));
        }
        return gauge.build();
    }

    private static MetricSnapshot createTrimHoldGauge(List<ClusterStatus.TrimHold> holds) {
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder()
                .name("australis_ingest_trim_held")
                .help("1 for each ingest log that keeps rows beyond its retention.");
        holds.forEach(hold -> gauge.dataPoint(
                createPoint(Labels.of("table", hold.table(), "region", hold.region(), "holder", hold.holder()), 1)));
        return gauge.build();
    }

    private static <T extends Enum<T>> MetricSnapshot createEnumGauge(
            String name, String help, String label, List<T> constants, ToLongFunction<T> value) {
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(help);
        constants.forEach(constant -> gauge.dataPoint(createPoint(
                Labels.of(label, constant.name().toLowerCase(Locale.ROOT)), (double) value.applyAsLong(constant))));
        return gauge.build();
    }

    /** Omits the replicas that have stopped as intended, after a drop or a replacement. Runs on the event loop. */
    private List<Replica> listReplicas() {
        Map<Long, String> queryNames = node.getCatalog().getSnapshot().list(QueryEntry.KIND).stream()
                .filter(query -> !query.dropped())
                .collect(Collectors.toMap(QueryEntry::id, QueryEntry::name));
        return node.listFragmentStatuses().stream()
                .filter(status -> queryNames.containsKey(status.queryId()) && !status.finished())
                .map(status -> new Replica(
                        Labels.of(
                                "query", queryNames.get(status.queryId()),
                                "stage", String.valueOf(status.stage()),
                                "partition", String.valueOf(status.partition())),
                        status))
                .toList();
    }

    /** Runs on the event loop. */
    private MetricSnapshot collectScanErrors() {
        List<ScanErrors> errors = node.listScanErrors();
        CounterSnapshot.Builder counter = CounterSnapshot.builder()
                .name("australis_scan_expression_errors")
                .help("Evaluations in scans that failed and yielded NULL.");
        for (QueryEntry query : node.getCatalog().getSnapshot().list(QueryEntry.KIND)) {
            long errorCount = ScanErrors.countErrors(errors, query.id());
            if (errorCount > 0 && !query.dropped()) {
                counter.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                        .labels(Labels.of("query", query.name()))
                        .value((double) errorCount)
                        .build());
            }
        }
        return counter.build();
    }

    private static List<MetricSnapshot> collectFragmentMetrics(List<Replica> replicas) {
        return List.of(
                createFragmentGauge(
                        "state",
                        "0 stable, 1 tentative, 2 correcting, 3 stalled.",
                        replicas,
                        status -> status.state().ordinal()),
                createFragmentGauge(
                        "failed",
                        "1 if the replica has stopped with an error.",
                        replicas,
                        status -> status.failure().isEmpty() ? 0 : 1),
                createFragmentGauge(
                        "stable_frontier_seconds",
                        "Event time up to which output is stable.",
                        replicas,
                        status -> toEpochSeconds(status.stableFrontier())),
                createFragmentGauge(
                        "live_frontier_seconds",
                        "Event time up to which there is output.",
                        replicas,
                        status -> toEpochSeconds(status.liveFrontier())),
                createFragmentCounter("input_rows", "Estimated input rows of the replica's lanes.", replicas, cost ->
                        (double) cost.inputRowCount()),
                createFragmentCounter(
                        "compute_seconds",
                        "Elapsed time of the replica's steps.",
                        replicas,
                        cost -> (double) cost.computeNanos() / Timestamps.SECOND),
                createFragmentGauge(
                        "latency_seconds",
                        "Age of the oldest input of the last live output.",
                        replicas,
                        status -> Optional.ofNullable(status.cost().latencyNanos())
                                .map(nanos -> (double) nanos / Timestamps.SECOND)
                                .orElse(Double.NaN)),
                createFragmentGauge("state_bytes", "Size of the operators' state on the heap.", replicas, status ->
                        (double) status.stateBytes()),
                createFragmentGauge("state_file_bytes", "Size of the operators' state on disk.", replicas, status ->
                        (double) status.fileBytes()),
                createFragmentGauge(
                        "expression_errors", "Evaluations that failed and yielded NULL.", replicas, status ->
                                (double) status.errorCount()));
    }

    private static MetricSnapshot createFragmentGauge(
            String name, String help, List<Replica> replicas, ToDoubleFunction<ClusterStatus.FragmentStatus> value) {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name("australis_fragment_" + name).help(help);
        replicas.forEach(
                replica -> gauge.dataPoint(createPoint(replica.labels(), value.applyAsDouble(replica.status()))));
        return gauge.build();
    }

    private static MetricSnapshot createFragmentCounter(
            String name, String help, List<Replica> replicas, ToDoubleFunction<ClusterStatus.Cost> value) {
        CounterSnapshot.Builder counter =
                CounterSnapshot.builder().name("australis_fragment_" + name).help(help);
        replicas.forEach(replica -> counter.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                .labels(replica.labels())
                .value(value.applyAsDouble(replica.status().cost()))
                .build()));
        return counter.build();
    }

    private static MetricSnapshot createWorkCounter(
            String name, String help, List<WorkMeter.Total> totals, ToLongFunction<WorkMeter.Total> value) {
        CounterSnapshot.Builder counter = CounterSnapshot.builder().name(name).help(help);
        totals.forEach(total -> counter.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                .labels(Labels.of(
                        "fragment",
                        total.isScan() ? "scan" : "stage",
                        "purpose",
                        total.purpose().name().toLowerCase(Locale.ROOT)))
                .value((double) value.applyAsLong(total))
                .build()));
        return counter.build();
    }

    private static MetricSnapshot createWaitCounter(List<WorkMeter.WaitTotal> totals) {
        CounterSnapshot.Builder counter = CounterSnapshot.builder()
                .name("australis_lane_wait_seconds")
                .help("The time of all lanes, by what they have waited for.");
        totals.forEach(total -> counter.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                .labels(Labels.of(
                        "lane",
                        total.isStable() ? "stable" : "tentative",
                        "reason",
                        total.reason().name().toLowerCase(Locale.ROOT)))
                .value(toSeconds(total.durationNanos()))
                .build()));
        return counter.build();
    }

    private static double toEpochSeconds(long timestamp) {
        if (timestamp == Timestamps.BEGINNING) {
            return Double.NEGATIVE_INFINITY;
        }
        return timestamp == Timestamps.END ? Double.POSITIVE_INFINITY : toSeconds(timestamp);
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
