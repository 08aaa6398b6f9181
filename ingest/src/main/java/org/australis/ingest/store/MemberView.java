package org.australis.ingest.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchRanges;
import org.australis.core.io.Clock;
import org.australis.core.io.Environment;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.InputProgress;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.ingest.PartitionView;
import org.australis.ingest.StreamState;
import org.australis.ingest.log.EntryLog;
import org.australis.ingest.log.EntryRange;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.state.Coverage;
import org.australis.ingest.state.PartitionState;
import org.australis.ingest.state.StreamProgress;
import org.australis.ingest.state.StreamSpan;

/** The {@link PartitionView} of a {@link PartitionStore}, which reports every change to it. */
public final class MemberView implements PartitionView {

    private static final int MAX_REPLAY_COUNT = 1 << 15;

    private static final long RESULT_CACHE_BYTES = 8 << 20;
    private static final long RESULT_IDLE_TIMEOUT_NANOS = 600 * Timestamps.MILLISECOND;
    private static final int STEP_CACHE_COUNT = 64;
    private static final int STEP_BYTES_PER_ROW = 128;
    private static final int READ_BLOCK_BYTES = 256 << 10;
    private static final int READ_GROUP_BYTES = 8 << 20;

    private record Step(long from, long limit, int maxRowCount) {}

    private final PartitionStore store;
    private final Clock clock;
    private final Scheduler scheduler;
    private final IntactSpans intactSpans;
    private final StepMemory stepMemory;
    /** Long enough for a relayed heartbeat, and by default short enough to report a stall within a bound of 1 s. */
    private final long sourceTimeoutNanos;

    private final List<Listener> listeners = new CopyOnWriteArrayList<>();
    private final List<Observer> observers = new CopyOnWriteArrayList<>();
    private final Deque<LiveArrival> recentArrivals = new ArrayDeque<>();
    private final BatchCache<Span> readResults;
    private final LinkedHashMap<Step, Long> stepEnds = new LinkedHashMap<>();
    /** One per logged stream. The committed streams are a prefix. */
    private final List<MemberStream> streams = new ArrayList<>();

    private List<MemberStream> committedStreams = List.of();
    private final FrontierCache frontiers = new FrontierCache();
    private long consumerFloor = Timestamps.BEGINNING;
    private boolean isBacklogPostponed;

    MemberView(PartitionStore store, Environment environment) {
        this.store = store;
        clock = environment.clock();
        scheduler = environment.scheduler();
        intactSpans = new IntactSpans(store, scheduler);
        stepMemory = new StepMemory(environment.capacities());
        sourceTimeoutNanos = 5 * environment.timeouts().heartbeatIntervalNanos();
        readResults = new BatchCache<>(environment, RESULT_CACHE_BYTES, RESULT_IDLE_TIMEOUT_NANOS);
    }

    @Override
    public List<? extends StreamView> getStreams() {
        return committedStreams;
    }

    @Override
    public List<? extends InputProgress> listFrontiers(BitSet streamIndexes) {
        return frontiers.listFrontiers(streams, streamIndexes);
    }

    @Override
    public long getFenceTime(long membershipVersion) {
        long time = Timestamps.END;
        for (PartitionState.Fence fence : store.getCommitted().getFences().reversed()) {
            if (fence.membershipVersion() <= membershipVersion) {
                break;
            }
            time = Math.min(time, fence.time());
        }
        return time;
    }

    @Override
    public long getRetainedFrom() {
        return store.getLog().getRetainedFrom();
    }

    @Override
    public long findReadableTime(long from) {
        return Math.max(from, intactSpans.findSpan(from).from());
    }

    /** Finds out which rows before the gaps of the log can be read. Call it once no holder can fill them. */
    public void analyzeGaps() {
        intactSpans.analyzeGaps();
    }

    /** Returns whether {@link #findReadableTime} accounts for all gaps of the log. */
    public boolean hasAnalyzedGaps() {
        return intactSpans.isCurrent();
    }

    @Override
    public long findStepEnd(long from, long requestedLimit, int maxRowCount) {
        long limit = Math.min(
                Math.min(requestedLimit, stepMemory.findStepLimit(from)),
                intactSpans.findSpan(from).to());
        Step step = new Step(from, limit, maxRowCount);
        Long end = stepEnds.get(step);
        if (end == null) {
            end = computeStepEnd(from, limit, maxRowCount);
            stepEnds.put(step, end);
            if (stepEnds.size() > STEP_CACHE_COUNT) {
                stepEnds.pollFirstEntry();
            }
        }
        return end;
    }

