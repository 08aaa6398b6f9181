package org.australis.lab.history;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** What one subscriber has received. Thread-safe. */
final class SubscriberLog {
    private final CheckedQuery query;
    private final String clientName;
    private final @Nullable String region;
    private final List<Observation> observations = new ArrayList<>();
    private long stableFrontier = Timestamps.BEGINNING;
    private boolean failed;

    /** {@code region} is null for a subscriber that moves or starts late, to which no time bound applies. */
    SubscriberLog(CheckedQuery query, String clientName, @Nullable String region) {
        this.query = query;
        this.clientName = clientName;
        this.region = region;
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

    synchronized void addObservation(Observation observation) {
        observations.add(observation);
        if (observation.type() == Observation.Type.STABLE) {
            stableFrontier = observation.to();
        }
        failed |= observation.type() == Observation.Type.FAILURE;
    }

    synchronized List<Observation> listObservations() {
        return List.copyOf(observations);
    }

    synchronized long getStableFrontier() {
        return stableFrontier;
    }

    synchronized boolean hasEnded() {
        return failed || stableFrontier == Timestamps.END;
    }
}
