package org.australis.transport.session;

import org.australis.core.time.Timestamps;

/**
 * Estimates the round trip to a peer and the offset of its monotonic clock from frame timestamps.
 *
 * <p>No frame arrives before it is sent, so each received frame bounds the offset from above, and each echo bounds it
 * from below. The estimate is the midpoint of the tightest bounds. Bounds loosen at the largest expected drift rate, so
 * the estimate follows drift, while queueing in one direction barely moves it.
 */
final class PeerClock {
    static final long NO_ECHO = -1;

    /** 200 parts per million. */
    private static final long DRIFT_DIVISOR = 5_000;

    private static final long ROUND_TRIP_WINDOW_NANOS = 10 * Timestamps.SECOND;

    private boolean hasSample;
    private boolean hasEcho;
    private long lastPeerTime;
    private long lastReceiveTime;
    private long upperOffset;
    private long lowerOffset;
    private long windowStartTime;
    private long currentMinRoundTrip;
    private long previousMinRoundTrip;

    /** Records a frame that was sent at {@code peerTime} and carried the peer's {@link #createEcho}. */
    void recordFrame(long now, long peerTime, long echo) {
        long drift = (now - lastReceiveTime) / DRIFT_DIVISOR;
        long upperSample = now - peerTime;
        upperOffset = hasSample ? Math.min(upperOffset + drift, upperSample) : upperSample;
        lowerOffset = hasEcho ? Math.min(lowerOffset - drift, upperOffset) : upperOffset;
        if (echo != NO_ECHO) {
            long roundTrip = Math.max(0, now - echo);
            long lowerSample = upperSample - roundTrip;
            lowerOffset = hasEcho ? Math.max(lowerOffset, lowerSample) : lowerSample;
            upperOffset = Math.max(upperOffset, lowerOffset);
            recordRoundTrip(now, roundTrip);
            hasEcho = true;
        }
        hasSample = true;
        lastPeerTime = peerTime;
        lastReceiveTime = now;
    }

    /** Returns the peer's last timestamp plus the time since it arrived, so that the peer can subtract it. */
    long createEcho(long now) {
        return hasSample ? lastPeerTime + (now - lastReceiveTime) : NO_ECHO;
    }

    long getLastPeerTime() {
        return lastPeerTime;
    }

    long getRoundTripNanos() {
        return Math.min(currentMinRoundTrip, previousMinRoundTrip);
    }

    long toLocalNanos(long peerTime) {
        return peerTime + lowerOffset + (upperOffset - lowerOffset) / 2;
    }

    private void recordRoundTrip(long now, long roundTrip) {
        if (!hasEcho || now - windowStartTime > ROUND_TRIP_WINDOW_NANOS) {
            previousMinRoundTrip = hasEcho ? currentMinRoundTrip : roundTrip;
            currentMinRoundTrip = roundTrip;
            windowStartTime = now;
        }
        currentMinRoundTrip = Math.min(currentMinRoundTrip, roundTrip);
    }
}
