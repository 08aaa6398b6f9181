package org.australis.connectors.ingest;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;

/** Removes the input rows that repeat recovered ones, so that a producer may either continue or replay after a crash. */
final class RepeatedRowFilter {
    private final Long2IntOpenHashMap countsByHash = new Long2IntOpenHashMap();

    void addRecoveredRows(Batch rows) {
        for (long hash : hashRows(rows)) {
            countsByHash.addTo(hash, 1);
        }
    }

    /** Each recovered row cancels one equal input row. */
    Batch removeRepeatedRows(Batch rows) {
        if (countsByHash.isEmpty()) {
            return rows;
        }
        long[] hashes = hashRows(rows);
        int[] newRows = new int[rows.rowCount()];
        int newRowCount = 0;
        for (int row = 0; row < rows.rowCount(); row++) {
            if (!countsByHash.containsKey(hashes[row])) {
                newRows[newRowCount++] = row;
            } else if (countsByHash.addTo(hashes[row], -1) == 1) {
                countsByHash.remove(hashes[row]);
            }
        }
        return newRowCount == rows.rowCount() ? rows : rows.gather(newRows, newRowCount);
    }

    static long hashFirstRow(Batch rows) {
        return hashRows(rows.copyRange(0, 1))[0];
    }

    private static long[] hashRows(Batch rows) {
        return RowHash.hashKeys(
                rows, IntStream.range(0, rows.columns().length).boxed().toList());
    }
}
