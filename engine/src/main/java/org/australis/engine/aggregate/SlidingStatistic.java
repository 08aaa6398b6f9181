package org.australis.engine.aggregate;

import org.australis.core.batch.Batch;
import org.australis.core.batch.ColumnBuilder;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.PartialAggregateLayout;

/** A sliding call of an {@link InvertibleAccumulator}. */
final class SlidingStatistic implements SlidingAggregate {
    private final AggregateCall call;
    private final InvertibleAccumulator accumulator;
    private Batch rows = Batch.EMPTY;
    private int capacity;

    SlidingStatistic(AggregateCall call) {
        this.call = call;
        accumulator = (InvertibleAccumulator)
                Accumulator.create(PartialAggregateLayout.listCallStates(call).getFirst());
    }

    @Override
    public void appendRows(Batch rows, Batch newRows, int[] partitions, int partitionCapacity) {
        this.rows = rows;
        if (partitionCapacity > capacity) {
            capacity = partitionCapacity;
            accumulator.resize(capacity);
        }
    }

    @Override
    public void addRow(int partition, int row) {
        accumulator.updateRow(partition, rows, row, call.argument(), 1);
    }

    @Override
    public void removeRow(int partition, int row) {
        accumulator.updateRow(partition, rows, row, call.argument(), -1);
    }

    @Override
    public int appendResult(int partition, ColumnBuilder result) {
        accumulator.appendResult(call, partition, result);
        return 0;
    }

    @Override
    public long estimateBytes() {
        return accumulator.estimateBytes();
    }
}
