package org.australis.dataflow.scan;

import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryStreams;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.feed.FeedId;
import org.australis.dataflow.step.ScanErrors;
import org.australis.dataflow.step.StepResources;
import org.australis.engine.plan.OutputGrid;
import org.australis.ingest.LocalPartitions;
import org.australis.ingest.PartitionView;
import org.australis.protocol.feed.MissingInput;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * Starts scans when consumers ask for them. A spare member stops one when no consumer is left. The preferred member keeps
 * it running, so that the consumers that return after a split find its recent output, instead of starting it cold.
 */
public final class ScanHost {
    private static final long IDLE_TIMEOUT_NANOS = 100 * Timestamps.MILLISECOND;
    private static final long SWEEP_PERIOD_NANOS = 225 * Timestamps.MILLISECOND;
    private static final long PREFERENCE_CHECK_PERIOD_NANOS = 2 * Timestamps.SECOND;
    /** Deadlines are rounded down to this, so that more scans share an SUnion. */
    private static final long DEADLINE_RESOLUTION_NANOS = 50 * Timestamps.MILLISECOND;

    /** A scan that emits only at window ends runs this rarely, which saves messages and cache misses. */
    private static final long MAX_BOUNDARY_GRID = 250 * Timestamps.MILLISECOND;

    private record ScanKey(long queryId, int scan, String region, long membershipVersion, boolean outdated) {}

    private final Endpoint endpoint;
    private final StepResources resources;
    private final LocalPartitions partitions;
    private final RecomputationQueue recomputations;
    private final Map<ScanInput.Key, ScanInput> inputs = new LinkedHashMap<>();
    private final Map<ScanKey, RunningScan> scans = new LinkedHashMap<>();
    private final Map<ScanKey, Long> lastUseNanos = new HashMap<>();
    private final Map<ScanErrors.Source, Long> errorCounts = new LinkedHashMap<>();
    private long nextSweepNanos;
    private int busyCount;

    public ScanHost(Endpoint endpoint, StepResources resources, LocalPartitions partitions) {
        this.resources = resources;
        this.endpoint = endpoint;
        this.partitions = partitions;
        recomputations = new RecomputationQueue(endpoint.scheduler(), resources.replayGate(), endpoint.capacities());
    }

    /** Returns the running scan, or null if this node cannot serve it yet. */
    @Nullable
    public RunningScan findOrStart(DeployedQuery query, FeedId.Scan feed, long consumerFrontier) {
        PartitionId partition = new PartitionId(query.getScan(feed.scan()).table(), feed.region());
        PartitionView view = partitions.findPartition(partition);
        if (view == null) {
            return null;
        }
        boolean isOutdated = isOutdated(query, feed, view);
        ScanKey key = new ScanKey(feed.queryId(), feed.scan(), feed.region(), feed.membershipVersion(), isOutdated);
        RunningScan scan = scans.get(key);
        if (scan == null || scan.isClosed()) {
            scan = new RunningScan(
                    endpoint,
                    resources,
                    recomputations,
                    partitions,
                    query,
                    feed,
                    findOrCreateInput(createInputKey(query, feed, partition, view, isOutdated), view),
                    consumerFrontier,
                    errorCount -> addErrors(feed, errorCount));
            scans.put(key, scan);
            scan.start();
        }
        lastUseNanos.put(key, endpoint.monotonicNanos());
        scan.publishStall();
        return scan;
    }

    /** Publishes stalls and stops idle scans. */
    public void poll() {
        long now = endpoint.monotonicNanos();
        recomputations.releaseBlocks();
        boolean hasStallChanged = false;
        for (ScanInput input : List.copyOf(inputs.values())) {
            input.setBacklogPostponed(!resources.replayGate().isOpen());
            List<MissingInput> previousStall = input.getStalledOn();
            // Consumers wait at every member during a stall. When it ends, they return to the preferred one.
            if (input.updateStall(now)) {
                closeScans(key -> {
                    RunningScan scan = Objects.requireNonNull(scans.get(key));
                    return scan.getInput().equals(input) && !isPreferred(key, scan);
                });
            }
            hasStallChanged |= !input.getStalledOn().equals(previousStall);
        }
        busyCount = 0;
        for (RunningScan scan : scans.values()) {
            scan.poll();
            busyCount += scan.isBusy() ? 1 : 0;
        }
        // A full pass over hundreds of scans is too slow for every poll.
        if (!hasStallChanged && now < nextSweepNanos) {
            return;
        }
        nextSweepNanos = now + SWEEP_PERIOD_NANOS;
        scans.forEach((key, scan) -> {
            if (scan.hasSubscribers()) {
                lastUseNanos.put(key, now);
                scan.publishStall();
            } else if (now - lastUseNanos.getOrDefault(key, now) > IDLE_TIMEOUT_NANOS && isPreferred(key, scan)) {
                lastUseNanos.put(key, now + PREFERENCE_CHECK_PERIOD_NANOS);
            }
        });
        closeScans(key -> now - lastUseNanos.getOrDefault(key, now) > IDLE_TIMEOUT_NANOS);
    }

    public List<ScanErrors> listErrors() {
        return errorCounts.entrySet().stream()
                .map(entry -> new ScanErrors(entry.getKey(), entry.getValue()))
                .toList();
    }

