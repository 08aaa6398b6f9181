package org.australis.connectors.ingest;

import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How input is sent.
 *
 * @param layoutOptions overrides of the table's options that describe the input
 * @param speed event time per wall-clock time, or infinity to send as fast as the cluster acknowledges
 * @param finalBoundary the boundary that the streams reach at the end at least; {@code Timestamps.END} closes them
 * @param skipsCommittedSpans whether rows before a stream's boundary are counted and skipped, and not compared
 * @param spoolRoot where unbounded input is spooled and the spools of earlier runs are found, or null for neither
 */
public record IngestOptions(
        Map<String, String> layoutOptions,
        StreamSelection streams,
        Mode mode,
        BoundaryOptions boundaries,
        double speed,
        long finalBoundary,
        boolean skipsCommittedSpans,
        @Nullable Path spoolRoot) {
    /** The kind of input. */
    public enum Mode {
        /** It is read whole and sorted. */
        FILES,
        /** Rows are sent before it ends. After an error, it is corrected and repeated. */
        REPEATABLE,
        /** Rows are sent before it ends, and the spool has their only copy. */
        UNREPEATABLE
    }

    boolean isUnbounded() {
        return mode != Mode.FILES;
    }
}
