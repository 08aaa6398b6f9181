package org.australis.lab.skywatch.run;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicReference;
import org.australis.client.AustralisClient;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.cluster.Polling;
import org.australis.lab.skywatch.check.SubscriptionHistory;
import org.australis.lab.skywatch.reference.SkyWatchInput;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.runtime.ClusterDirectory;

/**
 * One load process of a run against a deployed cluster. It contacts no other load process: they all follow the wall clock
 * through an input whose start and length are fixed in advance. Whoever operates the cluster injects the fault.
 */
public final class RegionLoad {
    /** The last further query is created this long before the streams close, so that it has input. */
    private static final long FINAL_QUIET_NANOS = 5 * Timestamps.SECOND;

    private final ClusterDirectory directory;
    private final RunOptions options;
    private final int regionIndex;
    private final QueryPart part;
    private final RunListener listener;
    private final WallClock clock = new WallClock();
    private final Harness harness;

    /** The cluster's status is saved in {@code outputDirectory}, before the load and after a timeout. */
    public RegionLoad(
            ClusterDirectory directory,
            RunOptions options,
            int regionIndex,
            QueryPart part,
            RunListener listener,
            Path outputDirectory) {
        this.directory = directory;
        this.options = options;
        this.regionIndex = regionIndex;
        this.part = part;
        this.listener = listener;
        harness = new Harness(directory, regionIndex, options, clock, listener, outputDirectory);
    }

    /** Waits until every node is ready, and creates the tables, streams and queries. */
    public static void createWorkload(ClusterDirectory directory, RunOptions options, RunListener listener) {
        try (AustralisClient client = AustralisClient.connect(directory, LocalClusterOptions.formatRegionName(0))) {
            AtomicReference<String> problem = new AtomicReference<>("");
            Polling.waitUntil(
                    () -> {
                        problem.set(findReadinessProblem(client));
                        return problem.get().isEmpty();
                    },
                    Harness.SETUP_TIMEOUT,
                    problem::get);
            listener.onPhase(RunListener.Phase.CREATING_QUERIES);
            Harness.createWorkload(client, options);
        }
    }

    /** Returns an empty string if the cluster is ready. */
    private static String findReadinessProblem(AustralisClient client) {
        try {
            ClusterStatus status = client.getStatus();
            List<String> names = status.nodes().stream()
                    .filter(node -> !node.ready())
                    .map(ClusterStatus.NodeStatus::name)
                    .toList();
            if (!names.isEmpty()) {
                return "these nodes are not ready: " + names;
            }
            return status.ready() ? "" : "the catalog is unavailable, or lacks round trips between regions";
        } catch (AustralisException exception) {
            if (exception.code() != AustralisException.Code.UNAVAILABLE) {
                throw exception;
            }
            return String.valueOf(exception.getMessage());
        }
    }

    /** Sends the region's share of {@code input}, whose length is a whole number of seconds, and waits for the end of the output. */
    public RegionRecord applyLoad(SkyWatchInput input) throws IOException, InterruptedException {
        List<ClusterConfig.Node> nodes = directory.readConfig().nodes().stream()
                .filter(node ->
                        part.isFirst() && node.region().equals(LocalClusterOptions.formatRegionName(regionIndex)))
                .toList();
        try (harness;
                MetricScraper scraper = new MetricScraper(directory, nodes, clock)) {
            Placement placement = harness.connectClients(List.of(regionIndex), part);
            harness.compileGenerator();
            long remainingNanos = input.getStartTime() - clock.getTime();
            if (remainingNanos < 0) {
                throw AustralisException.invalid("the clients connected "
                        + Math.ceilDiv(-remainingNanos, Timestamps.SECOND) + " s too late for the start at "
                        + Timestamps.format(input.getStartTime()) + "; choose a later start");
            }
            listener.onProgress("connected; the load lasts from " + Timestamps.format(input.getStartTime()) + " to "
                    + Timestamps.format(input.getEndTime()));
            harness.startSending(input.traffic(), input.tickCount());
            if (regionIndex == 0 && part.isFirst()) {
                harness.startChurn(input.getStartTime(), input.getEndTime() - FINAL_QUIET_NANOS);
            }
            harness.loadUntil(input.getStartTime());
            listener.onPhase(RunListener.Phase.LOADING);
            MetricHistory metrics = scraper.getHistory();
            List<ResourceSample> samples = new ArrayList<>();
            try (var _ =
                    new ProgressReporter(() -> describeUsage(metrics) + ", " + harness.describeBacklog(), listener)) {
                for (long time = input.getStartTime(); time <= input.getEndTime(); time += Timestamps.SECOND) {
                    harness.loadUntil(time);
                    // The samples of all processes have the same times, so that they can be added.
                    samples.add(new ResourceSample(time, 0, 0, 0, 0, 0, 0).add(harness.takeSample()));
                }
                harness.waitForEnd();
            }
            Set<String> exitedNodes = new TreeSet<>(scraper.finishScraping());
            if (!options.scenario().restartsNodes()) {
                exitedNodes.addAll(metrics.listRestartedNodes());
            }
            return new RegionRecord(
                    placement,
                    harness.getLoadLog(),
                    samples,
                    metrics,
                    List.copyOf(exitedNodes),
                    harness.getChurnRecord());
        }
    }

    /** Describes the latest period for which every node's sample is due. */
    private String describeUsage(MetricHistory metrics) {
        long endTime = clock.getTime() - MetricScraper.PERIOD.toNanos();
        Span span = new Span(endTime - MetricScraper.PERIOD.toNanos(), endTime);
        double seconds = (double) MetricScraper.PERIOD.toSeconds();
        return String.format(
                Locale.ROOT,
                "this region's nodes: %.1f cores, WAN %.1f MB/s, max loop utilization %.2f",
                metrics.summarizeIncreases(MetricHistory.CPU_SECONDS, span).getSum() / seconds,
                metrics.summarizeIncreases(MetricHistory.WAN_BYTES, span).getSum() / seconds / 1e6,
                Math.max(
                        0,
                        metrics.summarizeIncreases("australis_event_loop_busy_seconds_total", span)
                                        .getMax()
                                / seconds));
    }

    public List<SubscriptionHistory> listSubscriptions() {
        return harness.listSubscriptions();
    }
}
