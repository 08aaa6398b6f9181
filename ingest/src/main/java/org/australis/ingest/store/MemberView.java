package org.australis.ingest.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IntSummaryStatistics;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.AustralisException;
import org.australis.core.batch.BatchRanges;
import org.australis.core.io.Clock;
import org.australis.core.io.Environment;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.ScratchPool;
import org.australis.ingest.PartitionView;
import org.australis.ingest.StreamState;
import org.australis.ingest.log.EntryLog;
import org.australis.ingest.log.EntryRange;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.RecordBlock;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.Coverage;
import org.australis.ingest.state.PartitionState;
import org.australis.ingest.state.StreamProgress;
import org.australis.ingest.state.StreamRuns;
import org.australis.ingest.state.StreamSpan;

/** The {@link PartitionView} of a {@link PartitionStore}, which reports every change to it. */
public final class MemberView implements PartitionView {

    private static final int MAX_REPLAY_COUNT = 1 << 15;

    private static final int STEP_CACHE_COUNT = 64;
    private static final int STEP_BYTES_PER_ROW = 128;
    private static final int READ_BLOCK_BYTES = 256 << 10;
    private static final int READ_GROUP_BYTES = 8 << 20;
    /** A block ends with the first entry that reaches {@link #READ_BLOCK_BYTES}. */
    private static final ScratchPool<byte[]> READ_BUFFERS = new ScratchPool<>(() -> new byte[2 * READ_BLOCK_BYTES]);

    private record Step(long from, long limit, int maxRowCount) {}

    private final PartitionStore store;
    private final Clock clock;
    private final Scheduler scheduler;
    private final IntactSpans intactSpans;
    private final StepMemory stepMemory;
    /** Long enough for a relayed heartbeat, and by default short enough to report a stall within a bound of 1 s. */
    private final long sourceTimeoutNanos;

    private final List<Observer> observers = new CopyOnWriteArrayList<>();
    private final Deque<LiveArrival> recentArrivals = new ArrayDeque<>();

    private final LinkedHashMap<Step, Long> stepEnds = new LinkedHashMap<>();
    /** One per logged stream. The committed streams are a prefix. */
    private final List<MemberStream> streams = new ArrayList<>();

    private List<MemberStream> committedStreams = List.of();
    private StreamRuns<ReceivedInput> inputs = new StreamRuns<>();
    private long consumerFloor = Timestamps.BEGINNING;
    private String floorHolder = "";
    private boolean isCopyOfLog = true;

    MemberView(PartitionStore store, Environment environment) {
        this.store = store;
        clock = environment.clock();
        scheduler = environment.scheduler();
        intactSpans = new IntactSpans(store, scheduler);
        stepMemory = new StepMemory(environment.capacities());
        sourceTimeoutNanos = 5 * environment.timeouts().heartbeatIntervalNanos();
    }

    @Override
    public List<? extends StreamView> getStreams() {
        return committedStreams;
    }

    @Override
    public int findEqualStreamsEnd(int streamIndex) {
        return Math.min(inputs.getRunEnd(streamIndex), store.getCommitted().findEqualStreamsEnd(streamIndex));
    }

    @Override
    public long getRetainedFrom() {
        return store.getLog().getRetainedFrom();
    }

    @Override
    public long findReadableTime(long from) {
        return Math.max(from, intactSpans.findSpan(from).from());
    }

