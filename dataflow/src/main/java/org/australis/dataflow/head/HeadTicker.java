package org.australis.dataflow.head;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.australis.core.io.Clock;
import org.australis.core.io.Environment;
import org.australis.core.io.Scheduler;
import org.australis.dataflow.step.WakeupTimer;

/** Runs the updates of one head, at a limited rate. A head that requests none costs nothing. */
final class HeadTicker {
    private static final int TICKS_PER_HEARTBEAT = 5;

    private final Clock clock;
    private final Scheduler scheduler;
    private final long minIntervalNanos;
    private final WakeupTimer timer;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private long nextTickNanos = Long.MIN_VALUE;
    private boolean isTickQueued;

    HeadTicker(Environment environment) {
        clock = environment.clock();
        scheduler = environment.scheduler();
        minIntervalNanos = environment.timeouts().heartbeatIntervalNanos() / TICKS_PER_HEARTBEAT;
        timer = new WakeupTimer(environment, this::queueTick);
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
            timer.requestWakeup(dueNanos);
        }
    }

    /** A tick is a computation, so that commits and heartbeats run between those of different heads. */
    private void queueTick() {
        timer.cancel();
        isTickQueued = true;
        scheduler.executeComputation(0, () -> {
            isTickQueued = false;
            nextTickNanos = clock.monotonicNanos() + minIntervalNanos;
            listeners.forEach(Runnable::run);
        });
    }
}
