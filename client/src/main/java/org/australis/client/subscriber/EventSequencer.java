package org.australis.client.subscriber;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowOrder;
import org.australis.core.io.Clock;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.LatenessDetector;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.Segment;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.MissingInputs;

/**
 * Turns a feed into events. It holds tentative segments back until the stable output of every replica is late, so a
 * replica that is catching up causes no tentative event.
 */
final class EventSequencer {
    private static final int STEPS_PER_LANE_STEP = 4;
    private static final long CORRECTING_NANOS = Timestamps.SECOND;

    private final Clock clock;
    private final Feed feed;
    private final VersionMerger merger;
    private final int stepRowCount;
    private final long holdNanos;
    private final Predicate<List<Segment>> hasMemoryFor;
    private final Consumer<QueryEvent> listener;
    private final OriginTimeline timeline;
    private final LatenessDetector lateness;
    /** The tentative spans that have been delivered and not undone. */
    private final SpanSet deliveredSpans = new SpanSet();
    /** The spans beyond the stable frontier whose current content has not been delivered. */
    private final SpanSet pendingSpans = new SpanSet();

    private final MissingInput backlog;
    private long stableFrontier;
    private long lastCorrectionNanos = Long.MIN_VALUE / 2;
    private long lastProgressNanos;
    private List<MissingInput> missing = List.of();

    /** Creates a sequencer. {@code backlog} explains a stable segment that is delivered ahead of earlier ones. */
    EventSequencer(
            Clock clock,
            Feed feed,
            VersionMerger merger,
            long holdNanos,
            MissingInput backlog,
            Predicate<List<Segment>> hasMemoryFor,
            Consumer<QueryEvent> listener) {
        this.hasMemoryFor = hasMemoryFor;
        this.clock = clock;
        this.feed = feed;
        this.merger = merger;
        stepRowCount = Math.ceilDiv(feed.getStepRowCount(), STEPS_PER_LANE_STEP);
        this.holdNanos = holdNanos;
        this.backlog = backlog;
        this.listener = listener;
        timeline = new OriginTimeline(holdNanos);
        lateness = new LatenessDetector(clock, timeline);
        stableFrontier = feed.getStableFrontier();
        lastProgressNanos = clock.monotonicNanos();
    }

    /** Takes over from a sequencer that has delivered only tentative events, so that they are undone when replaced. */
    void adoptDeliveredSpans(EventSequencer previous) {
        previous.deliveredSpans.toList().forEach(span -> deliveredSpans.add(span.from(), span.to()));
        missing = previous.missing;
        undo(Timestamps.BEGINNING, stableFrontier);
        deliveredSpans.remove(Timestamps.BEGINNING, stableFrontier);
    }

    void recordSegment(Segment segment, List<Span> changedSpans, long originNanos) {
        timeline.record(segment.from(), segment.to(), originNanos);
        if (pendingSpans.isEmpty()) {
            lastProgressNanos = clock.monotonicNanos();
        }
        changedSpans.forEach(span -> pendingSpans.add(Math.max(span.from(), feed.getStableFrontier()), span.to()));
    }

    long getStableFrontier() {
        return stableFrontier;
    }

    /** Returns STABLE, TENTATIVE or CORRECTING, as of the events delivered. */
    FeedState getState() {
        if (deliveredSpans.isEmpty()) {
            return FeedState.STABLE;
        }
        return clock.monotonicNanos() - lastCorrectionNanos < CORRECTING_NANOS
                ? FeedState.CORRECTING
                : FeedState.TENTATIVE;
    }

    /** Returns when the input of the newest delivered event was sent, or {@link OriginTimeline#NO_ORIGIN}. */
    long findDeliveredOrigin() {
        Span newest = deliveredSpans.findLast();
        return timeline.findOrigin(Timestamps.subtract(newest == null ? stableFrontier : newest.to(), 1));
    }

