package org.australis.connectors.kafka;

import org.australis.core.time.Timestamps;

/**
 * Suspends {@code --max-lag} at the start and after an outage of Kafka. Producers keep their records during an outage, so
 * a topic that answers again is not complete until they have reconnected.
 */
final class OutageTracker {
    /** The default of {@code reconnect.backoff.max.ms} in librdkafka. That of the Java client is 1 s. */
    private static final long MAX_RECONNECT_NANOS = 10 * Timestamps.SECOND;

    private final long maxLagNanos;
    private long answerNanos;
    private long requestEndNanos;
    /** Whether a request since {@link #answerNanos} has failed, or has ended more than the timeout after its predecessor. */
    private boolean hasInterruption;

    private long suspensionEndNanos;

    OutageTracker(long maxLagNanos, long nowNanos) {
        this.maxLagNanos = maxLagNanos;
        answerNanos = nowNanos;
        requestEndNanos = nowNanos;
        suspensionEndNanos = nowNanos + maxLagNanos;
    }

    /** Records one of the requests between two calls of {@link #recordAnswer}, whose round trips may add up to more than the timeout. */
    synchronized void recordRequest(boolean hasSucceeded, long nowNanos) {
        hasInterruption |= !hasSucceeded || nowNanos - requestEndNanos > TopicProbe.TIMEOUT.toNanos();
        requestEndNanos = nowNanos;
    }

    /** Records that the leaders of all partitions have answered, and returns whether the clock may set a boundary. */
    synchronized boolean recordAnswer(long nowNanos) {
        recordRequest(true, nowNanos);
        long gapNanos = nowNanos - answerNanos;
        answerNanos = nowNanos;
        if (hasInterruption && gapNanos > TopicProbe.TIMEOUT.toNanos()) {
            // An exponential backoff is at most as long as the outage.
            long durationNanos = Math.min(gapNanos, MAX_RECONNECT_NANOS) + maxLagNanos;
            suspensionEndNanos = nowNanos + Math.max(durationNanos, suspensionEndNanos - nowNanos);
        }
        hasInterruption = false;
        return nowNanos - suspensionEndNanos >= 0;
    }
}
