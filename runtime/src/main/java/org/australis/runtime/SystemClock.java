package org.australis.runtime;

import java.time.Instant;
import org.australis.core.io.Clock;
import org.australis.core.time.Timestamps;

/** The operating system's clocks. The monotonic origin is the creation of this object. */
final class SystemClock implements Clock {
    private final long originNanos = System.nanoTime();

    @Override
    public long monotonicNanos() {
        return System.nanoTime() - originNanos;
    }

    @Override
    public long wallNanos() {
        Instant now = Instant.now();
        return now.getEpochSecond() * Timestamps.SECOND + now.getNano();
    }
}
