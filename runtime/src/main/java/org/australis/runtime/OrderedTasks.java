package org.australis.runtime;

import java.util.TreeSet;
import org.australis.core.io.Scheduler;

/** Tasks sorted by a key, such as a deadline, and then by order of insertion. */
final class OrderedTasks {
    private final TreeSet<Entry> entries = new TreeSet<>();
    private long nextSequence;

    /** Adds a task. Cancelling the result removes it at once, so a cancelled timeout holds no memory. */
    Scheduler.Timer add(long key, Runnable task) {
        Entry entry = new Entry(key, nextSequence++, task);
        entries.add(entry);
        return () -> entries.remove(entry);
    }

    int size() {
        return entries.size();
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Returns the smallest key, or {@code Long.MAX_VALUE} if there is no task. */
    long getFirstKey() {
        return entries.isEmpty() ? Long.MAX_VALUE : entries.first().key();
    }

    Runnable removeFirst() {
        return entries.removeFirst().task();
    }

    private record Entry(long key, long sequence, Runnable task) implements Comparable<Entry> {
        @Override
        public int compareTo(Entry other) {
            return key != other.key ? Long.compare(key, other.key) : Long.compare(sequence, other.sequence);
        }
    }
}
