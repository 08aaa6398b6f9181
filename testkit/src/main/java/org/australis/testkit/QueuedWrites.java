package org.australis.testkit;

import java.util.ArrayDeque;
import java.util.random.RandomGenerator;
import org.australis.core.time.Timestamps;

/** The changes of a disk that a real node's {@code WriteQueue} may not have passed to the kernel yet, and how to undo each. */
final class QueuedWrites {
    /** The longest delay of a write that nobody waits for. */
    private static final long MAX_DELAY_NANOS = 100 * Timestamps.MILLISECOND;

    private record Write(long time, Runnable undoAction) {}

    private final EventQueue events;
    private final ArrayDeque<Write> writes = new ArrayDeque<>();

    QueuedWrites(EventQueue events) {
        this.events = events;
    }

    void addWrite(Runnable undoAction) {
        removeWrittenEntries();
        writes.add(new Write(events.getTime(), undoAction));
    }

    /** Passes all changes to the kernel. */
    void flushWrites() {
        writes.clear();
    }

    /** Undoes a random suffix of the changes, and flushes the others. */
    void loseSuffix(RandomGenerator random) {
        removeWrittenEntries();
        for (int count = random.nextInt(writes.size() + 1); count > 0; count--) {
            writes.removeLast().undoAction().run();
        }
        flushWrites();
    }

    private void removeWrittenEntries() {
        while (!writes.isEmpty() && events.getTime() - writes.getFirst().time() >= MAX_DELAY_NANOS) {
            writes.removeFirst();
        }
    }
}
