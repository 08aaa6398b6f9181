package org.australis.dataflow.lane;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.australis.core.io.Environment;
import org.australis.core.time.InputProgress;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.step.WakeupTimer;
import org.jspecify.annotations.Nullable;

/**
 * The serializing input operator. It reduces the boundaries of all channels to one stable and one tentative frontier,
 * at which lanes cut their buckets. Rows need no order inside a bucket, because operators do not depend on it.
 * Fragments that have the same input and deadline share one instance.
 */
public final class SUnion {
    /** Input is paced only if the deadline is at least this many ticks. */
    private static final int MIN_DEADLINE_TICK_COUNT = 8;

    /** A fragment that reads through this union. */
    interface Listener {
        void onFrontierChange();

        void onInputChange(Span span, long originNanos);
    }

    private final Environment environment;
    private final FragmentInput input;
    private final OriginTimeline timeline;
    private final TimeGrid boundaryGrid;
    private final TurnQueue turns;
    private final WakeupTimer deadlineTimer;
    /** A backlog arrives as many small segments. They are reported together, before the stable frontier next advances. */
    private final SpanSet backlogChanges = new SpanSet();

    private final Set<Listener> listeners = new LinkedHashSet<>();
    private final FrontierPacer stableFrontier;
    private final FrontierPacer tentativeFrontier;
    private long lastAdvanceNanos;
    private long reportedLateFrontier = Timestamps.BEGINNING;
    private boolean refreshScheduled;

    private boolean closed;

    /**
     * Creates a union that waits for a channel until other input is {@code deadlineNanos} old.
     *
     * @param boundaryGrid only boundaries that reach one of its times can cause output, or null to pace no frontier
     */
    public SUnion(Environment environment, FragmentInput input, long deadlineNanos, @Nullable TimeGrid boundaryGrid) {
        this.boundaryGrid = Objects.requireNonNullElse(boundaryGrid, TimeGrid.FINEST);
        long tickNanos = environment.timeouts().heartbeatIntervalNanos();
        TimeGrid stepGrid = boundaryGrid != null
                        && boundaryGrid.width() == 1
                        && deadlineNanos >= MIN_DEADLINE_TICK_COUNT * tickNanos
                ? new TimeGrid(tickNanos, 0)
                : this.boundaryGrid;
        stableFrontier = new FrontierPacer(stepGrid, stepGrid.width() + tickNanos / 2);
        tentativeFrontier = new FrontierPacer(stepGrid, stepGrid.width() + tickNanos / 2);
        this.environment = environment;
        this.input = input;
        timeline = new OriginTimeline(deadlineNanos);
        turns = new TurnQueue(environment.scheduler());
        deadlineTimer = new WakeupTimer(environment, this::refresh);
    }

    /** Records that a channel has received a span, which its source sent at {@code originNanos}. */
    public void recordBoundary(long from, long to, long originNanos) {
        if (roundToGrid(to) > roundToGrid(from)) {
            timeline.record(roundToGrid(from), roundToGrid(to), originNanos);
        }
        scheduleRefresh();
    }

    /** Records that the rows of a span have changed, so that a lane that has read it can be revised. */
    public void recordChange(Span span, long originNanos) {
        if (span.from() >= tentativeFrontier.getFrontier()) {
            return;
        }
        if (originNanos == OriginTimeline.NO_ORIGIN) {
            backlogChanges.add(span.from(), span.to());
            scheduleRefresh();
        } else {
            reportChange(span, originNanos);
        }
    }

    /** As {@link #recordChange}, but a span within {@code resultLookback} of the newest input counts as live, however old it is. */
    public void recordLineageChange(Span span, long originNanos, long resultLookback) {
        // The revised output passes this origin on, so one after that of the newest input would hide a stall.
        long dueOriginNanos = Math.min(
                environment.clock().monotonicNanos() - timeline.getDeadlineNanos(),
                timeline.findOrigin(Timestamps.subtract(timeline.getLiveFrontier(), 1)));
        boolean affectsLiveResult = Timestamps.add(span.to(), resultLookback) >= timeline.getLiveFrontier();
        recordChange(span, affectsLiveResult ? Math.max(originNanos, dueOriginNanos) : originNanos);
    }

    /** Recomputes the frontiers after the events of this turn of the event loop. */
    public void scheduleRefresh() {
        if (!refreshScheduled) {
            refreshScheduled = true;
            environment.scheduler().execute(this::refresh);
        }
    }

