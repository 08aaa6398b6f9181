package org.australis.dataflow.exchange;

import org.australis.core.io.Clock;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Session;

/**
 * Limits the silence of a transfer whose sender still answers heartbeats, as it does with a stalled disk. Each expiry doubles
 * the limit, so that a slow transfer finishes eventually.
 */
public final class TransferTimeout {
    private final Clock clock;
    private final long connectTimeoutNanos;
    private long timeoutNanos;
    private long lastActivityNanos;

    public TransferTimeout(Endpoint endpoint) {
        clock = endpoint.environment().clock();
        timeoutNanos = endpoint.timeouts().sessionTimeoutNanos();
        connectTimeoutNanos = 2 * timeoutNanos / 3;
    }

    /** Records the start of a transfer, or a message. */
    public void recordActivity() {
        lastActivityNanos = clock.monotonicNanos();
    }

    /** As {@link #tryExpire()}, with a fixed limit while {@code session} is connecting. */
    public boolean tryExpire(Session session) {
        return session.isOpen() ? tryExpire() : clock.monotonicNanos() - lastActivityNanos > connectTimeoutNanos;
    }

    /** Returns whether the caller must abandon the transfer. */
    public boolean tryExpire() {
        boolean isExpired = clock.monotonicNanos() - lastActivityNanos > timeoutNanos;
        timeoutNanos *= isExpired ? 2 : 1;
        return isExpired;
    }
}
