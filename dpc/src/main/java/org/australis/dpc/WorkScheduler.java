package org.australis.dpc;

import org.australis.core.io.Environment;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** Gets one fragment its turns on the event loop: at most one pending in the foreground, and one in the background. */
final class WorkScheduler {
    private static final long FOREGROUND_SLICE_NANOS = 3 * Timestamps.MILLISECOND;
    private static final int MAX_FOREGROUND_STEP_COUNT = 16;

    /** A fragment whose live steps keep a worker busy has no idle moment, so its background work gets a step after this many. */
    private static final int MAX_CONSECUTIVE_WORKER_STEP_COUNT = 4;

    /** What a fragment can do next. */
    enum Work {
        STABLE,
        CONFIRM,
        FORK,
        TENTATIVE,
        REVISION
    }

    /** The fragment. It finds no work while it is closed or a step is on a worker. */
    interface Source {
        /** Returns what must run now to keep the output fresh. */
        @Nullable
        Work findForegroundWork();

        @Nullable
        Work findBackgroundWork();

        /** Returns the cursor of the lane that {@code work} uses. */
        long getPosition(Work work);

        /** Returns the key by which the node orders its background work. */
        long getBackgroundOrder();

        /** Returns whether a worker has taken {@code backgroundSlot}. */
        boolean runWork(Work work, WorkerSlots.@Nullable Slot backgroundSlot);

        void onTurnEnd();
    }

    private final Environment environment;
    private final WorkerSlots backgroundSlots;
    private final SUnion union;
    private final Source source;
    private boolean foregroundScheduled;
    private boolean backgroundScheduled;
    private int consecutiveWorkerStepCount;
    private long busyNanos;

    WorkScheduler(Environment environment, WorkerSlots backgroundSlots, SUnion union, Source source) {
        this.environment = environment;
        this.backgroundSlots = backgroundSlots;
        this.union = union;
        this.source = source;
    }

    void scheduleTurn() {
        if (foregroundScheduled) {
            return;
        }
        Work work = source.findForegroundWork();
        if (work != null) {
            foregroundScheduled = true;
            union.getTurns().submit(findTimeoutNanos(work), source.getPosition(work), this::runForegroundTurn);
        } else if (!backgroundScheduled && source.findBackgroundWork() != null) {
            backgroundScheduled = true;
            long order = source.getBackgroundOrder();
            backgroundSlots.acquire(
                    order, slot -> environment.scheduler().executeInBackground(order, () -> runBackgroundTurn(slot)));
        }
    }

    /** The node runs foreground work in the order of its deadlines. */
    long findTimeoutNanos(Work work) {
        long deadlineNanos = union.getTimeline().getDeadlineNanos();
        return deadlineNanos + (work == Work.REVISION ? deadlineNanos / 8 : 0);
    }

    long takeBusyNanos() {
        long nanos = busyNanos;
        busyNanos = 0;
        return nanos;
    }

    /** Runs several small steps, so that a lane catches up even if its turn comes less often than its boundaries. */
    private void runForegroundTurn() {
        long startNanos = environment.clock().monotonicNanos();
        Work work =
                consecutiveWorkerStepCount >= MAX_CONSECUTIVE_WORKER_STEP_COUNT ? source.findBackgroundWork() : null;
        if (work == null) {
            work = source.findForegroundWork();
        } else {
            consecutiveWorkerStepCount = -1;
        }
        for (int count = 0; work != null && count < MAX_FOREGROUND_STEP_COUNT; count++) {
            consecutiveWorkerStepCount = source.runWork(work, null)
                    ? Math.min(consecutiveWorkerStepCount + 1, MAX_CONSECUTIVE_WORKER_STEP_COUNT)
                    : 0;
            work = environment.clock().monotonicNanos() - startNanos < FOREGROUND_SLICE_NANOS
                    ? source.findForegroundWork()
                    : null;
            work = work != null && union.getTurns().hasTurnBefore(source.getPosition(work)) ? null : work;
        }
        foregroundScheduled = false;
        busyNanos += environment.clock().monotonicNanos() - startNanos;
        source.onTurnEnd();
    }

    private void runBackgroundTurn(WorkerSlots.Slot slot) {
        backgroundScheduled = false;
        Work work = source.findBackgroundWork();
        if (work == null || !source.runWork(work, slot)) {
            slot.release();
        }
        source.onTurnEnd();
    }
}
