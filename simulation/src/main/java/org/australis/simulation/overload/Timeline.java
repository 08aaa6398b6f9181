package org.australis.simulation.overload;

import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;

/** Runs a cluster, samples it once a second, and reports where the work went. */
final class Timeline {
    private static final int MAX_COLUMN_COUNT = 14;

    private record Sample(Usage total, double stableLagSeconds, double liveLagSeconds, long unstableCount) {}

    private record Column(String title, Usage usage, Sample end) {}

    private final LoadedCluster cluster;
    private final Usage healthy;
    private final Set<String> ingestNodes = new HashSet<>();
    private final List<Sample> samples = new ArrayList<>();

    Timeline(LoadedCluster cluster, Usage healthy) {
        this.cluster = cluster;
        this.healthy = healthy;
        cluster.getSimulation()
                .getCluster()
                .getCatalog()
                .list(PartitionEntry.KIND)
                .forEach(partition -> ingestNodes.addAll(partition.members()));
        takeSample();
    }

    void runFor(long durationNanos) {
        long endTime = getTime() + durationNanos;
        while (getTime() < endTime) {
            long sampleTime = samples.getLast().total().durationNanos() + SECOND;
            cluster.getSimulation().runFor(Math.min(endTime, sampleTime) - getTime());
            if (getTime() == sampleTime) {
                takeSample();
            }
        }
    }

    /** Returns a table with one column for the healthy cluster, and one for each interval since the first sample. */
    List<String> formatTable() {
        List<Column> columns = new ArrayList<>(List.of(new Column("healthy", healthy, samples.getFirst())));
        int period = Math.max(1, Math.ceilDiv(samples.size() - 1, MAX_COLUMN_COUNT));
        for (int from = 0; from < samples.size() - 1; from += period) {
            int to = Math.min(from + period, samples.size() - 1);
            Sample end = samples.get(to);
            columns.add(new Column(
                    String.valueOf(to), end.total().subtract(samples.get(from).total()), end));
        }
        int coreCount = cluster.getScenario().getCoresPerHost();
        List<String> lines = new ArrayList<>();
        lines.add(formatLine("seconds since the trigger began", columns.stream().map(Column::title)));
        lines.add(formatRow(
                "largest stable lag, s", columns, column -> column.end().stableLagSeconds()));
        lines.add(formatRow(
                "largest live lag of a replica, s",
                columns,
                column -> column.end().liveLagSeconds()));
        lines.add(formatRow(
                "unstable subscribers", columns, column -> column.end().unstableCount()));
        lines.add(formatRow(
                "busiest host, %",
                columns,
                column -> 100 * column.usage().computeMaxCores(column.usage().cpuNanosByHost()) / coreCount));
        lines.add(formatRow(
                "busiest loop, %",
                columns,
                column -> 100 * column.usage().computeMaxCores(column.usage().loopNanosByNode())));
        lines.add(formatRate("WAN bytes, % of healthy", columns, Usage::wanByteCount, healthy.wanByteCount()));
        lines.add(formatRate("frames, % of healthy", columns, Usage::frameCount, healthy.frameCount()));
        lines.add(formatRate("steps, % of healthy", columns, Usage::stepCount, healthy.stepCount()));
        lines.add(formatCpu("CPU, % of healthy", columns, Usage::sumCpuNanos));
        lines.add(formatCpu("  on ingest members", columns, usage -> sumNodes(usage, true)));
        lines.add(formatCpu("  on other nodes", columns, usage -> sumNodes(usage, false)));
        for (String kind : List.of(Usage.MESSAGES, Usage.FILES)) {
            lines.add(formatCpu(
                    "  for " + kind, columns, usage -> usage.cpuNanosByKind().getOrDefault(kind, 0L)));
        }
        for (String purpose : healthy.cpuNanosByPurpose().keySet()) {
            ToLongFunction<Usage> nanos = usage -> usage.cpuNanosByPurpose().getOrDefault(purpose, 0L);
            if (columns.stream().anyMatch(column -> nanos.applyAsLong(column.usage()) > 0)) {
                lines.add(formatCpu("  for " + purpose, columns, nanos));
            }
        }
        return lines;
    }

    /** Describes each replica of the query whose stable output is furthest behind. */
    String describeSlowestQuery() {
        String name = cluster.findSlowestSubscriber().getQuery().name();
        QueryEntry query = Objects.requireNonNull(
                cluster.getSimulation().getCluster().getCatalog().find(QueryEntry.KIND, name));
        return cluster.listFragmentStatuses().stream()
                .filter(status -> status.queryId() == query.id())
                .sorted(Comparator.comparingInt(FragmentStatus::stage))
                .map(status -> String.format(
                        Locale.ROOT,
                        "stage %d on %s %.1f/%.1f",
                        status.stage() + 1,
                        status.node(),
                        cluster.computeLagSeconds(status.stableFrontier()),
                        cluster.computeLagSeconds(status.liveFrontier())))
                .collect(Collectors.joining(", ", "stable/live lag of " + name + ": ", ""));
    }

    private long getTime() {
        return cluster.getSimulation().getWorld().getTime();
    }

    private void takeSample() {
        samples.add(new Sample(
                cluster.getTotalUsage(),
                cluster.computeLagSeconds(cluster.findSlowestSubscriber().getStableFrontier()),
                cluster.listFragmentStatuses().stream()
                        .mapToDouble(status -> cluster.computeLagSeconds(status.liveFrontier()))
                        .max()
                        .orElse(Double.NaN),
                cluster.countUnstableSubscribers()));
    }

    private long sumNodes(Usage usage, boolean isIngestMember) {
        return usage.cpuNanosByNode().entrySet().stream()
                .filter(entry -> ingestNodes.contains(entry.getKey()) == isIngestMember)
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    private String formatCpu(String title, List<Column> columns, ToLongFunction<Usage> nanos) {
        return formatRate(title, columns, nanos, healthy.sumCpuNanos());
    }

    private String formatRate(String title, List<Column> columns, ToLongFunction<Usage> amount, long healthyAmount) {
        double healthyRate = (double) healthyAmount / healthy.durationNanos();
        return formatRow(
                title,
                columns,
                column -> 100.0
                        * amount.applyAsLong(column.usage())
                        / column.usage().durationNanos()
                        / healthyRate);
    }

    private static String formatRow(String title, List<Column> columns, ToDoubleFunction<Column> value) {
        return formatLine(
                title, columns.stream().map(column -> String.format(Locale.ROOT, "%.0f", value.applyAsDouble(column))));
    }

    private static String formatLine(String title, Stream<String> cells) {
        List<String> values = cells.toList();
        return IntStream.range(0, values.size())
                .mapToObj(index -> String.format(Locale.ROOT, index == 0 ? "%8s" : "%5s", values.get(index)))
                .collect(Collectors.joining("", String.format(Locale.ROOT, "%-32s", title), ""));
    }
}
