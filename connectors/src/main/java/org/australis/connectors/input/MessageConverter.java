package org.australis.connectors.input;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.australis.core.schema.TableDefinition;
import org.jspecify.annotations.Nullable;

/** Converts the records of one Kafka partition, each of which is a JSON object or a marker. One thread may call it. */
public final class MessageConverter {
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
        return markers.isMarker(value, 0, value.length);
    }

    /** Returns the task that converts {@code values}, which are one marker, or have none. Any thread may run it. */
    public Supplier<RowChunk> prepareConversion(List<byte[]> values, long[] offsets) {
        if (isMarker(values.getFirst())) {
            return () -> markers.convertMarker(joinValues(values, offsets).getFirst());
        }
        if (converter == null) {
            converter = joinValues(values, offsets).stream()
                    .map(TextRecord::text)
                    .filter(rules.layout()::isRecord)
                    .findFirst()
                    .map(text ->
                            new RecordConverter(input, rules, new JsonLinesFormat(rules.table(), rules.layout(), text)))
                    .orElse(null);
        }
        RecordConverter current = converter;
        return () -> current == null ? RowChunk.EMPTY : current.convertLines(joinValues(values, offsets));
    }

    private static LineBlock joinValues(List<byte[]> values, long[] offsets) {
        int[] starts = new int[values.size() + 1];
        for (int index = 0; index < values.size(); index++) {
            starts[index + 1] = starts[index] + values.get(index).length + 1;
        }
        ByteBuffer bytes = ByteBuffer.allocate(starts[values.size()]);
        values.forEach(value -> bytes.put(value).put((byte) '\n'));
        return new LineBlock(bytes.array(), starts, index -> offsets[index]);
    }
}
