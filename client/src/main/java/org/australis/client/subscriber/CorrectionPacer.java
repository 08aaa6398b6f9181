package org.australis.client.subscriber;

import org.australis.core.time.Timestamps;

/**
 * Decides whether live output may overtake stable output that a slow reader has not read. Such rows are delivered
 * twice, so they get only the capacity that the correction does not need to catch up.
 */
final class CorrectionPacer {
    /** In event time, relative to the live frontier. So a reader with 2.5 times the live rate has fresh output. */
    private static final double MIN_CORRECTION_SPEED = 1.5;

    private final long holdNanos;
    private boolean hasBacklog;
    private long startNanos;
    private long startStableFrontier;
    private long startLiveFrontier;
    private boolean allowsLiveOutput;

    CorrectionPacer(long holdNanos) {
        this.holdNanos = holdNanos;
    }

    /** {@code deliveredFrontier} and {@code receivedFrontier} are those of the stable output. */
    void recordProgress(long nowNanos, long deliveredFrontier, long receivedFrontier, long liveFrontier) {
        if (!hasBacklog || startStableFrontier == Timestamps.BEGINNING) {
            startNanos = nowNanos;
            startStableFrontier = deliveredFrontier;
            startLiveFrontier = liveFrontier;
        }
        hasBacklog = deliveredFrontier < receivedFrontier;
        double stableAdvance = (double) Timestamps.subtract(deliveredFrontier, startStableFrontier);
        double liveAdvance = (double) Timestamps.subtract(liveFrontier, startLiveFrontier);
        allowsLiveOutput = hasBacklog
                && nowNanos - startNanos > holdNanos / 4
                && stableAdvance >= MIN_CORRECTION_SPEED * (liveAdvance - (double) holdNanos);
    }

    boolean allowsLiveOutput() {
        return allowsLiveOutput;
    }
}
