package org.australis.engine.aggregate;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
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
    private long expiredBytes;
    private long errorCount;

    /** Copies the history among {@code storedRows}, in which the rows of each partition are in their order. */
    SortedPartitions(PlanNode.OrderedOver node, Batch storedRows) {
        this.node = node;
        order = new RankOrder(node.order());
        keys = createKeyTable(node);
        functions = node.calls().stream()
                .map(call -> OrderedFunction.create(call, order))
                .toList();
        historyLength = computeHistoryLength(node);
        int[] partitions = assignPartitions(node, storedRows, keys);
        int[] historyRows = selectLastRows(partitions, keys.size(), historyLength);
        builder = new BatchBuilder(node.input().schema(), historyRows.length);
        if (historyRows.length > 0) {
            builder.appendRows(storedRows, historyRows);
            rows = builder.buildWithTimeColumn(node.time().index());
            indexRows(
                    rows, IntStream.of(historyRows).map(row -> partitions[row]).toArray());
        }
    }

    /** Returns the indexes of the history among {@code storedRows}, ordered by partition. */
    static int[] listHistoryRows(PlanNode.OrderedOver node, Batch storedRows) {
        KeyTable keys = createKeyTable(node);
        int[] partitions = assignPartitions(node, storedRows, keys);
        return selectLastRows(partitions, keys.size(), computeHistoryLength(node));
    }

    /** Adds a non-empty batch whose times are ascending and later than all stored rows, and emits its output rows. */
    void evaluateRows(Batch input, Consumer<Batch> output) {
        Batch batch = order.sortEqualTimes(input);
        int[] partitions = keys.assignIds(batch, node.keys());
        builder.appendRange(batch, 0, batch.rowCount());
        rows = builder.buildWithTimeColumn(node.time().index());
        int[] indexes = indexRows(batch, partitions);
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

    /** Returns about the part of {@link #estimateBytes} that is not needed for the history. The keys all remain. */
    long estimateExpiredBytes() {
        long rowBytes = estimateBytes() - keys.estimateBytes() - (long) PARTITION_OVERHEAD_BYTES * keys.size();
        return (long) ((double) rowBytes * expiredBytes / Math.max(1, rows.estimateBytes()));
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

    long estimateResizeBytes(long rowCount) {
        return keys.estimateResizeBytes(rowCount, 0);
    }

    /** Appends each row of {@code batch}, which is the end of {@link #rows}, to its partition, and returns its index there. */
    private int[] indexRows(Batch batch, int[] partitions) {
        int firstRow = rows.rowCount() - batch.rowCount();
        while (rowsByPartition.size() < keys.size()) {
            rowsByPartition.add(new IntArrayList(2));
        }
        int[] indexes = new int[partitions.length];
        for (int row = 0; row < partitions.length; row++) {
            IntArrayList partitionRows = rowsByPartition.get(partitions[row]);
            indexes[row] = partitionRows.size();
            partitionRows.add(firstRow + row);
            if (indexes[row] < historyLength) {
                historyRowCount++;
            } else if (historyLength > 0) {
                int expiredRow = partitionRows.getInt(indexes[row] - historyLength);
                expiredBytes += rows.estimateRangeBytes(expiredRow, expiredRow + 1);
            }
        }
        functions.forEach(function -> function.appendRows(rows, batch, partitions, keys.capacity()));
        return indexes;
    }

    private static KeyTable createKeyTable(PlanNode.OrderedOver node) {
        return new KeyTable(KeyTable.listTypes(node.input().schema(), node.keys()), 0);
    }

    /** Assigns none if no row can be history. */
    private static int[] assignPartitions(PlanNode.OrderedOver node, Batch storedRows, KeyTable keys) {
        return storedRows.isEmpty() || computeHistoryLength(node) == 0
                ? new int[0]
                : keys.assignIds(storedRows, node.keys());
    }

    /** Returns the last {@code maxCount} rows of each partition, in their order within it. */
    private static int[] selectLastRows(int[] partitions, int partitionCount, int maxCount) {
        int[] remainingCounts = new int[partitionCount];
        for (int partition : partitions) {
            remainingCounts[partition] = Math.min(remainingCounts[partition] + 1, maxCount);
        }
        int[] starts = new int[partitionCount + 1];
        for (int partition = 0; partition < partitionCount; partition++) {
            starts[partition + 1] = starts[partition] + remainingCounts[partition];
        }
        int[] selectedRows = new int[starts[partitionCount]];
        for (int row = partitions.length - 1; row >= 0; row--) {
            int partition = partitions[row];
            if (remainingCounts[partition] > 0) {
                selectedRows[starts[partition] + --remainingCounts[partition]] = row;
            }
        }
        return selectedRows;
    }

    static int computeHistoryLength(PlanNode.OrderedOver node) {
        return node.hasTimeKey()
                ? 0
                : node.calls().stream()
                        .mapToInt(SortedPartitions::countPrecedingRows)
                        .max()
                        .orElse(0);
    }

    private static int countPrecedingRows(OrderedCall call) {
        return switch (call) {
            case OrderedCall.Offset offset -> -offset.offset();
            case OrderedCall.Aggregate aggregate -> -aggregate.frame().lower();
            case OrderedCall.Rank _ -> throw new IllegalArgumentException(call + " needs a partition with a time key");
        };
    }
}
