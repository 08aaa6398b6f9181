package org.australis.dataflow.input;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.io.Clock;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.StreamSet;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * What the scans of equal streams share: their frontiers, their live spans and the results of their lookups. A message from a member
 * costs work per group, not per scan.
 *
 * <p>The scans learn of changes when the slowest partition advances, since only then can they step, and otherwise once per heartbeat
 * interval.
 */
final class ReaderGroup implements PartitionReader.Listener {
    /** Spans whose origins differ by less than this fraction of the deadline are reported as one. */
    private static final int ORIGIN_TOLERANCE_DIVISOR = 40;

    private record CoverageKey(long from, long limit, long minVersion) {}

    private record ReadResult(long limit, InputRows rows) {}

    private record LiveSpan(StreamSet streams, long originNanos) {}

    private final Endpoint endpoint;
    private final ScanScope scope;
    private final List<PartitionReader> partitions = new ArrayList<>();
    private final StreamSet streams = new StreamSet();
    private final StreamSet rejectedStreams = new StreamSet();
    private final StallClassifier stallClassifier;
    private final ReaderCohorts cohorts;
    private final Set<ScanReader.Listener> listeners = new LinkedHashSet<>();

    /** Those that have yet to get the recent spans. */
    private final List<ScanReader.Listener> newListeners = new ArrayList<>();

    private final Map<Span, List<LiveSpan>> unreportedSpans = new LinkedHashMap<>();

    /** The results since the last change. */
    private final Map<CoverageKey, InputCoverage> coverages = new HashMap<>();

    /** Later input makes no result wrong, so they are kept until the next poll. */
    private final Map<ScanRead.Request, ReadResult> readResults = new HashMap<>();

    private long oldestVersion = -1;
    private long stableFrontier;
    private long liveFrontier = Timestamps.BEGINNING;
    private long nextReportNanos = Long.MIN_VALUE;
    private long maxSpanEnd = Timestamps.BEGINNING;
    private boolean hasChanged;

    /** {@code scope} is that of any scan of the group. */
    ReaderGroup(Endpoint endpoint, ScanScope scope, Map<PartitionInput, StreamSet> streamsByPartition) {
        this.endpoint = endpoint;
        this.scope = scope;
        cohorts = new ReaderCohorts(endpoint, this);
        Clock clock = endpoint.environment().clock();
        streamsByPartition.forEach((input, partitionStreams) -> {
            streams.or(partitionStreams);
            partitions.add(new PartitionReader(clock, scope, input, partitionStreams, this));
            input.addReader(partitions.getLast());
        });
        stallClassifier = new StallClassifier(clock, scope, partitions);
        List<TableEntry.Stream> tableStreams = scope.table().streams();
        for (int index = streams.nextClearBit(0);
                index < tableStreams.size();
                index = streams.nextClearBit(index + 1)) {
            rejectedStreams.set(index, !scope.matcher().test(tableStreams.get(index)));
        }
        stableFrontier = findStableFrontier();
    }

    List<PartitionReader> getPartitions() {
        return partitions;
    }

    StreamSet getStreams() {
        return streams;
    }

    /** Returns the other streams of the table whose rows the scans' own condition rejects. */
    StreamSet getRejectedStreams() {
        return rejectedStreams;
    }

    StallClassifier getStallClassifier() {
        return stallClassifier;
    }

    /** Returns the frontier as of the last report, so the live spans before it have been reported. */
    long getStableFrontier() {
        return stableFrontier;
    }

    void addListener(ScanReader.Listener listener) {
        newListeners.add(listener);
        hasChanged = true;
        nextReportNanos = Long.MIN_VALUE;
    }

    ReaderCohorts getCohorts() {
        return cohorts;
    }

    /** Adds a listener that has had the spans up to the last report. */
    void attachListener(ScanReader.Listener listener) {
        listeners.add(listener);
    }

    /** Removes a listener that has had the spans up to the last report, or returns false. The group stays open. */
    boolean detachListener(ScanReader.Listener listener) {
        return listeners.remove(listener);
    }

    /** Returns whether that was the last listener, which closes the group. */
    boolean removeListener(ScanReader.Listener listener) {
        listeners.remove(listener);
        newListeners.remove(listener);
        boolean isUnused = listeners.isEmpty() && newListeners.isEmpty();
        if (isUnused) {
            partitions.forEach(partition -> partition.getInput().removeReader(partition));
        }
        return isUnused;
    }

    /** See {@link ScanReader#findCoverage}. */
    InputCoverage findCoverage(long from, long limit, long minVersion) {
        return coverages.computeIfAbsent(
                new CoverageKey(from, limit, normalizeVersion(minVersion)), this::computeCoverage);
    }

    /** Returns the result of a recent read that is also the longest one up to {@code limit}, or null. */
    @Nullable
    InputRows findRows(ScanRead.Request request, long limit) {
        ReadResult result = readResults.get(normalizeRequest(request));
        return result != null && (result.rows().to() == limit || result.rows().to() < Math.min(limit, result.limit()))
                ? result.rows()
                : null;
    }

