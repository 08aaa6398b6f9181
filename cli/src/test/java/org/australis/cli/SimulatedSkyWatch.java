package org.australis.cli;

import static org.australis.core.time.Timestamps.SECOND;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.australis.client.source.SourceSender;
import org.australis.client.subscriber.QuerySubscription;
import org.australis.core.batch.Batch;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Futures;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.skywatch.check.SubscriptionHistory;
import org.australis.lab.skywatch.reference.SkyWatchInput;
import org.australis.lab.skywatch.report.BenchmarkReport;
import org.australis.lab.skywatch.report.RunVerifier;
import org.australis.lab.skywatch.run.LoadFigures;
import org.australis.lab.skywatch.run.MetricHistory;
import org.australis.lab.skywatch.run.Placement;
import org.australis.lab.skywatch.run.ResourceSample;
import org.australis.lab.skywatch.run.RunOptions;
import org.australis.lab.skywatch.run.RunRecord;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.workload.SkyWatchQuery;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import org.australis.lab.wan.LinkConditions;
import org.australis.simulation.SimulatedCluster;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;

/** One run of the Sky Watch benchmark in virtual time, where work takes no time. Its record is for the benchmark's verifier. */
final class SimulatedSkyWatch {
    private static final int LEAD_IN_TICK_COUNT = 3 * SkyWatchTraffic.TICKS_PER_SECOND;
    private static final long FINAL_LOAD_NANOS = 4 * SECOND;

    private record SiteSource(SourceSender sender, List<String> streams, LongFunction<Batch> rowsByTick) {}

    private final RunOptions options;
    private final SimulatedWorld world;
    private final SimulatedCluster cluster;
    private final SkyWatchTraffic traffic;
    private final List<String> sourceProcesses = new ArrayList<>();
    private final List<SiteSource> sources = new ArrayList<>();
    private final List<SubscriptionHistory> subscriptions = new ArrayList<>();
    private long endTick = Long.MAX_VALUE;
    private long unacknowledgedCount;

    SimulatedSkyWatch(RunOptions options) {
        this.options = options;
        world = new SimulatedWorld(options.seed());
        cluster = startCluster(world, options.cluster());
        List<String> regions = cluster.getConfig().listRegions();
        cluster.executeSql(SkyWatchWorkload.formatSchemaSql(options.retention()));
        cluster.await(cluster.getAdmin()
                .loadReferenceTable(
                        SkyWatchWorkload.KNOWN_SOURCES_TABLE,
                        options.createTraffic(0).getKnownSources()));
        IntStream.range(0, regions.size())
                .mapToObj(SkyWatchWorkload::formatStreamSql)
                .forEach(cluster::executeSql);
        options.queries().forEach(query -> cluster.executeSql(query.sql()));
        long earliestStart = getTime() + LEAD_IN_TICK_COUNT * SkyWatchTraffic.TICK_DURATION;
        traffic = options.createTraffic(Math.ceilDiv(earliestStart, SECOND) * SECOND);
        IntStream.range(0, regions.size()).forEach(this::connectClients);
    }

    static SimulatedCluster startCluster(SimulatedWorld world, LocalClusterOptions options) {
        ClusterConfig config =
                options.createConfig(IntStream.iterate(1, port -> port + 1).iterator());
        List<String> regions = config.listRegions();
        for (int first = 0; first < regions.size(); first++) {
            for (int second = 0; second < first; second++) {
                LinkConditions link = options.wanProfile().createConditions(first, second, regions.size());
                world.getNetwork().setRoundTrip(regions.get(first), regions.get(second), link.roundTripNanos());
            }
        }
        return new SimulatedCluster(world, config);
    }

    /** Applies the load and the fault, and verifies the record. The evidence goes to {@code outputDirectory}. */
    BenchmarkReport executeRun(Path outputDirectory) throws IOException, SQLException {
        scheduleTick(-LEAD_IN_TICK_COUNT);
        world.runFor(
                traffic.getTickStart(0) + options.ramp().plus(options.warmup()).toNanos() - getTime());
        Placement placement = Placement.fromStatus(
                cluster.getConfig(),
                cluster.await(cluster.getAdmin().getStatus("")).queries());
        long faultStart = getTime();
        runFault();
        long faultEnd = getTime();
        long timeoutNanos = options.recoveryTimeout().toNanos();
        world.runUntil(
                () -> subscriptions.stream().allMatch(history -> history.hasRecoveredFrom(faultEnd)), timeoutNanos);
        endTick = (getTime() + FINAL_LOAD_NANOS - traffic.getTickStart(0)) / SkyWatchTraffic.TICK_DURATION;
        world.runUntil(
                () -> unacknowledgedCount == 0
                        && subscriptions.stream().allMatch(history -> history.getStableFrontier() == Timestamps.END),
                timeoutNanos);

        ResourceSample sample = new ResourceSample(faultStart, 0, 0, 0, 0, 0, 0);
        RunRecord run = new RunRecord(
                options,
                new SkyWatchInput(traffic, endTick),
                placement,
                new Span(faultStart, faultEnd),
                options.scenario().hasOutage()
                        ? options.createOutage(faultStart, faultStart, faultEnd, faultEnd)
                        : null,
                new LoadFigures(0, 0, 0, new Histogram(2), new Histogram(2), new Histogram(2)),
                new RunRecord.Resources(sample, sample, sample, sample, 0, List.of(), new MetricHistory()),
                List.of(),
                false);
        return new RunVerifier(run, subscriptions, Duration.ZERO).verifyRun(outputDirectory, _ -> {});
    }

