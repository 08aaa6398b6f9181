package org.australis.connectors.ingest;

import java.util.List;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RowChunk;
import org.jspecify.annotations.Nullable;

/** Rejects rows and markers of a feed before they can advance its boundary. */
public interface ChunkFilter {
    RowChunk filterChunk(RowChunk chunk);

    /** Stores rejections of rows of {@code chunk} that depend on the clock or on an earlier run, so that a later run of the same input repeats them. */
    default void storeClockRejections(RowChunk chunk, List<Rejection> rejections) {}

    /** Returns why a row that is not late is rejected for its stream, or null. It may wait for another run. */
    default @Nullable Rejection findStreamConflict(RowChunk chunk, int row) {
        return null;
    }
}