    void recordRows(ScanRead.Request request, long limit, InputRows rows) {
        readResults.put(normalizeRequest(request), new ReadResult(limit, rows));
    }

    /** Tells the scans what has changed, if that is due. */
    void reportChanges() {
        if (!hasChanged) {
            return;
        }
        long now = endpoint.monotonicNanos();
        long newStableFrontier = findStableFrontier();
        long newLiveFrontier = findLiveFrontier(now - endpoint.timeouts().failureTimeoutNanos());
        if (now < nextReportNanos && newStableFrontier == stableFrontier && newLiveFrontier == liveFrontier) {
            return;
        }
        hasChanged = false;
        nextReportNanos = scope.isUrgent() ? now : now + endpoint.timeouts().heartbeatIntervalNanos();
        stableFrontier = newStableFrontier;
        liveFrontier = newLiveFrontier;
        reportLiveSpans(listeners);
        if (!newListeners.isEmpty()) {
            partitions.forEach(PartitionReader::repeatLiveSpans);
            reportLiveSpans(newListeners);
            listeners.addAll(newListeners);
            newListeners.clear();
        }
        listeners.forEach(ScanReader.Listener::onChange);
    }

    @Override
    public void onLiveSpan(StreamSet spanStreams, Span span, long originNanos) {
        maxSpanEnd = Math.max(maxSpanEnd, span.to());
        // A lane could read the span of a source that lags far behind the others before it has learned the origin.
        if (endpoint.monotonicNanos() - originNanos > scope.deadlineNanos() / 2
                || span.to() < Timestamps.subtract(maxSpanEnd, scope.deadlineNanos() / 2)) {
            nextReportNanos = Long.MIN_VALUE;
        }
        List<LiveSpan> spans = unreportedSpans.computeIfAbsent(span, _ -> new ArrayList<>(1));
        LiveSpan joined = spans.isEmpty() ? null : spans.getLast();
        if (joined != null
                && Math.abs(originNanos - joined.originNanos()) < scope.deadlineNanos() / ORIGIN_TOLERANCE_DIVISOR) {
            joined.streams().or(spanStreams);
            spans.set(spans.size() - 1, new LiveSpan(joined.streams(), Math.min(originNanos, joined.originNanos())));
        } else {
            spans.add(new LiveSpan(spanStreams.createCopy(), originNanos));
        }
    }

    @Override
    public void onChange() {
        hasChanged = true;
        coverages.clear();
        oldestVersion = -1;
    }

    @Override
    public void clearResults() {
        coverages.clear();
        readResults.clear();
        oldestVersion = -1;
    }

    private ScanRead.Request normalizeRequest(ScanRead.Request request) {
        return request.withMinVersion(normalizeVersion(request.minVersion()));
    }

    /** Returns the same value for all selection versions that accept every buffered block. It is valid only until the buffers change. */
    private long normalizeVersion(long minVersion) {
        if (oldestVersion < 0) {
            oldestVersion = Long.MAX_VALUE;
            for (PartitionReader partition : partitions) {
                oldestVersion =
                        Math.min(oldestVersion, partition.getInput().getBuffer().findFirstVersion(0));
            }
        }
        return Math.max(minVersion, oldestVersion);
    }

    private void reportLiveSpans(Collection<ScanReader.Listener> receivers) {
        unreportedSpans.forEach((span, parts) -> {
            for (LiveSpan part : parts) {
                for (ScanReader.Listener receiver : receivers) {
                    receiver.onLiveSpan(part.streams(), span.from(), span.to(), part.originNanos());
                }
            }
        });
        unreportedSpans.clear();
    }

    private long findStableFrontier() {
        long frontier = Timestamps.END;
        for (PartitionReader partition : partitions) {
            frontier = Math.min(frontier, partition.getStableFrontier());
        }
        return frontier;
    }

    /** Returns the smallest live frontier of the partitions that have made progress since {@code minProgressNanos}. */
    private long findLiveFrontier(long minProgressNanos) {
        long frontier = Timestamps.END;
        for (PartitionReader partition : partitions) {
            if (partition.getLastProgressNanos() >= minProgressNanos) {
                frontier = Math.min(frontier, partition.getLiveFrontier());
            }
        }
        return frontier;
    }

    private InputCoverage computeCoverage(CoverageKey key) {
        BlockFilter filter = new BlockFilter(key.minVersion(), false);
        long to = key.limit();
        StreamSet buffered = new StreamSet();
        StreamSet fetchable = new StreamSet();
        for (PartitionReader partition : partitions) {
            InputCoverage coverage = partition.findCoverage(key.from(), to, filter);
            to = coverage.to();
            buffered.or(coverage.buffered());
            fetchable.or(coverage.fetchable());
        }
        return new InputCoverage(to, buffered, fetchable);
    }
}
