package org.australis.engine.aggregate;

import org.australis.core.batch.Batch;
import org.australis.core.batch.ColumnBuilder;
import org.australis.engine.plan.AggregateCall;

/** A sliding ARRAY_AGG, ARG_MIN or ARG_MAX. Adding or removing a row takes logarithmic time. */
final class SlidingSortedValues implements SlidingAggregate {
    private final AggregateCall call;
    private final ArrayAccumulator values;
    private Batch rows = Batch.EMPTY;

    SlidingSortedValues(AggregateCall call) {
        this.call = call;
        values = new ArrayAccumulator(call.order());
    }

    @Override
    public void appendRows(Batch rows, Batch newRows, int[] partitions, int partitionCapacity) {
        this.rows = rows;
        values.resize(partitionCapacity);
    }

    @Override
    public void addRow(int partition, int row) {
        updateRow(partition, row, 1);
    }

    @Override
    public void removeRow(int partition, int row) {
        updateRow(partition, row, -1);
    }

    @Override
    public int appendResult(int partition, ColumnBuilder result) {
        values.appendResult(call, partition, result, 0);
        return 0;
    }

    @Override
    public long estimateBytes() {
        return values.estimateBytes();
    }

    private void updateRow(int partition, int row, int delta) {
        if (call.kind() == AggregateCall.Kind.ARRAY_AGG
                || !rows.getColumn(call.argument()).isNull(row)) {
            values.updateRow(partition, rows, row, call.argument(), delta);
        }
    }
}
