package org.australis.dataflow.lane;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.lane.Revision.Change;
import org.australis.engine.plan.LineageRole;
import org.jspecify.annotations.Nullable;

/**
 * Decides which tentative output is computed again after input has changed behind the tentative lane. One revision runs at a time.
 *
 * <table>
 *   <caption>When a change is revised</caption>
 *   <tr><th>Its input was sent<th>Revision
 *   <tr><td>recently<td>At the deadline of its span, so inputs that return together cost one. It preempts any other.
 *   <tr><td>longer ago, or the revision could not start in time<td>Only if a fault blocks the stable lane, once the changes have ended
 * </table>
 *
 * <p>Invariant: without such a fault, output is revised a second time only for input that has met its deadline, and never in an overload.
 * The exception is a change that {@link #affectsLiveResult}.
 */
final class Reviser {
    /** After a live revision, the next waits this many times as long as it took. */
    private static final int PAUSE_FACTOR = 4;

    /** Creates the lane of a revision. */
    interface Brancher {
        /** Returns null while a step prevents it. */
        @Nullable
        Lane tryBranch(Lane base, long outputFrom);
    }

    /** @param isOnTime whether it has arrived by its own deadline, and so justifies a second revision */
    private record LiveChange(Change change, long dueNanos, boolean isOnTime) {
        LiveChange clipStart(long time) {
            Span span =
                    new Span(Math.max(time, change.span().from()), change.span().to());
            return new LiveChange(new Change(span, change.originNanos()), dueNanos, isOnTime);
        }
    }

    private final long lookback;
    private final LineageRole lineageRole;

    private final OriginTimeline timeline;
    private final List<LiveChange> liveChanges = new ArrayList<>();
    private final SpanSet backlogChanges = new SpanSet();
    private final LaneSnapshots snapshots;
    private @Nullable Revision revision;

    /** The end of the newest output of any revision. */
    private long revisedEnd = Timestamps.BEGINNING;

    private long resetTime = Timestamps.BEGINNING;
    private long liveDueNanos = Long.MAX_VALUE;
    private long lastLiveChangeNanos;
    private long backlogDueNanos;
    private long busySinceNanos = Long.MAX_VALUE;
    private long lastOverloadNanos = Long.MIN_VALUE / 2;

    /** When the live revision started, until it first reaches its limit. */
    private long passStartNanos = Long.MAX_VALUE;

    private long pauseEndNanos = Long.MIN_VALUE;

    Reviser(long lookback, LineageRole lineageRole, OriginTimeline timeline, LaneSnapshots snapshots) {
        this.lineageRole = lineageRole;
        this.lookback = lookback;
        this.timeline = timeline;
        this.snapshots = snapshots;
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
        long pendingEnd = span.to();
        if (revision != null && revision.isLive() && recentFrom <= revision.getEnd()) {
            pendingEnd = Math.clamp(revision.getLane().getReadFrontier(), recentFrom, span.to());
            if (pendingEnd < span.to()) {
                revision.addChange(new Change(new Span(pendingEnd, span.to()), origin), now);
            }
        }
        if (recentFrom < pendingEnd) {
            long spanOrigin = timeline.findOrigin(recentFrom);
            lastLiveChangeNanos = now;
            addLiveChange(new LiveChange(
                    new Change(new Span(recentFrom, pendingEnd), origin),
                    spanOrigin == OriginTimeline.NO_ORIGIN ? now : spanOrigin + timeline.getDeadlineNanos(),
                    originNanos >= now - timeline.getDeadlineNanos() * 5 / 4));
        }
    }

    /** A fragment is also busy for a moment when a deadline releases held input. Only a longer time is an overload. */
    void recordBusy(boolean isBusy, long now) {
        busySinceNanos = isBusy ? Math.min(busySinceNanos, now) : Long.MAX_VALUE;
        lastOverloadNanos = busySinceNanos < now - timeline.getDeadlineNanos() / 8 ? now : lastOverloadNanos;
    }

    /** Returns whether changes wait for a revision, or a revision waits for changes. */
    boolean hasPendingChanges() {
        return !liveChanges.isEmpty() || !backlogChanges.isEmpty() || (revision != null && revision.isLive());
    }

    /** Returns the first time after {@code now} at which a live revision may start or continue, or {@code Long.MAX_VALUE}. */
    long findNextDueNanos(long now) {
        long startNanos = findLiveDueNanos();
        long limitNanos = revision == null ? Long.MAX_VALUE : revision.findNextLimitNanos();
        return Math.min(startNanos > now ? startNanos : Long.MAX_VALUE, limitNanos > now ? limitNanos : Long.MAX_VALUE);
    }

