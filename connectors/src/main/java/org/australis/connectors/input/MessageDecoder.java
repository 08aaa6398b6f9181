package org.australis.connectors.input;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.australis.core.AustralisException;
import org.jspecify.annotations.Nullable;

/** Turns the value of a Kafka record into a line of text, whichever of the supported encodings it has. Thread-safe. */
final class MessageDecoder {
    /** A zero byte and a 32-bit schema id. */
    private static final int REGISTRY_PREFIX_LENGTH = 5;

    /** Each message can bring a schema of its own. */
    private static final int MAX_CACHED_SCHEMA_COUNT = 256;

    private final ConversionRules rules;
    private final @Nullable SchemaRegistry registry;
    private final Map<String, AvroTranscoder> transcodersBySchema = new ConcurrentHashMap<>();

    MessageDecoder(ConversionRules rules, @Nullable SchemaRegistry registry) {
        this.rules = rules;
        this.registry = registry;
    }

    /** Returns the length of the schema registry's prefix if a brace follows it, and otherwise 0. */
    static int findJsonPrefixLength(byte[] value) {
        return hasRegistryPrefix(value) && value[REGISTRY_PREFIX_LENGTH] == '{' ? REGISTRY_PREFIX_LENGTH : 0;
    }

    /** The line of a value that cannot be decoded is a bad row that names the cause. */
    byte[] decodeValue(byte[] value) {
        boolean isContainer = AvroContainer.hasMagic(value);
        if (!isContainer && !hasRegistryPrefix(value)) {
            return value;
        }
        SchemaRegistry.RegisteredSchema schema = isContainer || registry == null
                ? null
                : registry.fetchSchema(ByteBuffer.wrap(value).getInt(1));
        try {
            if (isContainer) {
                return AvroContainer.transcodeMessage(value, this::getTranscoder);
            } else if (schema == null
                    ? findJsonPrefixLength(value) > 0
                    : schema.type().equals("JSON")) {
                return Arrays.copyOfRange(value, REGISTRY_PREFIX_LENGTH, value.length);
            } else if (schema != null && schema.type().equals("AVRO")) {
                return getTranscoder(schema.text())
                        .transcodeRecords(value, REGISTRY_PREFIX_LENGTH, 1)
                        .getFirst();
            }
            throw AustralisException.invalid(
                    schema == null
                            ? "the record begins like the 5-byte prefix of a schema registry; to read Avro, set schema.registry.url in --kafka-config"
                            : "the record's schema has the type " + schema.type() + "; expected AVRO or JSON");
        } catch (AustralisException exception) {
            return (TextRecord.UNDECODED_PREFIX + exception.getMessage()).getBytes(StandardCharsets.UTF_8);
        }
    }

    private static boolean hasRegistryPrefix(byte[] value) {
        return value.length > REGISTRY_PREFIX_LENGTH && value[0] == 0;
    }

    private AvroTranscoder getTranscoder(String schemaText) {
        if (transcodersBySchema.size() > MAX_CACHED_SCHEMA_COUNT) {
            transcodersBySchema.clear();
        }
        return transcodersBySchema.computeIfAbsent(schemaText, _ -> new AvroTranscoder(schemaText, rules));
    }
}
