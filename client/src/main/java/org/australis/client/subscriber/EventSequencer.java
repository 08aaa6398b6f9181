package org.australis.client.subscriber;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowOrder;
import org.australis.core.io.Clock;
import org.australis.core.schema.Schema;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.Label;
import org.australis.dataflow.feed.LatenessDetector;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.Segment;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;

/**
 * Turns a feed into events. It holds tentative segments back until the stable output of every replica is late, so a
 * replica that is catching up causes no tentative event.
 */
final class EventSequencer {
    private static final int STEPS_PER_LANE_STEP = 4;
    /** Each step decodes its whole segment. */
    private static final int MAX_STEPS_PER_SEGMENT = 16;

    private static final long CORRECTING_NANOS = Timestamps.SECOND;

    private final Clock clock;
    private final Schema schema;
    private final Feed feed;
    private final VersionMerger merger;
    private final int stepRowCount;
    private final int maxSortedRowCount;
    private final long holdNanos;
    private final Predicate<List<Segment>> hasMemoryFor;
    private final Consumer<QueryEvent> listener;
    private final Consumer<List<Label>> labelListener;
    private final OriginTimeline timeline;
    private final LatenessDetector lateness;
    private final CorrectionPacer pacer;
    /** The tentative spans that have been delivered and not undone. */
    private final SpanSet deliveredSpans = new SpanSet();
    /** The spans beyond the stable frontier whose current content has not been delivered. */
    private final SpanSet pendingSpans = new SpanSet();

    private final MissingInput backlog;
    private long stableFrontier;
    private long lastCorrectionNanos = Long.MIN_VALUE / 2;
    private long lastProgressNanos;
    private List<MissingInput> missing = List.of();

