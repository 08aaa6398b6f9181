package org.australis.engine.state;

import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.PhysicalType;

/** Copies some columns of selected rows from several batches of one schema. */
public final class RowCollector {
    private final int[] columnIndexes;
    private final ColumnBuilder[] builders;
    private final int columnCount;
    private int rowCount;

    /** Collects the columns at {@code columnIndexes}, which have the types of those in {@code template}. */
    public RowCollector(Batch template, int[] columnIndexes, int initialCapacity) {
        this.columnIndexes = columnIndexes;
        columnCount = template.columns().length;
        builders = new ColumnBuilder[columnIndexes.length];
        for (int index = 0; index < builders.length; index++) {
            PhysicalType type = template.getColumn(columnIndexes[index]).physicalType();
            builders[index] = new ColumnBuilder(type, initialCapacity);
        }
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns whether the collected columns have the same types in {@code batch}. */
    public boolean hasEqualTypes(Batch batch) {
        for (int index = 0; index < builders.length; index++) {
            if (batch.getColumn(columnIndexes[index]).physicalType() != builders[index].getPhysicalType()) {
                return false;
            }
        }
        return true;
    }

    public void appendRows(Batch batch, int[] rows, int count) {
        for (int index = 0; index < builders.length; index++) {
            builders[index].appendRows(batch.getColumn(columnIndexes[index]), rows, count);
        }
        rowCount += count;
    }

    /** Returns the collected columns at their indexes, and null for the others. */
    public Column[] buildColumns() {
        Column[] columns = new Column[columnCount];
        for (int index = 0; index < builders.length; index++) {
            columns[columnIndexes[index]] = builders[index].build();
        }
        return columns;
    }
}
