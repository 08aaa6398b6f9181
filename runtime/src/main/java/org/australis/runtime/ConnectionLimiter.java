package org.australis.runtime;

import io.netty.channel.Channel;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts the open connections of one listener, and closes those beyond a limit. Use it on the listener's one thread. */
public final class ConnectionLimiter {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionLimiter.class);

    private final int maxConnectionCount;
    /** A channel can close on another thread than the one that admits it. */
    private final AtomicInteger connectionCount = new AtomicInteger();

    private boolean isRefusing;

    public ConnectionLimiter(int maxConnectionCount) {
        this.maxConnectionCount = maxConnectionCount;
    }

    public int getConnectionCount() {
        return connectionCount.get();
    }

    /** Counts {@code channel} until it closes, or closes it and returns false. Consecutive refusals are logged once. */
    @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the close.
    public boolean tryAdmit(Channel channel) {
        if (connectionCount.get() >= maxConnectionCount) {
            if (!isRefusing) {
                LOGGER.warn(
                        "Refusing connections at {}, which has its limit of {}",
                        channel.localAddress(),
                        maxConnectionCount);
            }
            isRefusing = true;
            channel.close();
            return false;
        }
        isRefusing = false;
        connectionCount.incrementAndGet();
        channel.closeFuture().addListener(_ -> connectionCount.decrementAndGet());
        return true;
    }
}
