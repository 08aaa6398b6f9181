package org.australis.engine.aggregate;

import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.PhysicalType;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.SortKey;

/** ARG_MIN or ARG_MAX: the smallest row of each group in the encoding of {@link SortedValueCodec}. */
final class FirstValueAccumulator implements ResultAccumulator {
    private final SortedValueCodec codec;
    private final BytesExtremumAccumulator minima = new BytesExtremumAccumulator(false);

    FirstValueAccumulator(List<SortKey> order) {
        codec = new SortedValueCodec(order);
    }

    Column buildResults(AggregateCall call, int groupCount) {
        PhysicalType type = call.argumentType().physicalType();
        ColumnBuilder result = new ColumnBuilder(type, groupCount);
        if (type == PhysicalType.BYTES) {
            result.reserveData(Math.toIntExact(minima.estimateBytes()));
        }
        for (int group = 0; group < groupCount; group++) {
            appendResult(call, group, result);
        }
        return result.build();
    }

    @Override
    public void appendResult(AggregateCall call, int group, ColumnBuilder result) {
        byte[] encoded = minima.getExtremum(group);
        if (encoded == null) {
            result.appendNull();
        } else {
            SortedValueCodec.decodeValue(encoded, result.getPhysicalType(), result);
        }
    }

    @Override
    public void resize(int capacity) {
        minima.resize(capacity);
    }

    @Override
    public void addValues(GroupedRows input, Batch batch, int argument) {
        for (int index = 0; index < input.count(); index++) {
            int row = input.rows()[index];
            byte[] encoded = batch.getColumn(argument).isNull(row) ? null : codec.encodeRow(batch, row, argument);
            if (encoded != null) {
                minima.updateExtremum(input.groups()[index], encoded, 0, encoded.length);
            }
        }
    }

    @Override
    public void mergeStates(GroupedRows input, Batch states, int firstColumn) {
        minima.mergeStates(input, states, firstColumn);
    }

    @Override
    public List<Column> exportStates(int groupCount) {
        return minima.exportStates(groupCount);
    }

    @Override
    public void copyFrom(Accumulator source) {
        FirstValueAccumulator other = (FirstValueAccumulator) source;
        minima.copyFrom(other.minima);
    }

    @Override
    public int getMinBytesPerGroup() {
        return minima.getMinBytesPerGroup();
    }

    @Override
    public long estimateBytes() {
        return minima.estimateBytes();
    }
}
