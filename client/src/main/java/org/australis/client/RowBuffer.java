package org.australis.client;

import java.time.Instant;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * Builds the rows of a table from Java values or text, as {@link Values#convertObject} accepts them. The stream and
 * site columns may be null in a segment of one stream, which then supplies them. Not thread-safe.
 */
public final class RowBuffer {
    private static final int INITIAL_CAPACITY = 16;

    private final TableDefinition table;
    private final DataType[] inputTypes;
    private BatchBuilder builder;

    public RowBuffer(TableDefinition table) {
        this.table = table;
        builder = new BatchBuilder(table.schema(), INITIAL_CAPACITY);
        inputTypes = new DataType[table.schema().size()];
        for (int index = 0; index < inputTypes.length; index++) {
            DataType type = table.schema().getType(index);
            boolean hasDefault = index == table.streamColumn() || index == table.siteColumn();
            inputTypes[index] = type.withNullable(hasDefault || (type.nullable() && index != table.timeColumn()));
        }
    }

    /** Returns a column's type, nullable if the input may omit the value. */
    public DataType getInputType(int index) {
        return inputTypes[index];
    }

    /** Returns the index of a column, ignoring case, or throws INVALID. */
    public int getColumnIndex(String name) {
        int index = table.schema().indexOf(name);
        if (index < 0) {
            throw AustralisException.invalid(
                    "column " + Values.quoteText(name) + ": table '" + table.name() + "' has no such column");
        }
        return index;
    }

    /** Appends one value per column. An invalid value throws INVALID with the column's name, and appends nothing. */
    public void appendRow(@Nullable Object... values) {
        appendRowFrom(Timestamps.BEGINNING, values);
    }

    /** Returns the rows and empties the buffer. */
    public Batch takeRows() {
        if (builder.rowCount() == 0) {
            return Batch.EMPTY;
        }
        Batch rows = table.timeColumn() < 0 ? builder.build() : builder.buildWithTimeColumn(table.timeColumn());
        builder = new BatchBuilder(table.schema(), INITIAL_CAPACITY);
        return rows;
    }

    /** Like {@link #appendRow}, and refuses a row whose time is before {@code boundary}. */
    void appendRowFrom(long boundary, @Nullable Object[] values) {
        int columnCount = table.schema().size();
        if (values.length < table.countInitialColumns() || values.length > columnCount) {
            throw AustralisException.invalid("the row has " + values.length + " values; table '" + table.name()
                    + "' has " + columnCount + " columns");
        }
        @Nullable Object[] converted = new Object[columnCount];
        long time = 0;
        for (int index = 0; index < values.length; index++) {
            try {
                converted[index] = Values.convertObject(inputTypes[index], values[index]);
                if (index == table.timeColumn() && converted[index] instanceof Instant instant) {
                    time = requireNotBefore(instant, boundary);
                }
            } catch (AustralisException exception) {
                throw AustralisException.invalid(
                        "column '" + table.schema().getField(index).name() + "': " + exception.getMessage());
            }
        }
        for (int index = 0; index < columnCount; index++) {
            Values.appendConverted(builder.getColumn(index), converted[index]);
        }
        builder.endRow(time);
    }

    private static long requireNotBefore(Instant instant, long boundary) {
        long time = Timestamps.fromInstant(instant);
        if (time < boundary) {
            throw AustralisException.invalid(instant + " is before the boundary " + Timestamps.format(boundary));
        }
        return time;
    }
}
