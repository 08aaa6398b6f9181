package org.australis.protocol.exchange;

import java.util.List;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.MissingInput;
import org.australis.protocol.feed.OriginTimeline;

/**
 * Decides whether no input can reach a consumer through one feed. The timeout runs from the origin of the newest input,
 * so the waits of a chain of stages overlap, and a second fault does not restart it.
 */
final class StallDetector {
    /** A replica that has just started reports no stall until it has tried its own inputs, which takes less than this. */
    private static final long RECOVERY_NANOS = 2 * Timestamps.SECOND;

    private long newestOriginNanos = OriginTimeline.NO_ORIGIN;
    private List<MissingInput> cause = List.of();
    private long lastStallNanos;

    void recordOrigin(long originNanos) {
        newestOriginNanos = Math.max(newestOriginNanos, originNanos);
    }

    List<MissingInput> findCause(long now, long timeoutNanos, List<Upstream> upstreams, MissingInput producer) {
        if (newestOriginNanos > now - timeoutNanos) {
            cause = List.of();
            return cause;
        }
        List<MissingInput> currentCause = findCurrentCause(upstreams, producer);
        if (!currentCause.isEmpty()) {
            cause = currentCause;
            lastStallNanos = now;
        } else if (now - lastStallNanos > RECOVERY_NANOS) {
            cause = List.of();
        }
        return cause;
    }

    private List<MissingInput> findCurrentCause(List<Upstream> upstreams, MissingInput producer) {
        List<MissingInput> currentCause = List.of(producer);
        for (Upstream upstream : upstreams) {
            // Once input has flowed, a replica that is only being hedged to does not postpone the report.
            if (upstream.isProducing(FeedReceiver.HEDGE_SILENCE_NANOS)
                    || (upstream.isConnecting() && newestOriginNanos == OriginTimeline.NO_ORIGIN)) {
                return List.of();
            }
            if (upstream.isResponsive(FeedReceiver.HEDGE_SILENCE_NANOS)
                    && !upstream.getStalledOn().isEmpty()) {
                currentCause = upstream.getStalledOn();
            }
        }
        return currentCause;
    }
}