    /** Returns whether the log has all rows of {@code [from, to)}, which may be before a gap. */
    public boolean hasAllRows(long from, long to) {
        Span intact = intactSpans.findSpan(from);
        return from >= intact.from() && to <= intact.to();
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

    /** Each step reads and checks its segments whole, so one within a large segment takes as many rows as fit its bytes. */
    private long computeStepEnd(long from, long limit, int maxRowCount) {
        long maxBytes = (long) maxRowCount * STEP_BYTES_PER_ROW;
        long end = findFittingEnd(from, limit, maxRowCount, maxBytes);
        return end < limit && hasLargeSegment(from, end)
                ? findFittingEnd(from, limit, Math.clamp(maxBytes / (2 * Long.BYTES), 1, Integer.MAX_VALUE), maxBytes)
                : end;
    }

    private boolean hasLargeSegment(long from, long to) {
        EntryLog log = store.getLog();
        IntSummaryStatistics rowCounts = new IntSummaryStatistics();
        log.visitSegments(log.getContiguousStart(), from, to, (_, segment) -> {
            rowCounts.accept(segment.rowCount());
            return true;
        });
        return rowCounts.getMax() * (getTable().schema().size() + 1L) > BatchRanges.MAX_DECODED_VALUE_COUNT;
    }

    /** Takes fewer rows if they are wide, so that the memory of a step is bounded too. */
    private long findFittingEnd(long from, long limit, int maxRowCount, long maxBytes) {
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
    public Supplier<List<StreamRows>> prepareRead(StreamSpan span) {
        requireRetained(span.from(), span.to());
        SpanCollector collector = new SpanCollector(span, store.getColumns(), stepMemory.createCollector());
        store.readRows(span, collector);
        return collector::getRows;
    }

    @Override
    public CompletableFuture<Supplier<List<StreamRows>>> readStreamsAsynchronously(
            StreamSpan span, boolean isCommitted, IntPredicate isColumnNeeded, SegmentConsumer consumer) {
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
        return readGroups(groups.iterator(), collector, block -> collector.addBlock(block, isColumnNeeded, consumer));
    }

    /** The entries that overlap a span can be far larger than its rows, so each group of them is sliced before the next is prepared. */
    private CompletableFuture<Supplier<List<StreamRows>>> readGroups(
            Iterator<List<EntryLog.RangeReader>> groups, SpanCollector collector, Consumer<RecordBlock> blockConsumer) {
        return Futures.collectAll(groups.next().stream()
                        .map(reader -> reader.prepareRead(MemberView::borrowReadBuffer))
                        .toList())
                .thenCompose(blocks -> {
                    Supplier<List<StreamRows>> slicer = () -> {
                        blocks.forEach(block -> blockConsumer.accept(block.get()));
                        return collector.getRows();
                    };
                    return groups.hasNext()
                            ? scheduler
                                    .offloadInBackground(slicer)
                                    .thenCompose(_ -> readGroups(groups, collector, blockConsumer))
                            : CompletableFuture.completedFuture(slicer);
                });
    }

    /** Returns an array of at least {@code length} bytes, which the calling thread's next call may return again. */
    private static byte[] borrowReadBuffer(int length) {
        byte[] buffer = READ_BUFFERS.acquireBuffer();
        READ_BUFFERS.releaseBuffer(buffer);
        return length <= buffer.length ? buffer : new byte[length];
    }

    @Override
    public CompletableFuture<Void> prefetchIndexes(long from, long to, int rowCount) {
        EntryLog log = store.getLog();
        return log.prefetchIndexes(from, Math.min(to, log.findRowCountBound(from, rowCount)));
    }

    private void requireRetained(long from, long to) {
        if (!hasAllRows(from, to)) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    "cannot read " + new Span(from, to) + ": this member lacks rows before "
                            + Timestamps.format(getRetainedFrom()));
        }
    }

    /** Makes the view report no committed input, because the store is no copy of the partition's log. */
    public void disableCommittedFrontiers() {
        isCopyOfLog = false;
    }

    public long getConsumerFloor() {
        return consumerFloor;
    }

    @Override
    public void setConsumerFloor(long time) {
        consumerFloor = time;
    }

    public String getFloorHolder() {
        return floorHolder;
    }

