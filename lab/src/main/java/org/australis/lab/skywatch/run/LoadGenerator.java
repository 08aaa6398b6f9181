package org.australis.lab.skywatch.run;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.australis.client.AustralisClient;
import org.australis.client.Source;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.lab.cluster.LocalClusterOptions;
import org.australis.lab.skywatch.traffic.SkyWatchTraffic;
import org.australis.lab.skywatch.workload.SkyWatchWorkload;
import org.australis.protocol.admin.AdminMethods;
import org.australis.protocol.admin.AdminMethods.TableDescription;
import org.australis.runtime.ClusterDirectory;
import org.jspecify.annotations.Nullable;

/**
 * The open-loop sources: one per site and one for the notices, with one thread and one client per region. Each sends
 * one segment per tick when the clock reaches the tick's end, whether or not earlier ones are acknowledged. With
 * {@link Boundaries#INDEPENDENT}, each stream of a site sends its segments when the clock reaches their ends.
 */
final class LoadGenerator implements AutoCloseable {
    /** Empty ticks before tick 0, during which the sources connect. */
    static final int LEAD_IN_TICKS = 3 * SkyWatchTraffic.TICKS_PER_SECOND;

    /** The SOCKS5 user name by which the WAN emulator recognizes sources. */
    private static final String CLIENT_NAME = "source";

    /** A source blocks at 250,000 unacknowledged segments, which this many independent streams reach in a split of 17 minutes. */
    private static final int MAX_BEAMS_PER_SOURCE = 24;

    private final WallClock clock;
    private final Boundaries boundaries;
    private final long seed;
    private final List<AustralisClient> clients = new ArrayList<>();
    private final List<List<SiteSource>> sourcesByRegion = new ArrayList<>();
    private final Histogram latenessMicros = new ConcurrentHistogram(2);
    private final List<AcknowledgementLog> acknowledgementLogs = new ArrayList<>();
    private final AtomicLong unacknowledgedCount = new AtomicLong();
    private final LongAccumulator maxUnacknowledgedCount = new LongAccumulator(Math::max, 0);
    private final LongAdder tupleCount = new LongAdder();
    private final AtomicReference<@Nullable String> failure = new AtomicReference<>();
    private final List<Thread> threads = new ArrayList<>();
    private long endTick;
    private long claimedTickCount;
    private volatile boolean closed;

    /**
     * {@code site} is -1 for the notices.
     *
     * @param beams for independent boundaries, one per stream; otherwise empty
     */
    private record SiteSource(Source source, int site, List<String> streams, List<Beam> beams, long start) {
        Batch generateRows(SkyWatchTraffic traffic, long tick) {
            if (tick < 0) {
                return Batch.EMPTY;
            }
            return site < 0 ? traffic.generateNotices(tick) : traffic.generateDetections(site, tick);
        }
    }

    /** {@code streams} has one name. */
    private record Beam(Source source, List<String> streams) {}

    private record StreamSegment(SiteSource source, StreamCutter.Segment segment) {}

    LoadGenerator(WallClock clock, Boundaries boundaries, long seed) {
        this.clock = clock;
        this.boundaries = boundaries;
        this.seed = seed;
    }

    /** Opens the sources of the regions, whose streams must exist. Each takes several round trips, so the regions run concurrently. */
    void connectRegions(
            ClusterDirectory directory,
            List<Integer> regionIndexes,
            Map<String, TableDescription> tables,
            int beamsPerSite) {
        for (int regionIndex : regionIndexes) {
            clients.add(
                    AustralisClient.connect(directory, LocalClusterOptions.formatRegionName(regionIndex), CLIENT_NAME));
        }
        IntStream.range(0, regionIndexes.size())
                .boxed()
                .gather(Gatherers.mapConcurrent(
                        regionIndexes.size(),
                        index -> openSources(clients.get(index), regionIndexes.get(index), tables, beamsPerSite)))
                .forEachOrdered(sourcesByRegion::add);
    }

    private List<SiteSource> openSources(
            AustralisClient client, int regionIndex, Map<String, TableDescription> tables, int beamsPerSite) {
        List<SiteSource> sources = new ArrayList<>();
        for (int site : SkyWatchWorkload.listSites(regionIndex)) {
            TableDescription table = Objects.requireNonNull(tables.get(SkyWatchWorkload.DETECTIONS_TABLE));
            sources.add(openSource(client, table, site, SkyWatchWorkload.listStreamNames(site, beamsPerSite)));
        }
        if (regionIndex == SkyWatchWorkload.NOTICE_REGION_INDEX) {
            TableDescription table = Objects.requireNonNull(tables.get(SkyWatchWorkload.NOTICES_TABLE));
            sources.add(openSource(client, table, -1, List.of(SkyWatchWorkload.NOTICE_STREAM)));
        }
        return sources;
    }

    private SiteSource openSource(AustralisClient client, TableDescription table, int site, List<String> streams) {
        long start = table.streams().stream()
                .filter(stream -> streams.contains(stream.name()))
                .mapToLong(AdminMethods.StreamDescription::start)
                .max()
                .orElseThrow();
        Source source = client.openSource(table.definition().name(), Long.MAX_VALUE);
        List<Beam> beams = new ArrayList<>();
        for (int beam = 0; boundaries == Boundaries.INDEPENDENT && site >= 0 && beam < streams.size(); beam++) {
            Source beamSource = beam == 0
                    ? source
                    : beam % MAX_BEAMS_PER_SOURCE == 0
                            ? client.openSource(table.definition().name(), Long.MAX_VALUE)
                            : beams.getLast().source();
            beams.add(new Beam(beamSource, List.of(streams.get(beam))));
        }
        return new SiteSource(source, site, streams, beams, start);
    }

