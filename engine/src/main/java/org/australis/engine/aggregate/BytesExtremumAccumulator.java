package org.australis.engine.aggregate;

import java.util.Arrays;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.PhysicalType;
import org.australis.engine.plan.AggregateCall;
import org.jspecify.annotations.Nullable;

/** MIN or MAX of byte strings, compared as unsigned bytes. For UTF-8 text, that is code point order. */
final class BytesExtremumAccumulator implements ResultAccumulator {
    private static final int BYTES_PER_GROUP = 24;

    private final int direction;
    private byte[] @Nullable [] extrema = {};
    private long valueBytes;

    BytesExtremumAccumulator(boolean isMaximum) {
        direction = isMaximum ? 1 : -1;
    }

    @Override
    public void resize(int capacity) {
        extrema = Arrays.copyOf(extrema, capacity);
    }

    @Override
    public void addValues(GroupedRows input, Batch batch, int argument) {
        Column.Bytes values = (Column.Bytes) batch.getColumn(argument);
        for (int index = 0; index < input.count(); index++) {
            int row = input.rows()[index];
            int group = input.groups()[index];
            if (!values.isNull(row)) {
                updateExtremum(group, values.data(), values.offsets()[row], values.offsets()[row + 1]);
            }
        }
    }

    /** Adds the value {@code data[from..to)} to a group. */
    void updateExtremum(int group, byte[] data, int from, int to) {
        byte[] current = extrema[group];
        if (current == null || direction * Arrays.compareUnsigned(data, from, to, current, 0, current.length) > 0) {
            extrema[group] = Arrays.copyOfRange(data, from, to);
            valueBytes += to - from - (current == null ? 0 : current.length);
        }
    }

    byte @Nullable [] getExtremum(int group) {
        return extrema[group];
    }

    @Override
    public void mergeStates(GroupedRows input, Batch states, int firstColumn) {
        addValues(input, states, firstColumn);
    }

    @Override
    public List<Column> exportStates(int groupCount) {
        ColumnBuilder builder = new ColumnBuilder(PhysicalType.BYTES, groupCount);
        builder.reserveData(Math.toIntExact(valueBytes));
        for (int group = 0; group < groupCount; group++) {
            appendValue(group, builder);
        }
        return List.of(builder.build());
    }

    @Override
    public void appendResult(AggregateCall call, int group, ColumnBuilder result) {
        appendValue(group, result);
    }

    private void appendValue(int group, ColumnBuilder result) {
        byte[] value = extrema[group];
        if (value == null) {
            result.appendNull();
        } else {
            result.appendBytes(value, 0, value.length);
        }
    }

    @Override
    public void copyFrom(Accumulator source) {
        BytesExtremumAccumulator other = (BytesExtremumAccumulator) source;
        extrema = other.extrema.clone();
        valueBytes = other.valueBytes;
    }

    @Override
    public int getMinBytesPerGroup() {
        return BYTES_PER_GROUP;
    }

    @Override
    public long estimateBytes() {
        return valueBytes + (long) BYTES_PER_GROUP * extrema.length;
    }
}