    /** Creates a sequencer. {@code backlog} explains a stable segment that is delivered ahead of earlier ones. All rows get the columns of {@code schema}. */
    EventSequencer(
            Clock clock,
            Schema schema,
            Feed feed,
            VersionMerger merger,
            long holdNanos,
            MissingInput backlog,
            int maxSortedRowCount,
            Predicate<List<Segment>> hasMemoryFor,
            Consumer<QueryEvent> listener,
            Consumer<List<Label>> labelListener) {
        this.labelListener = labelListener;
        this.hasMemoryFor = hasMemoryFor;
        this.clock = clock;
        this.schema = schema;
        this.feed = feed;
        this.merger = merger;
        stepRowCount = Math.ceilDiv(feed.getStepRowCount(), STEPS_PER_LANE_STEP);
        this.holdNanos = holdNanos;
        this.backlog = backlog;
        this.maxSortedRowCount = maxSortedRowCount;
        this.listener = listener;
        timeline = new OriginTimeline(holdNanos);
        pacer = new CorrectionPacer(holdNanos);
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

    /** Takes over from a sequencer of the same feed, which has discarded its segments from {@code boundary} on. */
    void adoptProgress(EventSequencer previous, long boundary) {
        stableFrontier = previous.stableFrontier;
        previous.pendingSpans
                .intersect(Timestamps.BEGINNING, boundary)
                .forEach(span -> pendingSpans.add(span.from(), span.to()));
        adoptDeliveredSpans(previous);
    }

    void recordSegment(Segment segment, List<Span> changedSpans, long originNanos) {
        // After a pause, the earlier origins must expire first, or the span between them and this one counts as live.
        timeline.advanceClock(clock.monotonicNanos());
        timeline.record(segment.from(), segment.to(), originNanos);
        if (pendingSpans.isEmpty()) {
            lastProgressNanos = clock.monotonicNanos();
        }
        changedSpans.forEach(span -> pendingSpans.add(Math.max(span.from(), feed.getStableFrontier()), span.to()));
    }

    long getStableFrontier() {
        return stableFrontier;
    }

    /** Returns whether the next stable event replaces delivered tentative output. Live output overtakes only such a backlog. */
    boolean isAtCorrection() {
        return deliveredSpans.contains(stableFrontier, stableFrontier + 1);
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
    boolean deliverNext(boolean allowsTentative, Runnable statusListener) {
        timeline.advanceClock(clock.monotonicNanos());
        pendingSpans.remove(Timestamps.BEGINNING, feed.getStableFrontier());
        pacer.recordProgress(clock.monotonicNanos(), stableFrontier, feed.getStableFrontier(), feed.getLiveFrontier());
        Span live = pacer.allowsLiveOutput() ? findLiveSpanBehindCorrection() : null;
        if (live != null) {
            return tryDeliverTentative(live, statusListener);
        }
        Span pending = pendingSpans.findLast();
        if (pending != null && allowsTentative && isLate()) {
            return tryDeliverTentative(selectLivePart(pending), statusListener);
        }
        if (stableFrontier < feed.getStableFrontier()) {
            return tryDeliverStable();
        }
        return false;
    }

    /**
     * Returns the newest undelivered span that is stable and has a recent origin, if it would wait for more than one step of a
     * correction. Nothing overtakes a backlog that replaces no tentative rows, since the reader's tentative rows would only grow.
     */
    private @Nullable Span findLiveSpanBehindCorrection() {
        if (feed.getStableFrontier() == Timestamps.END || !isAtCorrection()) {
            return null;
        }
        List<Span> gaps = deliveredSpans.findGaps(stableFrontier, feed.getStableFrontier());
        if (gaps.isEmpty()) {
            return null;
        }
        long start = Math.max(gaps.getLast().from(), timeline.getLiveFrom());
        long end = gaps.getLast().to();
        return start < end && feed.findStepEnd(stableFrontier, start, stepRowCount) < start
                ? new Span(start, end)
                : null;
    }

    /** Returns the part of {@code pending} after the delivered output if there is one, so that it precedes a later version. */
    private Span selectLivePart(Span pending) {
        Span newest = deliveredSpans.findLast();
        return newest != null && pending.from() < newest.to() && newest.to() < pending.to()
                ? new Span(newest.to(), pending.to())
                : pending;
    }

    private boolean isLate() {
        return lateness.isLate(feed.getStableFrontier(), !deliveredSpans.isEmpty())
                || clock.monotonicNanos() - lastProgressNanos > holdNanos;
    }

    private boolean tryDeliverStable() {
        long end = feed.findDecodingStepEnd(stableFrontier, feed.getStableFrontier(), stepRowCount);
        if (!hasMemoryFor.test(feed.read(stableFrontier, end))) {
            return false;
        }
        end = findCorrectionStepEnd(stableFrontier, end);
        Batch rows = sortIfSmall(Batch.concatenate(removeStableRows(end)));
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

    /**
     * Returns the end of a step that replaces delivered rows, or {@code limit} for any other. One segment can hold many
     * seconds of a reader's work, and live output waits for the whole step.
     */
    private long findCorrectionStepEnd(long from, long limit) {
        if (deliveredSpans.intersect(from, limit).isEmpty()) {
            return limit;
        }
        List<Segment> segments = feed.read(from, limit);
        long maxRowCount = segments.stream().mapToLong(Segment::getRowCount).sum();
        if (maxRowCount <= 2L * stepRowCount) {
            return limit;
        }
        long remainingRowCount = Math.max(stepRowCount, maxRowCount / MAX_STEPS_PER_SEGMENT);
        long lastTime = from;
        for (Segment segment : segments) {
            for (Batch part : segment.decodeParts()) {
                for (int row = 0; row < part.rowCount(); row++) {
                    if (remainingRowCount-- > 0) {
                        lastTime = part.times()[row];
                    } else if (part.times()[row] > lastTime) {
                        return part.times()[row];
                    }
                }
            }
        }
        return limit;
    }

    /** The encoded rows are freed before the caller copies the decoded ones. */
    private List<Batch> removeStableRows(long end) {
        List<Batch> parts = new ArrayList<>();
        feed.read(stableFrontier, end)
                .forEach(segment -> segment.decodeParts().forEach(part -> parts.add(part.conformTo(schema))));
        feed.trim(end);
        return parts;
    }

    private boolean tryDeliverTentative(Span pending, Runnable statusListener) {
        long end = feed.findDecodingStepEnd(pending.from(), pending.to(), stepRowCount);
        if (!hasMemoryFor.test(feed.read(pending.from(), end))) {
            return false;
        }
        end = findCorrectionStepEnd(pending.from(), end);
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
                    versions.stream()
                            .map(version -> decodeVersion(version, versions.size() == 1))
                            .toList());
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
            labelListener.accept(versions.stream().map(Segment::getLabel).toList());
            listener.accept(event);
        }
        pendingSpans.remove(pending.from(), end);
        return true;
    }

    private QueryEvent.Version decodeVersion(Segment segment, boolean isOnlyVersion) {
        Batch rows = segment.decodeRows().conformTo(schema);
        return new QueryEvent.Version(
                isOnlyVersion ? sortIfSmall(rows) : RowOrder.sort(rows),
                segment.isStable() ? List.of(backlog.withSince(stableFrontier)) : segment.missing());
    }

    /** See {@link QueryListener#getMaxSortedRowCount}. */
    private Batch sortIfSmall(Batch rows) {
        return rows.rowCount() > maxSortedRowCount ? rows : RowOrder.sort(rows);
    }

    private boolean undo(long from, long to) {
        boolean wasDelivered = !deliveredSpans.intersect(from, to).isEmpty();
        if (wasDelivered) {
            listener.accept(new QueryEvent.Undo(from, to));
        }
        return wasDelivered;
    }
}
