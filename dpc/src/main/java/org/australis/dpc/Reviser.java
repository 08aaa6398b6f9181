package org.australis.dpc;

import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * Recomputes tentative output after input has changed behind the tentative lane. One revision runs at a time. A change
 * of live input is revised at once and preempts a revision of backlog, which runs only while the stable lane is blocked.
 */
final class Reviser {
    private final FragmentProgram program;
    private final SpanSet liveChanges = new SpanSet();
    private final SpanSet backlogChanges = new SpanSet();
    private final LaneSnapshots snapshots;
    private @Nullable Revision revision;

    /** A lane that recomputes the output that the input span {@code change} affects, which ends at {@code end}. */
    record Revision(Lane lane, Span change, long end, boolean isLive) {}

    Reviser(FragmentProgram program) {
        this.program = program;
        snapshots = new LaneSnapshots(program.lookback());
    }

    void recordChange(long from, long to, boolean isLive) {
        (isLive ? liveChanges : backlogChanges).add(from, to);
    }

    boolean hasPendingChanges() {
        return !liveChanges.isEmpty() || !backlogChanges.isEmpty();
    }

    @Nullable
    Revision getRevision() {
        return revision;
    }

    boolean hasLiveWork() {
        return !liveChanges.isEmpty() || (revision != null && revision.isLive());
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

    void finishRevision() {
        revision = null;
    }

    void clear() {
        snapshots.clear();
        liveChanges.remove(Timestamps.BEGINNING, Timestamps.END);
        backlogChanges.remove(Timestamps.BEGINNING, Timestamps.END);
        revision = null;
    }

    /**
     * Starts the most urgent revision that is due. Returns false if there is none.
     *
     * @param stableInputFrontier changes that affect no later output are left to the stable lane unless it is blocked
     */
    boolean startRevision(Lane stableLane, long stableInputFrontier, boolean isStableLaneBlocked) {
        long settledEnd = Timestamps.subtract(stableInputFrontier, program.lookback());
        liveChanges
                .intersect(Timestamps.BEGINNING, settledEnd)
                .forEach(span -> backlogChanges.add(span.from(), span.to()));
        liveChanges.remove(Timestamps.BEGINNING, settledEnd);
        backlogChanges.remove(
                Timestamps.BEGINNING, Timestamps.subtract(stableLane.getOutputFrontier(), program.lookback()));
        Span lastLiveChange = liveChanges.findLast();
        Span lastBacklogChange = backlogChanges.findLast();
        if (lastLiveChange != null && (revision == null || !revision.isLive())) {
            if (revision != null) {
                Span change = revision.change();
                backlogChanges.add(
                        Math.clamp(revision.lane().getOutputFrontier(), change.from(), change.to() - 1), change.to());
            }
            start(stableLane, new Span(liveChanges.toList().getFirst().from(), lastLiveChange.to()), true);
            return true;
        }
        if (lastBacklogChange != null && revision == null && isStableLaneBlocked) {
            // With an unbounded lookback every revision runs to the live edge, so one covers all changes.
            long from = program.lookback() == Timestamps.END
                    ? backlogChanges.toList().getFirst().from()
                    : lastBacklogChange.from();
            start(stableLane, new Span(from, lastBacklogChange.to()), false);
            return true;
        }
        return false;
    }

    private void start(Lane stableLane, Span change, boolean isLive) {
        liveChanges.remove(change.from(), change.to());
        backlogChanges.remove(change.from(), change.to());
        Lane lane = snapshots
                .rollBackTo(change.from(), stableLane)
                .branch(Math.max(change.from(), stableLane.getOutputFrontier()));
        revision = new Revision(lane, change, Timestamps.add(change.to(), program.lookback()), isLive);
    }
}
