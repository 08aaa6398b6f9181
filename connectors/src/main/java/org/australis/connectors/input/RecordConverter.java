package org.australis.connectors.input;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.engine.Projection;
import org.jspecify.annotations.Nullable;

/** Converts the records of one input to rows. It is thread-safe. */
final class RecordConverter {
    private final Input input;
    private final TableDefinition table;
    private final RecordFormat format;
    private final StreamAssigner streams;
    private final @Nullable String nullMarker;
    private final @Nullable Assignments assignments;
    private final @Nullable DirectConverter directConverter;
    private final DataType[] types;

    /** For each column, the index of its field and of its expression, or -1. */
    private final int[] fieldIndexes;

    private final int[] expressionIndexes;

    RecordConverter(
            Input input, TableDefinition table, InputLayout layout, RecordFormat format, StreamAssigner streams) {
        this.input = input;
        this.table = table;
        this.format = format;
        this.streams = streams;
        nullMarker = layout.nullMarker();
        FieldNames names = format.getFieldNames();
        validateNames(names, layout);
        try {
            assignments =
                    layout.assignments().isEmpty() ? null : new Assignments(table, layout, names, input.filename());
        } catch (AustralisException exception) {
            throw AustralisException.invalid(
                    input.name() + ": " + exception.getMessage() + "; the fields are " + names);
        }
        List<Field> columns = table.schema().fields();
        List<Integer> assignedColumns = assignments == null ? List.of() : assignments.getColumnIndexes();
        types = columns.stream().map(Field::type).toArray(DataType[]::new);
        fieldIndexes = columns.stream()
                .mapToInt(column -> names.findIndex(column.name()))
                .toArray();
        expressionIndexes =
                IntStream.range(0, columns.size()).map(assignedColumns::indexOf).toArray();
        byte delimiter = format instanceof DelimitedFormat delimited
                ? delimited.getDelimiter().toAsciiByte()
                : 0;
        directConverter = delimiter == 0 || assignments != null || table.reference()
                ? null
                : new DirectConverter(table, layout, names, delimiter, streams);
    }

    /** Returns a faster converter for plain lines, or null if the input's layout has none. */
    @Nullable
    DirectConverter getDirectConverter() {
        return directConverter;
    }

    RowChunk convertRecords(List<TextRecord> records) {
        List<Rejection> rejections = new ArrayList<>();
        List<TextRecord> parsedRecords = new ArrayList<>(records.size());
        List<@Nullable String[]> fieldsByRecord = new ArrayList<>(records.size());
        for (TextRecord source : records) {
            try {
                @Nullable String[] fields = parseFields(source);
                if (fields != null) {
                    parsedRecords.add(source);
                    fieldsByRecord.add(fields);
                }
            } catch (AustralisException exception) {
                rejections.add(createRejection(source, exception));
            }
        }

        Batch computed = Batch.EMPTY;
        Map<Integer, ColumnException> failuresByRecord = new HashMap<>();
        if (assignments != null) {
            Projection.Result result = assignments.evaluateRecords(fieldsByRecord);
            computed = result.batch();
            for (Projection.Failure failure : result.failures()) {
                int column = assignments.getColumnIndexes().get(failure.expressionIndex());
                failuresByRecord.putIfAbsent(failure.row(), new ColumnException(column, failure.cause()));
            }
        }

        BatchBuilder builder = new BatchBuilder(table.schema(), parsedRecords.size());
        List<TextRecord> rowRecords = new ArrayList<>(parsedRecords.size());
        for (int index = 0; index < parsedRecords.size(); index++) {
            try {
                ColumnException failure = failuresByRecord.isEmpty() ? null : failuresByRecord.get(index);
                if (failure != null) {
                    throw failure;
                }
                appendRow(builder, fieldsByRecord.get(index), computed, index);
                rowRecords.add(parsedRecords.get(index));
            } catch (AustralisException exception) {
                rejections.add(createRejection(parsedRecords.get(index), exception));
            }
        }
        rejections.sort(Comparator.comparingLong(Rejection::line));
        Batch rows = table.reference() ? builder.build() : builder.buildWithTimeColumn(table.timeColumn());
        return new RowChunk(input.name(), rows, rowRecords, rejections);
    }

    private void validateNames(FieldNames names, InputLayout layout) {
        List<String> missingColumns = names.listMissingColumns(table, layout);
        if (!missingColumns.isEmpty()) {
            throw AustralisException.invalid(
                    input.name() + ": neither the columns option nor the set option names column '"
                            + String.join("', '", missingColumns) + "' of table '" + table.name() + "'");
        }
        for (String name : names.listUsedFields(table, layout)) {
            if (names.isRepeated(name)) {
                throw AustralisException.invalid(input.name() + ": several fields are named " + Values.quoteText(name));
            }
        }
    }

    private @Nullable String @Nullable [] parseFields(TextRecord source) {
        if (!source.validUtf8()) {
            throw AustralisException.invalid(TextRecord.ENCODING_CAUSE);
        }
        @Nullable String[] fields = format.parseFields(source.text());
        if (fields != null && nullMarker != null) {
            for (int index = 0; index < fields.length; index++) {
                fields[index] = nullMarker.equals(fields[index]) ? null : fields[index];
            }
        }
        return fields;
    }

    private void appendRow(BatchBuilder builder, @Nullable String[] fields, Batch computed, int computedRow) {
        @Nullable Object[] values = new Object[types.length];
        for (int column = 0; column < types.length; column++) {
            try {
                if (expressionIndexes[column] >= 0) {
                    values[column] = Values.readObject(
                            computed.getColumn(expressionIndexes[column]), computedRow, types[column]);
                } else if (fieldIndexes[column] >= 0 && fields[fieldIndexes[column]] != null) {
                    values[column] = Values.convertObject(types[column], fields[fieldIndexes[column]]);
                }
            } catch (AustralisException exception) {
                throw new ColumnException(column, exception.getMessage());
            }
        }
        long time = 0;
        if (!table.reference() && values[table.timeColumn()] instanceof Instant instant) {
            time = Timestamps.fromInstant(instant);
            streams.assignStream(values, time);
        }
        for (int column = 0; column < types.length; column++) {
            if (values[column] == null && !types[column].nullable()) {
                throw new ColumnException(column, "the value is missing, but the column is NOT NULL");
            }
        }
        for (int column = 0; column < types.length; column++) {
            Values.appendConverted(builder.getColumn(column), values[column]);
        }
        builder.endRow(time);
    }

    private Rejection createRejection(TextRecord source, AustralisException exception) {
        String column = exception instanceof ColumnException failure
                ? table.schema().getField(failure.getColumnIndex()).name()
                : null;
        return new Rejection(
                input.name(), source.lineNumber(), column, String.valueOf(exception.getMessage()), source.text());
    }
}
