package org.australis.simulation.lifecycle;

import java.util.Map;
import org.australis.core.time.Timestamps;

/**
 * The attempts to load one generation of the reference table. Times of requests and replies are the world's.
 *
 * @param isConfirmed whether the last attempt has succeeded; otherwise it was refused
 * @param hasTimedOut whether an earlier attempt may have taken effect, at unknown boundaries
 * @param boundariesByQuery according to the reply
 */
record RowsReplacement(
        int generation,
        long requestTime,
        long replyTime,
        boolean isConfirmed,
        boolean hasTimedOut,
        Map<String, Long> boundariesByQuery) {
    boolean mayHaveEffect() {
        return isConfirmed || hasTimedOut;
    }

    /** Returns whether the reply requires at least this generation in a row that {@code version} has produced at {@code time}. */
    boolean isRequired(String query, QueryVersion version, long time) {
        return isConfirmed
                && (replyTime < version.requestTime() || boundariesByQuery.getOrDefault(query, Timestamps.END) <= time);
    }

    /** Returns whether a row that {@code version} has produced at {@code time} may have this generation. */
    boolean isAllowed(String query, QueryVersion version, long time) {
        return hasTimedOut
                || (isConfirmed
                        && (version.replyTime() >= requestTime
                                || boundariesByQuery.getOrDefault(query, Timestamps.END) <= time));
    }

    RowsReplacement withUnknownBoundaries() {
        return new RowsReplacement(generation, requestTime, replyTime, isConfirmed, mayHaveEffect(), Map.of());
    }
}
