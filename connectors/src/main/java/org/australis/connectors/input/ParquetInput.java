package org.australis.connectors.input;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReadStoreImpl;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.DummyRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.australis.core.AustralisException;
import org.australis.core.value.Values;
import org.australis.core.wire.Json;
import org.jspecify.annotations.Nullable;

/** Reads the columns of a Parquet file that a table uses. The line of a row is its number, and its text is JSON. */
final class ParquetInput {
    static final String MAGIC = "PAR1";
    private static final int CHUNK_ROW_COUNT = 4096;

    private final InputContext context;
    private final List<String> names;
    private final Map<String, Type> typesByPath = new HashMap<>();
    private final RecordConverter converter;
    private long nextRowNumber = 1;

    /** Decoded values by field and row. They are formatted as records only if one of the rows is invalid. */
    private final class Chunk extends AbstractList<TextRecord> {
        final @Nullable Object[][] values = new Object[names.size()][];
        final long firstRowNumber = nextRowNumber;
        final int rowCount;

        Chunk(int rowCount) {
            this.rowCount = rowCount;
        }

        @Override
        public int size() {
            return rowCount;
        }

        @Override
        public TextRecord get(int row) {
            ObjectNode object = Json.MAPPER.createObjectNode();
            for (int field = 0; field < values.length; field++) {
                Object value = values[field][row];
                object.put(names.get(field), value == null ? null : Values.formatObject(value));
            }
            return new TextRecord(firstRowNumber + row, object.toString(), true);
        }

        boolean appendValues(RowAssembler assembler) {
            for (int field = 0; field < values.length; field++) {
                for (Object value : values[field]) {
                    assembler.appendObject(field, value);
                }
            }
            return true;
        }
    }

    private ParquetInput(Input input, InputContext context, MessageType schema) {
        this.context = context;
        ConversionRules rules = context.rules();
        List<String> paths = new ArrayList<>();
        collectPaths(schema, "", paths);
        FieldNames allNames = new FieldNames(paths);
        List<String> missingColumns = allNames.listMissingColumns(rules.table(), rules.layout());
        if (!missingColumns.isEmpty()) {
            throw AustralisException.invalid(
                    "the file " + allNames.describeMissingColumns(rules.table(), missingColumns));
        }
        List<String> usedNames = allNames.listUsedFields(rules.table(), rules.layout());
        Set<String> maskNames = usedNames.stream()
                .mapToInt(allNames::findMaskIndex)
                .filter(index -> index >= 0)
                .mapToObj(allNames::getName)
                .collect(Collectors.toSet());
        names = paths.stream()
                .filter(path -> usedNames.contains(path) || maskNames.contains(path))
                .toList();
        converter = new RecordConverter(input, rules, new JsonLinesFormat(names), true);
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
        } catch (AustralisException exception) {
            String message = String.valueOf(exception.getMessage());
            throw message.startsWith(input.name() + ": ")
                    ? exception
                    : AustralisException.invalid(input.name() + ": " + message);
        } catch (IOException | RuntimeException exception) {
            // The library reports damage with many kinds of unchecked exception.
            throw new AustralisException(
                    AustralisException.Code.INVALID,
                    input.name() + " is a truncated or damaged Parquet file: " + exception.getMessage(),
                    exception);
        }
    }

    private static boolean isStruct(Type type) {
        return !type.isPrimitive()
                && !type.isRepetition(Type.Repetition.REPEATED)
                && type.getLogicalTypeAnnotation() == null;
    }

    /** Lists the fields in the order of their columns. The name of a field of a struct is its path, such as candidate.ra. */
    private void collectPaths(GroupType group, String prefix, List<String> paths) {
        for (Type type : group.getFields()) {
            String path = prefix + type.getName();
            paths.add(path);
            typesByPath.put(path, type);
            if (isStruct(type)) {
                collectPaths(type.asGroupType(), path + ".", paths);
            }
        }
    }

    /** Returns the fields of {@code group} that are read, and the structs that contain one. */
    private List<Type> selectFields(GroupType group, String prefix) {
        List<Type> selected = new ArrayList<>();
        for (Type type : group.getFields()) {
            String path = prefix + type.getName();
            List<Type> children = isStruct(type) ? selectFields(type.asGroupType(), path + ".") : List.of();
            if (!children.isEmpty()) {
                selected.add(type.asGroupType().withNewFields(children));
            } else if (names.contains(path)) {
                selected.add(type);
            }
        }
        return selected;
    }

    private void readRowGroups(ParquetFileReader file) throws IOException {
        MessageType fileSchema = file.getFileMetaData().getSchema();
        List<ParquetDecoder> decoders = names.stream()
                .map(name -> new ParquetDecoder(
                        name,
                        Objects.requireNonNull(typesByPath.get(name)),
                        converter.findColumnType(names.indexOf(name)),
                        context.rules().layout().nullMarker()))
                .toList();
        MessageType schema = new MessageType(fileSchema.getName(), selectFields(fileSchema, ""));
        file.setRequestedSchema(schema);
        for (PageReadStore group; (group = file.readNextRowGroup()) != null; ) {
            ColumnReadStoreImpl store = new ColumnReadStoreImpl(
                    group,
                    new DummyRecordConverter(schema).getRootConverter(),
                    schema,
                    file.getFileMetaData().getCreatedBy());
            List<ColumnReader> readers =
                    schema.getColumns().stream().map(store::getColumnReader).toList();
            for (long remainingCount = group.getRowCount(); remainingCount > 0; remainingCount -= CHUNK_ROW_COUNT) {
                Chunk chunk = new Chunk((int) Math.min(remainingCount, CHUNK_ROW_COUNT));
                for (int field = 0; field < names.size(); field++) {
                    chunk.values[field] = decoders.get(field).readValues(readers.get(field), chunk.rowCount);
                }
                nextRowNumber += chunk.rowCount;
                context.tasks().accept(() -> converter.convertBlock(chunk, chunk::appendValues));
            }
        }
    }
}
