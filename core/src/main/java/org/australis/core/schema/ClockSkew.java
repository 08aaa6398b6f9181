package org.australis.core.schema;

import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;

/**
 * The table option {@code max_clock_skew}: how far a row or boundary may be ahead of the clock when it is admitted.
 *
 * @param maxNanos {@code Timestamps.END} if unlimited
 */
public record ClockSkew(long maxNanos) {
    public static final String OPTION = "max_clock_skew";
    public static final ClockSkew DEFAULT = new ClockSkew(60 * Timestamps.SECOND);

    public static ClockSkew fromTable(TableDefinition table) {
        String text = table.options().get(OPTION);
        if (text == null) {
            return DEFAULT;
        }
        return new ClockSkew(text.equalsIgnoreCase("unlimited") ? Timestamps.END : Durations.parseDuration(text));
    }

    /** Returns the latest boundary that is admitted at {@code clockTime}. Rows must be before it. */
    public long computeLimit(long clockTime) {
        return maxNanos == Timestamps.END ? Timestamps.END : Timestamps.add(clockTime, maxNanos);
    }

    /** Returns why {@code time} is refused at {@code clockTime}. */
    public String describeExcess(long time, long clockTime) {
        return Timestamps.format(time) + " is ahead of the cluster's clock, " + Timestamps.format(clockTime)
                + ", by more than the table's " + OPTION + " of " + Durations.formatDuration(maxNanos);
    }
}
