package org.australis.core.time;

import java.time.Instant;
import org.australis.core.AustralisException;

/** Sentinels and arithmetic for event time. */
public final class Timestamps {
    /** Before every row. */
    public static final long BEGINNING = Long.MIN_VALUE;
    /** After every row: the boundary of a closed stream. As a duration, it means unbounded. */
    public static final long END = Long.MAX_VALUE;

    public static final long MICROSECOND = 1_000L;
    public static final long MILLISECOND = 1_000_000L;
    public static final long SECOND = 1_000_000_000L;

    /** The earliest valid row time, 1800-01-01. The margin to the int64 range keeps window arithmetic exact. */
    public static final long MIN_ROW_TIME = -5_364_662_400L * SECOND;
    /** The latest valid row time, 2200-01-01. */
    public static final long MAX_ROW_TIME = 7_258_118_400L * SECOND;

    private Timestamps() {}

    /** Adds a duration. The sentinels absorb it, and an overflow saturates to a sentinel. */
    public static long add(long timestamp, long duration) {
        if (timestamp == BEGINNING || timestamp == END) {
            return timestamp;
        }
        if (duration == END) {
            return END;
        }
        long sum = timestamp + duration;
        if (((timestamp ^ sum) & (duration ^ sum)) < 0) {
            return duration < 0 ? BEGINNING : END;
        }
        return sum;
    }

    /** Subtracts a duration, which may be {@link #END} for an unbounded one. */
    public static long subtract(long timestamp, long duration) {
        return duration == END ? BEGINNING : add(timestamp, -duration);
    }

    public static Instant toInstant(long timestamp) {
        return Instant.ofEpochSecond(0, timestamp);
    }

    /** Converts an instant, and refuses one outside the valid row times. */
    public static long fromInstant(Instant instant) {
        if (instant.isBefore(toInstant(MIN_ROW_TIME)) || instant.isAfter(toInstant(MAX_ROW_TIME))) {
            throw AustralisException.invalid("timestamp " + instant + " is outside the years 1800 to 2199");
        }
        return instant.getEpochSecond() * SECOND + instant.getNano();
    }

    /** Returns ISO 8601 text, or "beginning" or "end" for a sentinel. */
    public static String format(long timestamp) {
        if (timestamp == BEGINNING) {
            return "beginning";
        }
        return timestamp == END ? "end" : toInstant(timestamp).toString();
    }

    /** Returns the greatest common divisor of two durations. */
    public static long computeGcd(long first, long second) {
        return second == 0 ? Math.abs(first) : computeGcd(second, first % second);
    }
}
