package org.australis.engine.aggregate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntBinaryOperator;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.RowOrder;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.state.BatchChunks;
import org.australis.engine.state.KeyTable;

/**
 * Stands for some rows of one partition of a {@link PlanNode.Over} in a frame that has all of them. Extremes and distinct values
 * need only some of the rows, and sums need only their total. It is immutable.
 *
 * @param keptRows the rows that decide a call other than a plain count, sum, mean or variance, by ascending time
 * @param totals for each call, the result of {@link SlidingTotal#exportTotal} for the other rows, or an empty batch if those do not affect it
 */
record FrameSummary(Batch keptRows, List<Batch> totals) {
    private static final int BYTES_PER_COLUMN = 64;

    /** Summarizes rows whose times ascend. */
    static FrameSummary summarizeRows(PlanNode.Over node, Batch rows) {
        return createSummary(node, rows, List.of());
    }

    /** {@code parts} are in the order of their times. */
    static FrameSummary mergeSummaries(PlanNode.Over node, List<FrameSummary> parts) {
        return parts.size() == 1
                ? parts.getFirst()
                : createSummary(
                        node,
                        Batch.concatenate(
                                parts.stream().map(FrameSummary::keptRows).toList()),
                        parts);
    }

    long estimateBytes() {
        long byteCount = estimateBatchBytes(keptRows);
        for (Batch total : totals) {
            byteCount += estimateBatchBytes(total);
        }
        return byteCount;
    }

    private static long estimateBatchBytes(Batch batch) {
        return batch.isEmpty() ? 0 : batch.estimateBytes() + BYTES_PER_COLUMN * (batch.columns().length + 1L);
    }

    private static FrameSummary createSummary(PlanNode.Over node, Batch rows, List<FrameSummary> parts) {
        BitSet keptRows = new BitSet();
        for (AggregateCall call : node.calls()) {
            if (!isTotal(call) && !rows.isEmpty()) {
                selectDecidingRows(call, rows, keptRows);
            }
        }
        List<Batch> totals = new ArrayList<>();
        for (AggregateCall call : node.calls()) {
            totals.add(isTotal(call) ? computeTotal(call, totals.size(), rows, keptRows, parts) : Batch.EMPTY);
        }
        return new FrameSummary(keptRows.isEmpty() ? Batch.EMPTY : BatchChunks.filterRows(rows, keptRows::get), totals);
    }

    private static Batch computeTotal(
            AggregateCall call, int callIndex, Batch rows, BitSet keptRows, List<FrameSummary> parts) {
        SlidingTotal total = new SlidingTotal(call);
        total.appendRows(rows, rows, new int[rows.rowCount()], 1);
        for (int row = keptRows.nextClearBit(0); row < rows.rowCount(); row = keptRows.nextClearBit(row + 1)) {
            total.addRow(0, row);
        }
        parts.forEach(part -> total.addTotal(part.totals.get(callIndex)));
        return total.exportTotal();
    }

    private static boolean isTotal(AggregateCall call) {
        return switch (call.kind()) {
            case MIN,
                    MAX,
                    ARG_MIN,
                    ARG_MAX,
                    ARRAY_AGG,
                    PERCENTILE_CONT,
                    PERCENTILE_DISC,
                    COVAR_POP,
                    COVAR_SAMP,
                    CORR,
                    REGR_SLOPE,
                    REGR_INTERCEPT,
                    REGR_R2 -> false;
            case COUNT, SUM, AVG, VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP -> !call.distinct() || call.argument() < 0;
        };
    }

    private static void selectDecidingRows(AggregateCall call, Batch rows, BitSet keptRows) {
        Column values = rows.getColumn(call.argument());
        switch (call.kind()) {
            case ARRAY_AGG,
                    PERCENTILE_CONT,
                    PERCENTILE_DISC,
                    COVAR_POP,
                    COVAR_SAMP,
                    CORR,
                    REGR_SLOPE,
                    REGR_INTERCEPT,
                    REGR_R2 -> keptRows.set(0, rows.rowCount());
            case MIN, MAX -> {
                int direction = call.kind() == AggregateCall.Kind.MAX ? -1 : 1;
                selectFirstRow(
                        rows.rowCount(),
                        row -> !values.isNull(row),
                        (left, right) -> direction * RowOrder.compareValues(values, left, values, right),
                        keptRows);
            }
            case ARG_MIN, ARG_MAX -> {
                SortedValueCodec codec = new SortedValueCodec(call.order());
                List<Optional<byte[]>> encodedRows = IntStream.range(0, rows.rowCount())
                        .mapToObj(row -> Optional.ofNullable(
                                values.isNull(row) ? null : codec.encodeRow(rows, row, call.argument())))
                        .toList();
                selectFirstRow(
                        rows.rowCount(),
                        row -> encodedRows.get(row).isPresent(),
                        (left, right) -> Arrays.compareUnsigned(
                                encodedRows.get(left).orElseThrow(),
                                encodedRows.get(right).orElseThrow()),
                        keptRows);
            }
            case COUNT, SUM, AVG, VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP -> {
                int[] valueIds = new KeyTable(List.of(values.physicalType()), 0)
                        .assignIds(new Column[] {values}, rows.rowCount());
                BitSet seenIds = new BitSet();
                for (int row = 0; row < valueIds.length; row++) {
                    if (!seenIds.get(valueIds[row])) {
                        seenIds.set(valueIds[row]);
                        keptRows.set(row);
                    }
                }
            }
        }
    }

    private static void selectFirstRow(
            int rowCount, IntPredicate isCandidate, IntBinaryOperator comparator, BitSet keptRows) {
        int first = -1;
        for (int row = 0; row < rowCount; row++) {
            if (isCandidate.test(row) && (first < 0 || comparator.applyAsInt(row, first) < 0)) {
                first = row;
            }
        }
        if (first >= 0) {
            keptRows.set(first);
        }
    }
}
