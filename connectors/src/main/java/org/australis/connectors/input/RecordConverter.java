package org.australis.connectors.input;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.schema.DataType;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.engine.Projection;
import org.australis.sql.logical.Types;
import org.jspecify.annotations.Nullable;

/** Converts the records of one input to rows. It is thread-safe. */
final class RecordConverter {
    private final Input input;
    private final TableDefinition table;
    private final RecordFormat format;
    private final InputLayout layout;
    private final ColumnSources sources;
    private final @Nullable BlockScanner scanner;

    RecordConverter(Input input, ConversionRules rules, RecordFormat format) {
        this(input, rules, format, format instanceof DelimitedFormat);
    }

    /** {@code appliesMasks} is false if {@code f.mask} can be a member of a field {@code f}, as in JSON. */
    RecordConverter(Input input, ConversionRules rules, RecordFormat format, boolean appliesMasks) {
        this.input = input;
        this.format = format;
        table = rules.table();
        layout = rules.layout();
        sources = new ColumnSources(input, rules, format.getFieldNames(), appliesMasks);
        scanner = switch (format) {
            case DelimitedFormat delimited ->
                delimited.getDelimiter().toAsciiByte() == 0 ? null : new DelimitedScanner(delimited, layout);
            case JsonLinesFormat json -> new JsonScanner(json, layout);
        };
    }

    /** Returns a converter of JSON objects whose first one the user does not choose, so that it need not have every key that an expression reads. */
    static RecordConverter createForOptionalKeys(Input input, ConversionRules rules, String firstRecord) {
        List<String> absentKeys = new ArrayList<>();
        Supplier<RecordConverter> compiler = () -> new RecordConverter(
                input, rules, new JsonLinesFormat(rules.table(), rules.layout(), firstRecord, absentKeys));
        if (!canCompile(compiler)) {
            // The names include keywords and functions. Only the compiler can tell which of them are keys.
            List<String> names = FieldNames.listReferencedNames(rules.table(), rules.layout()).stream()
                    .distinct()
                    .toList();
            absentKeys.addAll(names);
            for (String name : names) {
                absentKeys.remove(name);
                if (!canCompile(compiler)) {
                    absentKeys.add(name);
                }
            }
        }
        return compiler.get();
    }

    private static boolean canCompile(Supplier<RecordConverter> compiler) {
        try {
            RecordConverter _ = compiler.get();
            return true;
        } catch (AustralisException _) {
            return false;
        }
    }

    /** Like {@link ColumnSources#findColumnType}. */
    @Nullable
    DataType findColumnType(int fieldIndex) {
        return sources.findColumnType(fieldIndex);
    }

    boolean isValidRow(TextRecord line) {
        return convertRecords(List.of(line)).getRejections().isEmpty();
    }

    RowChunk convertLines(LineBlock lines) {
        return convertBlock(lines, assembler -> scanner != null && scanner.scanLines(lines, assembler));
    }

    /**
     * Converts column by column if {@code scan} returns true and every record is a valid row. Otherwise it converts record by
     * record, which is several times slower.
     */
    RowChunk convertBlock(List<TextRecord> records, Predicate<RowAssembler> scan) {
        Batch rows = table.reference() || !sources.maskIndexesByField.isEmpty()
                ? null
                : new RowAssembler(sources, records.size()).assembleRows(scan);
        return rows != null
                ? new RowChunk(input.name(), rows, records, List.of())
                : convertRecords(records.stream()
                        .filter(source -> layout.isRecord(source.text()))
                        .toList());
    }

    RowChunk convertRecords(List<TextRecord> records) {
        long readNanos = System.nanoTime();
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
        Assignments assignments = sources.assignments;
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
                appendRow(builder, fieldsByRecord.get(index), computed, index, readNanos);
                rowRecords.add(parsedRecords.get(index));
            } catch (AustralisException exception) {
                rejections.add(createRejection(parsedRecords.get(index), exception));
            }
        }
        rejections.sort(Comparator.comparingLong(Rejection::line));
        Batch rows = table.reference() ? builder.build() : builder.buildWithTimeColumn(table.timeColumn());
        return new RowChunk(input.name(), rows, rowRecords, rejections);
    }

    private @Nullable String @Nullable [] parseFields(TextRecord source) {
        if (!source.validUtf8()) {
            throw AustralisException.invalid(source.describeEncodingError());
        }
        @Nullable String[] fields = format.parseFields(source.text());
        if (fields != null) {
            sources.maskIndexesByField.forEach((field, mask) -> {
                if (Boolean.TRUE.equals(Values.convertObject(DataType.BOOLEAN.withNullable(true), fields[mask]))) {
                    fields[field] = null;
                }
            });
            for (int index = 0; index < fields.length; index++) {
                boolean isEmptyValue =
                        "".equals(fields[index]) && format instanceof DelimitedFormat && !sources.isStringField(index);
                fields[index] = isEmptyValue || layout.nullMarker().matchesField(fields[index]) ? null : fields[index];
            }
        }
        return fields;
    }

    private void appendRow(
            BatchBuilder builder, @Nullable String[] fields, Batch computed, int computedRow, long readNanos) {
        DataType[] types = sources.types;
        int[] expressionIndexes = sources.expressionIndexes;
        int[] fieldIndexes = sources.fieldIndexes;
        @Nullable Object[] values = new Object[types.length];
        for (int column = 0; column < types.length; column++) {
            try {
                if (expressionIndexes[column] >= 0) {
                    Object value = Values.readObject(
                            computed.getColumn(expressionIndexes[column]), computedRow, types[column]);
                    values[column] = value instanceof Instant ? Values.convertObject(types[column], value) : value;
                } else if (fieldIndexes[column] >= 0 && fields[fieldIndexes[column]] != null) {
                    String text = Objects.requireNonNull(fields[fieldIndexes[column]]);
                    // Papers typeset the minus sign as U+2212.
                    values[column] = Values.convertObject(
                            types[column], Types.isNumeric(types[column]) ? text.replace('\u2212', '-') : text);
                }
            } catch (AustralisException exception) {
                throw new ColumnException(column, exception.getMessage());
            }
        }
        long time = 0;
        if (!table.reference() && values[table.timeColumn()] instanceof Instant instant) {
            time = Timestamps.fromInstant(instant);
            sources.rules.streams().assignStream(values, time, readNanos);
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
        String advice = source.lineNumber() == 1 && !layout.fieldNames().isEmpty() && format instanceof DelimitedFormat
                ? InputLayout.TITLE_ADVICE
                : "";
        return new Rejection(input.name(), source.lineNumber(), column, exception.getMessage() + advice, source.text());
    }
}
