package org.australis.lab.wan;

/**
 * Counters since the emulator started.
 *
 * @param wanByteCount payload bytes delivered between different regions
 * @param localByteCount payload bytes delivered inside a region
 * @param connectionCount the connections and connection attempts that exist now
 */
public record WanStatistics(long wanByteCount, long localByteCount, int connectionCount) {}
