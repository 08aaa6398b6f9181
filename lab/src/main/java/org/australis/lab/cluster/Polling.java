package org.australis.lab.cluster;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;

/** Waits for conditions that no event announces. */
public final class Polling {
    private static final long INTERVAL_NANOS = 20 * Timestamps.MILLISECOND;

    private Polling() {}

    /** Returns whether {@code condition} became true within {@code timeout}. */
    public static boolean tryWaitUntil(BooleanSupplier condition, Duration timeout) {
        long deadline = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() > deadline) {
                return false;
            }
            LockSupport.parkNanos(INTERVAL_NANOS);
        }
        return true;
    }

    /** Throws UNAVAILABLE with {@code failureMessage} unless {@code condition} becomes true within {@code timeout}. */
    public static void waitUntil(BooleanSupplier condition, Duration timeout, Supplier<String> failureMessage) {
        if (!tryWaitUntil(condition, timeout)) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    "timeout after " + timeout.toSeconds() + " s: " + failureMessage.get());
        }
    }
}
