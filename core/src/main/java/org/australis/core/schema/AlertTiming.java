package org.australis.core.schema;

import java.util.Objects;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * The durations of a query's alert lifecycle, in event time. {@code Timestamps.END} is unbounded.
 *
 * @param withdrawalDelayNanos how far a correction can move an alert's result time forward
 * @param idRetentionNanos how far apart the result times of two rows of one alert can be
 */
public record AlertTiming(long withdrawalDelayNanos, long idRetentionNanos) {
    public static final AlertTiming UNBOUNDED = new AlertTiming(Timestamps.END, Timestamps.END);

    /** Returns this timing with those of the arguments that are not null. */
    public AlertTiming withOverrides(@Nullable Long newWithdrawalDelayNanos, @Nullable Long newIdRetentionNanos) {
        return new AlertTiming(
                Objects.requireNonNullElse(newWithdrawalDelayNanos, withdrawalDelayNanos),
                Objects.requireNonNullElse(newIdRetentionNanos, idRetentionNanos));
    }
}
