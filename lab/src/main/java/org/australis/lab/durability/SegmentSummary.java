package org.australis.lab.durability;

import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;

/** The number of rows of a segment, and a sum of their hashes. All columns are 64-bit integers. */
record SegmentSummary(long rowCount, long digest) {
    static final SegmentSummary EMPTY = new SegmentSummary(0, 0);

    SegmentSummary addRow(Batch rows, int row) {
        long hash = 0;
        for (int column = 0; column < rows.columns().length; column++) {
            hash = RowHash.mix(hash + rows.getLongs(column)[row]);
        }
        return new SegmentSummary(rowCount + 1, digest + hash);
    }
}
