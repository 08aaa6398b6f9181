package org.australis.client.subscriber;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;

/** Operations on batches as multisets of rows. Rows are compared by their 64-bit hashes. */
final class RowMultisets {
    private RowMultisets() {}

    /** Returns each row as often as the batch that has it most often. */
    static Batch uniteRows(List<Batch> batches) {
        Batch union = Batch.EMPTY;
        for (Batch batch : batches) {
            int[] addedRows = selectRows(batch, union, false);
            union = addedRows.length == 0
                    ? union
                    : Batch.concatenate(List.of(union, batch.gather(addedRows, addedRows.length)));
        }
        return union;
    }

    /** Returns whether {@code batch} has each row at least as often as {@code other}. */
    static boolean containsAllRows(Batch batch, Batch other) {
        return selectRows(other, batch, false).length == 0;
    }

    /** Returns the indexes of the rows of {@code batch} that {@code other} has too. Of equal rows, the first are selected. */
    static List<Integer> listSharedRows(Batch batch, Batch other) {
        return IntStream.of(selectRows(batch, other, true)).boxed().toList();
    }

    private static int[] selectRows(Batch candidates, Batch reference, boolean isShared) {
        Map<Long, Integer> counts = new HashMap<>();
        for (long hash : RowHash.hashRows(reference)) {
            counts.merge(hash, 1, Integer::sum);
        }
        long[] hashes = RowHash.hashRows(candidates);
        return IntStream.range(0, candidates.rowCount())
                .filter(row -> (counts.merge(hashes[row], -1, Integer::sum) >= 0) == isShared)
                .toArray();
    }
}
