package org.australis.connectors.input;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.PhysicalType;
import org.australis.core.schema.TableDefinition;
import org.australis.core.value.Values;
import org.australis.engine.Projection;
import org.jspecify.annotations.Nullable;

/** Builds the rows of one block column by column. Each field must get one value per row. It yields all rows or none. */
final class RowAssembler {
    private final ColumnSources sources;
    private final TableDefinition table;
    private final int rowCount;

    /** By field: the values of the column that it supplies, the type of that column, and the text for expressions. */
    private final @Nullable ColumnBuilder[] values;

    private final DataType[] types;
    private final @Nullable ColumnBuilder[] texts;

    RowAssembler(ColumnSources sources, int rowCount) {
        this.sources = sources;
        this.rowCount = rowCount;
        table = sources.rules.table();
        values = new ColumnBuilder[sources.fieldCount];
        types = new DataType[sources.fieldCount];
        texts = new ColumnBuilder[sources.fieldCount];
        for (int column = 0; column < sources.types.length; column++) {
            int field = sources.fieldIndexes[column];
            if (field >= 0) {
                types[field] = sources.types[column];
                values[field] = new ColumnBuilder(types[field].physicalType(), rowCount);
            }
        }
        for (int field = 0; field < texts.length; field++) {
            if (sources.assignments != null && sources.assignments.readsField(field)) {
                texts[field] = new ColumnBuilder(PhysicalType.BYTES, rowCount);
            }
        }
    }

    void appendText(int field, @Nullable CharSequence text) {
        appendTextTo(values[field], types[field], text);
        appendTextTo(texts[field], DataType.VARCHAR, text);
    }

    /** Has the same effect as {@link #appendText} with the text form of {@code value}. */
    void appendObject(int field, @Nullable Object value) {
        ColumnBuilder column = values[field];
        // A double at the midpoint of two REALs rounds differently from its text.
        if (value == null
                || column == null
                || texts[field] != null
                || types[field].kind() == DataType.Kind.VARCHAR
                || types[field].kind() == DataType.Kind.REAL) {
            appendText(field, value == null ? null : Values.formatObject(value));
        } else {
            Values.appendObject(column, types[field], value);
        }
    }

    /** Returns whether an expression reads a field. */
    boolean needsText(int field) {
        return texts[field] != null;
    }

    /** Appends all values of a field that supplies only a column. They are valid for its type. */
    void appendColumn(int field, Column column) {
        Objects.requireNonNull(values[field]).appendRange(column, 0, rowCount);
    }

    /** Lets {@code scan} append the fields. Returns null if it returns false, or if any row is invalid. */
    @Nullable
    Batch assembleRows(Predicate<RowAssembler> scan) {
        try {
            return scan.test(this) ? buildRows() : null;
        } catch (AustralisException invalidRow) {
            return null;
        }
    }

    private static void appendTextTo(@Nullable ColumnBuilder column, DataType type, @Nullable CharSequence text) {
        if (column == null) {
            return;
        }
        if (text == null) {
            column.appendNull();
        } else if (type.kind() == DataType.Kind.VARCHAR && text instanceof FieldCursor field) {
            field.appendBytes(column);
        } else {
            Values.appendText(column, type, text);
        }
    }

    private @Nullable Batch buildRows() {
        Projection.Result computed = sources.assignments == null
                ? new Projection.Result(Batch.EMPTY, List.of())
                : sources.assignments.evaluateColumns(
                        rowCount, field -> Objects.requireNonNull(texts[field]).build());
        Column[] columns = new Column[sources.types.length];
        Arrays.setAll(columns, column -> buildColumn(column, computed.batch()));
        long[] times = ((Column.Longs) columns[table.timeColumn()]).values();
        sources.rules.streams().assignStreams(columns, times, rowCount);
        boolean hasMissingValue = IntStream.range(0, columns.length)
                .anyMatch(column -> !sources.types[column].nullable()
                        && columns[column].nulls() != null
                        && IntStream.range(0, rowCount).anyMatch(columns[column]::isNull));
        return hasMissingValue || !computed.failures().isEmpty() ? null : new Batch(rowCount, times, columns);
    }

    private Column buildColumn(int column, Batch computed) {
        DataType type = sources.types[column];
        if (sources.fieldIndexes[column] >= 0) {
            return Objects.requireNonNull(values[sources.fieldIndexes[column]]).build();
        }
        if (sources.expressionIndexes[column] >= 0) {
            Column result = computed.getColumn(sources.expressionIndexes[column]);
            for (int row = 0; row < rowCount && type.kind() == DataType.Kind.TIMESTAMP; row++) {
                // Validates the range.
                Values.convertObject(type, Values.readObject(result, row, type));
            }
            return result;
        }
        ColumnBuilder nulls = new ColumnBuilder(type.physicalType(), rowCount);
        for (int row = 0; row < rowCount; row++) {
            nulls.appendNull();
        }
        return nulls.build();
    }
}
