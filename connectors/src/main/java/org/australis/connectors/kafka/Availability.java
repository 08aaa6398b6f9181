package org.australis.connectors.kafka;

import org.australis.core.time.Timestamps;

/**
 * What a run with {@code --max-lag} has last known of the outages of Kafka, by its clock.
 *
 * @param answerTime when Kafka has last answered that it accepts records, or BEGINNING if that is unknown
 * @param reconnectEnd the time until which producers may reconnect after an outage, or BEGINNING
 */
record Availability(long answerTime, long reconnectEnd) {
    static final Availability UNKNOWN = new Availability(Timestamps.BEGINNING, Timestamps.BEGINNING);

    /**
     * Returns the duration for {@link OutageTracker#recordOutage} in a run that starts at {@code clockTime}. Kafka may have been down ever
     * since {@link #answerTime} or, if that is unknown, for {@code boundaryAgeNanos}.
     */
    long computeOutage(long clockTime, long boundaryAgeNanos) {
        long unobservedNanos = answerTime == Timestamps.BEGINNING ? boundaryAgeNanos : clockTime - answerTime;
        return Math.max(unobservedNanos, Math.max(reconnectEnd, clockTime) - clockTime);
    }
}
