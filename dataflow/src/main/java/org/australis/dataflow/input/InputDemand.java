package org.australis.dataflow.input;

/**
 * What the readers of a table need from each of its partitions.
 *
 * @param deadlineNanos the smallest deadline of the readers
 * @param isUrgent whether their bound leaves no time for a failover, so that every member sends all rows
 * @param overdueNanos the age at which input that is missing at one member is looked for at the others
 * @param observerDelayNanos how late this node has recently been in reading its input
 */
record InputDemand(
        SelectionVersion version,
        long deadlineNanos,
        boolean isUrgent,
        boolean needsPromptChanges,
        long overdueNanos,
        long observerDelayNanos) {
    InputDemand withObserverDelay(long delayNanos) {
        return new InputDemand(version, deadlineNanos, isUrgent, needsPromptChanges, overdueNanos, delayNanos);
    }

    /** Returns for how long one member may be behind another before that counts as a fault. Their ticks and paths differ. */
    long getSkewNanos() {
        return overdueNanos / 2 + observerDelayNanos;
    }

    /** Returns for how long a read waits for the main member. Uncommitted rows wait longer, because a substitute will push them. */
    long computeFetchDelayNanos(boolean isCommittedOnly) {
        return overdueNanos + (isCommittedOnly ? observerDelayNanos : getSkewNanos());
    }
}
