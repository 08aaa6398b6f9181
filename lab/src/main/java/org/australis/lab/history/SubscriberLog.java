package org.australis.lab.history;

import java.util.ArrayDeque;
import java.util.Queue;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** The progress of one subscriber, and its events that have not been checked yet. Thread-safe. */
final class SubscriberLog {
    private final CheckedQuery query;
    private final String clientName;
    private final @Nullable String region;
    private final long start;
    private final Queue<Observation> observations = new ArrayDeque<>();
    private long stableFrontier;
    private long requiredFrontier = Timestamps.END;
    private boolean failed;

    /** {@code region} is null for a subscriber that moves, pauses or starts late, to which no time bound applies. */
    SubscriberLog(CheckedQuery query, String clientName, @Nullable String region) {
        this(query, clientName, region, Timestamps.BEGINNING);
    }

    /** The first stable span must begin at the event time {@code start}. */
    SubscriberLog(CheckedQuery query, String clientName, @Nullable String region, long start) {
        this.query = query;
        this.clientName = clientName;
        this.region = region;
        this.start = start;
        stableFrontier = start;
    }

    CheckedQuery getQuery() {
        return query;
    }

    String getName() {
        return query.getName() + "@" + clientName;
    }

    @Nullable
    String getRegion() {
        return region;
    }

    long getStart() {
        return start;
    }

    synchronized void addObservation(Observation observation) {
        observations.add(observation);
        if (observation.type() == Observation.Type.STABLE) {
            stableFrontier = observation.to();
        }
        failed |= observation.type() == Observation.Type.FAILURE;
    }

    synchronized @Nullable Observation peekObservation() {
        return observations.peek();
    }

    synchronized void removeObservation() {
        observations.remove();
    }

    synchronized long getStableFrontier() {
        return stableFrontier;
    }

    /** Returns the event time that the stable output must reach. It is the end of time unless the query is dropped. */
    synchronized long getRequiredFrontier() {
        return requiredFrontier;
    }

    synchronized void setRequiredFrontier(long eventTime) {
        requiredFrontier = eventTime;
    }

    synchronized boolean hasEnded() {
        return failed || stableFrontier >= requiredFrontier;
    }
}