    public void retainErrorCounts(Set<Long> queryIds) {
        errorCounts.keySet().removeIf(source -> !queryIds.contains(source.queryId()));
    }

    private void addErrors(FeedId.Scan feed, long errorCount) {
        if (errorCount > 0) {
            errorCounts.merge(new ScanErrors.Source(feed.queryId(), feed.scan(), feed.region()), errorCount, Long::sum);
        }
    }

    public int countScans() {
        return scans.size();
    }

    /** Returns how many scans were late for lack of processing time at the last {@link #poll}. */
    public int getBusyCount() {
        return busyCount;
    }

    public long takeBusyNanos() {
        return scans.values().stream().mapToLong(RunningScan::takeBusyNanos).sum();
    }

    /** Applies a change of the catalog, after which an outdated scan may be current. */
    public void retainQueries(LongPredicate isRunning) {
        closeScans(key -> key.outdated() || !isRunning.test(key.queryId()));
    }

    /** Stable output needs a catalog as new as the consumer's, and every stream that it lists for the scan in the log. */
    private static boolean isOutdated(DeployedQuery query, FeedId.Scan feed, PartitionView view) {
        QueryStreams.Scan listed = query.getStreams().scans().get(feed.scan());
        Set<TableEntry.Stream> loggedStreams = view.getStreams().stream()
                .map(PartitionView.StreamView::getDefinition)
                .collect(Collectors.toSet());
        return listed.membershipVersion() < feed.membershipVersion()
                || listed.streams().stream()
                        .anyMatch(stream -> stream.region().equals(feed.region())
                                && stream.membershipVersion() <= feed.membershipVersion()
                                && !loggedStreams.contains(stream));
    }

    private boolean isPreferred(ScanKey key, RunningScan scan) {
        DeployedQuery query = scan.getQuery();
        return scan.isRunning()
                && !key.outdated()
                && query.getTable(key.scan()).membershipVersion() == key.membershipVersion()
                && query.prefersScanMember(endpoint.config(), key.scan(), key.region(), endpoint.name());
    }

    private static ScanInput.Key createInputKey(
            DeployedQuery query, FeedId.Scan feed, PartitionId partition, PartitionView view, boolean isOutdated) {
        QueryEntry.ScanAssignment assignment = query.getEntry().scans().get(feed.scan());
        boolean isFinal = assignment.lastMembershipVersion() < feed.membershipVersion();
        BitSet streamIndexes = new BitSet();
        BitSet excludedStreams = new BitSet();
        Predicate<String> isEligible = query.createStreamNameFilter(feed.scan());
        // Later rows cannot affect the version's span. A consumer that may not know of its end still gets them.
        long rowsEnd = feed.membershipVersion() < query.getTable(feed.scan()).membershipVersion()
                ? Timestamps.END
                : query.getEntry().span().to();
        long stableLimit = Timestamps.END;
        for (int index = 0; index < view.getStreams().size(); index++) {
            TableEntry.Stream stream = view.getStreams().get(index).getDefinition();
            if (!isEligible.test(stream.name())) {
                excludedStreams.set(index);
            } else if (query.readsStream(feed.scan(), stream, feed.membershipVersion())) {
                streamIndexes.set(index);
            } else if (isFinal && query.matchesStream(feed.scan(), stream)) {
                rowsEnd = Math.min(rowsEnd, stream.start());
            } else if (stream.membershipVersion() > feed.membershipVersion()
                    && query.matchesStream(feed.scan(), stream)) {
                stableLimit = Math.min(stableLimit, stream.start());
            }
        }
        long deadlineNanos = assignment.deadlineNanos() - assignment.deadlineNanos() % DEADLINE_RESOLUTION_NANOS;
        return new ScanInput.Key(
                partition,
                isOutdated,
                streamIndexes,
                excludedStreams,
                rowsEnd,
                stableLimit,
                isFinal ? Long.MAX_VALUE : feed.membershipVersion(),
                deadlineNanos,
                OutputGrid.find(query.getEntry().plan()).limitWidth(MAX_BOUNDARY_GRID));
    }

    private ScanInput findOrCreateInput(ScanInput.Key key, PartitionView view) {
        ScanInput input = inputs.get(key);
        if (input == null) {
            input = new ScanInput(
                    endpoint.environment(),
                    key,
                    view,
                    () -> closeScans(scanKey -> Objects.requireNonNull(scans.get(scanKey))
                            .getInput()
                            .getKey()
                            .equals(key)));
            inputs.put(key, input);
            input.start();
            input.updateStall(endpoint.monotonicNanos());
        }
        return input;
    }

    private void closeScans(Predicate<ScanKey> condition) {
        List<ScanKey> closedKeys = scans.keySet().stream().filter(condition).toList();
        if (closedKeys.isEmpty() && !scans.isEmpty()) {
            return;
        }
        for (ScanKey key : closedKeys) {
            Objects.requireNonNull(scans.remove(key)).close();
            lastUseNanos.remove(key);
        }
        Set<ScanInput> usedInputs =
                scans.values().stream().map(RunningScan::getInput).collect(Collectors.toSet());
        for (ScanInput input : List.copyOf(inputs.values())) {
            if (!usedInputs.contains(input)) {
                inputs.remove(input.getKey());
                input.close();
            }
        }
    }
}
