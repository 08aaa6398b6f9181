package org.australis.ingest;

import org.jspecify.annotations.Nullable;

/**
 * The arguments of CREATE STREAM.
 *
 * @param site empty if the stream has none
 * @param start a timestamp, {@code Timestamps.BEGINNING} for {@code earliest}, or null for {@code latest}
 */
public record NewStream(
        String name, String site, String region, @Nullable Long start, boolean paused) {}