    /** Takes fewer rows if they are wide, so that the memory of a step is bounded too. */
    private long computeStepEnd(long from, long limit, int maxRowCount) {
        long maxBytes = (long) maxRowCount * STEP_BYTES_PER_ROW;
        for (int rowCount = maxRowCount; ; ) {
            long end = store.findStepEnd(from, limit, rowCount);
            long fittingRowCount = Math.max(1, maxBytes / estimateRowBytes(from, end));
            if (fittingRowCount > rowCount / 2) {
                return end;
            }
            rowCount = (int) fittingRowCount;
        }
    }

    /** Returns the mean decoded size of the logged rows around a span. Constant columns take no bytes in the log. */
    private long estimateRowBytes(long from, long to) {
        EntryLog log = store.getLog();
        LongSummaryStatistics rowCounts = new LongSummaryStatistics();
        LongSummaryStatistics byteCounts = new LongSummaryStatistics();
        log.visitSegments(log.getContiguousStart(), from, to, (index, segment) -> {
            rowCounts.accept(segment.rowCount());
            byteCounts.accept(log.findRange(index, index + 1, 0).byteCount());
            return true;
        });
        return Math.max(
                (long) Long.BYTES * store.getColumns().getTable().schema().size(),
                byteCounts.getSum() / Math.max(1, rowCounts.getSum()));
    }

    @Override
    public Batch read(long from, long to, BitSet excludedStreams) {
        requireRetained(from, to);
        Supplier<Batch> reader = () -> concatenateRows(
                readStreams(excludeStreams(from, to, excludedStreams)).reversed());
        return excludedStreams.isEmpty()
                ? readResults
                        .getOrLoad(new Span(from, to), () -> BatchRanges.wrapBatch(reader.get()))
                        .iterator()
                        .next()
                : reader.get();
    }

    @Override
    public CompletableFuture<Supplier<Batch>> readBacklog(long from, long to, BitSet excludedStreams) {
        return readStreamsAsynchronously(excludeStreams(from, to, excludedStreams), true, _ -> true)
                .thenApply(rows -> () -> concatenateRows(rows.get()));
    }

    private StreamSpan excludeStreams(long from, long to, BitSet excludedStreams) {
        BitSet includedStreams = new BitSet();
        includedStreams.set(0, streams.size());
        includedStreams.andNot(excludedStreams);
        return new StreamSpan(includedStreams, from, to);
    }

    private static Batch concatenateRows(List<StreamRows> parts) {
        return Batch.concatenate(parts.stream().map(StreamRows::rows).toList());
    }

    @Override
    public List<StreamRows> readStreams(StreamSpan span) {
        requireRetained(span.from(), span.to());
        SpanCollector collector = new SpanCollector(span, store.getColumns(), stepMemory.createCollector());
        store.readRows(span, collector);
        return collector.getRows();
    }

    @Override
    public CompletableFuture<Supplier<List<StreamRows>>> readStreamsAsynchronously(
            StreamSpan span, boolean isCommitted, IntPredicate isColumnNeeded) {
        requireRetained(span.from(), span.to());
        SpanCollector collector = new SpanCollector(span, store.getColumns(), stepMemory.createCollector());
        if (!isCommitted) {
            store.readOffers(span, collector);
        }
        List<List<EntryLog.RangeReader>> groups = new ArrayList<>(List.of(new ArrayList<>()));
        long groupBytes = 0;
        for (EntryRange range : store.findRanges(span, READ_BLOCK_BYTES)) {
            if (groupBytes >= READ_GROUP_BYTES) {
                groups.add(new ArrayList<>());
                groupBytes = 0;
            }
            groups.getLast().add(store.getLog().createReader(range));
            groupBytes += range.byteCount();
        }
        return readGroups(groups.iterator(), collector, isColumnNeeded);
    }

    /** The entries that overlap a span can be far larger than its rows, so each group of them is sliced before the next is prepared. */
    private CompletableFuture<Supplier<List<StreamRows>>> readGroups(
            Iterator<List<EntryLog.RangeReader>> groups, SpanCollector collector, IntPredicate isColumnNeeded) {
        return Futures.collectAll(groups.next().stream()
                        .map(EntryLog.RangeReader::prepareRead)
                        .toList())
                .thenCompose(blocks -> {
                    Supplier<List<StreamRows>> slicer = () -> {
                        blocks.forEach(block -> collector.addBlock(block.get(), isColumnNeeded));
                        return collector.getRows();
                    };
                    return groups.hasNext()
                            ? scheduler
                                    .offloadInBackground(slicer)
                                    .thenCompose(_ -> readGroups(groups, collector, isColumnNeeded))
                            : CompletableFuture.completedFuture(slicer);
                });
    }

    @Override
    public CompletableFuture<Void> prefetchIndexes(long from, long to, int rowCount) {
        EntryLog log = store.getLog();
        return log.prefetchIndexes(from, Math.min(to, log.findRowCountBound(from, rowCount)));
    }

