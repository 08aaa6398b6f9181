package org.australis.dataflow.lane;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.OriginTimeline;

/**
 * A lane that computes tentative output again. Changes that arrive ahead of the lane extend it, so input that arrives in many
 * segments costs one pass. It therefore waits at the end of the changed input while more is likely to follow.
 */
final class Revision {
    /** Input that a source sent at {@code originNanos}, or {@link OriginTimeline#NO_ORIGIN} for backlog. */
    record Change(Span span, long originNanos) {}

    private final Lane lane;
    private final OriginTimeline timeline;
    private final long lookback;
    private final long from;

    /** The changes whose start the lane has not passed, and one for all those whose start it has. */
    private final List<Change> changes = new ArrayList<>();

    private long changeEnd = Timestamps.BEGINNING;
    private long newestOriginNanos = OriginTimeline.NO_ORIGIN;
    private long lastChangeNanos;

    Revision(Lane lane, OriginTimeline timeline, long lookback, List<Change> initialChanges, long lastChangeNanos) {
        this.lane = lane;
        this.timeline = timeline;
        this.lookback = lookback;
        from = initialChanges.stream()
                .mapToLong(change -> change.span().from())
                .min()
                .orElseThrow();
        initialChanges.forEach(change -> addChange(change, lastChangeNanos));
    }

    Lane getLane() {
        return lane;
    }

    boolean isLive() {
        return newestOriginNanos != OriginTimeline.NO_ORIGIN;
    }

    /** Returns the start of the first change. */
    long getFrom() {
        return from;
    }

    /** Returns the end of the output that the changes affect. */
    long getEnd() {
        return Timestamps.add(changeEnd, lookback);
    }

    /** The lane must not have read the change's span. */
    void addChange(Change change, long now) {
        changes.add(change);
        changeEnd = Math.max(changeEnd, change.span().to());
        newestOriginNanos = Math.max(newestOriginNanos, change.originNanos());
        lastChangeNanos = now;
    }

    /** Returns what another lane must revise if this one stops now. */
    List<Change> listRemainingChanges() {
        return changes.stream()
                .map(change -> new Change(
                        new Span(
                                Math.clamp(
                                        lane.getOutputFrontier(),
                                        change.span().from(),
                                        change.span().to() - 1),
                                change.span().to()),
                        change.originNanos()))
                .toList();
    }

    List<Change> listUnreadChanges() {
        return changes.stream()
                .filter(change -> change.span().from() >= lane.getCursor()
                        && change.span().from() > from)
                .toList();
    }

    /** Returns how far the lane may compute now. Until the changes pause, that is only the changed input that is due. */
    long findLimit(long now) {
        return now >= findWaitEndNanos() ? getEnd() : Math.min(changeEnd, timeline.getOverdueFrontier());
    }

    /** Returns when {@link #findLimit} advances next. */
    long findNextLimitNanos() {
        return Math.min(
                findWaitEndNanos(),
                timeline.getOverdueFrontier() < changeEnd
                        ? timeline.findNextDeadline(Timestamps.BEGINNING)
                        : Long.MAX_VALUE);
    }

    /** Returns when the newest input of the output in {@code [outputFrom, outputTo)} was sent. Calls must ascend. */
    long takeOriginNanos(long outputFrom, long outputTo) {
        if (!isLive()) {
            return OriginTimeline.NO_ORIGIN;
        }
        long originNanos = OriginTimeline.NO_ORIGIN;
        long end = Timestamps.BEGINNING;
        for (Change change : changes) {
            if (change.span().from() < outputTo) {
                originNanos = Math.max(originNanos, change.originNanos());
                end = Math.max(end, change.span().to());
            }
        }
        if (changes.removeIf(change -> change.span().from() < outputTo)) {
            changes.add(new Change(new Span(from, end), originNanos));
        }
        return Math.max(originNanos, timeline.findOrigin(outputFrom));
    }

    /** The second time does not depend on earlier stages' waits, so the waits of a chain do not add up. */
    private long findWaitEndNanos() {
        long deadlineNanos = timeline.getDeadlineNanos();
        return isLive()
                ? Math.min(
                        lastChangeNanos + deadlineNanos / 4,
                        Math.max(newestOriginNanos, timeline.findOrigin(changeEnd)) + deadlineNanos + deadlineNanos / 8)
                : Long.MIN_VALUE;
    }
}
