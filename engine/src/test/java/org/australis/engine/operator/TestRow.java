package org.australis.engine.operator;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.Schema;

/**
 * A row as Java objects, for reference implementations. Values are Integer, Long, Double, String (one character per
 * byte) or null. Equality distinguishes 0.0 from -0.0.
 */
public record TestRow(long resultTime, List<Object> values) {
    public static TestRow of(long resultTime, Object... values) {
        return new TestRow(resultTime, Arrays.asList(values));
    }

    public Object getValue(int column) {
        return values.get(column);
    }

    public long getLong(int column) {
        return ((Number) values.get(column)).longValue();
    }

    public static Batch toBatch(Schema schema, List<TestRow> rows) {
        BatchBuilder builder = new BatchBuilder(schema, rows.size());
        for (TestRow row : rows) {
            for (int index = 0; index < schema.size(); index++) {
                ColumnBuilder column = builder.getColumn(index);
                switch (row.getValue(index)) {
                    case null -> column.appendNull();
                    case Integer value -> column.appendInt(value);
                    case Long value -> column.appendLong(value);
                    case Double value -> column.appendDouble(value);
                    case String value ->
                        column.appendBytes(value.getBytes(StandardCharsets.ISO_8859_1), 0, value.length());
                    default ->
                        throw new IllegalArgumentException("unsupported value in column " + index + " of " + row);
                }
            }
            builder.endRow(row.resultTime());
        }
        return builder.build();
    }

    public static List<TestRow> fromBatch(Batch batch) {
        List<TestRow> rows = new ArrayList<>();
        for (int row = 0; row < batch.rowCount(); row++) {
            List<Object> values = new ArrayList<>();
            for (Column column : batch.columns()) {
                values.add(column.isNull(row) ? null : readValue(column, row));
            }
            rows.add(new TestRow(batch.times()[row], values));
        }
        return rows;
    }

    private static Object readValue(Column column, int row) {
        return switch (column) {
            case Column.Ints ints -> ints.values()[row];
            case Column.Longs longs -> longs.values()[row];
            case Column.Doubles doubles -> doubles.values()[row];
            case Column.Bytes bytes ->
                new String(bytes.data(), bytes.offsets()[row], bytes.getLength(row), StandardCharsets.ISO_8859_1);
        };
    }
}