    /** Returns whether {@link #startDueRevision} would start a live revision. */
    boolean isLiveRevisionDue(long now) {
        return now >= findLiveDueNanos() && passStartNanos == Long.MAX_VALUE;
    }

    @Nullable
    Revision getRevision() {
        return revision;
    }

    /** Records that the tentative lane or the revision's lane has made a step. */
    void recordStep(Lane lane, long now) {
        if (revision == null) {
            if (liveChanges.isEmpty()) {
                snapshots.offerLane(lane, now, false);
            }
        } else if (revision.getLane().equals(lane)) {
            revisedEnd = lane.hasUsableState() ? Math.max(revisedEnd, lane.getCursor()) : revisedEnd;
            if (revision.isLive() || lane.getCursor() == revision.getFrom()) {
                snapshots.offerLane(lane, now, lane.getCursor() == revision.getFrom());
            }
            if (lane.hasUsableState() && lane.getCursor() >= revision.findLimit(now)) {
                finishPass(now);
            }
        }
    }

    void finishRevision(long now) {
        finishPass(now);
        revision = null;
    }

    /** Ends the revision. The changes that its lane has not reached get another. */
    void abandonRevision(long now) {
        Revision abandoned = Objects.requireNonNull(revision);
        finishRevision(now);
        abandoned.listUnreadChanges().forEach(change -> recordChange(change.span(), change.originNanos(), now));
    }

    void clear() {
        snapshots.clear();
        clearLiveChanges();
        backlogChanges.remove(Timestamps.BEGINNING, Timestamps.END);
        revision = null;
        revisedEnd = Timestamps.BEGINNING;
        passStartNanos = Long.MAX_VALUE;
    }

    /** Records the input's latest reset, or {@code Timestamps.BEGINNING}. Earlier changes affect no later output, and get no revision. */
    void applyReset(long time, long now) {
        resetTime = time;
        Revision obsolete = revision;
        if (obsolete != null && obsolete.getLane().getOutputFrontier() < time) {
            revision = null;
            passStartNanos = Long.MAX_VALUE;
            obsolete.listRemainingChanges().forEach(change -> recordChange(change.span(), change.originNanos(), now));
        }
        if (time != Timestamps.BEGINNING) {
            backlogChanges.remove(Timestamps.BEGINNING, time);
            liveChanges.removeIf(live -> live.change().span().to() <= time);
            liveChanges.replaceAll(live -> live.clipStart(time));
        }
    }

    /** Returns whether the query's newest rows may be withheld until a pending change has been revised. */
    boolean hasUrgentChange() {
        return liveChanges.stream()
                .anyMatch(live -> affectsLiveResult(live.change().span()));
    }

    /** Turns live changes into backlog once they are too old, or affect only output whose input is stable. */
    void expireChanges(long now, long stableInputFrontier, long stableOutputFrontier) {
        long settledEnd = Timestamps.subtract(stableInputFrontier, lookback);
        List<LiveChange> changes = List.copyOf(liveChanges);
        clearLiveChanges();
        for (LiveChange live : changes) {
            Span span = live.change().span();
            long originNanos = live.change().originNanos();
            if ((originNanos <= findExpiredOrigin(now) && !affectsLiveResult(span))
                    || span.to() <= settledEnd
                    || (!mayRepeat(live, now) && Timestamps.add(span.to(), lookback) <= revisedEnd)) {
                backlogChanges.add(span.from(), span.to());
            } else {
                addLiveChange(live);
            }
        }
        backlogChanges.remove(Timestamps.BEGINNING, Timestamps.subtract(stableOutputFrontier, lookback));
    }

    /** Starts the most urgent revision that is due, if there is one. */
    void startDueRevision(long now, Lane stableLane, BooleanSupplier isBlockedByFault, Brancher brancher) {
        if (isLiveRevisionDue(now)) {
            startLiveRevision(now, stableLane, brancher);
            return;
        }
        Span last = backlogChanges.findLast();
        if (last != null
                && revision == null
                && now >= backlogDueNanos
                && !wasOverloaded(now)
                && isBlockedByFault.getAsBoolean()) {
            // Changes that are less than a lookback apart would otherwise have their common output computed twice.
            long from = extendOverBacklog(last).from();
            Lane lane = tryBranch(from, from, stableLane, brancher);
            if (lane != null) {
                backlogChanges.remove(from, last.to());
                revision = new Revision(
                        lane,
                        timeline,
                        lookback,
                        List.of(new Change(new Span(from, last.to()), OriginTimeline.NO_ORIGIN)),
                        now);
            }
        }
    }

