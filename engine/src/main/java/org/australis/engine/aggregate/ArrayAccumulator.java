package org.australis.engine.aggregate;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.PhysicalType;
import org.australis.core.value.Values;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.SortKey;

/**
 * The sorted multiset of each group's rows, in the encoding of {@link SortedValueCodec}. A group's exported state is the
 * sequence of its distinct rows, each followed by its count.
 */
final class ArrayAccumulator implements Accumulator {
    private static final int ENTRY_OVERHEAD_BYTES = 64;

    /** Bounds a column of arrays, which can be far larger than the state and is built before the quota is checked. */
    private static final long MAX_RESULT_BYTES = 32 << 20;

    private static final JsonFactory JSON_FACTORY = new JsonFactory();

    private final SortedValueCodec codec;
    private final List<TreeMap<byte[], Long>> countsByGroup = new ArrayList<>();
    private long entryBytes;

    ArrayAccumulator(List<SortKey> order) {
        codec = new SortedValueCodec(order);
    }

    /** Changes the count of an input row in a group by {@code delta}, unless the row is ignored. */
    void updateRow(int group, Batch batch, int row, int argument, int delta) {
        byte[] encoded = codec.encodeRow(batch, row, argument);
        if (encoded != null) {
            updateCount(group, encoded, delta);
        }
    }

    /** Appends the array of a group, or for ARG_MIN and ARG_MAX its first element. {@code precedingBytes} count toward the limit. */
    void appendResult(AggregateCall call, int group, ColumnBuilder result, long precedingBytes) {
        TreeMap<byte[], Long> counts = countsByGroup.get(group);
        PhysicalType type = call.argumentType().physicalType();
        if (counts.isEmpty()) {
            result.appendNull();
        } else if (call.kind() != AggregateCall.Kind.ARRAY_AGG) {
            SortedValueCodec.decodeValue(counts.firstKey(), type, result);
        } else {
            appendArray(call, counts, result, precedingBytes);
        }
    }

    Column buildResults(AggregateCall call, int groupCount) {
        ColumnBuilder result = new ColumnBuilder(PhysicalType.BYTES, groupCount);
        for (int group = 0; group < groupCount; group++) {
            appendResult(call, group, result, result.getDataBytes());
        }
        return result.build();
    }

    @Override
    public void resize(int capacity) {
        while (countsByGroup.size() < capacity) {
            countsByGroup.add(new TreeMap<>(Arrays::compareUnsigned));
        }
    }

    @Override
    public void addValues(GroupedRows input, Batch batch, int argument) {
        for (int index = 0; index < input.count(); index++) {
            updateRow(input.groups()[index], batch, input.rows()[index], argument, 1);
        }
    }

    @Override
    public void mergeStates(GroupedRows input, Batch states, int firstColumn) {
        Column.Bytes encoded = (Column.Bytes) states.getColumn(firstColumn);
        for (int index = 0; index < input.count(); index++) {
            int row = input.rows()[index];
            WireReader reader = new WireReader(
                    Arrays.copyOfRange(encoded.data(), encoded.offsets()[row], encoded.offsets()[row + 1]));
            while (reader.remaining() > 0) {
                updateCount(input.groups()[index], reader.readBytes(), reader.readVarLong());
            }
        }
    }

    @Override
    public List<Column> exportStates(int groupCount) {
        WireWriter writer = new WireWriter();
        int[] offsets = new int[groupCount + 1];
        for (int group = 0; group < groupCount; group++) {
            countsByGroup.get(group).forEach((encoded, count) -> {
                writer.writeBytes(encoded);
                writer.writeVarLong(count);
            });
            offsets[group + 1] = writer.size();
        }
        return List.of(new Column.Bytes(offsets, writer.toByteArray(), null));
    }

    @Override
    public void copyFrom(Accumulator source) {
        ArrayAccumulator other = (ArrayAccumulator) source;
        other.countsByGroup.forEach(counts -> countsByGroup.add(new TreeMap<>(counts)));
        entryBytes = other.entryBytes;
    }

    @Override
    public int getMinBytesPerGroup() {
        return ENTRY_OVERHEAD_BYTES;
    }

    @Override
    public long estimateBytes() {
        return entryBytes + (long) ENTRY_OVERHEAD_BYTES * countsByGroup.size();
    }

    private void updateCount(int group, byte[] encoded, long delta) {
        TreeMap<byte[], Long> counts = countsByGroup.get(group);
        int previousSize = counts.size();
        if (counts.merge(encoded, delta, Long::sum) == 0) {
            counts.remove(encoded);
        }
        entryBytes += (long) (counts.size() - previousSize) * (encoded.length + ENTRY_OVERHEAD_BYTES);
    }

    private static void appendArray(
            AggregateCall call, NavigableMap<byte[], Long> counts, ColumnBuilder result, long precedingBytes) {
        long elementBytes = precedingBytes;
        for (Map.Entry<byte[], Long> entry : counts.entrySet()) {
            elementBytes += (call.distinct() ? 1 : entry.getValue()) * entry.getKey().length;
        }
        requireSize(call, elementBytes);
        ColumnBuilder textParts = new ColumnBuilder(PhysicalType.BYTES, 1);
        OutputStream output = new OutputStream() {
            @Override
            public void write(int value) {
                write(new byte[] {(byte) value}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) {
                // Digits and escapes can make the text six times as large as the elements.
                ResultTextLimit.checkSize(precedingBytes + textParts.getDataBytes() + length);
                textParts.appendBytes(bytes, offset, length);
            }
        };
        // Jackson's own UTF-8 generator would escape surrogate pairs, and so change the stored form.
        try (JsonGenerator generator =
                JSON_FACTORY.createGenerator(new OutputStreamWriter(output, StandardCharsets.UTF_8))) {
            writeElements(call, counts, generator);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        result.appendBytes(((Column.Bytes) textParts.build()).data(), 0, textParts.getDataBytes());
    }

    private static void writeElements(AggregateCall call, NavigableMap<byte[], Long> counts, JsonGenerator generator)
            throws IOException {
        PhysicalType type = call.argumentType().physicalType();
        ColumnBuilder element = new ColumnBuilder(type, 1);
        generator.writeStartArray();
        for (Map.Entry<byte[], Long> entry : counts.entrySet()) {
            element.clear();
            SortedValueCodec.decodeValue(entry.getKey(), type, element);
            for (long copyCount = call.distinct() ? 1 : entry.getValue(); copyCount > 0; copyCount--) {
                Values.writeJson(generator, element.build(), 0, call.argumentType());
            }
        }
        generator.writeEndArray();
    }

    private static void requireSize(AggregateCall call, long byteCount) {
        if (byteCount > MAX_RESULT_BYTES) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "the results of " + call.result().name() + " for one window or frame exceed " + MAX_RESULT_BYTES
                            + " bytes; add DISTINCT or FILTER, or use a shorter window or frame");
        }
    }
}
