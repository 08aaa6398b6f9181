package org.australis.client.lifecycle;

import java.nio.file.Path;
import org.australis.core.schema.AlertTiming;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * The options of an {@link AlertSubscriber}.
 *
 * @param from the first result time; ignored once {@code stateFile} has a position
 * @param until the result time at which the subscription ends
 * @param withdrawalDelayNanos replaces that of the query's {@link AlertTiming}, unless it is null
 * @param idRetentionNanos replaces that of the query's {@link AlertTiming}, unless it is null
 * @param stateFile null to keep the state in memory only
 */
public record AlertOptions(
        long from,
        long until,
        @Nullable Long withdrawalDelayNanos,
        @Nullable Long idRetentionNanos,
        @Nullable Path stateFile) {
    public static final AlertOptions DEFAULT = new AlertOptions(Timestamps.BEGINNING, Timestamps.END, null, null, null);

    public AlertOptions(long from, long until, long withdrawalDelayNanos, @Nullable Path stateFile) {
        this(from, until, withdrawalDelayNanos, null, stateFile);
    }

    public AlertOptions withStateFile(Path file) {
        return new AlertOptions(from, until, withdrawalDelayNanos, idRetentionNanos, file);
    }
}
