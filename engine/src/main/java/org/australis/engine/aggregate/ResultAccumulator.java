package org.australis.engine.aggregate;

import org.australis.core.batch.ColumnBuilder;

/** An accumulator whose result is one of a group's values. */
interface ValueAccumulator extends Accumulator {
    /** Appends that value, or NULL if the group has none. */
    void appendValue(int group, ColumnBuilder result);
}
