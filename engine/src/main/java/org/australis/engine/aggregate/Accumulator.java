package org.australis.engine.aggregate;

import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.schema.PhysicalType;
import org.australis.engine.plan.PartialAggregateLayout;
import org.australis.engine.state.KeyTable;
import org.jspecify.annotations.Nullable;

/**
 * One {@link PartialAggregateLayout.State} for all groups of a table, in arrays indexed by group id.
 */
interface Accumulator {
    /** Makes room for the group ids below {@code capacity}, which is at least the previous capacity. */
    void resize(int capacity);

    /** Adds input rows. */
    void addValues(GroupedRows input, Batch batch, int argument);

    /** Merges exported states, whose columns start at {@code firstColumn}. */
    void mergeStates(GroupedRows input, Batch states, int firstColumn);

    /** Returns the state columns of the layout. They share no mutable array with this accumulator. */
    List<Column> exportStates(int groupCount);

    /** Copies {@code source}, which has the same class and is not modified, into this empty accumulator. */
    void copyFrom(Accumulator source);

    long estimateBytes();

    /** Returns the least that {@link #estimateBytes} grows by for each further unit of capacity, once rows have been added. */
    int getMinBytesPerGroup();

    /** Returns the hash table that this accumulator has beside the arrays that {@link #resize} sizes, or null. */
    default @Nullable KeyTable findValueTable() {
        return null;
    }

    static Accumulator create(PartialAggregateLayout.State state) {
        PhysicalType type = state.argumentType();
        return switch (state.kind()) {
            case ROW_COUNT -> new CountAccumulator(false);
            case NULL_COUNT -> new CountAccumulator(true);
            case SUM -> SumAccumulator.create(type);
            case MIN, MAX -> {
                boolean isMaximum = state.kind() == PartialAggregateLayout.StateKind.MAX;
                yield type == PhysicalType.BYTES
                        ? new BytesExtremumAccumulator(isMaximum)
                        : new NumericExtremumAccumulator(type, isMaximum, state.cutoff());
            }
            case MOMENTS -> new VarianceAccumulator();
            case COMOMENTS -> new CovarianceAccumulator(state.order().getFirst().column());
            case ALL_DOUBLES -> new PercentileAccumulator();
            case FIRST_VALUE -> new FirstValueAccumulator(state.order());
            case SORTED_VALUES -> new ArrayAccumulator(state.order());
            case DISTINCT_VALUES -> new DistinctAccumulator(type);
        };
    }
}
