package org.australis.lab.skywatch.run;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.australis.client.AustralisClient;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.lab.cluster.LocalCluster;
import org.australis.lab.cluster.NodeOperations;
import org.australis.lab.skywatch.check.Outage;
import org.australis.lab.skywatch.check.SubscriptionHistory;
import org.australis.lab.skywatch.reference.SkyWatchInput;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.wan.WanCommand;
import org.jspecify.annotations.Nullable;

/** One run against a cluster that has just been started: set-up, load, fault, recovery and the end of the streams. */
public final class BenchmarkRun {
    /** The load continues this long after recovery, so that the record includes rows that follow the correction. */
    private static final Duration FINAL_LOAD_DURATION = Duration.ofSeconds(4);

    private static final double LOSS_PROBABILITY = 0.01;

    private final LocalCluster cluster;
    private final RunOptions options;
    private final RunListener listener;
    private final Path outputDirectory;
    private final WallClock clock = new WallClock();
    private final Harness harness;
    private final AustralisClient client;
    private final ResourceMonitor monitor;
    private @Nullable Outage outage;

    /** The cluster's status is saved in {@code outputDirectory}, before the load and after a timeout. */
    public BenchmarkRun(LocalCluster cluster, RunOptions options, RunListener listener, Path outputDirectory) {
        this.cluster = cluster;
        this.options = options;
        this.listener = listener;
        this.outputDirectory = outputDirectory;
        harness = new Harness(cluster.getDirectory(), 0, options, clock, listener, outputDirectory);
        client = harness.getClient();
        monitor = new ResourceMonitor(cluster, harness::takeSample);
    }

    public RunRecord executeRun() throws IOException {
        try (harness;
                MetricScraper scraper = new MetricScraper(
                        cluster.getDirectory(), cluster.getConfig().nodes(), clock)) {
            options.restartNodes().forEach(cluster.getConfig()::getNode);
            listener.onPhase(RunListener.Phase.CREATING_QUERIES);
            Harness.createWorkload(client, options);
            List<Integer> regionIndexes =
                    IntStream.range(0, options.cluster().regionCount()).boxed().toList();
            return applyLoad(harness.connectClients(regionIndexes, QueryPart.ALL), scraper.getHistory());
        }
    }

    public ChurnRecord getChurnRecord() {
        return harness.getChurnRecord();
    }

    public List<SubscriptionHistory> listSubscriptions() {
        return harness.listSubscriptions();
    }

    private RunRecord applyLoad(Placement placement, MetricHistory metrics) throws IOException {
        harness.compileGenerator();
        long earliestStart = clock.getTime() + LoadGenerator.LEAD_IN_TICKS * SkyWatchTraffic.TICK_DURATION;
        long startTime = Math.ceilDiv(earliestStart, Timestamps.SECOND) * Timestamps.SECOND;
        SkyWatchTraffic traffic = options.createTraffic(startTime);
        harness.startSending(traffic, Long.MAX_VALUE);
        harness.startChurn(startTime, Timestamps.END);
        clock.sleepUntil(startTime);
        listener.onPhase(RunListener.Phase.LOADING);
        ResourceSample startSample = monitor.takeSample();
        try (var _ = new ProgressReporter(
                () -> monitor.describeUsage(startSample) + ", " + harness.describeBacklog(), listener)) {
            Duration healthyDuration = options.ramp()
                    .plus(options.warmup())
                    .plus(options.scenario() == Scenario.HEALTHY ? options.faultDuration() : Duration.ZERO);
            harness.loadUntil(startTime + options.computeSteadyOffset().toNanos());
            ResourceSample steadySample = monitor.takeSample();
            harness.loadUntil(startTime + healthyDuration.toNanos());
            ResourceSample faultSample = monitor.takeSample();

            Span faultSpan = options.scenario() == Scenario.HEALTHY
                    ? new Span(faultSample.time(), faultSample.time())
                    : runFault(placement, faultSample.computeRate(steadySample, ResourceSample::nodeCpuNanos));
            ResourceSample endSample = monitor.takeSample();
            SkyWatchInput input = new SkyWatchInput(traffic, harness.finishSending());
            harness.waitForEnd();

            RunRecord.Resources resources = new RunRecord.Resources(
                    startSample,
                    steadySample,
                    faultSample,
                    endSample,
                    monitor.updatePeakDiskBytes(),
                    readGcPauses(),
                    metrics);
            LoadFigures loadFigures = harness.getLoadLog().computeFigures(startTime, faultSpan.from());
            List<String> exitedNodes = cluster.listNodeNames().stream()
                    .filter(node -> cluster.findProcess(node).isEmpty())
                    .toList();
            return new RunRecord(
                    options, input, placement, faultSpan, outage, loadFigures, resources, exitedNodes, false);
        }
    }

