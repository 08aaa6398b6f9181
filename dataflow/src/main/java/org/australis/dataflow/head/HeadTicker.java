package org.australis.dataflow.head;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.australis.core.io.Clock;
import org.australis.core.io.Environment;
import org.australis.core.io.Scheduler;
import org.australis.dataflow.step.WakeupTimer;

/**
 * The one timer that drives all heads of a node. Input that arrives between two ticks costs each head one update, however many
 * frames it came in.
 */
final class HeadTicker {
    private static final int TICKS_PER_HEARTBEAT = 5;

    private final Clock clock;
    private final long minIntervalNanos;
    private final WakeupTimer timer;
    private final Scheduler scheduler;
    private final Set<Runnable> listeners = new LinkedHashSet<>();
    private final Set<Runnable> scheduledListeners = new HashSet<>();
    private long lastTickNanos = Long.MIN_VALUE / 2;
    private long loopPeriodEndNanos = Long.MIN_VALUE;
    private long loopStepNanos;

    HeadTicker(Environment environment) {
        clock = environment.clock();
        scheduler = environment.scheduler();
        minIntervalNanos = environment.timeouts().heartbeatIntervalNanos() / TICKS_PER_HEARTBEAT;
        timer = new WakeupTimer(environment, this::runTick);
    }

    void addListener(Runnable listener) {
        listeners.add(listener);
    }

    void removeListener(Runnable listener) {
        listeners.remove(listener);
    }

    void requestTick() {
        requestTickAt(Long.MIN_VALUE);
    }

    /** The request lasts until the next tick, which may be earlier. */
    void requestTickAt(long timeNanos) {
        timer.requestWakeup(Math.max(timeNanos, lastTickNanos + minIntervalNanos));
    }

    /** Returns the time that steps have taken on the event loop within the current interval of one tick. */
    long getLoopStepNanos() {
        long now = clock.monotonicNanos();
        if (now >= loopPeriodEndNanos) {
            loopPeriodEndNanos = now + minIntervalNanos;
            loopStepNanos = 0;
        }
        return loopStepNanos;
    }

    void recordLoopStep(long durationNanos) {
        loopStepNanos += durationNanos;
    }

    private void runTick() {
        lastTickNanos = clock.monotonicNanos();
        for (Runnable listener : listeners) {
            // Each head is a computation of its own, so that commits and heartbeats run between them.
            if (scheduledListeners.add(listener)) {
                scheduler.executeComputation(0, () -> {
                    scheduledListeners.remove(listener);
                    listener.run();
                });
            }
        }
    }
}