    private void runFault() {
        List<SimulatedProcess> nodes = cluster.getConfig().nodes().stream()
                .map(node -> world.getProcess(node.name()))
                .toList();
        switch (options.scenario()) {
            case ROLLING_RESTART -> nodes.forEach(this::restartWhenSafe);
            case RESTART_ALL -> restartNodes(nodes);
            case UPLINK -> isolateGroups(List.of(sourceProcesses));
            case REGION_SPLIT, HALF_SPLIT, STORM ->
                isolateGroups(options.createOutage(0, 0, 0, 0).components().stream()
                        .map(component -> component.stream()
                                .map(LocalClusterOptions::formatRegionName)
                                .toList())
                        .toList());
            default -> throw new IllegalArgumentException("scenario " + options.scenario() + " is not simulated");
        }
    }

    private void isolateGroups(List<List<String>> groups) {
        groups.forEach(group -> world.getNetwork().isolate(group.toArray(String[]::new)));
        world.runFor(options.faultDuration().toNanos());
        world.getNetwork().heal();
    }

    private void restartWhenSafe(SimulatedProcess node) {
        long deadline = getTime() + options.recoveryTimeout().toNanos();
        while (!cluster.await(cluster.getAdmin().checkStop(List.of(node.getName())))
                .reasons()
                .isEmpty()) {
            if (getTime() > deadline) {
                throw new IllegalStateException(world.describe(node.getName() + " has not become safe to stop"));
            }
            world.runFor(SECOND / 4);
        }
        restartNodes(List.of(node));
    }

    private void restartNodes(List<SimulatedProcess> nodes) {
        nodes.forEach(SimulatedProcess::kill);
        world.runFor(options.faultDuration().toNanos());
        nodes.forEach(SimulatedProcess::restart);
    }

    private void connectClients(int regionIndex) {
        String region = LocalClusterOptions.formatRegionName(regionIndex);
        Endpoint sourceEndpoint = cluster.createClient("source-" + region, region);
        sourceProcesses.add(sourceEndpoint.name());
        for (int site : SkyWatchWorkload.listSites(regionIndex)) {
            sources.add(new SiteSource(
                    new SourceSender(sourceEndpoint, SkyWatchWorkload.DETECTIONS_TABLE),
                    SkyWatchWorkload.listStreamNames(site),
                    tick -> traffic.generateDetections(site, tick)));
        }
        if (regionIndex == SkyWatchWorkload.NOTICE_REGION_INDEX) {
            sources.add(new SiteSource(
                    new SourceSender(sourceEndpoint, SkyWatchWorkload.NOTICES_TABLE),
                    List.of(SkyWatchWorkload.NOTICE_STREAM),
                    traffic::generateNotices));
        }
        Endpoint subscriberEndpoint = cluster.createClient("subscriber-" + region, region);
        for (SkyWatchQuery query : options.listSubscribedQueries(regionIndex)) {
            SubscriptionHistory history = new SubscriptionHistory(query, regionIndex, this::getTime, (_, _) -> {});
            subscriptions.add(history);
            new QuerySubscription(subscriberEndpoint, query.name(), Timestamps.BEGINNING, history);
        }
    }

    /** Every source sends {@code tick} at its end. {@code endTick} closes the streams. */
    private void scheduleTick(long tick) {
        world.schedule(traffic.getTickStart(tick + 1) - getTime(), () -> {
            long from = tick == -LEAD_IN_TICK_COUNT ? Timestamps.BEGINNING : traffic.getTickStart(tick);
            long to = tick == endTick ? Timestamps.END : traffic.getTickStart(tick + 1);
            for (SiteSource source : sources) {
                Batch rows = tick < 0 || tick == endTick
                        ? Batch.EMPTY
                        : source.rowsByTick().apply(tick);
                unacknowledgedCount++;
                Futures.addCallbacks(
                        source.sender().send(source.streams(), from, to, rows),
                        _ -> unacknowledgedCount--,
                        world::fail);
            }
            if (tick < endTick) {
                scheduleTick(tick + 1);
            }
        });
    }

    private long getTime() {
        return SimulatedWorld.WALL_CLOCK_ORIGIN + world.getTime();
    }
}
