package org.australis.dataflow.head;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.io.Clock;
import org.australis.core.io.Environment;
import org.australis.dataflow.step.WakeupTimer;

/** The one timer of all heads of a node. Input supersedes nearly every wake-up that a head requests, so a timer for each is costly. */
final class TickTimer {
    /** The wake-up of one head. */
    final class Wakeup {
        private final Runnable task;
        private long dueNanos = Long.MAX_VALUE;
        private boolean isListed;

        private Wakeup(Runnable task) {
            this.task = task;
        }

        /** Runs the task at the earliest of the times that were requested since it last ran or was cancelled. */
        void requestAt(long timeNanos) {
            dueNanos = Math.min(dueNanos, timeNanos);
            if (!isListed) {
                isListed = true;
                wakeups.add(this);
            }
            timer.requestWakeup(dueNanos);
        }

        void cancel() {
            dueNanos = Long.MAX_VALUE;
        }
    }

    private final Clock clock;
    private final WakeupTimer timer;
    private List<Wakeup> wakeups = new ArrayList<>();

    TickTimer(Environment environment) {
        clock = environment.clock();
        timer = new WakeupTimer(environment, this::runDueTasks);
    }

    Wakeup createWakeup(Runnable task) {
        return new Wakeup(task);
    }

    private void runDueTasks() {
        long nowNanos = clock.monotonicNanos();
        List<Wakeup> listedWakeups = wakeups;
        wakeups = new ArrayList<>();
        long nextNanos = Long.MAX_VALUE;
        for (Wakeup wakeup : listedWakeups) {
            wakeup.isListed = wakeup.dueNanos > nowNanos && wakeup.dueNanos != Long.MAX_VALUE;
            if (wakeup.isListed) {
                wakeups.add(wakeup);
                nextNanos = Math.min(nextNanos, wakeup.dueNanos);
            } else if (wakeup.dueNanos <= nowNanos) {
                wakeup.cancel();
                wakeup.task.run();
            }
        }
        timer.requestWakeup(nextNanos);
    }
}