    /** Returns what the first version of the newest tentative event lacked. Further ones arrive later, and would make the status alternate. */
    List<MissingInput> getMissing() {
        return deliveredSpans.isEmpty() ? List.of() : missing;
    }

    /**
     * Delivers a bounded number of events. Returns false if none was due, or there is no memory for its rows.
     *
     * @param statusListener runs before a tentative event, when the state and the missing input include it
     */
    boolean deliverNext(Runnable statusListener) {
        timeline.advanceClock(clock.monotonicNanos());
        pendingSpans.remove(Timestamps.BEGINNING, feed.getStableFrontier());
        Span pending = pendingSpans.findLast();
        if (pending != null && isLate()) {
            return tryDeliverTentative(pending, statusListener);
        }
        if (stableFrontier < feed.getStableFrontier()) {
            return tryDeliverStable();
        }
        return false;
    }

    private boolean isLate() {
        return lateness.isLate(feed.getStableFrontier(), !deliveredSpans.isEmpty())
                || clock.monotonicNanos() - lastProgressNanos > holdNanos;
    }

    private boolean tryDeliverStable() {
        long end = feed.findStepEnd(stableFrontier, feed.getStableFrontier(), stepRowCount);
        if (!hasMemoryFor.test(feed.read(stableFrontier, end))) {
            return false;
        }
        Batch rows = RowOrder.sort(Batch.concatenate(removeStableRows(end)));
        long from = stableFrontier;
        stableFrontier = end;
        lastProgressNanos = clock.monotonicNanos();
        if (undo(from, end)) {
            lastCorrectionNanos = lastProgressNanos;
        }
        deliveredSpans.remove(from, end);
        listener.accept(new QueryEvent.Stable(from, end, rows));
        return true;
    }

    /** The encoded rows are freed before the caller copies the decoded ones. */
    private List<Batch> removeStableRows(long end) {
        List<Batch> parts = new ArrayList<>();
        feed.read(stableFrontier, end).forEach(segment -> parts.addAll(segment.decodeParts()));
        feed.trim(end);
        return parts;
    }

    private boolean tryDeliverTentative(Span pending, Runnable statusListener) {
        long end = feed.findStepEnd(pending.from(), pending.to(), stepRowCount);
        if (!hasMemoryFor.test(feed.read(pending.from(), end))) {
            return false;
        }
        long rowCount = 0;
        for (List<Segment> versions : merger.readVersions(pending.from(), end)) {
            Segment first = versions.getFirst();
            // The feed's step counts only the rows of first versions.
            if (rowCount >= stepRowCount) {
                end = first.from();
                break;
            }
            QueryEvent.Tentative event = QueryEvent.Tentative.ofVersions(
                    first.from(),
                    first.to(),
                    versions.stream().map(this::decodeVersion).toList());
            rowCount += event.rows().rowCount();
            Span newest = deliveredSpans.findLast();
            if (newest == null || event.to() >= newest.to()) {
                missing = event.versions().getFirst().missing();
            }
            boolean replacesDelivered =
                    !deliveredSpans.intersect(event.from(), event.to()).isEmpty();
            deliveredSpans.add(event.from(), event.to());
            statusListener.run();
            if (replacesDelivered) {
                listener.accept(new QueryEvent.Undo(event.from(), event.to()));
            }
            listener.accept(event);
        }
        pendingSpans.remove(pending.from(), end);
        return true;
    }

    private QueryEvent.Version decodeVersion(Segment segment) {
        return new QueryEvent.Version(
                RowOrder.sort(segment.decodeRows()),
                segment.isStable()
                        ? List.of(backlog.withSince(stableFrontier))
                        : MissingInputs.mergeReturnedInput(segment.missing()));
    }

    private boolean undo(long from, long to) {
        boolean wasDelivered = !deliveredSpans.intersect(from, to).isEmpty();
        if (wasDelivered) {
            listener.accept(new QueryEvent.Undo(from, to));
        }
        return wasDelivered;
    }
}
