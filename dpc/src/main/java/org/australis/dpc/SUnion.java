package org.australis.dpc;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.australis.core.io.Environment;
import org.australis.core.time.InputProgress;
import org.australis.core.time.Span;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.OriginTimeline;

/**
 * The serializing input operator. It reduces the boundaries of all channels to one stable and one tentative frontier,
 * at which lanes cut their buckets. Rows need no order inside a bucket, because operators do not depend on it.
 * Fragments that have the same input and deadline share one instance.
 */
public final class SUnion {
    /** A frontier that is not on the grid is passed on once it has stood still for this long. */
    private static final long GRID_FLUSH_NANOS = 300 * Timestamps.MILLISECOND;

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
    private final Set<Listener> listeners = new LinkedHashSet<>();
    private long stableFrontier = Timestamps.BEGINNING;
    private long tentativeFrontier = Timestamps.BEGINNING;
    private long exactStableFrontier = Timestamps.BEGINNING;
    private long lastAdvanceNanos;
    private boolean late;
    private boolean refreshScheduled;

    private boolean closed;

    /**
     * Creates a union that waits for a channel until other input is {@code deadlineNanos} old.
     *
     * @param boundaryGrid frontiers are rounded down to it while input flows
     */
    public SUnion(Environment environment, FragmentInput input, long deadlineNanos, TimeGrid boundaryGrid) {
        this.boundaryGrid = boundaryGrid;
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
        if (span.from() < tentativeFrontier) {
            listeners.forEach(listener -> listener.onInputChange(span, originNanos));
        }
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
        return stableFrontier;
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
        return tentativeFrontier;
    }

    /** Returns whether every channel that holds the stable frontier back is about to advance it. */
    boolean isReceivingBacklog() {
        return input.getStableLimit() > exactStableFrontier
                && input.getChannels().stream()
                        .allMatch(channel ->
                                channel.getStableFrontier() > exactStableFrontier || channel.isReceivingBacklog());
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

        if (stable > exactStableFrontier) {
            exactStableFrontier = stable;
            lastAdvanceNanos = now;
        }
        stable = now - lastAdvanceNanos >= GRID_FLUSH_NANOS ? stable : roundToGrid(stable);
        available = roundToGrid(available);
        boolean nowLate = overdueFrontier > stable;
        boolean changed = stable > stableFrontier || available > tentativeFrontier || nowLate != late;
        stableFrontier = Math.max(stableFrontier, stable);
        tentativeFrontier = Math.max(tentativeFrontier, available);
        late = nowLate;
        armDeadlineTimer();
        if (changed) {
            List.copyOf(listeners).forEach(Listener::onFrontierChange);
        }
    }

    private long roundToGrid(long time) {
        return boundaryGrid.roundDown(time);
    }

    /** A timer that is due too early is left alone, so healthy input costs one timer per deadline, not per boundary. */
    private void armDeadlineTimer() {
        deadlineTimer.requestWakeup(Math.min(
                timeline.findNextDeadline(stableFrontier),
                exactStableFrontier > stableFrontier ? lastAdvanceNanos + GRID_FLUSH_NANOS : Long.MAX_VALUE));
    }
}
