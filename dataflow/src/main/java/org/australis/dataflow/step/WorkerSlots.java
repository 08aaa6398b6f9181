package org.australis.dataflow.step;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;

/**
 * Limits how many steps of one kind a node runs on worker threads. A step that runs for longer than the time slice
 * gives up its slot and continues on its own thread, so an expensive query delays no other by more than that.
 */
public final class WorkerSlots {
    private static final long LIVE_SLICE_NANOS = 50 * Timestamps.MILLISECOND;

    /** Which steps use the slots. */
    enum Kind {
        LIVE(LIVE_SLICE_NANOS),
        /** These threads get less CPU time, so their steps take longer without being more expensive. */
        BACKGROUND(20 * LIVE_SLICE_NANOS),
        /** The output or the copies of such a step can fill a fragment's memory quota, so they never overlap. */
        LARGE_OUTPUT(Timestamps.END);

        private final long sliceNanos;

        Kind(long sliceNanos) {
            this.sliceNanos = sliceNanos;
        }
    }

    /** The right to run one step. */
    public final class Slot {
        private boolean isReleased;

        /** Runs {@code work} on a worker, and releases the slot.  */
        public <T> CompletableFuture<T> runOnWorker(Supplier<T> work) {
            Scheduler.Timer timer = scheduler.schedule(computeSliceNanos(), this::release);
            runningCount++;
            CompletableFuture<T> result = scheduler.runOnWorker(kind == Kind.BACKGROUND, work);
            Runnable endListener = () -> {
                timer.cancel();
                runningCount--;
                release();
            };
            Futures.addCallbacks(result, _ -> endListener.run(), _ -> endListener.run());
            return result;
        }

        public void release() {
            if (!isReleased) {
                isReleased = true;
                freeCount++;
                // A waiter may release its slot at once, so a direct call could recurse through all of them.
                if (!waiters.isEmpty()) {
                    scheduler.execute(WorkerSlots.this::grantSlots);
                }
            }
        }
    }

    private record Waiter(long order, long sequence, Consumer<Slot> user) {}

    private final Scheduler scheduler;
    private final Kind kind;
    private final PriorityQueue<Waiter> waiters =
            new PriorityQueue<>(Comparator.comparingLong(Waiter::order).thenComparingLong(Waiter::sequence));
    private final int slotCount;
    private long queuedNanos;
    private int freeCount;
    private int runningCount;
    private long nextSequence;

    WorkerSlots(Scheduler scheduler, Kind kind, int slotCount) {
        this.scheduler = scheduler;
        this.kind = kind;
        this.slotCount = slotCount;
        freeCount = slotCount;
    }

    /**
     * Returns whether a step is short enough for {@link #queueStep}. A slot is granted once per turn of the event loop, which is too
     * rare for many short steps on a busy node.
     */
    public boolean canQueueStep(long estimatedNanos) {
        return estimatedNanos <= kind.sliceNanos && queuedNanos <= 2 * kind.sliceNanos * slotCount;
    }

    /** Runs {@code work} without a slot, after the steps that are already queued. */
    public <T> CompletableFuture<T> queueStep(long estimatedNanos, Supplier<T> work) {
        queuedNanos += estimatedNanos;
        CompletableFuture<T> result = scheduler.queueOnWorker(work);
        Futures.addCallbacks(result, _ -> queuedNanos -= estimatedNanos, _ -> queuedNanos -= estimatedNanos);
        return result;
    }

    /** Passes a slot to {@code user}, who must release it. Waiters are served in ascending {@code order}. */
    public void acquire(long order, Consumer<Slot> user) {
        waiters.add(new Waiter(order, nextSequence++, user));
        grantSlots();
    }

    /** Runs {@code work} on a worker once it has {@link #acquire acquired} a slot. */
    public <T> CompletableFuture<T> runInSlot(long order, Supplier<T> work) {
        CompletableFuture<Slot> grant = new CompletableFuture<>();
        acquire(order, grant::complete);
        return grant.thenCompose(slot -> slot.runOnWorker(work));
    }

    /** On a starved node every step outlasts its slice, and each running step holds its input. So the slice grows with their number. */
    private long computeSliceNanos() {
        return (long) Math.scalb((double) kind.sliceNanos, 2 * (runningCount / slotCount));
    }

    private void grantSlots() {
        while (freeCount > 0 && !waiters.isEmpty()) {
            freeCount--;
            waiters.remove().user().accept(new Slot());
        }
    }
}
