package org.australis.dataflow.head;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.australis.core.io.Clock;
import org.australis.core.io.Environment;
import org.australis.core.io.Scheduler;

/** Runs the updates of one head, at a limited rate. A head that requests none costs nothing. */
final class HeadTicker {
    private static final int TICKS_PER_HEARTBEAT = 5;

    private final Clock clock;
    private final Scheduler scheduler;
    private final long minIntervalNanos;
    private final TickTimer timer;
    private final TickTimer.Wakeup wakeup;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private long nextTickNanos = Long.MIN_VALUE;
    private boolean isTickQueued;

    HeadTicker(Environment environment) {
        this(environment, new TickTimer(environment));
    }

    private HeadTicker(Environment environment, TickTimer timer) {
        clock = environment.clock();
        scheduler = environment.scheduler();
        minIntervalNanos = environment.timeouts().heartbeatIntervalNanos() / TICKS_PER_HEARTBEAT;
        this.timer = timer;
        wakeup = timer.createWakeup(this::queueTick);
    }

    /** Returns the ticker of another head of the node. */
    HeadTicker createSibling(Environment environment) {
        return new HeadTicker(environment, timer);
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
        if (isTickQueued || timeNanos == Long.MAX_VALUE) {
            return;
        }
        long dueNanos = Math.max(timeNanos, nextTickNanos);
        if (dueNanos <= clock.monotonicNanos()) {
            queueTick();
        } else {
            wakeup.requestAt(dueNanos);
        }
    }

    /** A tick is a computation, so that commits and heartbeats run between those of different heads. */
    private void queueTick() {
        wakeup.cancel();
        isTickQueued = true;
        scheduler.executeComputation(0, () -> {
            isTickQueued = false;
            nextTickNanos = clock.monotonicNanos() + minIntervalNanos;
            listeners.forEach(Runnable::run);
        });
    }
}
