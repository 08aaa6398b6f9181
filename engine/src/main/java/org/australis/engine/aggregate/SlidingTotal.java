package org.australis.engine.aggregate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.PhysicalType;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.state.KeyTable;
import org.jspecify.annotations.Nullable;

/** A sliding count, sum, mean or variance. The sums are exact, so subtracting a row leaves no rounding error behind. */
final class SlidingTotal implements SlidingAggregate {
    private final AggregateCall call;
    private final @Nullable SumAccumulator sums;
    /** For DISTINCT: the (partition, value) pairs, each row's pair, and how many rows of the frame have each pair. */
    private final @Nullable KeyTable pairs;

    private final IntArrayList rowPairs = new IntArrayList();
    private int[] pairRowCounts = {};
    private long[] valueCounts = {};
    private Batch rows = Batch.EMPTY;

    SlidingTotal(AggregateCall call) {
        this.call = call;
        PhysicalType type = call.argumentType().physicalType();
        sums = call.kind() == AggregateCall.Kind.COUNT ? null : SumAccumulator.create(call);
        pairs = call.distinct() && call.argument() >= 0 ? new KeyTable(List.of(PhysicalType.INT, type), 0) : null;
    }

    @Override
    public void appendRows(Batch rows, Batch newRows, int[] partitions, int partitionCapacity) {
        this.rows = rows;
        reservePartitions(partitionCapacity);
        if (pairs != null) {
            Column[] columns = {new Column.Ints(partitions, null), newRows.getColumn(call.argument())};
            rowPairs.addElements(rowPairs.size(), pairs.assignIds(columns, partitions.length));
            pairRowCounts = IntArrays.grow(pairRowCounts, pairs.size());
        }
    }

    @Override
    public void addRow(int partition, int row) {
        if (pairs == null || pairRowCounts[rowPairs.getInt(row)]++ == 0) {
            updateTotal(partition, row, 1);
        }
    }

    @Override
    public void removeRow(int partition, int row) {
        if (pairs == null || --pairRowCounts[rowPairs.getInt(row)] == 0) {
            updateTotal(partition, row, -1);
        }
    }

    @Override
    public int appendResult(int partition, ColumnBuilder result) {
        if (sums != null) {
            return sums.appendResult(call, partition, valueCounts[partition], result);
        }
        result.appendLong(valueCounts[partition]);
        return 0;
    }

    @Override
    public long estimateBytes() {
        return (long) Integer.BYTES * (2L * valueCounts.length + rowPairs.size() + pairRowCounts.length)
                + (sums == null ? 0 : sums.estimateBytes())
                + (pairs == null ? 0 : pairs.estimateBytes());
    }

    /** Returns the state of partition 0 of a call without DISTINCT, as one row whose time is the count. */
    Batch exportTotal() {
        return new Batch(
                1,
                new long[] {valueCounts[0]},
                sums == null ? new Column[0] : sums.exportStates(1).toArray(Column[]::new));
    }

    /** Adds a result of {@link #exportTotal} to partition 0 for good. */
    void addTotal(Batch total) {
        reservePartitions(1);
        valueCounts[0] += total.times()[0];
        if (sums != null) {
            sums.mergeStates(new GroupedRows(new int[1], new int[1], 1), total, 0);
        }
    }

    private void reservePartitions(int partitionCapacity) {
        if (partitionCapacity > valueCounts.length) {
            valueCounts = Arrays.copyOf(valueCounts, partitionCapacity);
            if (sums != null) {
                sums.resize(partitionCapacity);
            }
        }
    }

    private void updateTotal(int partition, int row, int sign) {
        if (call.argument() < 0 || !rows.getColumn(call.argument()).isNull(row)) {
            valueCounts[partition] += sign;
            if (sums != null) {
                sums.updateSum(partition, rows.getColumn(call.argument()), row, sign);
            }
        }
    }
}
