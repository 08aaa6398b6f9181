package org.australis.connectors.ingest;

import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RowChunk;
import org.jspecify.annotations.Nullable;

/** Rejects rows and markers of a feed before they can advance its boundary. */
public interface ChunkFilter {
    RowChunk filterChunk(RowChunk chunk);

    /** Returns why a row that is not late in its input is rejected for its stream, or null. It may wait for another run or the cluster. */
    default @Nullable Rejection findStreamConflict(RowChunk chunk, int row) {
        return null;
    }
}
