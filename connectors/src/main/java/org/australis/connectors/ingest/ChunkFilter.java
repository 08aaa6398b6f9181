package org.australis.connectors.ingest;

import java.time.Instant;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RowChunk;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** Rejects rows and markers of a feed before they can advance its boundary. */
public interface ChunkFilter {
    RowChunk filterChunk(RowChunk chunk);

    /** Returns the clock with which {@link #filterChunk} compares. */
    default long readClock() {
        return Timestamps.fromInstant(Instant.now());
    }

    /** Returns the time before which {@link #filterChunk} accepts a row at {@code clockTime}. */
    default long computeTimeLimit(long clockTime) {
        return Timestamps.END;
    }

    /** Returns why a row that is not late in its input is rejected for its stream, or null. It may wait for another run or the cluster. */
    default @Nullable Rejection findStreamConflict(RowChunk chunk, int row) {
        return null;
    }

    /** Returns whether an accepted row may be late for its stream, so that its time does not bound the rows that were written before it. */
    default boolean mayBeLate(RowChunk chunk, int row) {
        return false;
    }
}
