package org.australis.dpc;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.Futures;

/**
 * Limits how many steps of one priority a node runs on worker threads. A step that runs for longer than the time slice
 * gives up its slot and continues on its own thread, so an expensive query delays no other by more than that.
 */
public final class WorkerSlots {
    private static final int SLOT_COUNT = 2;
    private static final long LIVE_SLICE_NANOS = 50 * Timestamps.MILLISECOND;

    /** Background threads get less CPU time, so their steps take longer without being more expensive. */
    private static final int BACKGROUND_SLICE_FACTOR = 20;

    /** The right to run one step. */
    final class Slot {
        private boolean isReleased;

        /** Runs {@code work} on a worker, and releases the slot. Cancelling the result interrupts the worker. */
        <T> CompletableFuture<T> runOnWorker(Supplier<T> work) {
            Scheduler.Timer timer =
                    scheduler.schedule(LIVE_SLICE_NANOS * (isBackground ? BACKGROUND_SLICE_FACTOR : 1), this::release);
            CompletableFuture<T> result = scheduler.runOnWorker(isBackground, work);
            Runnable endListener = () -> {
                timer.cancel();
                release();
            };
            Futures.addCallbacks(result, _ -> endListener.run(), _ -> endListener.run());
            return result;
        }

        void release() {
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
    private final boolean isBackground;
    private final PriorityQueue<Waiter> waiters =
            new PriorityQueue<>(Comparator.comparingLong(Waiter::order).thenComparingLong(Waiter::sequence));
    private int freeCount = SLOT_COUNT;
    private long nextSequence;

    WorkerSlots(Scheduler scheduler, boolean isBackground) {
        this.scheduler = scheduler;
        this.isBackground = isBackground;
    }

    /** Passes a slot to {@code user}, who must release it. Waiters are served in ascending {@code order}. */
    void acquire(long order, Consumer<Slot> user) {
        waiters.add(new Waiter(order, nextSequence++, user));
        grantSlots();
    }

    private void grantSlots() {
        while (freeCount > 0 && !waiters.isEmpty()) {
            freeCount--;
            waiters.remove().user().accept(new Slot());
        }
    }
}
