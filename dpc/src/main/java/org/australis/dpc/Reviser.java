package org.australis.dpc;

import java.util.function.BooleanSupplier;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * Decides which tentative output is computed again after input has changed behind the tentative lane. One revision runs at a
 * time. Live changes wait for the deadline of their span, so that inputs which return together cost one revision. They preempt
 * a revision of backlog, which runs only while the stable lane is blocked.
 */
final class Reviser {
    /** After a live revision, the next waits this many times as long as it took. */
    private static final int PAUSE_FACTOR = 4;

    /** A lane that recomputes the output that the input span {@code change} affects, which ends at {@code end}. */
    record Revision(Lane lane, Span change, long end, boolean isLive, long startNanos) {}

    /** Creates the lane of a revision. */
    interface Brancher {
        /** Returns null while a step prevents it. */
        @Nullable
        Lane tryBranch(Lane base, long outputFrom);
    }

    private final long lookback;
    private final long deadlineNanos;
    private final SpanSet liveChanges = new SpanSet();
    private final SpanSet backlogChanges = new SpanSet();
    private final LaneSnapshots snapshots;
    private @Nullable Revision revision;
    private long liveDueNanos = Long.MAX_VALUE;
    private long pauseEndNanos = Long.MIN_VALUE;

    Reviser(long lookback, long deadlineNanos) {
        this.lookback = lookback;
        this.deadlineNanos = deadlineNanos;
        snapshots = new LaneSnapshots(lookback);
    }

    void recordLiveChange(long from, long to, long dueNanos) {
        liveDueNanos = liveChanges.isEmpty() ? dueNanos : Math.min(liveDueNanos, dueNanos);
        liveChanges.add(from, to);
    }

    void recordBacklogChange(long from, long to) {
        backlogChanges.add(from, to);
    }

    boolean hasPendingChanges() {
        return !liveChanges.isEmpty() || !backlogChanges.isEmpty();
    }

    /** Returns when the next live revision may start, or {@code Long.MAX_VALUE} if there is no live change. */
    long findLiveDueNanos() {
        return liveChanges.isEmpty() ? Long.MAX_VALUE : Math.max(liveDueNanos, pauseEndNanos);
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
            pauseEndNanos = now + Math.min(PAUSE_FACTOR * (now - revision.startNanos()), deadlineNanos / 2);
        }
        revision = null;
    }

    void clear() {
        snapshots.clear();
        liveChanges.remove(Timestamps.BEGINNING, Timestamps.END);
        backlogChanges.remove(Timestamps.BEGINNING, Timestamps.END);
        revision = null;
    }

    /**
     * Starts the most urgent revision that is due, if there is one.
     *
     * @param stableInputFrontier changes that affect no later output are left to the stable lane unless it is blocked
     */
    void startDueRevision(
            long now,
            Lane stableLane,
            long stableInputFrontier,
            BooleanSupplier isStableLaneBlocked,
            Brancher brancher) {
        long settledEnd = Timestamps.subtract(stableInputFrontier, lookback);
        liveChanges
                .intersect(Timestamps.BEGINNING, settledEnd)
                .forEach(span -> backlogChanges.add(span.from(), span.to()));
        liveChanges.remove(Timestamps.BEGINNING, settledEnd);
        backlogChanges.remove(Timestamps.BEGINNING, Timestamps.subtract(stableLane.getOutputFrontier(), lookback));
        boolean isLive = now >= findLiveDueNanos();
        Span last = (isLive ? liveChanges : backlogChanges).findLast();
        if (last == null
                || (revision != null && (revision.isLive() || !isLive))
                || (!isLive && !isStableLaneBlocked.getAsBoolean())) {
            return;
        }
        // With an unbounded lookback every revision runs to the live edge, so one covers all changes.
        long from = isLive || lookback == Timestamps.END
                ? (isLive ? liveChanges : backlogChanges).toList().getFirst().from()
                : last.from();
        Lane lane = brancher.tryBranch(
                snapshots.rollBackTo(from, stableLane), Math.max(from, stableLane.getOutputFrontier()));
        if (lane == null) {
            return;
        }
        if (revision != null) {
            Span change = revision.change();
            backlogChanges.add(
                    Math.clamp(revision.lane().getOutputFrontier(), change.from(), change.to() - 1), change.to());
        }
        liveChanges.remove(from, last.to());
        backlogChanges.remove(from, last.to());
        revision = new Revision(lane, new Span(from, last.to()), Timestamps.add(last.to(), lookback), isLive, now);
    }
}
