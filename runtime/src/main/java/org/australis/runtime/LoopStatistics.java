package org.australis.runtime;

/**
 * The counters of an event loop since its start.
 *
 * @param busyNanos the time spent on events, timers and tasks
 * @param stallCount the turns that took over 200 ms
 */
public record LoopStatistics(long turnCount, long busyNanos, long stallCount) {}
