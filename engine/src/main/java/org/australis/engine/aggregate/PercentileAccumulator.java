package org.australis.engine.aggregate;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.state.OrderedBits;

/**
 * All non-null values of each group, in the encoding of {@link OrderedBits}, with -0.0 as 0.0. A group's exported state is their
 * ascending sequence. {@link #updateRow} keeps them sorted, and must not be mixed with the other updates.
 */
final class PercentileAccumulator implements InvertibleAccumulator {
    private static final int BYTES_PER_GROUP = 48;

    private final List<LongArrayList> valuesByGroup = new ArrayList<>();
    private long valueCount;
    private boolean isSorted = true;

    @Override
    public void resize(int capacity) {
        while (valuesByGroup.size() < capacity) {
            valuesByGroup.add(new LongArrayList(0));
        }
    }

    @Override
    public void addValues(GroupedRows input, Batch batch, int argument) {
        isSorted = false;
        for (int index = 0; index < input.count(); index++) {
            int row = input.rows()[index];
            if (!batch.getColumn(argument).isNull(row)) {
                valuesByGroup.get(input.groups()[index]).add(encodeValue(batch, row, argument));
                valueCount++;
            }
        }
    }

    @Override
    public void updateRow(int group, Batch batch, int row, int argument, int sign) {
        if (!batch.getColumn(argument).isNull(row)) {
            LongArrayList values = valuesByGroup.get(group);
            long value = encodeValue(batch, row, argument);
            int index = Arrays.binarySearch(values.elements(), 0, values.size(), value);
            if (sign > 0) {
                values.add(index < 0 ? -index - 1 : index, value);
            } else {
                values.removeLong(index);
            }
            valueCount += sign;
        }
    }

    @Override
    public void mergeStates(GroupedRows input, Batch states, int firstColumn) {
        isSorted = false;
        Column.Bytes encoded = (Column.Bytes) states.getColumn(firstColumn);
        for (int index = 0; index < input.count(); index++) {
            int row = input.rows()[index];
            WireReader reader = new WireReader(encoded.data(), encoded.offsets()[row], encoded.getLength(row));
            for (; reader.remaining() > 0; valueCount++) {
                valuesByGroup.get(input.groups()[index]).add(reader.readLong());
            }
        }
    }

    @Override
    public List<Column> exportStates(int groupCount) {
        WireWriter writer = new WireWriter(Math.toIntExact(Long.BYTES * valueCount));
        int[] offsets = new int[groupCount + 1];
        for (int group = 0; group < groupCount; group++) {
            long[] values = sortValues(group);
            for (int index = 0; index < valuesByGroup.get(group).size(); index++) {
                writer.writeLong(values[index]);
            }
            offsets[group + 1] = writer.size();
        }
        return List.of(new Column.Bytes(offsets, writer.toByteArray(), null));
    }

    @Override
    public void appendResult(AggregateCall call, int group, ColumnBuilder result) {
        int count = valuesByGroup.get(group).size();
        if (count == 0) {
            result.appendNull();
            return;
        }
        long[] values = sortValues(group);
        // In decimal arithmetic, 0.1 of 30 values is exactly 3.
        BigDecimal fraction = BigDecimal.valueOf(Objects.requireNonNull(call.fraction()));
        if (call.kind() == AggregateCall.Kind.PERCENTILE_DISC) {
            int rank = fraction.multiply(BigDecimal.valueOf(count))
                    .setScale(0, RoundingMode.CEILING)
                    .intValueExact();
            result.appendDouble(OrderedBits.decodeDouble(values[Math.max(0, rank - 1)]));
            return;
        }
        BigDecimal position = fraction.multiply(BigDecimal.valueOf(count - 1L));
        int index = position.intValue();
        double weight = position.subtract(BigDecimal.valueOf(index)).doubleValue();
        double lower = OrderedBits.decodeDouble(values[index]);
        result.appendDouble(
                weight == 0 || values[index] == values[index + 1]
                        ? lower
                        : (1 - weight) * lower + weight * OrderedBits.decodeDouble(values[index + 1]));
    }

    @Override
    public void copyFrom(Accumulator source) {
        PercentileAccumulator other = (PercentileAccumulator) source;
        other.valuesByGroup.forEach(values -> valuesByGroup.add(values.clone()));
        valueCount = other.valueCount;
        isSorted = other.isSorted;
    }

    @Override
    public int getMinBytesPerGroup() {
        return BYTES_PER_GROUP;
    }

    @Override
    public long estimateBytes() {
        return Long.BYTES * valueCount * 3 / 2 + (long) BYTES_PER_GROUP * valuesByGroup.size();
    }

    /** Returns an array that begins with the sorted values. It modifies nothing, since another thread may be copying them. */
    private long[] sortValues(int group) {
        if (isSorted) {
            return valuesByGroup.get(group).elements();
        }
        long[] values = valuesByGroup.get(group).toLongArray();
        Arrays.sort(values);
        return values;
    }

    private static long encodeValue(Batch batch, int row, int argument) {
        return OrderedBits.encodeDouble(batch.getDoubles(argument)[row] + 0.0);
    }
}
