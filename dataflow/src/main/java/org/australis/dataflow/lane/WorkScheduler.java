package org.australis.dataflow.lane;

import org.australis.core.io.Environment;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.step.StepResources;
import org.australis.dataflow.step.WorkerSlots;
import org.jspecify.annotations.Nullable;

/** Gets one fragment its turns on the event loop: at most one pending in the foreground, and one in the background. */
final class WorkScheduler {
    private static final long FOREGROUND_SLICE_NANOS = 3 * Timestamps.MILLISECOND;
    private static final int MAX_FOREGROUND_STEP_COUNT = 16;

    /** The fragment. */
    interface Source {
        /** Returns what must run now to keep the output fresh. */
        @Nullable
        Work findForegroundWork();

        /** Returns what should run on spare cores. Its lane then shares no program with a live one. */
        @Nullable
        Work prepareBackgroundWork();

        /** Returns the cursor of the lane that {@code work} uses. */
        long getPosition(Work work);

        /** Returns the key by which the node orders its background work. */
        long getBackgroundOrder();

        /** Returns whether a worker has taken {@code backgroundSlot}. */
        boolean runWork(Work work, WorkerSlots.@Nullable Slot backgroundSlot);

        void onTurnEnd();
    }

    private final Environment environment;
    private final StepResources resources;
    private final SUnion union;
    private final Source source;
    private boolean foregroundScheduled;
    private boolean backgroundScheduled;

    private long busyNanos;

    WorkScheduler(Environment environment, StepResources resources, SUnion union, Source source) {
        this.environment = environment;
        this.resources = resources;
        this.union = union;
        this.source = source;
    }

    void scheduleTurns() {
        Work work = foregroundScheduled ? null : source.findForegroundWork();
        if (work != null) {
            foregroundScheduled = true;
            union.getTurns().submit(findTimeoutNanos(work), source.getPosition(work), this::runForegroundTurn);
        }
        if (source.prepareBackgroundWork() != null && !backgroundScheduled) {
            backgroundScheduled = true;
            long order = source.getBackgroundOrder();
            resources
                    .backgroundSlots()
                    .acquire(
                            order,
                            slot -> resources
                                    .replayGate()
                                    .runWhenOpen(() -> environment
                                            .scheduler()
                                            .executeInBackground(order, () -> runBackgroundTurn(slot))));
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
        Work work = source.findForegroundWork();
        for (int count = 0; work != null && count < MAX_FOREGROUND_STEP_COUNT; count++) {
            source.runWork(work, null);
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
        Work work = source.prepareBackgroundWork();
        if (work == null || !source.runWork(work, slot)) {
            slot.release();
        }
        source.onTurnEnd();
    }
}
