package org.australis.dataflow.input;

/**
 * What the readers of a table need from each of its partitions.
 *
 * @param deadlineNanos the smallest deadline of the readers
 * @param isUrgent whether their bound leaves no time for a failover, so that every member sends all rows
 * @param overdueNanos the age at which input that is missing at one member is looked for at the others
 */
record InputDemand(SelectionVersion version, long deadlineNanos, boolean isUrgent, long overdueNanos) {
    InputDemand addDelay(long delayNanos) {
        return new InputDemand(version, deadlineNanos, isUrgent, overdueNanos + delayNanos);
    }

    /** Returns for how long one member may be behind another before that counts as a fault. Their ticks and paths differ. */
    long getSkewNanos() {
        return overdueNanos / 2;
    }
}
