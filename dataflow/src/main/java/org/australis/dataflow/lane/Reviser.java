package org.australis.dataflow.lane;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.OriginTimeline;
import org.jspecify.annotations.Nullable;

/**
 * Decides which tentative output is computed again after input has changed behind the tentative lane. One revision runs at a time.
 *
 * <table>
 * <caption>When a change is revised</caption>
 * <tr><th>Its input was sent<th>Revision
 * <tr><td>recently<td>At the deadline of its span, so inputs that return together cost one. It preempts any other.
 * <tr><td>longer ago, or the revision could not start in time<td>Only if a fault blocks the stable lane, once the changes have ended
 * </table>
 */
final class Reviser {
    /** After a live revision, the next waits this many times as long as it took. */
    private static final int PAUSE_FACTOR = 4;

    /**
     * A lane that recomputes the output that the input span {@code change} affects, which ends at {@code end}.
     *
     * @param originNanos when the newest changed input was sent, or {@link OriginTimeline#NO_ORIGIN} for backlog
     */
    record Revision(Lane lane, Span change, long end, long originNanos, long startNanos) {
        boolean isLive() {
            return originNanos != OriginTimeline.NO_ORIGIN;
        }
    }

    /** Creates the lane of a revision. */
    interface Brancher {
        /** Returns null while a step prevents it. */
        @Nullable
        Lane tryBranch(Lane base, long outputFrom);
    }

    private record LiveChange(Span span, long originNanos, long dueNanos) {}

    private final long lookback;
    private final OriginTimeline timeline;
    private final List<LiveChange> liveChanges = new ArrayList<>();
    private final SpanSet backlogChanges = new SpanSet();
    private final LaneSnapshots snapshots;
    private @Nullable Revision revision;
    private long liveDueNanos = Long.MAX_VALUE;
    private long backlogDueNanos;
    private long pauseEndNanos = Long.MIN_VALUE;

    Reviser(long lookback, OriginTimeline timeline) {
        this.lookback = lookback;
        this.timeline = timeline;
        snapshots = new LaneSnapshots(lookback);
    }

    /** {@code originNanos} is when the changed input was sent, if that is known. */
    void recordChange(Span span, long originNanos, long now) {
        long recentFrom = span.from();
        long origin = originNanos;
        if (originNanos == OriginTimeline.NO_ORIGIN) {
            // Fetched input has no origin, but was sent at about the same time as the other input of its span.
            recentFrom = Math.max(recentFrom, timeline.findLastSentBy(timeline.getLiveFrom(), findExpiredOrigin(now)));
            origin = timeline.findOrigin(span.to() - 1);
        }
        recentFrom = origin <= findExpiredOrigin(now) ? span.to() : Math.min(recentFrom, span.to());
        if (span.from() < recentFrom) {
            backlogChanges.add(span.from(), recentFrom);
            backlogDueNanos = now + timeline.getDeadlineNanos() / 2;
        }
        if (recentFrom < span.to()) {
            long spanOrigin = timeline.findOrigin(recentFrom);
            long dueNanos = spanOrigin == OriginTimeline.NO_ORIGIN ? now : spanOrigin + timeline.getDeadlineNanos();
            liveChanges.add(new LiveChange(new Span(recentFrom, span.to()), origin, dueNanos));
            liveDueNanos = Math.min(liveDueNanos, dueNanos);
        }
    }

    boolean hasPendingChanges() {
        return !liveChanges.isEmpty() || !backlogChanges.isEmpty();
    }

    /** Returns when the next live revision may start, or {@code Long.MAX_VALUE} if there is no live change. */
    long findLiveDueNanos() {
        return Math.max(liveDueNanos, pauseEndNanos);
    }

    @Nullable
    Revision getRevision() {
        return revision;
    }

    /** Records that the tentative lane or the revision's lane has made a step. */
    void recordStep(Lane lane, long now) {
        if (revision == null && liveChanges.isEmpty()) {
            snapshots.offerLane(lane, now, false);
        } else if (revision != null
                && revision.lane().equals(lane)
                && lane.getCursor() == revision.change().from()) {
            snapshots.offerLane(lane, now, true);
        }
    }

    void finishRevision(long now) {
        if (revision != null && revision.isLive()) {
            pauseEndNanos =
                    now + Math.min(PAUSE_FACTOR * (now - revision.startNanos()), timeline.getDeadlineNanos() / 2);
        }
        revision = null;
    }

    void clear() {
        snapshots.clear();
        clearLiveChanges();
        backlogChanges.remove(Timestamps.BEGINNING, Timestamps.END);
        revision = null;
    }

    /** Turns live changes into backlog once they are too old, or affect only output whose input is stable. */
    void expireChanges(long now, long stableInputFrontier, long stableOutputFrontier) {
        long settledEnd = Timestamps.subtract(stableInputFrontier, lookback);
        List<LiveChange> changes = List.copyOf(liveChanges);
        clearLiveChanges();
        for (LiveChange change : changes) {
            if (change.originNanos() <= findExpiredOrigin(now) || change.span().to() <= settledEnd) {
                backlogChanges.add(change.span().from(), change.span().to());
            } else {
                liveChanges.add(change);
                liveDueNanos = Math.min(liveDueNanos, change.dueNanos());
            }
        }
        backlogChanges.remove(Timestamps.BEGINNING, Timestamps.subtract(stableOutputFrontier, lookback));
    }

    /** Starts the most urgent revision that is due, if there is one. */
    void startDueRevision(long now, Lane stableLane, BooleanSupplier isBlockedByFault, Brancher brancher) {
        if (now >= findLiveDueNanos() && (revision == null || !revision.isLive())) {
            long from = Timestamps.END;
            long to = Timestamps.BEGINNING;
            long originNanos = OriginTimeline.NO_ORIGIN;
            for (LiveChange change : liveChanges) {
                from = Math.min(from, change.span().from());
                to = Math.max(to, change.span().to());
                originNanos = Math.max(originNanos, change.originNanos());
            }
            if (tryStart(new Span(from, to), originNanos, now, stableLane, brancher)) {
                clearLiveChanges();
            }
            return;
        }
        Span last = backlogChanges.findLast();
        if (last != null && revision == null && now >= backlogDueNanos && isBlockedByFault.getAsBoolean()) {
            // Changes that are less than a lookback apart would otherwise have their common output computed twice.
            long from = last.from();
            for (Span earlier : backlogChanges.toList().reversed()) {
                from = Timestamps.add(earlier.to(), lookback) >= from ? earlier.from() : from;
            }
            tryStart(new Span(from, last.to()), OriginTimeline.NO_ORIGIN, now, stableLane, brancher);
        }
    }

    private boolean tryStart(Span change, long originNanos, long now, Lane stableLane, Brancher brancher) {
        Lane lane = brancher.tryBranch(
                snapshots.rollBackTo(change.from(), stableLane),
                Math.max(change.from(), stableLane.getOutputFrontier()));
        if (lane == null) {
            return false;
        }
        if (revision != null) {
            Span preempted = revision.change();
            backlogChanges.add(
                    Math.clamp(revision.lane().getOutputFrontier(), preempted.from(), preempted.to() - 1),
                    preempted.to());
        }
        backlogChanges.remove(change.from(), change.to());
        revision = new Revision(lane, change, Timestamps.add(change.to(), lookback), originNanos, now);
        return true;
    }

    private long findExpiredOrigin(long now) {
        return now - timeline.getRecentNanos();
    }

    private void clearLiveChanges() {
        liveChanges.clear();
        liveDueNanos = Long.MAX_VALUE;
    }
}
