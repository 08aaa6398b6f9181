package org.australis.connectors.input;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.LogicalTypes;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.australis.core.AustralisException;
import org.australis.sql.logical.Types;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites Avro records of one schema as JSON Lines, so that both formats share the rules for names, paths and NULL. It decodes only the
 * fields that the table reads. Thread-safe.
 */
final class AvroTranscoder {
    /** What is read of a value. {@code members} is null if all of it is. */
    private record Selection(@Nullable Map<String, Selection> members, boolean isInteger) {
        static final Selection ALL = new Selection(null, false);
    }

    private final Schema schema;
    private final Selection root;

    /** Whether each object gets an unknown key, which makes the absence of a column an error. */
    private final @Nullable String unreadFieldName;

    /** The member names of {@link Selection}, by the names in the schema. */
    private final Map<String, String> normalizedNames = new ConcurrentHashMap<>();

    AvroTranscoder(String schemaText, ConversionRules rules) {
        schema = parseSchema(schemaText);
        if (schema.getType() != Schema.Type.RECORD) {
            throw AustralisException.invalid(
                    "the Avro schema has the type " + schema.getType().getName() + "; expected record");
        }

        Set<String> integerPaths = rules.table().schema().fields().stream()
                .filter(column -> Types.isInteger(column.type()))
                .map(column -> rules.layout().findSourceField(column.name()))
                .filter(Objects::nonNull)
                .map(FieldNames::normalizeName)
                .collect(Collectors.toSet());
        root = selectPaths(
                FieldNames.listReferencedNames(rules.table(), rules.layout()).stream()
                        .map(FieldNames::normalizeName)
                        .toList(),
                "",
                integerPaths);
        unreadFieldName = schema.getFields().stream()
                .map(Schema.Field::name)
                .filter(name -> findMember(root, name) == null)
                .findFirst()
                .orElse(null);
    }

    private static Schema parseSchema(String json) {
        try {
            return new Schema.Parser(NameValidator.NO_VALIDATION)
                    .setValidateDefaults(false)
                    .parse(json);
        } catch (RuntimeException exception) {
            // The parser reports an error with many kinds of exception.
            throw AustralisException.invalid("the Avro schema is not valid: " + exception.getMessage());
        }
    }

    /** Returns a line for each of the {@code recordCount} records that fill {@code bytes} from {@code offset} on. Throws INVALID if they do not. */
    List<byte[]> transcodeRecords(byte[] bytes, int offset, long recordCount) {
        BinaryDecoder decoder = DecoderFactory.get().binaryDecoder(bytes, offset, bytes.length - offset, null);
        List<byte[]> lines = new ArrayList<>();
        ByteArrayOutputStream line = new ByteArrayOutputStream();
        try (JsonGenerator generator =
                JsonLinesFormat.JSON.createGenerator(line).setRootValueSeparator(null)) {
            ValueWriter writer = new ValueWriter(decoder, generator, line, bytes.length);
            for (long index = 0; index < recordCount; index++) {
                writer.writeRecord(schema, root, unreadFieldName);
                generator.flush();
                lines.add(line.toByteArray());
                line.reset();
            }
            if (!decoder.isEnd()) {
                throw new IOException("bytes follow the last field");
            }
            return lines;
        } catch (IOException
                | AvroRuntimeException
                | IndexOutOfBoundsException
                | UnsupportedOperationException
                | DateTimeException
                | ArithmeticException
                | NumberFormatException
                | StackOverflowError exception) {
            throw AustralisException.invalid("the Avro record does not match its schema: " + exception);
        }
    }

    private static Selection selectPaths(List<String> paths, String path, Set<String> integerPaths) {
        String prefix = path.isEmpty() ? "" : path + ".";
        if (!path.isEmpty() && paths.contains(path)) {
            return new Selection(null, integerPaths.contains(path));
        }
        Map<String, Selection> members = new HashMap<>();
        paths.stream()
                .filter(other -> other.length() > prefix.length() && other.startsWith(prefix))
                .map(other -> other.substring(prefix.length()).replaceFirst("(?s)(?<=.)\\..*", ""))
                .forEach(name -> members.computeIfAbsent(name, _ -> selectPaths(paths, prefix + name, integerPaths)));
        return new Selection(members, false);
    }

    private @Nullable Selection findMember(Selection parent, String name) {
        Map<String, Selection> members = parent.members();
        return members == null
                ? Selection.ALL
                : members.get(normalizedNames.computeIfAbsent(name, FieldNames::normalizeName));
    }

    private final class ValueWriter {
        private final BinaryDecoder decoder;
        private final JsonGenerator generator;
        private final ByteArrayOutputStream line;
        private final int maxLength;

