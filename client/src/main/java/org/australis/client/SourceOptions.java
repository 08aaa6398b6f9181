package org.australis.client;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How a source keeps its unacknowledged segments.
 *
 * @param maxUnacknowledgedBytes sending blocks while this many bytes are unacknowledged
 * @param spoolDirectory where segments are synced before they are sent, so that the next source of this table that
 *     opens it sends them again; or null for temporary files that end with the process
 */
public record SourceOptions(
        long maxUnacknowledgedBytes, @Nullable Path spoolDirectory) {
    public static final long DEFAULT_MAX_SPOOL_BYTES = 16L << 30;

    /** Returns the options of a source that survives its own crash. */
    public static SourceOptions createDurable(Path spoolDirectory) {
        return new SourceOptions(DEFAULT_MAX_SPOOL_BYTES, spoolDirectory);
    }
}
