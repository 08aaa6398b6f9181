package org.australis.cli;

import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.client.source.SourceSender;
import org.australis.core.batch.Batch;
import org.australis.core.io.Capacities;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import org.australis.lab.wan.WanProfile;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.simulation.SimulatedCluster;
import org.australis.testkit.SimulatedWorld;
import org.australis.transport.Endpoint;

/**
 * The benchmark's 10-minute split of all regions in virtual time, where work takes no time, so only windows and round trips limit the
 * correction. The rate, the bandwidth and all capacities are divided by {@link #SCALE}, so windows fill as they do at full size.
 */
final class ScaledStorm {
    private static final int SCALE = 64;
    private static final int REGION_COUNT = 12;
    private static final int SITE_COUNT = 60;
    private static final int STREAMS_PER_SITE = 1;
    private static final long SPLIT_DURATION = 600 * SECOND;

    /** What one connection moves per round trip with the default send buffer of Linux, 4 MiB. */
    private static final long SOCKET_WINDOW_BYTES = 2_600_000;

    private static final int TICKS_PER_SEGMENT = 5;

    /** In the split, event time passes this many times faster than the clock, since simulating idle nodes takes the most time. */
    private static final int SPLIT_SPEED = 20;

    private final SimulatedWorld world;
    private final SimulatedCluster cluster;
    private final SkyWatchTraffic traffic;
    private final List<SourceSender> senders = new ArrayList<>();
    private final TreeMap<Long, Integer> unacknowledgedCountsByEnd = new TreeMap<>();
    private long nextTick;
    private int speed = 1;

    /** Runs the queries that match {@code queryPattern} until the end of the split. {@code heapMebibytes} is the heap at full size. */
    ScaledStorm(long seed, String queryPattern, long heapMebibytes, int nodesPerRegion) {
        world = new SimulatedWorld(seed);
        Capacities defaults = Capacities.DEFAULT;
        world.setCapacities(new Capacities(
                defaults.stepRowCount() / SCALE,
                defaults.creditBytes() / SCALE,
                defaults.blockBytes() / SCALE,
                defaults.chunkBytes() / SCALE,
                defaults.spoolQuotaBytes() / SCALE,
                (heapMebibytes << 20) / SCALE));
        world.getNetwork().setBandwidth(1_250_000_000L / SCALE);
        world.getNetwork().setWindow(SOCKET_WINDOW_BYTES / SCALE);
        cluster = SimulatedSkyWatch.startCluster(
                world, new LocalClusterOptions(REGION_COUNT, nodesPerRegion, WanProfile.RING));
        cluster.executeSql(SkyWatchWorkload.formatSchemaSql(null));
        IntStream.range(0, REGION_COUNT)
                .mapToObj(region -> SkyWatchWorkload.formatStreamSql(region, STREAMS_PER_SITE))
                .forEach(cluster::executeSql);
        SkyWatchWorkload.listQueries(REGION_COUNT, Pattern.compile(queryPattern))
                .forEach(query -> cluster.executeSql(query.sql()));
        traffic = new SkyWatchTraffic(
                seed,
                400_000 / SCALE,
                SITE_COUNT,
                STREAMS_PER_SITE,
                (SimulatedWorld.WALL_CLOCK_ORIGIN + world.getTime() - SPLIT_DURATION) / SECOND * SECOND,
                new SkyWatchTraffic.Schedule(0, 0, 0));
        List<String> regions = cluster.getConfig().listRegions();
        List<Endpoint> endpoints = regions.stream()
                .map(region -> cluster.createClient("source-" + region, region))
                .toList();
        IntStream.range(0, SITE_COUNT)
                .forEach(site ->
                        senders.add(new SourceSender(endpoints.get(site * REGION_COUNT / SITE_COUNT), "detections")));
        sendSegments();
        world.runFor(8 * SECOND);
        regions.forEach(world.getNetwork()::isolate);
        speed = SPLIT_SPEED;
        world.runFor(SPLIT_DURATION / SPLIT_SPEED);
        speed = 1;
    }

    SimulatedWorld getWorld() {
        return world;
    }

    SimulatedCluster getCluster() {
        return cluster;
    }

    /** The seconds from healing until the backlog has committed, and until every query is stable within 3 s of its input. */
    record Correction(double commitSeconds, double stableSeconds, long fullSizeWanBytes) {}

    Correction healSplit() {
        world.getNetwork().heal();
        long startNanos = world.getTime();
        long startWanBytes = world.getNetwork().getWanByteCount();
        long backlogEnd = traffic.getTickStart(nextTick);
        world.runUntil(() -> unacknowledgedCountsByEnd.headMap(backlogEnd, true).isEmpty(), 60 * SECOND);
        double commitSeconds = (double) (world.getTime() - startNanos) / SECOND;
        List<QueryEntry> queries = new ArrayList<>(cluster.getCatalog().list(QueryEntry.KIND));
        while (!queries.isEmpty() && world.getTime() - startNanos < 60 * SECOND) {
            world.runFor(SECOND / 10);
            queries.removeIf(query -> findFrontier(query) > traffic.getTickStart(nextTick) - 3 * SECOND);
        }
        return new Correction(
                commitSeconds,
                (double) (world.getTime() - startNanos) / SECOND,
                (world.getNetwork().getWanByteCount() - startWanBytes) * SCALE);
    }

    private long findFrontier(QueryEntry query) {
        return query.listOutputNodes().stream()
                .flatMap(node -> cluster.getNode(node).listFragmentStatuses().stream())
                .filter(status -> status.queryId() == query.id()
                        && status.stage() == query.stages().size() - 1)
                .mapToLong(ClusterStatus.FragmentStatus::stableFrontier)
                .max()
                .orElseThrow();
    }

    private void sendSegments() {
        long firstTick = nextTick;
        int tickCount = TICKS_PER_SEGMENT * (speed > 1 ? 4 : 1);
        nextTick += tickCount;
        long from = firstTick == 0 ? Timestamps.BEGINNING : traffic.getTickStart(firstTick);
        long to = traffic.getTickStart(nextTick);
        unacknowledgedCountsByEnd.put(to, SITE_COUNT);
        for (int index = 0; index < SITE_COUNT; index++) {
            int site = index;
            Batch rows = Batch.concatenate(LongStream.range(firstTick, nextTick)
                    .mapToObj(tick -> traffic.generateDetections(site, tick))
                    .toList());
            Futures.addCallbacks(
                    senders.get(site).send(SkyWatchWorkload.listStreamNames(site, STREAMS_PER_SITE), from, to, rows),
                    _ -> unacknowledgedCountsByEnd.computeIfPresent(to, (_, count) -> count == 1 ? null : count - 1),
                    world::fail);
        }
        world.schedule(tickCount * SkyWatchTraffic.TICK_DURATION / speed, this::sendSegments);
    }
}
