package org.australis.engine.aggregate;

import org.australis.core.batch.ColumnBuilder;
import org.australis.engine.plan.AggregateCall;

/** An accumulator that gives the result of a call by itself. */
interface ResultAccumulator extends Accumulator {
    /** Appends the result for one group, which is NULL if the group has no value. */
    void appendResult(AggregateCall call, int group, ColumnBuilder result);
}