    /** Returns the span of the fault, after the queries have recovered or the timeout has passed. */
    private Span runFault(Placement placement, double healthyCores) throws IOException {
        listener.onPhase(RunListener.Phase.FAULT);
        long startTime = clock.getTime();
        ProcessFaults processFaults = new ProcessFaults(cluster, clock, listener);
        switch (options.scenario()) {
            case LOSSY -> {
                cluster.sendWanCommand(new WanCommand.SetLoss(LOSS_PROBABILITY));
                harness.loadUntil(startTime + options.faultDuration().toNanos());
            }
            case CRASHES -> processFaults.runRandomCrashes(options.faultDuration(), options.seed());
            case ROLLING_RESTART ->
                new NodeOperations(client, options.recoveryTimeout(), listener::onProgress)
                        .restartNodes(cluster, List.of());
            case RESTARTS -> {
                if (options.restartNodes().isEmpty()) {
                    processFaults.restartEachRole(client, placement);
                } else {
                    processFaults.restartNodes(options.restartNodes());
                }
            }
            case RESTART_ALL -> outage = processFaults.restartAllNodes(options);
            case DISK_STALL -> {
                DiskStall stall = new DiskStall(outputDirectory);
                stall.setStalled(true);
                harness.loadUntil(startTime + options.faultDuration().toNanos());
                stall.setStalled(false);
            }
            case CPU_THROTTLE -> throttleNodes(healthyCores * Scenario.THROTTLED_CPU_SHARE);
            // The hot key and the burst are part of the traffic.
            case HOT_KEY, BURST ->
                harness.loadUntil(startTime + options.faultDuration().toNanos());
            default -> outage = NetworkFaults.runOutage(cluster, options, clock, listener);
        }
        long endTime = outage != null ? outage.healStart() : clock.getTime();
        listener.onPhase(RunListener.Phase.RECOVERING);
        harness.waitForSubscribers(
                history -> history.hasRecoveredFrom(endTime), options.recoveryTimeout(), "recovered");
        harness.loadUntil(clock.getTime() + FINAL_LOAD_DURATION.toNanos());
        return new Span(startTime, endTime);
    }

    private void throttleNodes(double coreLimit) throws IOException {
        List<ProcessHandle> processes = cluster.listNodeNames().stream()
                .flatMap(node -> cluster.findProcess(node).stream())
                .toList();
        ResourceSample start = monitor.takeSample();
        new CpuThrottle(processes, clock)
                .throttleUntil(coreLimit, start.time() + options.faultDuration().toNanos());
        listener.onProgress(String.format(
                Locale.ROOT,
                "the nodes were limited to %.2f cores, and used %.2f",
                coreLimit,
                monitor.takeSample().computeRate(start, ResourceSample::nodeCpuNanos)));
    }

    private List<GcPause> readGcPauses() throws IOException {
        List<GcPause> pauses = new ArrayList<>();
        for (String node : cluster.listNodeNames()) {
            pauses.addAll(GcPause.readLog(cluster.getGcLogFile(node)));
        }
        return pauses;
    }
}
