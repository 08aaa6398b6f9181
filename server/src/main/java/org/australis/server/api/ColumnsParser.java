package org.australis.server.api;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import org.australis.client.RowBuffer;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.jspecify.annotations.Nullable;

/** Parses the {@code columns} object of a request. A column is an array of scalars, or 8-byte values in Base64. */
final class ColumnsParser {
    private static final Map<String, LongFunction<Object>> DECODERS_BY_ENCODING =
            Map.of("int64", Long::valueOf, "float64", Double::longBitsToDouble, "timestamp", Timestamps::toInstant);

    private final TableDefinition table;
    private final JsonParser parser;
    private final RowBuffer rowBuffer;
    private final IntConsumer rowCountValidator;

    /** {@code rowCountValidator} throws if the batch may not have that many rows. */
    ColumnsParser(TableDefinition table, JsonParser parser, IntConsumer rowCountValidator) {
        this.table = table;
        this.parser = parser;
        this.rowCountValidator = rowCountValidator;
        rowBuffer = new RowBuffer(table);
    }

    /** Reads the object that begins at the current token. {@code path} is its position for errors. */
    Batch readColumns(String path) throws IOException {
        Column[] columns = new Column[table.schema().size()];
        int rowCount = -1;
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            int index = rowBuffer.getColumnIndex(name);
            ColumnBuilder builder =
                    new ColumnBuilder(table.schema().getType(index).physicalType(), Math.max(rowCount, 1));
            readColumn(path + "." + name, builder, rowBuffer.getInputType(index));
            if (columns[index] != null) {
                throw AustralisException.invalid(path + "." + name + ": the column appears twice");
            }
            if (rowCount >= 0 && builder.size() != rowCount) {
                throw AustralisException.invalid(
                        path + "." + name + ": has " + builder.size() + " values; expected " + rowCount);
            }
            rowCount = builder.size();
            columns[index] = builder.build();
        }
        if (rowCount <= 0) {
            return Batch.EMPTY;
        }
        for (int index = 0; index < columns.length; index++) {
            if (columns[index] == null) {
                DataType type = rowBuffer.getInputType(index);
                String columnPath = path + "." + table.schema().getField(index).name();
                ColumnBuilder builder = new ColumnBuilder(type.physicalType(), rowCount);
                while (builder.size() < rowCount) {
                    appendValue(columnPath, builder, type, null);
                }
                columns[index] = builder.build();
            }
        }
        long[] times =
                table.timeColumn() < 0 ? new long[rowCount] : ((Column.Longs) columns[table.timeColumn()]).values();
        return new Batch(rowCount, times, columns);
    }

    private void readColumn(String path, ColumnBuilder builder, DataType type) throws IOException {
        JsonToken token = parser.nextToken();
        if (token == JsonToken.START_OBJECT) {
            readPackedColumn(path, builder, type);
            return;
        }
        while (token == JsonToken.START_ARRAY && parser.nextToken().isScalarValue()) {
            appendValue(path, builder, type, parser.getValueAsString());
        }
        if (parser.currentToken() != JsonToken.END_ARRAY) {
            throw AustralisException.invalid(path + ": expected an array of scalars or a packed column");
        }
    }

    private void readPackedColumn(String path, ColumnBuilder builder, DataType type) throws IOException {
        LongFunction<Object> decoder = null;
        byte[] data = new byte[0];
        byte[] nulls = null;
        for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
            parser.nextToken();
            if (nulls == null && field.equals("nulls")) {
                nulls = parser.getBinaryValue();
            } else if (decoder == null && DECODERS_BY_ENCODING.containsKey(field)) {
                decoder = DECODERS_BY_ENCODING.get(field);
                data = parser.getBinaryValue();
            } else {
                throw AustralisException.invalid(path + ": unexpected field " + Values.quoteText(field));
            }
        }
        int rowCount = data.length / Long.BYTES;
        if (decoder == null || data.length % Long.BYTES != 0 || (nulls != null && nulls.length != rowCount)) {
            throw AustralisException.invalid(path
                    + ": expected 8 bytes per row in 'int64', 'float64' or 'timestamp', and 1 in the optional 'nulls'");
        }
        ByteBuffer values = ByteBuffer.wrap(data).order(ByteOrder.LITTLE_ENDIAN);
        for (int row = 0; row < rowCount; row++) {
            long bits = values.getLong();
            appendValue(path, builder, type, nulls != null && nulls[row] != 0 ? null : decoder.apply(bits));
        }
    }

    private void appendValue(String path, ColumnBuilder builder, DataType type, @Nullable Object value) {
        rowCountValidator.accept(builder.size() + 1);
        try {
            Values.appendObject(builder, type, value);
        } catch (AustralisException error) {
            throw AustralisException.invalid(path + "[" + builder.size() + "]: " + error.getMessage());
        }
    }
}