    @Override
    public void setFloorHolder(String query) {
        floorHolder = query;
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

    /** Records a sign of life from the sources of some streams, {@code ageNanos} ago. */
    public void recordSourceActivity(StreamSet streamIndexes, long ageNanos) {
        long expiryNanos = Timestamps.subtract(clock.monotonicNanos() + sourceTimeoutNanos, ageNanos);
        inputs.updateValues(
                streamIndexes.selectBelow(streams.size()),
                input -> input.activityExpiryNanos = Math.max(input.activityExpiryNanos, expiryNanos));
    }

    @Override
    public boolean isReceived(StreamSet streamIndexes, long from, long to) {
        return from >= to || !inputs.hasMatch(streamIndexes, input -> !input.coverage.contains(from, to));
    }

    /** Returns for how long a stream has had a hole whose start has not advanced, or 0 if it has no hole. */
    public long getHoleIdleNanos(int streamIndex) {
        ReceivedInput input = inputs.getValue(streamIndex);
        return input.hasHole() ? clock.monotonicNanos() - input.holeProgressNanos : 0;
    }

    /** Removes all observers, and tells them to start again. */
    public void discardObservers() {
        List<Observer> removedObservers = List.copyOf(observers);
        observers.clear();
        removedObservers.forEach(Observer::onDiscard);
        notifyMembershipChange();
    }

    /** Applies the commit of a stream or a fence. Observers stay, since no readable row has changed. */
    void notifyMembershipChange() {
        int streamCount = store.getCommitted().getStreams().size();
        committedStreams = List.copyOf(streams.subList(0, streamCount));

        observers.forEach(Observer::onCommit);
    }

    /** Forgets all but the logged segments. */
    void rebuild() {
        streams.clear();
        recentArrivals.clear();
        inputs = new StreamRuns<>();
        stepEnds.clear();
        addLoggedStreams();
        discardObservers();
    }

    /** Forgets all offers but {@code offers}. Observers stay. */
    void resetOffers(List<LogEntry.Segment> offers) {
        PartitionState logged = store.getLogged();
        for (int start = 0; start < streams.size(); start = logged.findEqualStreamsEnd(start)) {
            Coverage coverage = logged.getStream(start).getCoverage();
            inputs.updateValues(
                    StreamSet.fromRange(start, logged.findEqualStreamsEnd(start)),
                    input -> input.retainSpans(coverage));
        }
        offers.forEach(
                offer -> inputs.updateValues(offer.streams(), input -> input.coverage.add(offer.from(), offer.to())));
        recentArrivals.removeIf(arrival -> !isReceived(
                arrival.span().streams(), arrival.span().from(), arrival.span().to()));
        stepEnds.clear();
    }

    void addLoggedStreams() {
        List<StreamProgress> loggedStreams = store.getLogged().getStreams();
        long now = clock.monotonicNanos();
        while (streams.size() < loggedStreams.size()) {
            StreamProgress logged = loggedStreams.get(streams.size());
            inputs.addStream(new ReceivedInput(logged.getCoverage(), logged.getAbandonedSpans(), now));
            streams.add(new MemberStream(streams.size(), logged.getDefinition(), inputs));
        }
    }

    /** Returns the parts of a segment that are not yet readable. */
    List<StreamSpan> findUnreceivedParts(LogEntry.Segment segment) {
        return inputs.collectSpans(segment.streams(), input -> input.coverage.findGaps(segment.from(), segment.to()));
    }

    /** Returns whether some part of a segment is readable already. */
    boolean overlapsReceivedInput(LogEntry.Segment segment) {
        return inputs.hasMatch(segment.streams(), input -> input.coverage.overlaps(segment.from(), segment.to()));
    }

    /** Makes a stored segment readable. {@code byteCount} is its encoded size, and matters only if it has an origin. */
    void addSegment(LogEntry.Segment segment, long originNanos, int byteCount) {
        List<StreamSpan> parts = findUnreceivedParts(segment);
        if (!parts.isEmpty() && segment.rowCount() > 0) {

            stepEnds.keySet().removeIf(step -> segment.mayHaveRowsIn(step.from(), step.limit()));
        }
        long now = clock.monotonicNanos();
        for (StreamSpan part : parts) {
            inputs.updateValues(
                    part.streams(), input -> input.addSpan(part.from(), part.to(), segment.abandoned(), now));
        }
        if (originNanos == NO_ORIGIN) {
            return;
        }
        recordSourceActivity(segment.streams(), 0);
        for (StreamSpan part : parts) {
            StreamSet indexes = part.streams().selectBelow(committedStreams.size());
            long finiteEnd = Math.clamp(segment.getFiniteEnd(), part.from(), part.to());
            if (!segment.abandoned() && finiteEnd > part.from() && !indexes.isEmpty()) {
                LiveArrival arrival = new LiveArrival(
                        new StreamSpan(indexes, part.from(), finiteEnd),
                        originNanos,
                        now,
                        segment.rowCount(),
                        byteCount,
                        segment.rowsEnd());
                observers.forEach(observer -> observer.onArrival(arrival));
                recentArrivals.add(arrival);
                removeOldArrivals();
            }
        }
    }

    void notifyCommit() {
        observers.forEach(Observer::onCommit);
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
        private final StreamRuns<ReceivedInput> runs;

        MemberStream(int index, TableEntry.Stream definition, StreamRuns<ReceivedInput> runs) {
            this.index = index;
            this.definition = definition;
            this.runs = runs;
        }

        private ReceivedInput getInput() {
            return runs.getValue(index);
        }

        @Override
        public TableEntry.Stream getDefinition() {
            return definition;
        }

        @Override
        public long getCommittedFrontier() {
            return isCopyOfLog
                    ? store.getCommitted().getStream(index).getCoverage().getFrontier()
                    : Timestamps.BEGINNING;
        }

        @Override
        public long getLiveFrontier() {
            return getInput().coverage.getLastBoundary();
        }

        @Override
        public boolean isReceived(long from, long to) {
            return from >= getRetainedFrom() && getInput().coverage.contains(from, to);
        }

        @Override
        public List<Span> listUncommittedSpans() {
            SpanSet abandonedSpans = getInput().abandonedSpans;
            List<Span> spans = getInput().coverage.intersect(getCommittedFrontier(), Timestamps.END);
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
                    || clock.monotonicNanos() - scheduler.getNetworkLagNanos() < getInput().activityExpiryNanos;
        }
    }
}
