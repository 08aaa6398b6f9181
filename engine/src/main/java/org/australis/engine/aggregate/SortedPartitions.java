package org.australis.engine.aggregate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.engine.plan.OrderedCall;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.rank.RankOrder;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.state.KeyTable;

/**
 * The rows of an {@link PlanNode.OrderedOver} in their order, and the list of rows of each partition. Expired rows are
 * freed by building a new instance from the history: the rows that later rows can still read.
 */
final class SortedPartitions {
    private static final int PARTITION_OVERHEAD_BYTES = 48;

    private final PlanNode.OrderedOver node;
    private final RankOrder order;
    private final KeyTable keys;
    private final BatchBuilder builder;
    private final List<OrderedFunction> functions;
    private final List<IntArrayList> rowsByPartition = new ArrayList<>();
    private final int historyLength;
    private Batch rows = Batch.EMPTY;
    private int historyRowCount;
    private long errorCount;

    SortedPartitions(PlanNode.OrderedOver node, Batch history) {
        this.node = node;
        order = new RankOrder(node.order());
        keys = new KeyTable(KeyTable.listTypes(node.input().schema(), node.keys()), 0);
        builder = new BatchBuilder(node.input().schema(), history.rowCount());
        functions = node.calls().stream()
                .map(call -> OrderedFunction.create(call, order))
                .toList();
        historyLength = node.hasTimeKey()
                ? 0
                : node.calls().stream()
                        .mapToInt(SortedPartitions::countPrecedingRows)
                        .max()
                        .orElse(0);
        if (!history.isEmpty()) {
            appendRows(history, keys.assignIds(history, node.keys()));
        }
    }

    /** Adds a non-empty batch whose times are ascending and later than all stored rows, and emits its output rows. */
    void evaluateRows(Batch input, Consumer<Batch> output) {
        Batch batch = order.sortEqualTimes(input);
        int[] partitions = keys.assignIds(batch, node.keys());
        int[] indexes = appendRows(batch, partitions);
        errorCount = 0;
        BatchChunks.emitWithResults(
                batch,
                node.calls().stream()
                        .map(call -> call.result().type().physicalType())
                        .toList(),
                node.time().maxOffset(),
                (results, row) -> {
                    long textBytes = 0;
                    for (int call = 0; call < functions.size(); call++) {
                        errorCount += functions
                                .get(call)
                                .appendResult(
                                        rows,
                                        partitions[row],
                                        rowsByPartition.get(partitions[row]),
                                        indexes[row],
                                        results.get(call));
                        textBytes += results.get(call).getDataBytes();
                        ResultTextLimit.checkSize(textBytes);
                    }
                },
                output);
    }

    /** Returns all stored rows, which include the history. The batch is immutable. */
    Batch getRows() {
        return rows;
    }

    /** Returns the number of results that overflowed their type in the last {@link #evaluateRows}. */
    long getErrorCount() {
        return errorCount;
    }

    boolean isMostlyExpired() {
        return rows.rowCount() > 2L * historyRowCount;
    }

    /** Returns the last {@link #historyLength} rows of each partition, in their order within it. */
    Batch listHistory() {
        IntArrayList history = new IntArrayList(historyRowCount);
        for (IntArrayList partitionRows : rowsByPartition) {
            int count = Math.min(historyLength, partitionRows.size());
            history.addElements(history.size(), partitionRows.elements(), partitionRows.size() - count, count);
        }
        return rows.gather(history.elements(), history.size());
    }

    long estimateBytes() {
        long total = rows.estimateBytes()
                + keys.estimateBytes()
                + (long) Integer.BYTES * rows.rowCount()
                + (long) PARTITION_OVERHEAD_BYTES * keys.size();
        for (OrderedFunction function : functions) {
            total += function.estimateBytes();
        }
        return total;
    }

    /** Appends each row to its partition, and returns its index there. */
    private int[] appendRows(Batch batch, int[] partitions) {
        int firstRow = rows.rowCount();
        builder.appendRange(batch, 0, batch.rowCount());
        rows = builder.buildWithTimeColumn(node.time().index());
        while (rowsByPartition.size() < keys.size()) {
            rowsByPartition.add(new IntArrayList(2));
        }
        int[] indexes = new int[partitions.length];
        for (int row = 0; row < partitions.length; row++) {
            IntArrayList partitionRows = rowsByPartition.get(partitions[row]);
            indexes[row] = partitionRows.size();
            partitionRows.add(firstRow + row);
            historyRowCount += indexes[row] < historyLength ? 1 : 0;
        }
        functions.forEach(function -> function.appendRows(rows, batch, partitions, keys.capacity()));
        return indexes;
    }

    private static int countPrecedingRows(OrderedCall call) {
        return switch (call) {
            case OrderedCall.Offset offset -> -offset.offset();
            case OrderedCall.Aggregate aggregate -> -aggregate.frame().lower();
            case OrderedCall.Rank _ -> throw new IllegalArgumentException(call + " needs a partition with a time key");
        };
    }
}