    private void requireRetained(long from, long to) {
        Span intact = intactSpans.findSpan(from);
        if (from < intact.from() || to > intact.to()) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    "cannot read " + new Span(from, to) + ": this member lacks rows before "
                            + Timestamps.format(getRetainedFrom()));
        }
    }

    public boolean isBacklogPostponed() {
        return isBacklogPostponed;
    }

    @Override
    public void setBacklogPostponed(boolean isPostponed) {
        isBacklogPostponed = isPostponed;
    }

    public long getConsumerFloor() {
        return consumerFloor;
    }

    @Override
    public void setConsumerFloor(long time) {
        consumerFloor = time;
    }

    @Override
    public void addListener(Listener listener) {
        listeners.add(listener);
        removeOldArrivals();
        recentArrivals.forEach(arrival -> notifyListener(listener, arrival));
    }

    private static void notifyListener(Listener listener, LiveArrival arrival) {
        StreamSpan span = arrival.span();
        listener.onReceive(span.streams().stream().toArray(), span.from(), span.to(), arrival.originNanos());
    }

    @Override
    public void addObserver(Observer observer) {
        observers.add(observer);
        removeOldArrivals();
        recentArrivals.forEach(observer::onArrival);
    }

    @Override
    public void removeObserver(Observer observer) {
        observers.remove(observer);
    }

    @Override
    public TableDefinition getTable() {
        return store.getColumns().getTable();
    }

    @Override
    public List<PartitionState.Fence> getFences() {
        return store.getCommitted().getFences();
    }

    @Override
    public void removeListener(Listener listener) {
        listeners.remove(listener);
    }

    /** Records a sign of life from the sources of some streams, {@code ageNanos} ago. */
    public void recordSourceActivity(BitSet streamIndexes, long ageNanos) {
        long expiryNanos = Timestamps.subtract(clock.monotonicNanos() + sourceTimeoutNanos, ageNanos);
        for (int index = streamIndexes.nextSetBit(0);
                index >= 0 && index < streams.size();
                index = streamIndexes.nextSetBit(index + 1)) {
            MemberStream stream = streams.get(index);
            stream.activityExpiryNanos = Math.max(stream.activityExpiryNanos, expiryNanos);
        }
    }

    /** Returns whether all rows of some streams in {@code [from, to)} are readable already. An empty span is. */
    public boolean isReceived(BitSet streamIndexes, long from, long to) {
        return from >= to
                || streamIndexes.stream()
                        .allMatch(index -> streams.get(index).received.contains(from, to));
    }

    /** Returns for how long a stream has had a hole whose start has not advanced, or 0 if it has no hole. */
    public long getHoleIdleNanos(int streamIndex) {
        MemberStream stream = streams.get(streamIndex);
        return stream.hasHole() ? clock.monotonicNanos() - stream.holeProgressNanos : 0;
    }

    /** Removes all listeners and observers, and tells them to start again. */
    public void resetListeners() {
        List<Observer> removedObservers = List.copyOf(observers);
        observers.clear();
        removedObservers.forEach(Observer::onDiscard);
        notifyMembershipChange();
    }

    /** Applies the commit of a stream or a fence. Observers stay, since no readable row has changed. */
    void notifyMembershipChange() {
        frontiers.clear();
        int streamCount = store.getCommitted().getStreams().size();
        committedStreams = List.copyOf(streams.subList(0, streamCount));
        List<Listener> removedListeners = List.copyOf(listeners);
        listeners.clear();
        removedListeners.forEach(Listener::onReset);
        observers.forEach(Observer::onCommit);
    }

    /** Forgets all but the logged segments. */
    void rebuild() {
        streams.clear();
        recentArrivals.clear();
        readResults.removeIf(_ -> true);
        stepEnds.clear();
        addLoggedStreams();
        resetListeners();
    }

    void addLoggedStreams() {
        List<StreamProgress> loggedStreams = store.getLogged().getStreams();
        while (streams.size() < loggedStreams.size()) {
            streams.add(new MemberStream(streams.size(), loggedStreams.get(streams.size())));
        }
    }

    /** Returns the parts of a segment that are not yet readable. */
    List<StreamSpan> findUnreceivedParts(LogEntry.Segment segment) {
        return StreamSpan.collect(
                segment.streams(), index -> streams.get(index).received.findGaps(segment.from(), segment.to()));
    }

    /** Makes a stored segment readable. */
    void addSegment(LogEntry.Segment segment, long originNanos) {
        List<StreamSpan> parts = findUnreceivedParts(segment);
        if (!parts.isEmpty() && segment.rowCount() > 0) {
            readResults.removeIf(span -> segment.mayHaveRowsIn(span.from(), span.to()));
            stepEnds.keySet().removeIf(step -> segment.mayHaveRowsIn(step.from(), step.limit()));
        }
        long now = clock.monotonicNanos();
        for (StreamSpan part : parts) {
            part.streams().stream().forEach(index -> streams.get(index).addSpan(part.from(), part.to(), now));
            if (segment.abandoned()) {
                part.streams().stream()
                        .forEach(index -> streams.get(index).abandonedSpans.add(part.from(), part.to()));
            }
        }
        frontiers.clear();
        if (originNanos != NO_ORIGIN) {
            recordSourceActivity(segment.streams(), 0);
        }
        for (StreamSpan part : parts) {
            BitSet indexes = part.streams().get(0, committedStreams.size());
            long finiteEnd = Math.clamp(segment.getFiniteEnd(), part.from(), part.to());
            notifyArrival(new LiveArrival(
                    new StreamSpan(indexes, part.from(), finiteEnd),
                    segment.abandoned() ? NO_ORIGIN : originNanos,
                    now,
                    segment.rowCount()));
            notifyArrival(new LiveArrival(new StreamSpan(indexes, finiteEnd, part.to()), NO_ORIGIN, now, 0));
        }
    }

    void notifyCommit() {
        frontiers.clear();
        listeners.forEach(Listener::onCommit);
        observers.forEach(Observer::onCommit);
    }

    private void notifyArrival(LiveArrival arrival) {
        if (arrival.span().from() == arrival.span().to()
                || arrival.span().streams().isEmpty()) {
            return;
        }
        if (arrival.originNanos() != NO_ORIGIN) {
            observers.forEach(observer -> observer.onArrival(arrival));
            recentArrivals.add(arrival);
            removeOldArrivals();
        }
        for (Listener listener : listeners) {
            notifyListener(listener, arrival);
        }
    }

    private void removeOldArrivals() {
        long oldestNanos = clock.monotonicNanos() - ARRIVAL_HISTORY_NANOS;
        while (!recentArrivals.isEmpty()
                && (recentArrivals.getFirst().originNanos() < oldestNanos
                        || recentArrivals.size() > MAX_REPLAY_COUNT)) {
            recentArrivals.removeFirst();
        }
    }

    private final class MemberStream implements StreamView {
        private final int index;
        private final TableEntry.Stream definition;
        /** The logged and the offered spans. */
        private final Coverage received;

        /** Unlike those of the log, they outlast a truncation that keeps their segments as offers. */
        private final SpanSet abandonedSpans = new SpanSet();

        private long activityExpiryNanos = Long.MIN_VALUE;
        private long holeProgressNanos = clock.monotonicNanos();

        MemberStream(int index, StreamProgress logged) {
            this.index = index;
            definition = logged.getDefinition();
            received = new Coverage(definition.start());
            logged.getCoverage().listSpans().forEach(span -> received.add(span.from(), span.to()));
            logged.getAbandonedSpans().toList().forEach(span -> abandonedSpans.add(span.from(), span.to()));
        }

        void addSpan(long from, long to, long nowNanos) {
            if (!hasHole() || from <= received.getFrontier()) {
                holeProgressNanos = nowNanos;
            }
            received.add(from, to);
        }

        boolean hasHole() {
            return received.getFrontier() < received.getLastBoundary();
        }

        @Override
        public TableEntry.Stream getDefinition() {
            return definition;
        }

        @Override
        public long getCommittedFrontier() {
            return store.getCommitted().getStream(index).getCoverage().getFrontier();
        }

        @Override
        public long getLiveFrontier() {
            return received.getLastBoundary();
        }

        @Override
        public boolean isReceived(long from, long to) {
            return from >= getRetainedFrom() && received.contains(from, to);
        }

        @Override
        public long findCoverageChange(long from, long limit) {
            List<Span> gaps = received.findGaps(from, limit);
            if (gaps.isEmpty()) {
                return limit;
            }
            return gaps.getFirst().from() > from
                    ? gaps.getFirst().from()
                    : gaps.getFirst().to();
        }

        @Override
        public List<Span> listUncommittedSpans() {
            List<Span> spans = received.intersect(getCommittedFrontier(), Timestamps.END);
            return abandonedSpans.isEmpty()
                    ? spans
                    : spans.stream()
                            .flatMap(span -> abandonedSpans.findGaps(span.from(), span.to()).stream())
                            .toList();
        }

        @Override
        public long getRowsEnd() {
            return store.getCommitted().getStream(index).getRowsEnd();
        }

        @Override
        public boolean isPaused() {
            return store.getCommitted().getStream(index).getState() == StreamState.PAUSED;
        }

        @Override
        public boolean isSourceResponsive() {
            return store.getCommitted().getStream(index).getState() != StreamState.ACTIVE
                    || clock.monotonicNanos() - scheduler.getNetworkLagNanos() < activityExpiryNanos;
        }
    }
}
