package org.australis.connectors.ingest;

import java.util.function.Consumer;
import org.australis.client.source.PauseHandler;
import org.australis.core.batch.Batch;

/**
 * Stores the rows of a recovered spool that the cluster does not accept. The input may repeat them. The spool's source sends from the
 * moment that it opens, so these calls can precede {@link IngestProgress#addRecoveredBoundary}.
 */
final class RecoveredSpoolHandler implements PauseHandler {
    private final AbandonedRowFile abandonedRows;
    private final AbandonedRowFile rejectedRows;
    private final Consumer<String> pauseListener;

    RecoveredSpoolHandler(
            AbandonedRowFile abandonedRows, AbandonedRowFile rejectedRows, Consumer<String> pauseListener) {
        this.abandonedRows = abandonedRows;
        this.rejectedRows = rejectedRows;
        this.pauseListener = pauseListener;
    }

    @Override
    public void onPause(String stream) {
        pauseListener.accept(stream);
    }

    @Override
    public void storeRefusedRows(Batch rows) {
        storeRows(rejectedRows, rows, IngestProgress.REFUSAL_CAUSE);
    }

    @Override
    public void storeAbandonedRows(Batch rows) {
        storeRows(abandonedRows, rows, IngestProgress.ABANDONMENT_CAUSE);
    }

    private void storeRows(AbandonedRowFile file, Batch rows, String cause) {
        file.extendOverlap(RecoveredSpool.findRowsEnd(rows));
        file.appendRows(rows, cause, this);
    }
}
