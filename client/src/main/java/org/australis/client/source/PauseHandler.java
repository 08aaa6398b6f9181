package org.australis.client.source;

import org.australis.core.batch.Batch;

/**
 * Makes a source wait through a pause of its streams. Without one, a segment that has a new span of a paused stream, or a
 * row in an abandoned span, fails with CONFLICT.
 */
public interface PauseHandler {
    /** Called on the event loop each time that a segment must wait for {@code stream}. It must not block. */
    void onPause(String stream);

    /**
     * Stores the rows of a segment that cannot enter the record, because their span is abandoned. It runs outside the
     * event loop. The segment stays in the spool until this returns, and fails if this throws.
     */
    void storeAbandonedRows(Batch rows);

    /** Like {@link #storeAbandonedRows}, for all rows of a segment that the cluster has refused. */
    default void storeRefusedRows(Batch rows) {}
}
