package org.australis.catalog.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.Catalog;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.RegionLatencyEntry;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.transport.Endpoint;
import org.australis.transport.rpc.HedgedCall;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the round trips from this node's region to every region, and records them in the catalog. The region's first
 * live node does it, at start-up and then at growing intervals.
 */
public final class LatencyMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(LatencyMonitor.class);
    private static final int MIN_SAMPLE_COUNT = 4;
    private static final int MAX_SAMPLE_COUNT = 30;
    private static final long SEARCH_TIMEOUT_NANOS = 3 * Timestamps.SECOND;
    private static final long MIN_PERIOD_NANOS = Timestamps.SECOND;
    private static final int PERIOD_GROWTH_FACTOR = 4;
    private static final long MAX_PERIOD_NANOS = 120 * Timestamps.SECOND;

    /** Load and relaying inflate a measurement, so an increase must last this many rounds. A decrease counts at once. */
    private static final int LASTING_ROUND_COUNT = 3;

    private final Endpoint endpoint;
    private final Catalog catalog;
    private final NodeProbe probe;
    private final List<String> regions;
    private final Map<String, Integer> increaseCountsByRegion = new HashMap<>();
    private long periodNanos = MIN_PERIOD_NANOS;

    public LatencyMonitor(Endpoint endpoint, Catalog catalog) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        this.probe = new NodeProbe(endpoint);
        this.regions = endpoint.config().listRegions();
    }

    public void start() {
        runRound();
    }

    private void runRound() {
        CompletableFuture<Boolean> round = probe.isRegionMonitor()
                .thenCompose(monitoring -> !monitoring
                        ? CompletableFuture.completedFuture(true)
                        : Futures.collectAll(regions.stream()
                                        .map(this::measureRegion)
                                        .toList())
                                .thenCompose(this::recordMeasurements));
        Futures.addCallbacks(round, recorded -> scheduleRound(), error -> {
            LOG.debug("cannot record the round trips of region {}: {}", endpoint.region(), error.getMessage());
            scheduleRound();
        });
    }

    private void scheduleRound() {
        periodNanos = findRecordedRoundTrips().size() < regions.size()
                ? MIN_PERIOD_NANOS
                : Math.min(PERIOD_GROWTH_FACTOR * periodNanos, MAX_PERIOD_NANOS);
        endpoint.scheduler().schedule(periodNanos, this::runRound);
    }

    private Map<String, Long> findRecordedRoundTrips() {
        RegionLatencyEntry entry = catalog.getSnapshot().find(RegionLatencyEntry.KIND, endpoint.region());
        return entry == null ? Map.of() : entry.roundTripNanosByRegion();
    }

    /** Returns the smallest of several round trips, or nothing if the region does not answer. */
    private CompletableFuture<Optional<Long>> measureRegion(String region) {
        List<String> targets = new ArrayList<>(endpoint.config().listNodeNames(region));
        if (targets.remove(endpoint.name())) {
            targets.addLast(endpoint.name());
        }
        return HedgedCall.start(
                        endpoint.scheduler(),
                        targets,
                        Timestamps.SECOND,
                        SEARCH_TIMEOUT_NANOS,
                        node -> probe.sendPing(node).thenApply(response -> node))
                .thenCompose(node -> sampleRoundTrips(node, new ArrayList<>()))
                .thenApply(Optional::of)
                .exceptionally(error -> Optional.empty());
    }

    /** Samples until the three smallest agree, because a node that is starting adds more than most links take. */
    private CompletableFuture<Long> sampleRoundTrips(String node, List<Long> samples) {
        Collections.sort(samples);
        if (samples.size() == MAX_SAMPLE_COUNT
                || (samples.size() >= MIN_SAMPLE_COUNT
                        && samples.get(2) - samples.getFirst()
                                <= RegionTopology.getToleranceNanos(samples.getFirst()))) {
            return CompletableFuture.completedFuture(samples.getFirst());
        }
        long startNanos = endpoint.monotonicNanos();
        return probe.sendPing(node).thenCompose(_ -> {
            samples.add(endpoint.monotonicNanos() - startNanos);
            return sampleRoundTrips(node, samples);
        });
    }

    private CompletableFuture<Boolean> recordMeasurements(List<Optional<Long>> measurements) {
        Map<String, Long> recorded = findRecordedRoundTrips();
        Map<String, Long> updated = new TreeMap<>(recorded);
        for (int index = 0; index < regions.size(); index++) {
            String region = regions.get(index);
            measurements
                    .get(index)
                    .filter(nanos -> isLastingChange(region, recorded.get(region), nanos))
                    .ifPresent(nanos -> updated.put(region, nanos));
        }
        if (updated.equals(recorded)) {
            return CompletableFuture.completedFuture(true);
        }
        if (recorded.size() == regions.size()) {
            // A record that needed correction was probably made under load, and this one may be too.
            periodNanos = MIN_PERIOD_NANOS / PERIOD_GROWTH_FACTOR;
        }
        Transaction transaction = Transaction.create();
        transaction.requireUnchanged(catalog.getSnapshot(), RegionLatencyEntry.KIND, endpoint.region());
        transaction.put(RegionLatencyEntry.KIND, endpoint.region(), new RegionLatencyEntry(endpoint.region(), updated));
        return catalog.submit(transaction);
    }

    private boolean isLastingChange(String region, @Nullable Long recordedNanos, long measuredNanos) {
        if (recordedNanos == null
                || Math.abs(measuredNanos - recordedNanos) <= RegionTopology.getToleranceNanos(recordedNanos)) {
            increaseCountsByRegion.remove(region);
            return recordedNanos == null;
        }
        if (measuredNanos > recordedNanos
                && increaseCountsByRegion.merge(region, 1, Integer::sum) < LASTING_ROUND_COUNT) {
            return false;
        }
        increaseCountsByRegion.remove(region);
        return true;
    }
}
