package org.australis.client.lifecycle;

import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.RowHash;
import org.australis.core.batch.RowOrder;

/** Row {@code index} of {@code batch}. {@code id} is the hash of the key columns of its alert's first row. */
public record AlertRow(long id, Batch batch, int index) {
    static List<AlertRow> listRows(Batch batch, List<Integer> keyColumns) {
        long[] ids = RowHash.hashKeys(batch, keyColumns);
        return IntStream.range(0, ids.length)
                .mapToObj(index -> new AlertRow(ids[index], batch, index))
                .toList();
    }

    static Batch buildBatch(List<AlertRow> rows) {
        if (rows.isEmpty()) {
            return Batch.EMPTY;
        }
        BatchBuilder builder = new BatchBuilder(rows.getFirst().batch, rows.size());
        rows.forEach(row -> builder.appendRow(row.batch, row.index));
        return builder.build();
    }

    /** Returns a batch with only this row. */
    public Batch toBatch() {
        return buildBatch(List.of(this));
    }

    /** Returns the result time. */
    public long getTime() {
        return batch.times()[index];
    }

    /** Returns {@code id} as it appears in JSON. */
    public String formatId() {
        return HexFormat.of().toHexDigits(id);
    }

    boolean hasSameValues(AlertRow other) {
        return RowOrder.compareColumns(batch, index, other.batch, other.index) == 0;
    }
}
