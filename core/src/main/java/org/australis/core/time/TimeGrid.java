package org.australis.core.time;

/** The times that are {@code phase} nanoseconds after a multiple of {@code width}. */
public record TimeGrid(long width, long phase) {
    /** Has every time. */
    public static final TimeGrid FINEST = new TimeGrid(1, 0);

    public TimeGrid {
        phase = Math.floorMod(phase, width);
    }

    /** Returns the last time of the grid at or before {@code time}. The ends of time are their own result. */
    public long roundDown(long time) {
        return width == 1 || time < Timestamps.MIN_ROW_TIME || time == Timestamps.END
                ? time
                : time - Math.floorMod(time - phase, width);
    }

    /** Returns the first time of the grid at or after {@code time}. The ends of time are their own result. */
    public long roundUp(long time) {
        long earlierTime = roundDown(time);
        return earlierTime == time ? time : Timestamps.add(earlierTime, width);
    }

    /** Returns a grid that has all times of this one, and a width of at most {@code maxWidth}. */
    public TimeGrid limitWidth(long maxWidth) {
        return width <= maxWidth ? this : new TimeGrid(Timestamps.computeGcd(width, maxWidth), phase);
    }
}
