package org.australis.engine.join;

import org.australis.core.time.Timestamps;

/** The inclusive bounds of a partner's time minus the time of the row that probes for it. */
record TimeRange(long lower, long upper) {
    static final TimeRange UNBOUNDED = new TimeRange(-Timestamps.END, Timestamps.END);

    /** Returns the range with which the other input probes. */
    TimeRange reverseSides() {
        return new TimeRange(-upper, -lower);
    }

    /** Returns whether the times of the chunks admit a pair. */
    boolean canOverlap(Chunk probing, Chunk indexed) {
        return indexed.minTime <= Timestamps.add(probing.maxTime, upper)
                && indexed.maxTime >= Timestamps.subtract(probing.minTime, -lower);
    }

    /** Returns the first partner of {@code time} in {@code [from, to)}, a part of one bucket. */
    int findStart(Chunk indexed, long time, int from, int to) {
        return indexed.findFirstRowAfter(Timestamps.subtract(time - 1, -lower), from, to);
    }

    /** Returns the row after the last partner of {@code time} in {@code [from, to)}, a part of one bucket. */
    int findEnd(Chunk indexed, long time, int from, int to) {
        return indexed.findFirstRowAfter(Timestamps.add(time, upper), from, to);
    }
}
