package org.australis.lab.wan;

import java.util.random.RandomGenerator;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;

/**
 * The conditions between two regions, the same in both directions.
 *
 * @param jitterNanos the largest random addition to a round trip
 * @param lossProbability the probability that a packet is lost, which stalls its connection for one round trip
 * @param bitsPerSecond the bandwidth of each direction, or {@link #UNLIMITED}
 */
public record LinkConditions(long roundTripNanos, long jitterNanos, double lossProbability, long bitsPerSecond) {
    public static final long UNLIMITED = Long.MAX_VALUE;
    public static final LinkConditions IDEAL = new LinkConditions(0, 0, 0, UNLIMITED);

    private static final int PACKET_BYTES = 1460;
    private static final long MAX_DELAY_NANOS = 60 * Timestamps.SECOND;

    public LinkConditions {
        checkDelay("round trip", roundTripNanos);
        checkDelay("jitter", jitterNanos);
        if (!(lossProbability >= 0 && lossProbability <= 1)) {
            throw AustralisException.invalid("loss " + lossProbability * 100 + "% is not between 0% and 100%");
        }
        checkBandwidth(bitsPerSecond);
    }

    static void checkBandwidth(long bitsPerSecond) {
        if (bitsPerSecond < 1000) {
            throw AustralisException.invalid("bandwidth " + bitsPerSecond + " bit/s is below 1 kbit/s");
        }
    }

    private static void checkDelay(String name, long nanos) {
        if (nanos < 0 || nanos > MAX_DELAY_NANOS) {
            throw AustralisException.invalid(name + " " + nanos / 1e9 + " s is not between 0 s and 60 s");
        }
    }

    /** Returns the longest one-way delay of a packet that is not lost. */
    public long computeMaxDelayNanos() {
        return (roundTripNanos + jitterNanos) / 2;
    }

    /** Draws the one-way delay of {@code byteCount} consecutive bytes, including the stall if a packet is lost. */
    long drawDelayNanos(int byteCount, RandomGenerator random) {
        long delay = (roundTripNanos + random.nextLong(jitterNanos + 1)) / 2;
        if (lossProbability == 0) {
            return delay;
        }
        double deliveryProbability = Math.pow(1 - lossProbability, Math.ceilDiv(byteCount, PACKET_BYTES));
        return random.nextDouble() < deliveryProbability ? delay : delay + roundTripNanos;
    }
}
