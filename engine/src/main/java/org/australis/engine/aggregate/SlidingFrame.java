package org.australis.engine.aggregate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.state.KeyTable;

/**
 * The rows of all partitions of an OVER range, in time order, with the aggregates of each partition. The rows
 * {@code [firstRow, endRow)} are in the aggregates. Expired rows and keys are freed by building a new frame.
 */
final class SlidingFrame {
    private final PlanNode.Over node;
    private final KeyTable partitions;
    private final SlidingAggregate[] aggregates;
    private final BatchBuilder builder;
    private final IntArrayList rowPartitions = new IntArrayList();
    private Batch rows = Batch.EMPTY;
    private int firstRow;
    private int endRow;
    private long errorCount;

    /** Creates a frame that holds the rows of {@code history}, which is sorted by its times, from {@code firstHistoryRow} on. */
    SlidingFrame(PlanNode.Over node, Batch history, int firstHistoryRow) {
        this.node = node;
        partitions = new KeyTable(KeyTable.listTypes(node.input().schema(), node.keys()), 0);
        aggregates = node.calls().stream().map(SlidingAggregate::create).toArray(SlidingAggregate[]::new);
        builder = new BatchBuilder(node.input().schema(), history.rowCount() - firstHistoryRow);
        if (firstHistoryRow < history.rowCount()) {
            storeRows(history, firstHistoryRow);
            indexRows(rows);
            addRowsThrough(Timestamps.END);
        }
    }

    /** Returns all stored rows, of which the first {@link #getExpiredRowCount} have expired. The batch is immutable. */
    Batch getRows() {
        return rows;
    }

    int getExpiredRowCount() {
        return firstRow;
    }

    /** Returns the number of results that overflowed their type in the last {@link #aggregateRows}. */
    long getErrorCount() {
        return errorCount;
    }

    /** Adds a non-empty sorted batch that is later than all stored rows, and emits it with one result column per call. */
    void aggregateRows(Batch batch, Consumer<Batch> output) {
        errorCount = 0;
        int firstNewRow = endRow;
        storeRows(batch, 0);
        indexRows(batch);
        BatchChunks.emitWithResults(
                batch,
                node.calls().stream()
                        .map(call -> call.result().type().physicalType())
                        .toList(),
                node.time().maxOffset(),
                (results, row) -> appendResults(firstNewRow + row, results),
                output);
    }

    /** Adds {@link FrameSummary#totals} to a frame of one partition. Those rows never expire. */
    void addTotals(List<Batch> totals) {
        for (int index = 0; index < aggregates.length; index++) {
            if (!totals.get(index).isEmpty()) {
                ((SlidingTotal) aggregates[index]).addTotal(totals.get(index));
            }
        }
    }

    private void appendResults(int row, List<ColumnBuilder> results) {
        // The frame of a row includes its peers: the rows with the same time.
        addRowsThrough(rows.times()[row]);
        expireRowsBefore(Timestamps.subtract(rows.times()[row], node.preceding()));
        long textBytes = 0;
        for (int index = 0; index < aggregates.length; index++) {
            errorCount += aggregates[index].appendResult(rowPartitions.getInt(row), results.get(index));
            textBytes += results.get(index).getDataBytes();
            ResultTextLimit.checkSize(textBytes);
        }
    }

    void expireRowsBefore(long time) {
        for (; firstRow < endRow && rows.times()[firstRow] < time; firstRow++) {
            for (SlidingAggregate aggregate : aggregates) {
                aggregate.removeRow(rowPartitions.getInt(firstRow), firstRow);
            }
        }
    }

    long estimateBytes() {
        long total = rows.estimateBytes() + partitions.estimateBytes() + (long) Integer.BYTES * rowPartitions.size();
        for (SlidingAggregate aggregate : aggregates) {
            total += aggregate.estimateBytes();
        }
        return total;
    }

    long estimateResizeBytes(long rowCount) {
        return partitions.estimateResizeBytes(rowCount, 2 * Long.BYTES * aggregates.length);
    }

    private void storeRows(Batch source, int firstSourceRow) {
        builder.appendRange(source, firstSourceRow, source.rowCount() - firstSourceRow);
        rows = builder.buildWithTimeColumn(node.time().index());
    }

    /** {@code batch} is the end of {@link #rows}. */
    private void indexRows(Batch batch) {
        int[] ids = partitions.assignIds(batch, node.keys());
        rowPartitions.addElements(rowPartitions.size(), ids);
        for (SlidingAggregate aggregate : aggregates) {
            aggregate.appendRows(rows, batch, ids, partitions.capacity());
        }
    }

    private void addRowsThrough(long time) {
        for (; endRow < rows.rowCount() && rows.times()[endRow] <= time; endRow++) {
            for (SlidingAggregate aggregate : aggregates) {
                aggregate.addRow(rowPartitions.getInt(endRow), endRow);
            }
        }
    }
}
