package org.australis.lab.skywatch.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.client.AustralisClient;
import org.australis.core.AustralisException;
import org.australis.core.batch.BatchCodec;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.Json;
import org.australis.lab.cluster.LocalCluster;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.cluster.NodeOperations;
import org.australis.lab.cluster.Polling;
import org.australis.lab.skywatch.check.Outage;
import org.australis.lab.skywatch.check.SubscriptionHistory;
import org.australis.lab.skywatch.reference.SkyWatchInput;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import org.australis.lab.wan.WanCommand;
import org.australis.protocol.admin.AdminMethods.TableDescription;
import org.australis.protocol.admin.ClusterStatus;
import org.jspecify.annotations.Nullable;

/** One run against a cluster that has just been started: set-up, load, fault, recovery and the end of the streams. */
public final class BenchmarkRun {
    private static final Duration SETUP_TIMEOUT = Duration.ofMinutes(2);
    /** The load continues this long after recovery, so that the record includes rows that follow the correction. */
    private static final Duration FINAL_LOAD_DURATION = Duration.ofSeconds(4);

    private static final double LOSS_PROBABILITY = 0.01;

    private final LocalCluster cluster;
    private final RunOptions options;
    private final RunListener listener;
    private final Path outputDirectory;
    private final WallClock clock = new WallClock();
    private final Subscribers subscribers = new Subscribers();
    private final LoadGenerator load = new LoadGenerator(clock);
    private final ResourceMonitor monitor;
    private @Nullable Outage outage;

    /** The cluster's status is saved in {@code outputDirectory}, before the load and after a timeout. */
    public BenchmarkRun(LocalCluster cluster, RunOptions options, RunListener listener, Path outputDirectory) {
        this.cluster = cluster;
        this.options = options;
        this.listener = listener;
        this.outputDirectory = outputDirectory;
        monitor = new ResourceMonitor(cluster, clock, load::countTuples);
    }

    public RunRecord executeRun() throws IOException {
        options.restartNodes().forEach(cluster.getConfig()::getNode);
        try (AustralisClient client =
                        AustralisClient.connect(cluster.getDirectory(), LocalClusterOptions.formatRegionName(0));
                subscribers;
                load;
                MetricScraper scraper = new MetricScraper(cluster.getDirectory(), clock)) {
            listener.onPhase(RunListener.Phase.CREATING_QUERIES);
            createWorkload(client);
            Placement placement = connectClients(client);
            return applyLoad(client, placement, scraper.getHistory());
        }
    }

    private void createWorkload(AustralisClient client) {
        client.executeSql(SkyWatchWorkload.formatSchemaSql(options.retention()));
        client.loadReferenceTable(
                SkyWatchWorkload.KNOWN_SOURCES_TABLE, options.createTraffic(0).getKnownSources());
        client.executeSql(IntStream.range(0, options.cluster().regionCount())
                .mapToObj(SkyWatchWorkload::formatStreamSql)
                .collect(Collectors.joining("\n")));
        client.executeSql(options.queries().stream().map(SkyWatchQuery::sql).collect(Collectors.joining("\n")));
    }

    private Placement connectClients(AustralisClient client) throws IOException {
        Map<String, TableDescription> tables = Stream.of(
                        SkyWatchWorkload.DETECTIONS_TABLE, SkyWatchWorkload.NOTICES_TABLE)
                .collect(Collectors.toMap(Function.identity(), client::describeTable));
        for (int regionIndex = 0; regionIndex < options.cluster().regionCount(); regionIndex++) {
            load.connectRegion(cluster.getDirectory(), tables);
        }
        subscribers.subscribeAll(cluster.getDirectory(), options, clock, listener);
        if (!waitForSubscribers(SubscriptionHistory::hasStarted, SETUP_TIMEOUT, "started", client)) {
            throw new AustralisException(AustralisException.Code.UNAVAILABLE, "the subscriptions did not start");
        }
        return new Placement(
                cluster.getConfig(),
                saveStatus(client, "status-before-load.json").queries());
    }

    private RunRecord applyLoad(AustralisClient client, Placement placement, MetricHistory metrics) throws IOException {
        compileGenerator();
        long earliestStart = clock.getTime() + LoadGenerator.LEAD_IN_TICKS * SkyWatchTraffic.TICK_DURATION;
        long startTime = Math.ceilDiv(earliestStart, Timestamps.SECOND) * Timestamps.SECOND;
        SkyWatchTraffic traffic = options.createTraffic(startTime);
        load.startSending(traffic);
        clock.sleepUntil(startTime);
        listener.onPhase(RunListener.Phase.LOADING);
        ResourceSample startSample = monitor.takeSample();
        try (var _ = new ProgressReporter(monitor, subscribers, load, listener)) {
            Duration healthyDuration = options.ramp()
                    .plus(options.warmup())
                    .plus(options.scenario() == Scenario.HEALTHY ? options.faultDuration() : Duration.ZERO);
            loadUntil(startTime + options.ramp().toNanos() + options.warmup().toNanos() / 2);
            ResourceSample steadySample = monitor.takeSample();
            loadUntil(startTime + healthyDuration.toNanos());
            ResourceSample faultSample = monitor.takeSample();

            Span faultSpan = options.scenario() == Scenario.HEALTHY
                    ? new Span(faultSample.time(), faultSample.time())
                    : runFault(client, placement, faultSample.computeRate(steadySample, ResourceSample::nodeCpuNanos));
            ResourceSample endSample = monitor.takeSample();
            SkyWatchInput input = new SkyWatchInput(traffic, closeStreams(client));

            RunRecord.Resources resources = new RunRecord.Resources(
                    startSample,
                    steadySample,
                    faultSample,
                    endSample,
                    monitor.updatePeakDiskBytes(),
                    readGcPauses(),
                    metrics);
            LoadFigures loadFigures = load.collectFigures(new Span(startTime, faultSpan.from() - Timestamps.SECOND));
            List<String> exitedNodes = cluster.listNodeNames().stream()
                    .filter(node -> cluster.findProcess(node).isEmpty())
                    .toList();
            return new RunRecord(
                    options,
                    input,
                    placement,
                    subscribers.listHistories(),
                    faultSpan,
                    outage,
                    loadFigures,
                    resources,
                    exitedNodes);
        }
    }

