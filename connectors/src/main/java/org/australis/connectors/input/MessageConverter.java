package org.australis.connectors.input;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** Converts the records of one Kafka partition, each of which is a JSON object, an Avro record or a marker. One thread may call it. */
public final class MessageConverter {
    private static final String RECORD_TIME_FIELD = "kafka_timestamp";

    private final Input input;
    private final ConversionRules rules;
    private final MarkerConverter markers;
    private final MessageDecoder decoder;
    private final boolean readsRecordTime;
    private @Nullable RecordConverter converter;

    private MessageConverter(Input input, ConversionRules rules, MessageDecoder decoder) {
        this.decoder = decoder;
        readsRecordTime = new FieldNames(FieldNames.listReferencedNames(rules.table(), rules.layout()))
                        .findIndex(RECORD_TIME_FIELD)
                >= 0;
        this.input = input;
        this.rules = rules;
        markers = new MarkerConverter(input, rules);
    }

    /** Returns a function from a partition's index to its converter. {@code filename} is the topic. */
    public static IntFunction<MessageConverter> createFactory(
            String topic,
            TableDefinition table,
            InputLayout layout,
            StreamAssigner streams,
            @Nullable SchemaRegistry registry) {
        ConversionRules rules = new ConversionRules(table, layout, streams, new TextExpressions());
        MessageDecoder decoder = new MessageDecoder(rules, registry);
        return partition -> new MessageConverter(
                new Input(Rejection.KAFKA_PREFIX + topic + "-" + partition, topic, (_, _) -> {}), rules, decoder);
    }

    public boolean isMarker(byte[] value) {
        return markers.isMarker(value, MessageDecoder.findJsonPrefixLength(value), value.length);
    }

    /** Returns the task that converts {@code values}, which are one marker, or have none. Any thread may run it. {@code recordTimes} maps an offset to its timestamp. */
    public Supplier<RowChunk> prepareConversion(List<byte[]> values, long[] offsets, LongUnaryOperator recordTimes) {
        if (isMarker(values.getFirst())) {
            return () -> markers.convertMarker(
                    joinValues(values, offsets, recordTimes).getFirst());
        }
        if (converter == null) {
            converter = joinValues(values, offsets, recordTimes).stream()
                    .filter(value -> JsonLinesFormat.describeMalformedObject(value) == null)
                    .map(TextRecord::text)
                    .filter(rules.layout()::isRecord)
                    .findFirst()
                    .map(text -> RecordConverter.createForOptionalKeys(input, rules, text))
                    .orElse(null);
        }
        RecordConverter current = converter;
        return () -> current == null
                ? rejectLeadingValues(joinValues(values, offsets, recordTimes))
                : current.convertLines(joinValues(values, offsets, recordTimes));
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

    private LineBlock joinValues(List<byte[]> values, long[] offsets, LongUnaryOperator recordTimes) {
        List<byte[]> lines = new ArrayList<>(values.size());
        for (byte[] value : values) {
            byte[] line = decoder.decodeValue(value);
            lines.add(readsRecordTime ? addRecordTime(line, recordTimes.applyAsLong(offsets[lines.size()])) : line);
        }
        return LineBlock.joinLines(lines, index -> offsets[index]);
    }

    /** Makes the time the first member of an object. The parser accepts the trailing comma of an empty one. */
    private static byte[] addRecordTime(byte[] line, long time) {
        int start = 0;
        while (start < line.length && Character.isWhitespace(line[start])) {
            start++;
        }
        if (start == line.length || line[start] != '{') {
            return line;
        }
        String value = time <= 0 || time > Timestamps.MAX_ROW_TIME ? "null" : '"' + Timestamps.format(time) + '"';
        byte[] prefix = ("{\"" + RECORD_TIME_FIELD + "\":" + value + ",").getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(prefix.length + line.length - start - 1)
                .put(prefix)
                .put(line, start + 1, line.length - start - 1)
                .array();
    }
}
