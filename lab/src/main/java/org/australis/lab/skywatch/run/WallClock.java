package org.australis.lab.skywatch.run;

import java.time.Instant;
import java.util.concurrent.locks.LockSupport;
import org.australis.core.time.Timestamps;

/** Nanoseconds since the epoch. It follows the monotonic clock, so a step of the system clock does not affect a run. */
final class WallClock {
    private final long offset = Timestamps.fromInstant(Instant.now()) - System.nanoTime();

    long getTime() {
        return System.nanoTime() + offset;
    }

    void sleepUntil(long time) {
        for (long remaining = time - getTime(); remaining > 0; remaining = time - getTime()) {
            LockSupport.parkNanos(remaining);
        }
    }
}
