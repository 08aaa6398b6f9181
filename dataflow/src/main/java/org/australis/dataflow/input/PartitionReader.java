package org.australis.dataflow.input;

import java.util.HashMap;
import java.util.Map;
import org.australis.core.io.Clock;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;

/** What a {@link ReaderGroup} knows of its streams in one partition. */
final class PartitionReader {
    /** Receives the changes of the partition at once. */
    interface Listener {
        /** See {@link ScanReader.Listener#onLiveSpan}. */
        void onLiveSpan(StreamSet streams, Span span, long originNanos);

        /** Input has arrived, or a session has changed. */
        void onChange();

        /** The buffer or the responsive members may have changed. */
        void clearResults();
    }

    private final Clock clock;
    private final ScanScope scope;
    private final PartitionInput input;
    private final StreamSet streams;
    private final Listener listener;

    /** The mapping of each session for which {@link #stableLimit} accounts. Computing a limit takes a pass over the streams. */
    private final Map<InputSession, StreamMapping> appliedMappings = new HashMap<>();

    private long stableLimit = Timestamps.END;
    private long stableFrontier = Timestamps.BEGINNING;
    private long committedFrontier = Timestamps.BEGINNING;
    private long closedRowsEnd = Timestamps.END;
    private long liveFrontier = Timestamps.BEGINNING;

    private long newestOriginNanos = Long.MIN_VALUE;
    private long lastProgressNanos = Long.MIN_VALUE;

    PartitionReader(Clock clock, ScanScope scope, PartitionInput input, StreamSet streams, Listener listener) {
        this.clock = clock;
        this.scope = scope;
        this.input = input;
        this.streams = streams;
        this.listener = listener;

        // A scan reads a partition only from its first stream there.
        stableFrontier = streams.stream()
                .mapToLong(index -> scope.table().streams().get(index).start())
                .min()
                .orElseThrow();
    }

    Listener getListener() {
        return listener;
    }

    PartitionInput getInput() {
        return input;
    }

    StreamSet getStreams() {
        return streams;
    }

    long getLiveFrontier() {
        return liveFrontier;
    }

    long getStableLimit() {
        return stableLimit;
    }

    long getStableFrontier() {
        return stableFrontier;
    }

    /** See {@link ScanReader#findClosedRowsEnd}. */
    long findClosedRowsEnd() {
        return closedRowsEnd;
    }

    /** Returns when the newest live span was sent. */
    long getNewestOriginNanos() {
        return newestOriginNanos;
    }

    /** Returns when a new live span or a commit of backlog was last reported. */
    long getLastProgressNanos() {
        return lastProgressNanos;
    }

    /** Advances the stable frontier by that of one session, up to the limit that the same session has reported before it. */
    void applySession(InputSession session) {
        if (session.getState() != InputSession.State.LIVE) {
            appliedMappings.remove(session);
            return;
        }
        if (!session.getMapping().equals(appliedMappings.put(session, session.getMapping()))) {
            stableLimit = Math.min(stableLimit, scope.findStableLimit(session));
        }
        long frontier = session.findCommittedFrontier(streams);
        if (frontier > committedFrontier) {
            if (frontier > liveFrontier) {
                recordProgress();
            }
            committedFrontier = frontier;
            closedRowsEnd = frontier == Timestamps.END ? session.findRowsEnd(streams) : Timestamps.END;
        }
        stableFrontier = Math.max(stableFrontier, Math.min(frontier, stableLimit));
    }

    /** With {@code isHistory}, the span may have reached its member seconds ago, and does not show that its source is sending. */
    void reportLiveSpan(StreamSpan span, long originNanos, boolean isHistory) {
        if (!isHistory && originNanos > newestOriginNanos && span.streams().intersects(streams)) {
            recordProgress();
        }
        passLiveSpan(span, originNanos);
    }

    /** What precedes the first frontier is the state at which the reader was opened, of any age. */
    private void recordProgress() {
        if (committedFrontier != Timestamps.BEGINNING) {
            lastProgressNanos = clock.monotonicNanos();
        }
    }

    /** Passes on the partition's recent spans again, without counting them as a sign of life. */
    void repeatLiveSpans() {
        input.getLiveSpans().listEntries().forEach(entry -> passLiveSpan(entry.span(), entry.originNanos()));
    }

    /**
     * A span whose deadline has passed during an outage is backlog. The rest of what was sent in it is due half of the deadline after
     * its end at the earliest, so that partitions which return at about the same time cause one fork.
     */
    private void passLiveSpan(StreamSpan span, long originNanos) {
        long backlogEndNanos = Timestamps.subtract(input.getOutageEndNanos(), scope.deadlineNanos());
        if (originNanos >= backlogEndNanos && span.streams().intersects(streams)) {
            newestOriginNanos = Math.max(newestOriginNanos, originNanos);
            liveFrontier = Math.max(liveFrontier, span.to());
            listener.onLiveSpan(
                    StreamSet.isSubset(span.streams(), streams)
                            ? span.streams()
                            : StreamSet.intersectSets(span.streams(), streams),
                    new Span(span.from(), span.to()),
                    Math.max(originNanos, Timestamps.add(backlogEndNanos, scope.deadlineNanos() / 2)));
        }
    }

    /** See {@link ScanReader#findCoverage}. */
    InputCoverage findCoverage(long from, long limit, BlockFilter filter) {
        Gap gap = input.getBuffer().findGap(new StreamSpan(streams, from, limit), filter);
        if (gap.streams().isEmpty()) {
            return new InputCoverage(gap.to(), streams, gap.streams());
        }
        Gap absence = input.getHeldSpans().findGap(new StreamSpan(gap.streams(), from, gap.to()));
        return new InputCoverage(
                absence.to(), subtractSubset(streams, gap.streams()), subtractSubset(gap.streams(), absence.streams()));
    }

    /** The streams of a partition usually share their state, and then nothing is allocated. */
    private static StreamSet subtractSubset(StreamSet set, StreamSet subset) {
        if (subset.isEmpty()) {
            return set;
        }
        return subset.equals(set) ? StreamSet.EMPTY : StreamSet.subtractSet(set, subset);
    }

    /** Returns the streams that no member is known to have committed up to {@code time}. */
    StreamSet findUncommittedStreams(long time) {
        StreamSet result = committedFrontier >= time ? new StreamSet() : streams.createCopy();
        if (!result.isEmpty()) {
            input.getLinks()
                    .listLinks()
                    .forEach(link ->
                            result.andNot(link.getSession().findStreams(group -> group.committedFrontier() >= time)));
        }
        return result;
    }
}
