package org.australis.lab.wan;

import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** One direction between two regions, or the inside of one region. It is thread-safe. */
final class Link {
    private final BandwidthLimiter limiter = new BandwidthLimiter();
    private final LongAdder deliveredByteCount = new LongAdder();
    private final List<BandwidthLimiter> uplinkLimiters;
    private final long uplinkBitsPerSecond;
    private volatile LinkConditions conditions;
    private volatile boolean blocked;

    /** {@code uplinkLimiters} are the sender's egress and the receiver's ingress, or none inside a region. */
    Link(LinkConditions conditions, List<BandwidthLimiter> uplinkLimiters, long uplinkBitsPerSecond) {
        this.conditions = conditions;
        this.uplinkLimiters = uplinkLimiters;
        this.uplinkBitsPerSecond = uplinkBitsPerSecond;
    }

    LinkConditions getConditions() {
        return conditions;
    }

    void setConditions(LinkConditions conditions) {
        this.conditions = conditions;
    }

    boolean isBlocked() {
        return blocked;
    }

    void setBlocked(boolean blocked) {
        this.blocked = blocked;
    }

    /** Returns the time at which {@code byteCount} more bytes have passed every bandwidth limit of this link. */
    long reserveTransmission(long now, int byteCount) {
        long time = limiter.reserveTransmission(now, byteCount, conditions.bitsPerSecond());
        for (BandwidthLimiter uplink : uplinkLimiters) {
            time = Math.max(time, uplink.reserveTransmission(now, byteCount, uplinkBitsPerSecond));
        }
        return time;
    }

    void recordDelivery(int byteCount) {
        deliveredByteCount.add(byteCount);
    }

    long getDeliveredByteCount() {
        return deliveredByteCount.sum();
    }
}
