package org.australis.lab.skywatch.check;

import org.australis.core.batch.Batch;

/**
 * A required row that was not fresh.
 *
 * @param latencyNanos the time from {@code dueTime} to the receipt, or {@code Timestamps.END} if there was none
 * @param row the index of the row in {@code rows}
 * @param tentativeRow the first tentative row with the same identity, or no rows
 */
public record Violation(
        Kind kind,
        SubscriptionHistory subscription,
        long dueTime,
        long latencyNanos,
        Batch rows,
        int row,
        Batch tentativeRow) {
    /** The first two kinds are freshness violations. */
    public enum Kind {
        /** The first row with this identity arrived after max_delay. */
        LATE,
        /** No row with this identity arrived. */
        MISSING,
        /** A row with this identity arrived in time, but none with the values that all views agree on. */
        INEXACT
    }
}
