package org.australis.core.batch;

import java.util.Arrays;
import org.australis.core.schema.PhysicalType;
import org.australis.core.schema.Schema;

/** Builds a {@link Batch}. For each row, append one value to every column and call {@link #endRow}. */
public final class BatchBuilder {
    private final ColumnBuilder[] columns;
    private final ColumnBuilder times;
    private final boolean hasTimeColumn;

    public BatchBuilder(Schema schema, int initialCapacity) {
        columns = new ColumnBuilder[schema.size()];
        Arrays.setAll(columns, index -> new ColumnBuilder(schema.getType(index).physicalType(), initialCapacity));
        hasTimeColumn = false;
        times = new ColumnBuilder(PhysicalType.LONG, initialCapacity);
    }

    /** Creates an empty builder with the column types of {@code template}. */
    public BatchBuilder(Batch template, int initialCapacity) {
        this(template, initialCapacity, -1);
    }

    /** Unless {@code timeColumn} is -1, that column holds the times, and rows may be added only by {@link #appendRange}. */
    BatchBuilder(Batch template, int initialCapacity, int timeColumn) {
        columns = new ColumnBuilder[template.columns().length];
        Arrays.setAll(
                columns, index -> new ColumnBuilder(template.getColumn(index).physicalType(), initialCapacity));
        hasTimeColumn = timeColumn >= 0;
        times = hasTimeColumn ? columns[timeColumn] : new ColumnBuilder(PhysicalType.LONG, initialCapacity);
    }

    public int rowCount() {
        return times.size();
    }

    public ColumnBuilder getColumn(int index) {
        return columns[index];
    }

    public void endRow(long resultTime) {
        times.appendLong(resultTime);
    }

    public void appendRow(Batch source, int row) {
        for (int index = 0; index < columns.length; index++) {
            columns[index].appendRow(source.getColumn(index), row);
        }
        endRow(source.times()[row]);
    }

    public void appendRange(Batch source, int firstRow, int count) {
        if (count == 0) {
            return;
        }
        for (int index = 0; index < columns.length; index++) {
            columns[index].appendRange(source.getColumn(index), firstRow, count);
        }
        if (!hasTimeColumn) {
            times.appendRange(new Column.Longs(source.times(), null), firstRow, count);
        }
    }

    /** Appends the {@code rows} of {@code source}, in that order. Each array grows at most once. */
    public void appendRows(Batch source, int[] rows) {
        for (int index = 0; index < columns.length && rows.length > 0; index++) {
            if (source.getColumn(index) instanceof Column.Bytes bytes) {
                columns[index].reserveData(
                        Arrays.stream(rows).map(bytes::getLength).sum());
            }
            columns[index].appendRows(source.getColumn(index), rows, rows.length);
        }
        times.appendRows(new Column.Longs(source.times(), null), rows, rows.length);
    }

    public Batch build() {
        return buildWithTimes(times);
    }

    /** Builds a batch whose result times are the values of {@code timeColumn}, as for the rows of a table. */
    public Batch buildWithTimeColumn(int timeColumn) {
        return buildWithTimes(columns[timeColumn]);
    }

    private Batch buildWithTimes(ColumnBuilder timeValues) {
        Column[] result = new Column[columns.length];
        Arrays.setAll(result, index -> columns[index].build());
        return new Batch(rowCount(), ((Column.Longs) timeValues.build()).values(), result);
    }
}
