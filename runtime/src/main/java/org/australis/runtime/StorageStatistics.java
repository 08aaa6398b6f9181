package org.australis.runtime;

/**
 * The counters of a node's storage since its start.
 *
 * @param queuedBytes the size of the operations that have not reached the operating system
 * @param maxQueuedBytes the size at which a write blocks the event loop
 * @param blockedNanos the time for which the event loop has waited for the disk
 * @param syncNanos the total duration of the {@code syncCount} completed syncs
 */
public record StorageStatistics(
        long queuedBytes, long maxQueuedBytes, long blockedNanos, long syncCount, long syncNanos) {}
