package org.australis.core.io;

import java.util.function.LongSupplier;

/** Measures {@link Storage#getSyncStallNanos}. Only the event loop may call it. */
public final class SyncProgress {
    private final LongSupplier monotonicNanos;
    private int pendingCount;
    private long progressNanos;

    public SyncProgress(LongSupplier monotonicNanos) {
        this.monotonicNanos = monotonicNanos;
    }

    /** Records the start of a sync, and returns what to run in place of its {@code callback}. */
    public Runnable trackSync(Runnable callback) {
        if (pendingCount++ == 0) {
            progressNanos = monotonicNanos.getAsLong();
        }
        return () -> {
            pendingCount--;
            progressNanos = monotonicNanos.getAsLong();
            callback.run();
        };
    }

    public long getStallNanos() {
        return pendingCount == 0 ? 0 : monotonicNanos.getAsLong() - progressNanos;
    }
}
