package org.australis.transport.session;

import org.australis.core.io.Clock;
import org.australis.core.io.Scheduler;

/**
 * The time during which the local process could have heard from a peer. It stands still while received frames wait for the
 * event loop, and a pause or a long task counts as at most two ticks. So a timeout on this clock blames the peer or the
 * network, and never the observer.
 */
final class ObserverClock {
    private final Clock clock;
    private final Scheduler scheduler;
    private long baseNanos;
    private long baseMonotonicNanos;
    private long maxStepNanos;

    ObserverClock(Clock clock, Scheduler scheduler) {
        this.clock = clock;
        this.scheduler = scheduler;
        baseMonotonicNanos = clock.monotonicNanos();
    }

    /** Returns the time up to which all received frames have been processed. */
    long getNanos() {
        return convertTime(getReadTime());
    }

    /** Returns the time to record for a frame that is being processed. It is not less than {@link #getNanos}. */
    long getEventNanos() {
        return convertTime(clock.monotonicNanos());
    }

    /** Lets the clock advance by at most {@code newMaxStepNanos} until the next call. */
    void tick(long newMaxStepNanos) {
        long readTime = getReadTime();
        baseNanos = convertTime(readTime);
        baseMonotonicNanos = Math.max(baseMonotonicNanos, readTime);
        maxStepNanos = newMaxStepNanos;
    }

    private long getReadTime() {
        return clock.monotonicNanos() - scheduler.getNetworkLagNanos();
    }

    private long convertTime(long monotonicNanos) {
        return baseNanos + Math.clamp(monotonicNanos - baseMonotonicNanos, 0, maxStepNanos);
    }
}
