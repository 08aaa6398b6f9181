package org.australis.dataflow.input;

import java.util.BitSet;
import org.australis.core.batch.Batch;
import org.australis.dataflow.input.wire.EncodedRows;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a block in {@code [from, to)}. Any thread may use it.
 *
 * @param rows all rows of the block, with their payload
 * @param streams the only streams whose rows count, or null for all
 */
record BlockPart(
        RowBlock block,
        EncodedRows rows,
        long from,
        long to,
        @Nullable BitSet streams) {
    /** Assumes evenly spaced rows. The result is at least 1. */
    long estimateRowCount() {

        return rows.estimateRowCount(from, to);
    }

    boolean isWholeSpan() {
        return from <= rows.firstRowTime() && to >= rows.rowsEnd();
    }

    Batch decodeRows() {
        Batch blockRows = block.decodeRows(rows);
        Batch slice = isWholeSpan() ? blockRows : blockRows.slice(from, to);
        return streams == null
                ? slice
                : block.getMapping().filterRows(slice, block.getVersion().selection(), streams);
    }
}
