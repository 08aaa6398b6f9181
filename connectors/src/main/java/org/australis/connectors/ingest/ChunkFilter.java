package org.australis.connectors.ingest;

import java.util.List;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RowChunk;

/** Rejects rows and markers of a feed before they can advance its boundary. */
public interface ChunkFilter {
    RowChunk filterChunk(RowChunk chunk);

    /** Stores rejections that depend on the clock or on an earlier run, so that a later run of the same input repeats them. */
    default void storeClockRejections(List<Rejection> rejections) {}
}
