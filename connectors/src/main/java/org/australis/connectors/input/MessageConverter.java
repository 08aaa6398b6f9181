package org.australis.connectors.input;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.jspecify.annotations.Nullable;

/** Converts the records of one Kafka partition, each of which is a JSON object or a marker. One thread may call it. */
public final class MessageConverter {
    private static final int REGISTRY_PREFIX_LENGTH = 5;

    private final Input input;
    private final ConversionRules rules;
    private final MarkerConverter markers;
    private @Nullable RecordConverter converter;

    private MessageConverter(Input input, ConversionRules rules) {
        this.input = input;
        this.rules = rules;
        markers = new MarkerConverter(input, rules);
    }

    /** Returns a function from a partition's index to its converter. {@code filename} is the topic. */
    public static IntFunction<MessageConverter> createFactory(
            String topic, TableDefinition table, InputLayout layout, StreamAssigner streams) {
        ConversionRules rules = new ConversionRules(table, layout, streams, new TextExpressions());
        return partition -> new MessageConverter(
                new Input(Rejection.KAFKA_PREFIX + topic + "-" + partition, topic, (_, _) -> {}), rules);
    }

    public boolean isMarker(byte[] value) {
        return markers.isMarker(value, findPrefixLength(value), value.length);
    }

    /** Returns the task that converts {@code values}, which are one marker, or have none. Any thread may run it. */
    public Supplier<RowChunk> prepareConversion(List<byte[]> values, long[] offsets) {
        if (isMarker(values.getFirst())) {
            return () -> markers.convertMarker(joinValues(values, offsets).getFirst());
        }
        if (converter == null) {
            converter = joinValues(values, offsets).stream()
                    .filter(value -> JsonLinesFormat.describeMalformedObject(value) == null)
                    .map(TextRecord::text)
                    .filter(rules.layout()::isRecord)
                    .findFirst()
                    .map(this::createConverter)
                    .orElse(null);
        }
        RecordConverter current = converter;
        return () -> current == null
                ? rejectLeadingValues(joinValues(values, offsets))
                : current.convertLines(joinValues(values, offsets));
    }

    /** The user does not choose the first record of a partition, so it need not have every key that an expression reads. */
    private RecordConverter createConverter(String firstRecord) {
        List<String> absentKeys = new ArrayList<>();
        if (!isConvertible(firstRecord, absentKeys)) {
            // The names include keywords and functions. Only the compiler can tell which of them are keys.
            List<String> names = FieldNames.listReferencedNames(rules.table(), rules.layout()).stream()
                    .distinct()
                    .toList();
            absentKeys.addAll(names);
            for (String name : names) {
                absentKeys.remove(name);
                if (!isConvertible(firstRecord, absentKeys)) {
                    absentKeys.add(name);
                }
            }
        }
        return compileConverter(firstRecord, absentKeys);
    }

    private boolean isConvertible(String firstRecord, List<String> absentKeys) {
        try {
            RecordConverter _ = compileConverter(firstRecord, absentKeys);
            return true;
        } catch (AustralisException _) {
            return false;
        }
    }

    private RecordConverter compileConverter(String firstRecord, List<String> absentKeys) {
        return new RecordConverter(
                input, rules, new JsonLinesFormat(rules.table(), rules.layout(), firstRecord, absentKeys));
    }

    /** A value that is no object does not supply the keys, so the values before the first JSON object have no converter. */
    private RowChunk rejectLeadingValues(List<TextRecord> records) {
        List<Rejection> rejections = records.stream()
                .filter(value -> rules.layout().isRecord(value.text()))
                .map(value -> new Rejection(
                        input.name(),
                        value.lineNumber(),
                        null,
                        Objects.requireNonNull(JsonLinesFormat.describeMalformedObject(value)),
                        value.text()))
                .toList();
        return new RowChunk(input.name(), Batch.EMPTY, List.of(), rejections);
    }

    /** Returns the length of the schema registry's prefix, a zero byte and a 32-bit schema id, if a JSON object follows it. */
    private static int findPrefixLength(byte[] value) {
        return value.length > REGISTRY_PREFIX_LENGTH && value[0] == 0 && value[REGISTRY_PREFIX_LENGTH] == '{'
                ? REGISTRY_PREFIX_LENGTH
                : 0;
    }

    private static LineBlock joinValues(List<byte[]> values, long[] offsets) {
        int[] starts = new int[values.size() + 1];
        for (int index = 0; index < values.size(); index++) {
            starts[index + 1] = starts[index] + values.get(index).length - findPrefixLength(values.get(index)) + 1;
        }
        ByteBuffer bytes = ByteBuffer.allocate(starts[values.size()]);
        values.forEach(value -> bytes.put(value, findPrefixLength(value), value.length - findPrefixLength(value))
                .put((byte) '\n'));
        return new LineBlock(bytes.array(), starts, index -> offsets[index]);
    }
}