    /** Runs the generator until it has been compiled, so that the first ticks are sent on time. */
    private void compileGenerator() {
        SkyWatchTraffic traffic = options.createTraffic(0);
        for (int tick = 0; tick < 3 * SkyWatchTraffic.TICKS_PER_SECOND; tick++) {
            BatchCodec.encode(traffic.generateAllDetections(tick, tick + 1L));
        }
    }

    /** Returns the span of the fault, after the queries have recovered or the timeout has passed. */
    private Span runFault(AustralisClient client, Placement placement, double healthyCores) throws IOException {
        listener.onPhase(RunListener.Phase.FAULT);
        long startTime = clock.getTime();
        ProcessFaults processFaults = new ProcessFaults(cluster, clock, listener);
        switch (options.scenario()) {
            case LOSSY -> {
                cluster.sendWanCommand(new WanCommand.SetLoss(LOSS_PROBABILITY));
                loadUntil(startTime + options.faultDuration().toNanos());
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
                loadUntil(startTime + options.faultDuration().toNanos());
                stall.setStalled(false);
            }
            case CPU_THROTTLE -> throttleNodes(healthyCores * Scenario.THROTTLED_CPU_SHARE);
            // The hot key is part of the traffic.
            case HOT_KEY -> loadUntil(startTime + options.faultDuration().toNanos());
            default -> outage = NetworkFaults.runOutage(cluster, options, clock, listener);
        }
        long endTime = outage != null ? outage.healStart() : clock.getTime();
        listener.onPhase(RunListener.Phase.RECOVERING);
        waitForSubscribers(
                history -> history.hasRecoveredFrom(endTime), options.recoveryTimeout(), "recovered", client);
        loadUntil(clock.getTime() + FINAL_LOAD_DURATION.toNanos());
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

    /** Returns the number of ticks that were sent. A timeout is left to the gate to report. */
    private long closeStreams(AustralisClient client) throws IOException {
        listener.onPhase(RunListener.Phase.CLOSING_STREAMS);
        long tickCount = load.finishSending();
        Predicate<SubscriptionHistory> hasEnded = history -> history.getStableFrontier() == Timestamps.END;
        if (waitForSubscribers(hasEnded, options.recoveryTimeout(), "ended", client)) {
            waitUntil(load::isFullyAcknowledged, options.recoveryTimeout());
        }
        return tickCount;
    }

    private void loadUntil(long time) {
        waitUntil(() -> false, Duration.ofNanos(time - clock.getTime()));
    }

    /** Returns false after a timeout, and throws as soon as a source or a subscription has failed. */
    private boolean waitUntil(BooleanSupplier condition, Duration timeout) {
        return Polling.tryWaitUntil(
                () -> {
                    Optional<String> failure = load.findFailure().or(subscribers::findFailure);
                    if (failure.isPresent()) {
                        throw new AustralisException(AustralisException.Code.INTERNAL, failure.get());
                    }
                    return condition.getAsBoolean();
                },
                timeout);
    }

    private boolean waitForSubscribers(
            Predicate<SubscriptionHistory> condition, Duration timeout, String expectedState, AustralisClient client)
            throws IOException {
        if (waitUntil(() -> subscribers.listPendingNames(condition).isEmpty(), timeout)) {
            return true;
        }
        List<String> names = subscribers.listPendingNames(condition);
        listener.onProgress(names.size() + " subscriptions have not " + expectedState + " after " + timeout.toSeconds()
                + " s, such as " + names.subList(0, Math.min(5, names.size())));
        try {
            saveStatus(client, "status-not-" + expectedState + ".json");
        } catch (AustralisException exception) {
            listener.onProgress("cannot get the cluster's status: " + exception.getMessage());
        }
        return false;
    }

    private ClusterStatus saveStatus(AustralisClient client, String fileName) throws IOException {
        ClusterStatus status = client.getStatus();
        Files.write(outputDirectory.resolve(fileName), Json.encode(status));
        return status;
    }

    private List<GcPause> readGcPauses() throws IOException {
        List<GcPause> pauses = new ArrayList<>();
        for (String node : cluster.listNodeNames()) {
            pauses.addAll(GcPause.readLog(cluster.getGcLogFile(node)));
        }
        return pauses;
    }
}
