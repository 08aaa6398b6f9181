package org.australis.connectors.input;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.TableDefinition;
import org.australis.core.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * Converts delimited lines from bytes to columns, without a string per line or field. It gives up on a block in which
 * any line is not a plain, valid row, and leaves that block to {@link RecordConverter}. It is thread-safe.
 */
final class DirectConverter {
    private final TableDefinition table;
    private final StreamAssigner streams;
    private final byte delimiter;
    private final byte[] nullMarker;
    private final int firstCommentCharacter;
    private final DataType[] types;

    /** The column of each field, or -1. */
    private final int[] columnsByField;

    DirectConverter(
            TableDefinition table, InputLayout layout, FieldNames names, byte delimiter, StreamAssigner streams) {
        this.table = table;
        this.streams = streams;
        this.delimiter = delimiter;
        nullMarker = Objects.requireNonNullElse(layout.nullMarker(), "").getBytes(StandardCharsets.UTF_8);
        firstCommentCharacter =
                layout.commentPrefix() == null ? 0 : layout.commentPrefix().charAt(0);
        types = table.schema().fields().stream().map(Field::type).toArray(DataType[]::new);
        List<Integer> fieldsByColumn = table.schema().fields().stream()
                .map(column -> names.findIndex(column.name()))
                .toList();
        columnsByField =
                IntStream.range(0, names.size()).map(fieldsByColumn::indexOf).toArray();
    }

    /** Returns one row per line, or null. A line without values, or a repeat of the header, fails for lack of a time. */
    @Nullable
    Batch convertLines(LineBlock lines) {
        BatchBuilder builder = new BatchBuilder(table.schema(), lines.size());
        // The builder has room for all rows, so it keeps this array.
        long[] times = ((Column.Longs) builder.getColumn(table.timeColumn()).build()).values();
        FieldCursor field = new FieldCursor(lines.bytes, delimiter);
        @Nullable Object[] streamValues = new Object[types.length];
        try {
            for (int line = 0; line < lines.size(); line++) {
                byte first = lines.bytes[lines.getStart(line)];
                field.startLine(lines.getStart(line), lines.getEnd(line));
                // Whitespace or a byte order mark may precede a comment.
                if (first <= ' ' || first == firstCommentCharacter || !appendFields(field, builder, streamValues)) {
                    return null;
                }
                streams.assignStream(streamValues, times[line]);
                moveStreamValue(streamValues, table.streamColumn(), builder);
                moveStreamValue(streamValues, table.siteColumn(), builder);
                builder.endRow(times[line]);
            }
        } catch (AustralisException rejection) {
            return null;
        }
        return builder.buildWithTimeColumn(table.timeColumn());
    }

    /** The values of the stream and site columns go to {@code streamValues}, since the stream may replace them. */
    private boolean appendFields(FieldCursor field, BatchBuilder builder, @Nullable Object[] streamValues) {
        for (int column : columnsByField) {
            if (!field.advanceField()) {
                return false;
            }
            boolean isNull = field.isEmpty() || (field.length() == nullMarker.length && field.equalsBytes(nullMarker));
            if (column < 0) {
                if (!field.isAscii()) {
                    decodeField(field);
                }
            } else if (column == table.streamColumn() || column == table.siteColumn()) {
                streamValues[column] = isNull
                        ? null
                        : Values.convertObject(types[column], field.isAscii() ? field : decodeField(field));
            } else if (isNull) {
                Values.appendText(builder.getColumn(column), types[column], null);
            } else {
                appendValue(field, types[column], builder.getColumn(column));
            }
        }
        return !field.hasNextField();
    }

    private static void appendValue(FieldCursor field, DataType type, ColumnBuilder column) {
        if (type.kind() == DataType.Kind.VARCHAR && field.isAscii()) {
            field.appendBytes(column);
        } else {
            // No other type accepts the replacement character of invalid UTF-8.
            Values.appendText(column, type, type.kind() == DataType.Kind.VARCHAR ? decodeField(field) : field);
        }
    }

    private void moveStreamValue(@Nullable Object[] values, int column, BatchBuilder builder) {
        // One column can be both the stream column and the site column.
        if (column >= 0 && builder.getColumn(column).size() == builder.rowCount()) {
            Values.appendObject(builder.getColumn(column), types[column], values[column]);
            values[column] = null;
        }
    }

    private static String decodeField(FieldCursor field) {
        String text = field.toString();
        if (text.indexOf(LineReader.REPLACEMENT_CHARACTER) >= 0) {
            throw AustralisException.invalid(TextRecord.ENCODING_CAUSE);
        }
        return text;
    }
}
