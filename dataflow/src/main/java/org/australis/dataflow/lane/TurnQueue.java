package org.australis.dataflow.lane;

import java.util.PriorityQueue;
import java.util.TreeSet;
import org.australis.core.io.Scheduler;

/**
 * Gives the turns of the fragments that share an input to the one that is furthest behind. Lanes that have fallen behind
 * therefore catch up together, and read each span once. Otherwise being behind would multiply their cost.
 */
final class TurnQueue {
    private static final int MAX_STEP_LIMIT_COUNT = 16;

    private record Turn(long position, long sequence, Runnable task) {}

    private final Scheduler scheduler;
    private final PriorityQueue<Turn> turns =
            new PriorityQueue<>((first, second) -> first.position() == second.position()
                    ? Long.compare(first.sequence(), second.sequence())
                    : Long.compare(first.position(), second.position()));

    private final TreeSet<Long> recentStepLimits = new TreeSet<>();
    private long nextSequence;

    TurnQueue(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Queues a computation whose lane is at {@code position}. */
    void submit(long timeoutNanos, long position, Runnable task) {
        turns.add(new Turn(position, nextSequence++, task));
        scheduler.executeComputation(timeoutNanos, () -> turns.remove().task().run());
    }

    /** Returns a time in {@code (from, limit]}, if possible one up to which another lane has just read, so that both share the rows. */
    long alignStepLimit(long from, long limit) {
        Long aligned = recentStepLimits.floor(limit);
        if (aligned != null && aligned > from) {
            return aligned;
        }
        recentStepLimits.add(limit);
        if (recentStepLimits.size() > MAX_STEP_LIMIT_COUNT) {
            recentStepLimits.pollFirst();
        }
        return limit;
    }

    boolean hasTurnBefore(long position) {
        return !turns.isEmpty() && turns.element().position() < position;
    }
}