    private void startLiveRevision(long now, Lane stableLane, Brancher brancher) {
        List<Change> changes = new ArrayList<>();
        long from = Timestamps.END;
        long to = Timestamps.BEGINNING;
        long outputFrom =
                revision != null && revision.isLive() ? revision.getLane().getOutputFrontier() : Timestamps.END;
        for (LiveChange live : liveChanges) {
            Span span = live.change().span();
            changes.add(live.change());
            from = Math.min(from, span.from());
            to = Math.max(to, span.to());
            outputFrom = Math.min(outputFrom, !mayRepeat(live, now) ? Math.max(span.from(), revisedEnd) : span.from());
        }
        if (lineageRole.needsContinuousOutput() || lineageRole.needsContinuousInput()) {
            // The lane reads every change within a lookback, so its output continues the stored output only if it
            // revises them all.
            Span span = extendOverBacklog(new Span(Math.min(from, outputFrom), to));
            from = span.from();
            to = span.to();
            outputFrom = from;
            changes.add(new Change(span, OriginTimeline.NO_ORIGIN));
        }
        Lane lane = tryBranch(Math.min(from, outputFrom), outputFrom, stableLane, brancher);
        if (lane == null) {
            return;
        }
        if (revision != null && revision.isLive()) {
            changes.addAll(revision.listRemainingChanges());
        } else if (revision != null) {
            revision.listRemainingChanges()
                    .forEach(change -> backlogChanges.add(
                            change.span().from(), change.span().to()));
        }
        if (outputFrom < to) {
            backlogChanges.remove(outputFrom, to);
        }
        if (from < outputFrom) {
            backlogChanges.add(from, Math.min(to, outputFrom));
        }
        revision = new Revision(lane, timeline, lookback, changes, lastLiveChangeNanos);
        passStartNanos = lane.hasUsableState() && lane.getCursor() >= revision.findLimit(now) ? Long.MAX_VALUE : now;
        clearLiveChanges();
    }

    /** Extends {@code span} over the changes of backlog that follow one another within a lookback. */
    private Span extendOverBacklog(Span span) {
        long from = span.from();
        long to = span.to();
        for (Span earlier : backlogChanges.toList().reversed()) {
            from = Timestamps.add(earlier.to(), lookback) >= from ? Math.min(from, earlier.from()) : from;
        }
        for (Span later : backlogChanges.toList()) {
            to = Timestamps.add(to, lookback) >= later.from() ? Math.max(to, later.to()) : to;
        }
        return new Span(from, to);
    }

    private @Nullable Lane tryBranch(long changeFrom, long outputFrom, Lane stableLane, Brancher brancher) {
        return brancher.tryBranch(
                snapshots.rollBackTo(changeFrom, stableLane), Math.max(outputFrom, stableLane.getOutputFrontier()));
    }

    private void finishPass(long now) {
        if (passStartNanos != Long.MAX_VALUE) {
            pauseEndNanos = now + Math.min(PAUSE_FACTOR * (now - passStartNanos), timeline.getDeadlineNanos() / 2);
            passStartNanos = Long.MAX_VALUE;
        }
    }

    private boolean mayRepeat(LiveChange change, long now) {
        return affectsLiveResult(change.change().span()) || (change.isOnTime() && !wasOverloaded(now));
    }

    /** Returns whether the query's newest rows would mix lineages, and so be withheld, unless {@code span} is revised. */
    private boolean affectsLiveResult(Span span) {
        return (lineageRole.needsContinuousInput() || (resetTime != Timestamps.BEGINNING && span.from() == resetTime))
                && Timestamps.add(span.to(), lineageRole.resultLookback()) >= timeline.getLiveFrontier();
    }

    private boolean wasOverloaded(long now) {
        return now - lastOverloadNanos < timeline.getRecentNanos();
    }

    private long findLiveDueNanos() {
        return Math.max(liveDueNanos, pauseEndNanos);
    }

    private long findExpiredOrigin(long now) {
        return now - timeline.getRecentNanos();
    }

    private void addLiveChange(LiveChange change) {
        liveChanges.add(change);
        liveDueNanos = Math.min(liveDueNanos, change.dueNanos());
    }

    private void clearLiveChanges() {
        liveChanges.clear();
        liveDueNanos = Long.MAX_VALUE;
    }
}
