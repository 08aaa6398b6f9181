package org.australis.engine.aggregate;

import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.PhysicalType;
import org.australis.engine.plan.AggregateCall;

/** An exact sum per group. A NULL row holds zero, so it can be added like any other. */
interface SumAccumulator extends Accumulator {
    /** Adds one value if {@code sign} is 1, and removes one that was added if it is -1. */
    void updateSum(int group, Column values, int row, int sign);

    /** Appends the result for {@code valueCount > 0} values, or returns false if the result type cannot hold it. */
    boolean appendValue(AggregateCall call, int group, long valueCount, ColumnBuilder result);

    /** Appends the result, or NULL for no values or an overflow. Returns the number of overflows, 0 or 1. */
    default int appendResult(AggregateCall call, int group, long valueCount, ColumnBuilder result) {
        if (valueCount > 0 && appendValue(call, group, valueCount, result)) {
            return 0;
        }
        result.appendNull();
        return valueCount > 0 ? 1 : 0;
    }

    static SumAccumulator create(PhysicalType argumentType) {
        return switch (argumentType) {
            case INT, LONG -> new IntegerSumAccumulator();
            case DOUBLE -> new DoubleSumAccumulator();
            case BYTES -> new WideDecimalSumAccumulator();
        };
    }

    static SumAccumulator create(AggregateCall call) {
        boolean isLinear = call.kind() == AggregateCall.Kind.SUM || call.kind() == AggregateCall.Kind.AVG;
        return isLinear ? create(call.argumentType().physicalType()) : new VarianceAccumulator();
    }
}