        ValueWriter(BinaryDecoder decoder, JsonGenerator generator, ByteArrayOutputStream line, int maxLength) {
            this.decoder = decoder;
            this.generator = generator;
            this.line = line;
            this.maxLength = maxLength;
        }

        void writeRecord(Schema type, Selection selection, @Nullable String unknownKey) throws IOException {
            generator.writeStartObject();
            for (Schema.Field field : type.getFields()) {
                writeMember(field.name(), field.schema(), findMember(selection, field.name()));
            }
            if (unknownKey != null) {
                generator.writeNullField(unknownKey);
            }
            generator.writeEndObject();
        }

        private void writeMember(String name, Schema type, @Nullable Selection selection) throws IOException {
            if (selection == null) {
                GenericDatumReader.skip(type, decoder);
            } else {
                generator.writeFieldName(name);
                writeValue(type, selection);
            }
        }

        private void writeValue(Schema type, Selection selection) throws IOException {
            if (line.size() > Input.MAX_RECORD_BYTES) {
                throw new IOException("its fields take more than " + Input.MAX_RECORD_BYTES + " bytes");
            }
            switch (type.getType()) {
                case RECORD -> writeRecord(type, selection, null);
                case UNION -> writeValue(type.getTypes().get(decoder.readIndex()), selection);
                case ARRAY -> {
                    generator.writeStartArray();
                    for (long count = decoder.readArrayStart();
                            count > 0;
                            count = count > 1 ? count - 1 : decoder.arrayNext()) {
                        writeValue(type.getElementType(), Selection.ALL);
                    }
                    generator.writeEndArray();
                }
                case MAP -> {
                    generator.writeStartObject();
                    for (long count = decoder.readMapStart();
                            count > 0;
                            count = count > 1 ? count - 1 : decoder.mapNext()) {
                        writeMember(readText(), type.getValueType(), Selection.ALL);
                    }
                    generator.writeEndObject();
                }
                case NULL -> generator.writeNull();
                case BOOLEAN -> generator.writeBoolean(decoder.readBoolean());
                case INT -> writeInteger(type, decoder.readInt());
                case LONG -> writeInteger(type, decoder.readLong());
                case FLOAT -> writeFloat(decoder.readFloat(), selection);
                case DOUBLE -> generator.writeNumber(decoder.readDouble());
                case STRING -> generator.writeString(readText());
                case ENUM -> generator.writeString(type.getEnumSymbols().get(decoder.readEnum()));
                case BYTES -> writeBytes(type, readBytes(decoder.readLong()));
                case FIXED -> writeBytes(type, readBytes(type.getFixedSize()));
            }
        }

        /** The text of a float does not show that it has had only 24 bits. */
        private void writeFloat(float value, Selection selection) throws IOException {
            if (selection.isInteger() && Float.isFinite(value) && Math.abs(value) >= 0x1p24) {
                generator.writeString(value + " (a 32-bit float, which may have lost digits)");
            } else {
                generator.writeNumber(value);
            }
        }

        private void writeInteger(Schema type, long value) throws IOException {
            Object time = switch (type.getLogicalType() == null
                    ? ""
                    : type.getLogicalType().getName()) {
                case "date" -> Instant.EPOCH.plus(value, ChronoUnit.DAYS);
                case "timestamp-millis", "local-timestamp-millis" -> Instant.ofEpochMilli(value);
                case "timestamp-micros", "local-timestamp-micros" -> Instant.EPOCH.plus(value, ChronoUnit.MICROS);
                case "timestamp-nanos", "local-timestamp-nanos" -> Instant.EPOCH.plusNanos(value);
                case "time-millis" -> Duration.ofMillis(value);
                case "time-micros" -> Duration.of(value, ChronoUnit.MICROS);
                default -> null;
            };
            if (time == null) {
                generator.writeNumber(value);
            } else {
                generator.writeString(time.toString());
            }
        }

        private void writeBytes(Schema type, byte[] bytes) throws IOException {
            if (type.getLogicalType() instanceof LogicalTypes.Decimal decimal) {
                generator.writeNumber(new BigDecimal(new BigInteger(bytes), decimal.getScale()).toPlainString());
            } else if (type.getLogicalType() instanceof LogicalTypes.Uuid) {
                ByteBuffer halves = ByteBuffer.wrap(bytes);
                generator.writeString(new UUID(halves.getLong(), halves.getLong()).toString());
            } else {
                generator.writeBinary(bytes);
            }
        }

        private String readText() throws IOException {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(readBytes(decoder.readLong())))
                    .toString();
        }

        /** The library would allocate whatever a damaged length says. */
        private byte[] readBytes(long length) throws IOException {
            if (length < 0 || length > maxLength) {
                throw new IOException("a value has the length " + length);
            }
            byte[] bytes = new byte[(int) length];
            decoder.readFixed(bytes);
            return bytes;
        }
    }
}
