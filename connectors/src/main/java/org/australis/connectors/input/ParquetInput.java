package org.australis.connectors.input;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReadStoreImpl;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.DummyRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.schema.MessageType;
import org.australis.core.AustralisException;
import org.australis.core.batch.Column;
import org.australis.core.value.Values;
import org.australis.core.wire.Json;

/** Reads the columns of a Parquet file that a table uses. The line of a row is its number, and its text is JSON. */
final class ParquetInput {
    static final String MAGIC = "PAR1";
    private static final int CHUNK_ROW_COUNT = 8192;

    private final Input input;
    private final InputContext context;
    private final List<String> names;
    private final List<ParquetFields.Location> locations;
    private final List<ParquetDecoder> decoders;
    private final RecordConverter converter;
    private long nextRowNumber = 1;

    /** Physical values by field. They are formatted as records only if one of the rows is invalid. */
    private final class Chunk extends AbstractList<TextRecord> {
        private final List<Column> values;
        private final long firstRowNumber;
        private final int rowCount;

        Chunk(List<Column> values, long firstRowNumber, int rowCount) {
            this.values = values;
            this.firstRowNumber = firstRowNumber;
            this.rowCount = rowCount;
        }

        @Override
        public int size() {
            return rowCount;
        }

        @Override
        public TextRecord get(int row) {
            ObjectNode object = Json.MAPPER.createObjectNode();
            for (int field = 0; field < values.size(); field++) {
                Object value = decoders.get(field).readValue(values.get(field), row);
                object.put(names.get(field), value == null ? null : Values.formatObject(value));
            }
            return new TextRecord(firstRowNumber + row, object.toString(), true);
        }

        boolean appendValues(RowAssembler assembler) {
            for (int field = 0; field < values.size(); field++) {
                Column column = assembler.needsText(field)
                        ? null
                        : decoders.get(field).tryConvertColumn(values.get(field), rowCount);
                if (column != null) {
                    assembler.appendColumn(field, column);
                }
                for (int row = 0; column == null && row < rowCount; row++) {
                    assembler.appendObject(field, decoders.get(field).readValue(values.get(field), row));
                }
            }
            return true;
        }
    }

    /** One column of a row group. Its ranges of rows are decoded one after another, beside those of the other columns. */
    private static final class ColumnTasks {
        private final CompletableFuture<ParquetColumnReader> reader;
        private final List<Integer> elementIndexes;
        private CompletableFuture<Column[]> lastRange = CompletableFuture.completedFuture(new Column[0]);

        ColumnTasks(Supplier<ColumnReader> opener, List<Integer> elementIndexes) {
            this.elementIndexes = elementIndexes;
            reader = CompletableFuture.supplyAsync(() -> new ParquetColumnReader(
                    opener.get(),
                    elementIndexes.stream().mapToInt(Integer::intValue).toArray()));
        }

        void submitRange(int rowCount) {
            lastRange = lastRange.thenCombineAsync(reader, (_, column) -> column.readColumns(rowCount));
        }

        CompletableFuture<Column> getLastRange(int elementIndex) {
            return lastRange.thenApply(columns -> columns[elementIndexes.indexOf(elementIndex)]);
        }
    }

    private ParquetInput(Input input, InputContext context, MessageType schema) {
        this.input = input;
        this.context = context;
        ConversionRules rules = context.rules();
        ParquetFields fields = new ParquetFields(schema, FieldNames.listReferencedNames(rules.table(), rules.layout()));
        FieldNames allNames = new FieldNames(fields.listNames());
        List<String> missingColumns = allNames.listMissingColumns(rules.table(), rules.layout());
        if (!missingColumns.isEmpty()) {
            throw AustralisException.invalid(
                    "the file " + allNames.describeMissingColumns(rules.table(), missingColumns));
        }
        List<String> usedNames = allNames.listUsedFields(rules.table(), rules.layout());
        Stream<String> maskNames = usedNames.stream()
                .mapToInt(allNames::findMaskIndex)
                .filter(index -> index >= 0)
                .mapToObj(allNames::getName);
        names = Stream.concat(usedNames.stream(), maskNames).distinct().toList();
        converter = new RecordConverter(input, rules, new JsonLinesFormat(names), true);
        locations = names.stream().map(fields::getScalar).toList();
        decoders = IntStream.range(0, names.size())
                .mapToObj(field -> new ParquetDecoder(
                        names.get(field),
                        locations.get(field).type(),
                        converter.findColumnType(field),
                        rules.layout().nullMarker()))
                .toList();
    }

