package org.australis.lab.skywatch.reference;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.value.Values;
import org.australis.lab.skywatch.workload.QueryFamily;

/** All rows of a query, in canonical order. */
public record QueryResult(Schema schema, Batch rows) {
    public List<String> listColumnNames() {
        return schema.fields().stream().map(Field::name).toList();
    }

    /** Returns the {@code due_ts} of each row of a batch with this result's schema. */
    public long[] getDueTimes(Batch batch) {
        return batch.isEmpty() ? new long[0] : batch.getLongs(schema.indexOf(QueryFamily.DUE_COLUMN));
    }

    /** Hashes the named columns of each row of a batch with this result's schema. */
    public long[] hashColumns(Batch batch, List<String> columnNames) {
        return RowHash.hashKeys(batch, columnNames.stream().map(schema::indexOf).toList());
    }

    /** Formats one row of a batch with this result's schema. */
    public String formatRow(Batch batch, int row) {
        return IntStream.range(0, schema.size())
                .mapToObj(column -> schema.getField(column).name() + "="
                        + Values.formatText(batch.getColumn(column), row, schema.getType(column)))
                .collect(Collectors.joining(" "));
    }
}
