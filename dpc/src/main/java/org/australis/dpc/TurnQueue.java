package org.australis.dpc;

import java.util.PriorityQueue;
import org.australis.core.io.Scheduler;

/**
 * Gives the turns of the fragments that share an input to the one that is furthest behind. Lanes that have fallen behind
 * therefore catch up together, and read each span once. Otherwise being behind would multiply their cost.
 */
final class TurnQueue {
    private record Turn(long position, long sequence, Runnable task) {}

    private final Scheduler scheduler;
    private final PriorityQueue<Turn> turns =
            new PriorityQueue<>((first, second) -> first.position() == second.position()
                    ? Long.compare(first.sequence(), second.sequence())
                    : Long.compare(first.position(), second.position()));

    private long nextSequence;

    TurnQueue(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Queues a computation whose lane is at {@code position}. */
    void submit(long timeoutNanos, long position, Runnable task) {
        turns.add(new Turn(position, nextSequence++, task));
        scheduler.executeComputation(timeoutNanos, () -> turns.remove().task().run());
    }

    boolean hasTurnBefore(long position) {
        return !turns.isEmpty() && turns.element().position() < position;
    }
}