    /** Returns the end of the span that is stable on every channel. */
    public long getStableFrontier() {
        return stableFrontier.getFrontier();
    }

    /** Returns the largest boundary that has used half of its deadline. */
    public long getDueFrontier() {
        return timeline.findLastSentBy(
                timeline.getOverdueFrontier(), environment.clock().monotonicNanos() - timeline.getDeadlineNanos() / 2);
    }

    /** Returns the start of the input whose deadline has not passed, or {@code Timestamps.END} if no input is recent. */
    public long findRecentInputStart() {
        return timeline.findLastSentBy(
                timeline.getLiveFrom(), environment.clock().monotonicNanos() - timeline.getDeadlineNanos());
    }

    /** Returns whether a boundary beyond {@code frontier} was sent more than {@code ageNanos} ago. */
    public boolean isLagging(long frontier, long ageNanos) {
        long origin = timeline.findOrigin(frontier);
        return frontier < timeline.getOverdueFrontier()
                || (origin != OriginTimeline.NO_ORIGIN && environment.clock().monotonicNanos() - origin > ageNanos);
    }

    public void close() {
        closed = true;
        deadlineTimer.cancel();
    }

    /** Returns how far a tentative lane may read: it waits for each channel that is busy or has not missed a deadline. */
    long getTentativeFrontier() {
        return tentativeFrontier.getFrontier();
    }

    /** Returns whether every channel that holds the stable frontier back is about to advance it. */
    boolean isReceivingBacklog() {
        return input.getStableLimit() > stableFrontier.getExactFrontier()
                && input.getChannels().stream()
                        .allMatch(channel -> channel.getStableFrontier() > stableFrontier.getExactFrontier()
                                || channel.isReceivingBacklog());
    }

    /** Returns for how long the stable frontier has stood still. */
    long getStableAgeNanos() {
        return environment.clock().monotonicNanos() - lastAdvanceNanos;
    }

    TurnQueue getTurns() {
        return turns;
    }

    FragmentInput getInput() {
        return input;
    }

    OriginTimeline getTimeline() {
        return timeline;
    }

    void addListener(Listener listener) {
        listeners.add(listener);
        refresh();
    }

    void removeListener(Listener listener) {
        listeners.remove(listener);
    }

    private void refresh() {
        refreshScheduled = false;
        if (closed) {
            return;
        }
        long now = environment.clock().monotonicNanos();
        timeline.advanceClock(now);
        if (!backlogChanges.isEmpty()) {
            backlogChanges.toList().forEach(span -> reportChange(span, OriginTimeline.NO_ORIGIN));
            backlogChanges.remove(Timestamps.BEGINNING, Timestamps.END);
        }
        long overdueFrontier = timeline.getOverdueFrontier();
        long stable = input.getStableLimit();
        long available = timeline.getLiveFrontier();

        for (InputProgress channel : input.getChannels()) {
            stable = Math.min(stable, channel.getStableFrontier());
            long live = channel.getLiveFrontier();
            if (live >= overdueFrontier || channel.isProducerBusy()) {
                available = Math.min(available, live);
            }
        }

        lastAdvanceNanos = stable > stableFrontier.getExactFrontier() ? now : lastAdvanceNanos;
        boolean changed = stableFrontier.update(stable, now);
        changed |= tentativeFrontier.update(roundToGrid(available), now);
        // A lane can be ahead of the stable frontier, so it can become late at any missed deadline.
        long lateFrontier = overdueFrontier > getStableFrontier() ? overdueFrontier : Timestamps.BEGINNING;
        changed |= lateFrontier != reportedLateFrontier;
        reportedLateFrontier = lateFrontier;
        // A timer that is due too early is left alone, so healthy input costs one timer per deadline, not per boundary.
        deadlineTimer.requestWakeup(Math.min(
                timeline.findNextDeadline(getStableFrontier()),
                Math.min(stableFrontier.findFlushNanos(), tentativeFrontier.findFlushNanos())));
        if (changed) {
            List.copyOf(listeners).forEach(Listener::onFrontierChange);
        }
    }

    private void reportChange(Span span, long originNanos) {
        listeners.forEach(listener -> listener.onInputChange(span, originNanos));
    }

    private long roundToGrid(long time) {
        return boundaryGrid.roundDown(time);
    }
}
