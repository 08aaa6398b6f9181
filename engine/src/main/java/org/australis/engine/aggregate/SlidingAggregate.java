package org.australis.engine.aggregate;

import org.australis.core.batch.Batch;
import org.australis.core.batch.ColumnBuilder;
import org.australis.engine.plan.AggregateCall;

/** One aggregate call over the rows of a {@link SlidingFrame}. Rows are added and removed in the order of their index. */
interface SlidingAggregate {
    /** Prepares for new rows at the end of {@code rows}; {@code partitions} has the partition of each new row. */
    void appendRows(Batch rows, Batch newRows, int[] partitions, int partitionCapacity);

    void addRow(int partition, int row);

    void removeRow(int partition, int row);

    /** Appends the partition's current result, and returns the number of overflows, 0 or 1. */
    int appendResult(int partition, ColumnBuilder result);

    long estimateBytes();

    static SlidingAggregate create(AggregateCall call) {
        return switch (call.kind()) {
            case PERCENTILE_CONT, PERCENTILE_DISC, COVAR_POP, COVAR_SAMP, CORR, REGR_SLOPE, REGR_INTERCEPT, REGR_R2 ->
                new SlidingStatistic(call);
            case MIN, MAX -> new SlidingExtremum(call);
            case ARG_MIN, ARG_MAX, ARRAY_AGG -> new SlidingSortedValues(call);
            case COUNT, SUM, AVG, VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP -> new SlidingTotal(call);
        };
    }
}
