package org.australis.dataflow.input.member;

import java.util.Comparator;
import java.util.PriorityQueue;
import org.australis.core.io.Environment;
import org.australis.core.io.Scheduler;

/** Limits how many steps over backlog a member reads at once, since each holds its log entries and their decoded rows. */
final class ReadSlots {
    /** The heap per slot, in multiples of {@code Capacities.creditBytes}, which is the most output of a slot's steps. */
    private static final long CREDITS_PER_SLOT = 8;

    private record Waiter(long time, long sequence, Runnable step) {}

    private final Scheduler scheduler;
    private final PriorityQueue<Waiter> waiters =
            new PriorityQueue<>(Comparator.comparingLong(Waiter::time).thenComparingLong(Waiter::sequence));
    private long freeCount;
    private long nextSequence;

    ReadSlots(Environment environment) {
        scheduler = environment.scheduler();
        freeCount = Math.max(
                2,
                environment.capacities().heapBytes()
                        / CREDITS_PER_SLOT
                        / environment.capacities().creditBytes());
    }

    /** Runs {@code step} in the background once a slot is free, earliest event time first. The step must release the slot. */
    void acquireSlot(long time, Runnable step) {
        waiters.add(new Waiter(time, nextSequence++, step));
        grantSlot();
    }

    void releaseSlot() {
        freeCount++;
        grantSlot();
    }

    private void grantSlot() {
        if (freeCount > 0 && !waiters.isEmpty()) {
            freeCount--;
            Waiter waiter = waiters.remove();
            scheduler.executeInBackground(waiter.time(), waiter.step());
        }
    }
}