    synchronized void startSending(SkyWatchTraffic traffic, long tickCount) {
        endTick = tickCount;
        for (List<SiteSource> sources : sourcesByRegion) {
            AcknowledgementLog log = new AcknowledgementLog();
            acknowledgementLogs.add(log);
            threads.add(Thread.ofPlatform()
                    .name("load-" + threads.size())
                    .daemon()
                    .uncaughtExceptionHandler((_, error) -> recordFailure(error))
                    .start(() -> sendTicks(traffic, sources, log)));
        }
    }

    private void sendTicks(SkyWatchTraffic traffic, List<SiteSource> sources, AcknowledgementLog log) {
        Map<SiteSource, StreamCutter> cutters = new LinkedHashMap<>();
        List<SiteSource> alignedSources = new ArrayList<>(sources);
        long tick = -LEAD_IN_TICKS;
        for (; !closed && claimTick(tick); tick++) {
            long to = traffic.getTickStart(tick + 1);
            if (cutters.isEmpty()) {
                // Generating in the middle of the tick keeps it away from the moment at which the cluster is busiest.
                clock.sleepUntil(to - SkyWatchTraffic.TICK_DURATION / 2);
            }
            Batch[] batches = new Batch[alignedSources.size()];
            for (int index = 0; index < batches.length; index++) {
                batches[index] = alignedSources.get(index).generateRows(traffic, tick);
            }
            long currentTick = tick;
            sendStreamSegments(
                    cutters,
                    (source, cutter) -> cutter.cutSegments(source.generateRows(traffic, currentTick), to),
                    log);
            clock.sleepUntil(to);
            for (int index = 0; index < batches.length; index++) {
                SiteSource source = alignedSources.get(index);
                long from = tick == -LEAD_IN_TICKS ? source.start() : traffic.getTickStart(tick);
                sendSegment(source.source(), source.streams(), from, to, batches[index], log);
            }
            if (tick >= 0) {
                latenessMicros.recordValue((clock.getTime() - to) / Timestamps.MICROSECOND);
            }
            if (tick == -LEAD_IN_TICKS) {
                sources.stream()
                        .filter(source -> !source.beams().isEmpty())
                        .forEach(source -> cutters.put(
                                source,
                                new StreamCutter(
                                        seed, source.site(), source.streams().size(), to)));
                alignedSources.removeAll(cutters.keySet());
            }
        }
        long endTime = traffic.getTickStart(tick);
        sendStreamSegments(cutters, (_, cutter) -> cutter.cutLastSegments(endTime), log);
        for (int index = 0; index < sources.size() && !closed; index++) {
            SiteSource source = sources.get(index);
            sendSegment(source.source(), source.streams(), endTime, Timestamps.END, Batch.EMPTY, null);
        }
    }

    /** Logs the acknowledgements of one stream per site, so that the size of the log does not depend on their number. */
    private void sendStreamSegments(
            Map<SiteSource, StreamCutter> cutters,
            BiFunction<SiteSource, StreamCutter, List<StreamCutter.Segment>> segmentGetter,
            AcknowledgementLog log) {
        List<StreamSegment> segments = new ArrayList<>();
        cutters.forEach((source, cutter) -> segmentGetter
                .apply(source, cutter)
                .forEach(segment -> segments.add(new StreamSegment(source, segment))));
        segments.sort(Comparator.comparingLong(entry -> entry.segment().to()));
        for (int index = 0; index < segments.size() && !closed; index++) {
            StreamCutter.Segment segment = segments.get(index).segment();
            Beam beam = segments.get(index).source().beams().get(segment.beam());
            clock.sleepUntil(segment.to());
            sendSegment(
                    beam.source(),
                    beam.streams(),
                    segment.from(),
                    segment.to(),
                    segment.rows(),
                    segment.beam() == 0 ? log : null);
        }
    }

    private void sendSegment(
            Source source, List<String> streams, long from, long to, Batch rows, @Nullable AcknowledgementLog log) {
        maxUnacknowledgedCount.accumulate(unacknowledgedCount.incrementAndGet());
        tupleCount.add(rows.rowCount());
        var _ = source.send(streams, from, to, rows).whenComplete((_, error) -> {
            if (error != null) {
                recordFailure(error);
                return;
            }
            if (log != null) {
                log.addAcknowledgement(to, clock.getTime());
            }
            unacknowledgedCount.decrementAndGet();
        });
    }

    private void recordFailure(Throwable error) {
        failure.compareAndSet(null, "a source failed: " + error);
    }

    private synchronized boolean claimTick(long tick) {
        claimedTickCount = Math.max(claimedTickCount, Math.min(tick + 1, endTick));
        return tick < endTick;
    }

    /** Makes every source close its streams after the same tick, and returns the number of ticks. */
    synchronized long finishSending() {
        endTick = claimedTickCount;
        return endTick;
    }

    boolean isFullyAcknowledged() {
        return threads.stream().noneMatch(Thread::isAlive) && unacknowledgedCount.get() == 0;
    }

    long countTuples() {
        return tupleCount.sum();
    }

    long countUnacknowledgedSegments() {
        return unacknowledgedCount.get();
    }

    Optional<String> findFailure() {
        return Optional.ofNullable(failure.get());
    }

    LoadLog getLog() {
        return new LoadLog(
                tupleCount.sum(),
                unacknowledgedCount.get(),
                maxUnacknowledgedCount.get(),
                latenessMicros.copy(),
                acknowledgementLogs);
    }

    @Override
    public void close() {
        closed = true;
        clients.forEach(AustralisClient::close);
    }
}