    static boolean isParquetFile(Path path) throws IOException {
        if (!Files.isRegularFile(path)) {
            return false;
        }
        try (InputStream stream = Files.newInputStream(path)) {
            // Thrift follows the magic number, so a CSV header that begins with PAR1 does not match.
            return new String(stream.readNBytes(MAGIC.length() + 1), StandardCharsets.ISO_8859_1)
                    .matches(MAGIC + "[^\\p{Print}\\s]");
        }
    }

    static void readFile(Path path, Input input, InputContext context) {
        ParquetReadOptions options = ParquetReadOptions.builder(new PlainParquetConfiguration())
                .withCodecFactory(new ParquetCodecs())
                .usePageChecksumVerification()
                .build();
        try (ParquetFileReader file = ParquetFileReader.open(new LocalInputFile(path), options)) {
            new ParquetInput(input, context, file.getFileMetaData().getSchema()).readRowGroups(file);
        } catch (IOException | RuntimeException exception) {
            throw convertError(input, exception);
        }
    }

    /** The library reports damage with many kinds of unchecked exception. */
    private static AustralisException convertError(Input input, Throwable error) {
        if (error instanceof CompletionException && error.getCause() != null) {
            return convertError(input, error.getCause());
        }
        if (error instanceof AustralisException known) {
            String message = String.valueOf(known.getMessage());
            return message.startsWith(input.name() + ": ")
                    ? known
                    : AustralisException.invalid(input.name() + ": " + message);
        }
        return new AustralisException(
                AustralisException.Code.INVALID,
                input.name() + " is a truncated or damaged Parquet file: " + error.getMessage(),
                error);
    }

    private void readRowGroups(ParquetFileReader file) throws IOException {
        Map<List<String>, List<Integer>> elementsByColumn = locations.stream()
                .collect(Collectors.groupingBy(
                        ParquetFields.Location::columnPath,
                        Collectors.mapping(ParquetFields.Location::elementIndex, Collectors.toList())));
        MessageType fileSchema = file.getFileMetaData().getSchema();
        MessageType schema = new MessageType(
                fileSchema.getName(), ParquetFields.selectColumns(fileSchema, List.of(), elementsByColumn.keySet()));
        file.setRequestedSchema(schema);
        for (PageReadStore group; (group = file.readNextRowGroup()) != null; ) {
            ColumnReadStoreImpl store = new ColumnReadStoreImpl(
                    group,
                    new DummyRecordConverter(schema).getRootConverter(),
                    schema,
                    file.getFileMetaData().getCreatedBy());
            Map<List<String>, ColumnTasks> tasksByColumn = new HashMap<>();
            elementsByColumn.forEach((path, elementIndexes) -> tasksByColumn.put(
                    path,
                    new ColumnTasks(
                            () -> store.getColumnReader(schema.getColumnDescription(path.toArray(String[]::new))),
                            elementIndexes)));
            for (long remainingCount = group.getRowCount(); remainingCount > 0; remainingCount -= CHUNK_ROW_COUNT) {
                submitChunk(tasksByColumn, (int) Math.min(remainingCount, CHUNK_ROW_COUNT));
            }
        }
    }

    private void submitChunk(Map<List<String>, ColumnTasks> tasksByColumn, int rowCount) {
        tasksByColumn.values().forEach(tasks -> tasks.submitRange(rowCount));
        List<CompletableFuture<Column>> columns = locations.stream()
                .map(location -> Objects.requireNonNull(tasksByColumn.get(location.columnPath()))
                        .getLastRange(location.elementIndex()))
                .toList();
        long firstRowNumber = nextRowNumber;
        nextRowNumber += rowCount;
        context.tasks().accept(() -> {
            try {
                Chunk chunk =
                        new Chunk(columns.stream().map(CompletableFuture::join).toList(), firstRowNumber, rowCount);
                return converter.convertBlock(chunk, chunk::appendValues);
            } catch (UncheckedIOException exception) {
                // The list of streams is unavailable, which is no fault of the file.
                throw exception;
            } catch (RuntimeException exception) {
                throw convertError(input, exception);
            }
        });
    }
}
