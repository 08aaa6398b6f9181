package org.australis.dataflow.head;

import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.australis.catalog.metadata.QueryStreams;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.input.InputProvider;
import org.australis.dataflow.input.ScanReader;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.Coverage;
import org.jspecify.annotations.Nullable;

/**
 * The only serializing input operator of a chain. It reduces the source streams of all scans to the frontiers, the coverage and the
 * deadlines by which the lanes step. Rows need no order inside a step, because operators do not depend on it.
 */
final class SUnion implements LaneInput, ScanReader.Listener {
    private final InputProvider provider;
    private final DeployedQuery query;
    private final List<Integer> scansByPort;
    private final DeadlineQueue deadlines;
    private final Runnable changeListener;
    private final LaneHooks hooks;
    private ScanInputs inputs;
    private long newestOriginNanos = OriginTimeline.NO_ORIGIN;

    /** The newest origin of the producers' spans and of the readers that {@link #inputs} has replaced. */
    private long otherOriginNanos = OriginTimeline.NO_ORIGIN;

    SUnion(
            InputProvider provider,
            DeployedQuery query,
            List<Integer> scansByPort,
            long deadlineNanos,
            Runnable changeListener,
            LaneHooks hooks) {
        this.hooks = hooks;
        this.provider = provider;
        this.query = query;
        this.scansByPort = scansByPort;
        this.changeListener = changeListener;
        deadlines = new DeadlineQueue(deadlineNanos);
        inputs = new ScanInputs(provider, query, scansByPort, this);
    }

    /** Returns when the newest live input was sent. A reported origin can be later, which only postpones a deadline. */
    long getNewestOriginNanos() {
        return Math.min(newestOriginNanos, Math.max(otherOriginNanos, inputs.findNewestOriginNanos()));
    }

    void addProducerSpan(long from, long to, long originNanos) {
        otherOriginNanos = Math.max(otherOriginNanos, originNanos);
        onLiveSpan(StreamSet.EMPTY, from, to, originNanos);
    }

    ScanInputs getInputs() {
        return inputs;
    }

    LaneHooks getHooks() {
        return hooks;
    }

    DeadlineQueue getDeadlines() {
        return deadlines;
    }

    OriginTimeline getTimeline() {
        return deadlines.getTimeline();
    }

    /** Returns whether the catalog has resolved a fence since the readers were opened. */
    boolean isOutdated() {
        return !query.isCurrent(inputs.getStreams());
    }

    /**
     * Continues {@code lanes} at the catalog's version of the streams. Returns false, and changes nothing, unless that only adds
     * streams that start at or after {@code stableReadEnd}.
     */
    boolean tryUpdateStreams(LaneSet lanes, long stableReadEnd, ConfirmableOutput confirmable) {
        QueryStreams known = inputs.getStreams();
        QueryStreams listed = query.getStreams();
        if (known.awaitsFirstStream()
                || listed.awaitsFirstStream()
                || !scansByPort.stream()
                        .allMatch(scan -> Set.copyOf(listed.scans().get(scan).streams())
                                .containsAll(known.scans().get(scan).streams()))) {
            return false;
        }
        ScanInputs newInputs = new ScanInputs(provider, query, scansByPort, this);
        StreamIndex previousIndex = inputs.getIndex();
        NavigableMap<Long, StreamSet> addedByStart = newInputs.getIndex().groupAddedStreams(previousIndex);
        if (addedByStart.lowerKey(stableReadEnd) != null) {
            newInputs.close();
            return false;
        }
        newInputs.limitHistory(inputs.getHistoryStarts());
        otherOriginNanos = getNewestOriginNanos();
        inputs.close();
        inputs = newInputs;
        UnaryOperator<StreamSet> mapping = indexes -> newInputs.getIndex().convertFromPrevious(previousIndex, indexes);
        deadlines.renumberStreams(mapping);
        lanes.renumberStreams(mapping);
        addedByStart.forEach((start, added) -> {
            lanes.addStreams(added, start);
            confirmable.discardAfter(start);
        });
        return true;
    }

    @Override
    public StreamSet getStreams() {
        return inputs.getIndex().getStreams();
    }

    @Override
    public long getStableFrontier() {
        // The output of its producers limits a stage that does not read all scans.
        long limit = query.findOutputEnd() == Timestamps.END
                        && scansByPort.size() == query.getEntry().scans().size()
                ? inputs.findClosedEventLimit(query.getEntry().plan())
                : query.findOutputEnd();
        return Math.min(Math.min(inputs.findCommittedFrontier(), hooks.getProducerFrontier()), limit);
    }

    @Override
    public long getLiveFrontier() {
        return getTimeline().getLiveFrontier();
    }

    @Override
    public long getVersionEnd() {
        return query.getEntry().span().to();
    }

    @Override
    public boolean hasFixedRoot() {
        return hooks.hasFixedRoot();
    }

    @Override
    public @Nullable Span getColdSpan() {
        return hooks.getColdSpan();
    }

    @Override
    public Coverage findCoverage(long from, long limit) {
        return inputs.findCoverage(from, limit);
    }

    @Override
    public void onLiveSpan(StreamSet streams, long from, long to, long originNanos) {
        newestOriginNanos = Math.max(newestOriginNanos, originNanos);
        deadlines.addLiveSpan(hooks.allowsForks() ? streams : StreamSet.EMPTY, from, to, originNanos);
    }

    @Override
    public void onChange() {
        changeListener.run();
    }
}
