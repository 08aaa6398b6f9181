package org.australis.client.lifecycle;

import java.nio.file.Path;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * The options of an {@link AlertSubscriber}.
 *
 * @param from the first result time; ignored once {@code stateFile} has a position
 * @param until the result time at which the subscription ends
 * @param withdrawalDelayNanos how far a correction can move a row's result time forward without a withdrawal
 * @param stateFile null to keep the state in memory only
 */
public record AlertOptions(
        long from,
        long until,
        long withdrawalDelayNanos,
        @Nullable Path stateFile) {
    public static final AlertOptions DEFAULT =
            new AlertOptions(Timestamps.BEGINNING, Timestamps.END, 30 * Timestamps.SECOND, null);

    public AlertOptions withStateFile(Path file) {
        return new AlertOptions(from, until, withdrawalDelayNanos, file);
    }
}
