package org.australis.cluster.fragment;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.australis.core.io.Scheduler;
import org.australis.protocol.admin.Futures;

/**
 * Runs the steps of {@link ScanRecomputation}s outside the event loop, so a redo uses idle cores. The step that is
 * earliest in event time runs first, which keeps the recomputations together and lets them share decoded input.
 */
final class RecomputationQueue {
    private static final int MAX_RUNNING_COUNT = 12;

    private record Entry(long position, long sequence, Supplier<CompletableFuture<?>> step) {}

    private final Scheduler scheduler;
    private final PriorityQueue<Entry> entries =
            new PriorityQueue<>(Comparator.comparingLong(Entry::position).thenComparingLong(Entry::sequence));
    private long nextSequence;
    private int runningCount;

    RecomputationQueue(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Queues a step, which reads its input on the loop and returns a future of the rest. It handles its own errors. */
    void submit(long position, Supplier<CompletableFuture<?>> step) {
        entries.add(new Entry(position, nextSequence++, step));
        reserveSlots();
    }

    private void reserveSlots() {
        if (runningCount < MAX_RUNNING_COUNT && !entries.isEmpty()) {
            runningCount++;
            scheduler.executeComputation(this::runNext);
        }
    }

    private void runNext() {
        Entry entry = entries.poll();
        if (entry == null) {
            runningCount--;
        } else {
            Futures.addCallbacks(entry.step().get(), _ -> releaseSlot(), _ -> releaseSlot());
        }
    }

    private void releaseSlot() {
        runningCount--;
        reserveSlots();
    }
}
