package org.australis.lab.skywatch.check;

import org.australis.core.batch.Batch;

/**
 * A required row that was not fresh, or a tentative row that was wrong.
 *
 * @param latencyNanos the time from {@code dueTime} to the receipt, or {@code Timestamps.END} if there was none
 * @param row the index of the required row in {@code rows}, which is empty for a wrong tentative row
 * @param tentativeRow the wrong row, the first tentative row with the same identity, or no rows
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
        INEXACT,
        /** No subset of the input gives this tentative row. */
        UNTRUE,
        /** This tentative row is not in the record, although its event names no missing input. */
        UNNAMED
    }
}
