package org.australis.lab.wan;

import java.util.concurrent.atomic.AtomicLong;

/** A first-in, first-out transmission queue in virtual time, shared by the emulator's threads. */
final class BandwidthLimiter {
    private final AtomicLong idleTime = new AtomicLong(System.nanoTime());

    /** Queues {@code byteCount} bytes and returns the {@code System.nanoTime} at which the last one is transmitted. */
    long reserveTransmission(long now, int byteCount, long bitsPerSecond) {
        if (bitsPerSecond == LinkConditions.UNLIMITED) {
            return now;
        }
        long duration = (long) (byteCount * 8e9 / bitsPerSecond);
        return idleTime.updateAndGet(time -> Math.max(time, now) + duration);
    }
}
