package org.australis.dataflow.input;

import org.australis.core.batch.Batch;
import org.australis.dataflow.input.wire.EncodedRows;
import org.australis.ingest.log.StreamSet;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a block in {@code [from, to)}.
 *
 * @param streams the only streams whose rows count, or null for all
 */
record BlockPart(
        RowBlock block, long from, long to, @Nullable StreamSet streams) {
    /** Assumes evenly spaced rows. The result is at least 1. */
    long estimateRowCount() {
        return block.getRows().estimateRowCount(from, to);
    }

    /** Any thread may call it. */
    Batch decodeRows() {
        EncodedRows rows = block.getRows();
        Batch blockRows = block.decodeRows();
        Batch slice = from <= rows.firstRowTime() && to >= rows.rowsEnd() ? blockRows : blockRows.slice(from, to);
        return block.getMapping().selectRows(slice, block.getVersion().selection(), streams);
    }
}
