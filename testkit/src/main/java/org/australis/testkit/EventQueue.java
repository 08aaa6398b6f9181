package org.australis.testkit;

import java.util.PriorityQueue;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** Virtual time and the events that are due in it. Events of one instant run in order of submission. */
final class EventQueue {
    /** A cancellable action. */
    static final class Event implements Scheduler.Timer, Comparable<Event> {
        private final long time;
        private final long sequence;
        private final @Nullable SimulatedScheduler owner;
        private final boolean networkEvent;
        private @Nullable Runnable action;
        private boolean urgent;

        private Event(
                long time, long sequence, @Nullable SimulatedScheduler owner, boolean networkEvent, Runnable action) {
            this.time = time;
            this.sequence = sequence;
            this.owner = owner;
            this.networkEvent = networkEvent;
            this.action = action;
        }

        @Nullable
        SimulatedScheduler getOwner() {
            return owner;
        }

        boolean isNetworkEvent() {
            return networkEvent;
        }

        void markUrgent() {
            urgent = true;
        }

        boolean isUrgent() {
            return urgent;
        }

        void run() {
            if (action != null) {
                action.run();
            }
        }

        @Override
        public void cancel() {
            action = null;
        }

        @Override
        public int compareTo(Event other) {
            return time != other.time ? Long.compare(time, other.time) : Long.compare(sequence, other.sequence);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long now;
    private long nextSequence;

    long getTime() {
        return now;
    }

    /** Adds an event that belongs to no process, so that no pause or crash affects it. */
    Event add(long delayNanos, Runnable action) {
        return add(delayNanos, null, false, action);
    }

    Event add(long delayNanos, @Nullable SimulatedScheduler owner, boolean networkEvent, Runnable action) {
        long time = Timestamps.add(now, Math.max(0, delayNanos));
        Event event = new Event(time, nextSequence++, owner, networkEvent, action);
        events.add(event);
        return event;
    }

    /** Advances to the next event and returns it, or advances to {@code deadline} if none is due by then. */
    @Nullable
    Event poll(long deadline) {
        for (Event event = events.peek(); event != null && event.time <= deadline; event = events.peek()) {
            events.poll();
            if (event.action != null) {
                now = event.time;
                return event;
            }
        }
        now = Math.max(now, deadline);
        return null;
    }
}
