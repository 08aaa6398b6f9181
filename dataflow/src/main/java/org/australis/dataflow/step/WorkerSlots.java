package org.australis.dataflow.step;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.australis.core.io.Futures;
import org.australis.core.io.HeapBudget;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;

/**
 * Limits how many steps of one kind a node runs on worker threads. A step that runs for longer than the time slice
 * gives up its slot and continues on its own thread, so an expensive query delays no other by more than that.
 */
public final class WorkerSlots {
    private static final long LIVE_SLICE_NANOS = 50 * Timestamps.MILLISECOND;
    private static final Comparator<Waiter> WAITER_ORDER =
            Comparator.comparingLong(Waiter::order).thenComparingLong(Waiter::sequence);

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

    private record Waiter(long order, long sequence, boolean isNewStep, Consumer<Slot> user) {}

    private record SizedResult<T>(T value, long byteCount) {}

    private final Scheduler scheduler;
    private final HeapBudget.Account resultAccount;
    private final HeapBudget.Account waitingAccount;
    private final long heapBytes;
    private final Kind kind;
    private final PriorityQueue<Waiter> waiters = new PriorityQueue<>(WAITER_ORDER);

    /** The new steps whose turn has come while {@link #isMemoryScarce}. */
    private final List<Waiter> deferredWaiters = new ArrayList<>();

    private final int slotCount;
    private long queuedNanos;
    private int freeCount;
    private int runningCount;
    private long nextSequence;

    WorkerSlots(Scheduler scheduler, HeapBudget heap, Kind kind, int slotCount) {
        resultAccount = heap.openAccount(HeapBudget.Holder.STEPS);
        waitingAccount = heap.openAccount(HeapBudget.Holder.STEPS);
        heapBytes = heap.getHeapBytes();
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

    /**
     * Runs {@code work} without a slot, after the steps that are already queued. Workers can produce results faster than the event loop
     * takes them, so beyond a sixteenth of the heap a step waits for a slot instead.
     *
     * @param sizer returns the heap that a result has added; it runs on the worker
     */
    public <T> CompletableFuture<T> queueStep(
            long estimatedNanos, long order, boolean isNewStep, Supplier<T> work, ToLongFunction<T> sizer) {
        queuedNanos += estimatedNanos;
        CompletableFuture<Optional<SizedResult<T>>> result = scheduler.queueOnWorker(() -> tryRunStep(work, sizer));
        Futures.addCallbacks(result, _ -> queuedNanos -= estimatedNanos, _ -> queuedNanos -= estimatedNanos);
        return result.thenCompose(sized -> {
            if (sized.isEmpty()) {
                return runInSlot(order, isNewStep, work);
            }
            resultAccount.addBytes(-sized.get().byteCount());
            return CompletableFuture.completedFuture(sized.get().value());
        });
    }

    /**
     * Counts the rows of a step that has begun and waits for its next chunk, or releases them if {@code byteCount} is negative. That wait
     * must not depend on a new step.
     */
    public void addWaitingBytes(long byteCount) {
        waitingAccount.addBytes(byteCount);
        if (!deferredWaiters.isEmpty() && !isMemoryScarce()) {
            waiters.addAll(deferredWaiters);
            deferredWaiters.clear();
            scheduler.execute(this::grantSlots);
        }
    }

    /** Returns whether no step may begin until some of those that have begun have advanced. A burst reaches all queries at once. */
    public boolean isMemoryScarce() {
        long byteCount = waitingAccount.getBytes();
        return byteCount > heapBytes / 16 && byteCount > waitingAccount.computeQuotaBytes(4);
    }

    /** Passes a slot to {@code user}, who must release it. Waiters are served in ascending {@code order}. */
    public void acquire(long order, boolean isNewStep, Consumer<Slot> user) {
        waiters.add(new Waiter(order, nextSequence++, isNewStep, user));
        grantSlots();
    }

    /** Runs {@code work} on a worker once it has {@link #acquire acquired} a slot. */
    public <T> CompletableFuture<T> runInSlot(long order, boolean isNewStep, Supplier<T> work) {
        CompletableFuture<Slot> grant = new CompletableFuture<>();
        acquire(order, isNewStep, grant::complete);
        return grant.thenCompose(slot -> slot.runOnWorker(work));
    }

    private <T> Optional<SizedResult<T>> tryRunStep(Supplier<T> work, ToLongFunction<T> sizer) {
        if (resultAccount.getBytes() > heapBytes / 16 || isMemoryScarce()) {
            return Optional.empty();
        }
        T value = work.get();
        long byteCount = sizer.applyAsLong(value);
        resultAccount.addBytes(byteCount);
        return Optional.of(new SizedResult<>(value, byteCount));
    }

    /** On a starved node every step outlasts its slice, and each running step holds its input. So the slice grows with their number. */
    private long computeSliceNanos() {
        return (long) Math.scalb((double) kind.sliceNanos, 2 * (runningCount / slotCount));
    }

    private void grantSlots() {
        while (freeCount > 0 && !waiters.isEmpty()) {
            Waiter waiter = waiters.remove();
            if (waiter.isNewStep() && isMemoryScarce()) {
                deferredWaiters.add(waiter);
            } else {
                freeCount--;
                waiter.user().accept(new Slot());
            }
        }
    }
}
