package org.australis.connectors.kafka;

import org.australis.core.time.Timestamps;

/**
 * Suspends {@code --max-lag} at the start and after an outage of Kafka. Producers keep their records during an outage, so
 * a topic that answers again is not complete until they have reconnected.
 */
final class OutageTracker {
    /** The default of {@code delivery.timeout.ms}. A Java producer that is disconnected for longer fails its records itself. */
    static final long MAX_RECONNECT_NANOS = 120 * Timestamps.SECOND;

    /** The default of {@code reconnect.backoff.max.ms} in librdkafka. A backoff can continue from an earlier outage. */
    private static final long MIN_RECONNECT_NANOS = 10 * Timestamps.SECOND;

    /** The longest pause within the delivery of a backlog, besides the lag. */
    private static final long MAX_BACKLOG_PAUSE_NANOS = Timestamps.SECOND;

    private final long maxLagNanos;
    private long answerNanos;
    private long requestEndNanos;
    /** Whether a request since {@link #answerNanos} has failed, or has ended more than the timeout after its predecessor. */
    private boolean hasInterruption;

    /** Whether one has failed. A late request shows only that the agent was busy. */
    private boolean hasFailure;

    private long suspensionEndNanos;
    /** The end of the last outage, or the start. */
    private long outageEndNanos;

    /**
     * The total duration of the interruptions with a failed request since the clock could last set a boundary. It excludes the downtime
     * of the agent, during which Kafka was probably up, since any producer with a wrong clock uses up {@link #catchUpLimitNanos}.
     */
    private long observedOutageNanos;
    /** The time after {@link #outageEndNanos} beyond which no backlog extends the suspension, besides the lag. */
    private long catchUpLimitNanos = MAX_RECONNECT_NANOS;

    OutageTracker(long maxLagNanos, long nowNanos) {
        this.maxLagNanos = maxLagNanos;
        answerNanos = nowNanos;
        requestEndNanos = nowNanos;
        suspensionEndNanos = nowNanos + maxLagNanos;
        outageEndNanos = nowNanos;
    }

    /** Records that an outage of up to {@code durationNanos} may have ended at {@code nowNanos}. */
    synchronized void recordOutage(long durationNanos, long nowNanos) {
        // An exponential backoff is at most as long as the outage.
        long backoffNanos = Math.min(durationNanos, MAX_RECONNECT_NANOS);
        extendSuspension(backoffNanos + maxLagNanos, nowNanos);
        outageEndNanos = nowNanos;
        // At twice its live rate, a producer delivers the rows of the outage and of its backoff in as long again.
        catchUpLimitNanos = Math.max(
                MAX_RECONNECT_NANOS, observedOutageNanos + 2 * Math.min(observedOutageNanos, MAX_RECONNECT_NANOS));
    }

    /**
     * Records the arrival of a row that only the suspension has kept from being late. If it precedes the end of the outage, its producer
     * also has the rows since then to deliver, which takes at most as long again at twice its live rate.
     */
    synchronized void recordBacklogRow(long ageNanos, long nowNanos) {
        long elapsedNanos = nowNanos - outageEndNanos;
        if (ageNanos > elapsedNanos) {
            long durationNanos = Math.min(elapsedNanos + MAX_BACKLOG_PAUSE_NANOS, catchUpLimitNanos - elapsedNanos);
            extendSuspension(durationNanos + maxLagNanos, nowNanos);
        }
    }

    /** Records one of the requests between two calls of {@link #recordAnswer}, whose round trips may add up to more than the timeout. */
    synchronized void recordRequest(boolean hasSucceeded, long nowNanos) {
        hasFailure |= !hasSucceeded;
        hasInterruption = !hasSucceeded || isInterrupted(nowNanos);
        requestEndNanos = nowNanos;
    }

    /** Records that the leaders of all partitions have answered, and returns whether the clock may set a boundary. */
    synchronized boolean recordAnswer(long nowNanos) {
        recordRequest(true, nowNanos);
        long gapNanos = nowNanos - answerNanos;
        answerNanos = nowNanos;
        if (hasInterruption && gapNanos > TopicProbe.TIMEOUT.toNanos()) {
            observedOutageNanos += hasFailure ? gapNanos : 0;
            recordOutage(computeBackoff(gapNanos), nowNanos);
        }
        hasInterruption = false;
        hasFailure = false;
        if (isSuspended(nowNanos)) {
            return false;
        }
        observedOutageNanos = 0;
        return true;
    }

    synchronized boolean isSuspended(long nowNanos) {
        return nowNanos - suspensionEndNanos < 0;
    }

    /** Returns what a later run needs to continue. {@code clockTime} is the time at {@code nowNanos}. */
    synchronized Availability getAvailability(long clockTime, long nowNanos) {
        long outageNanos = findRemainingOutage(nowNanos);
        return new Availability(
                clockTime - (nowNanos - answerNanos), outageNanos > 0 ? clockTime + outageNanos : Timestamps.BEGINNING);
    }

    /** Returns the duration for {@link #recordOutage} with which another tracker continues the suspension, or 0. An interruption counts as if it ended now. */
    synchronized long findRemainingOutage(long nowNanos) {
        long gapNanos = isInterrupted(nowNanos) ? computeBackoff(nowNanos - answerNanos) : 0;
        return Math.max(gapNanos, suspensionEndNanos - nowNanos - maxLagNanos);
    }

    private long computeBackoff(long gapNanos) {
        return Math.clamp(gapNanos, hasFailure ? MIN_RECONNECT_NANOS : 0, MAX_RECONNECT_NANOS);
    }

    private void extendSuspension(long durationNanos, long nowNanos) {
        suspensionEndNanos = nowNanos + Math.max(durationNanos, suspensionEndNanos - nowNanos);
    }

    private boolean isInterrupted(long nowNanos) {
        return hasInterruption || nowNanos - requestEndNanos > TopicProbe.TIMEOUT.toNanos();
    }
}
