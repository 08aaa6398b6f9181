package org.australis.catalog.placement;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;

/** A non-empty list that is narrowed by criteria in order of importance. No criterion removes the last candidate. */
final class Candidates<T> {
    private List<T> remaining;

    Candidates(List<T> candidates) {
        remaining = candidates;
    }

    Candidates<T> preferMatching(Predicate<T> predicate) {
        return preferLowest(candidate -> predicate.test(candidate) ? 0 : 1);
    }

    Candidates<T> preferLowest(ToDoubleFunction<T> cost) {
        double lowestCost = remaining.stream().mapToDouble(cost).min().orElseThrow();
        return retainMatching(candidate -> cost.applyAsDouble(candidate) <= lowestCost);
    }

    /** Keeps the candidates whose round trip is the smallest, within the error of a measurement. */
    Candidates<T> preferNearest(ToLongFunction<T> roundTripNanos) {
        long bestNanos = remaining.stream().mapToLong(roundTripNanos).min().orElseThrow();
        return retainMatching(candidate ->
                roundTripNanos.applyAsLong(candidate) <= bestNanos + RegionTopology.getToleranceNanos(bestNanos));
    }

    Candidates<T> preferFarthest(ToLongFunction<T> roundTripNanos) {
        return preferNearest(candidate -> -roundTripNanos.applyAsLong(candidate));
    }

    T getFirst() {
        return remaining.getFirst();
    }

    private Candidates<T> retainMatching(Predicate<T> predicate) {
        remaining = remaining.stream().filter(predicate).toList();
        return this;
    }
}
