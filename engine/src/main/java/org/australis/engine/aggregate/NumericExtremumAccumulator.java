package org.australis.engine.aggregate;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.PhysicalType;
import org.australis.engine.state.OrderedBits;
import org.jspecify.annotations.Nullable;

/** MIN or MAX of a fixed-width type, in the order of {@link RowOrder#compareValues}. */
final class NumericExtremumAccumulator implements Accumulator {
    private static final long NO_VALUE = Long.MIN_VALUE;

    private final PhysicalType type;
    /** All ones for MIN: inverting the bits reverses the order, so the loops always keep the larger value. */
    private final long inversion;

    /** {@link #NO_VALUE} for a group without a value. */
    private long[] extrema = {};
    /** The groups that had a value whose bits equal {@link #NO_VALUE}, which only a LONG can have. */
    private final BitSet groupsWithLowestValue = new BitSet(0);

    NumericExtremumAccumulator(PhysicalType type, boolean isMaximum) {
        this.type = type;
        this.inversion = isMaximum ? 0 : -1;
    }

    @Override
    public void resize(int capacity) {
        int previousCapacity = extrema.length;
        extrema = Arrays.copyOf(extrema, capacity);
        Arrays.fill(extrema, previousCapacity, capacity, NO_VALUE);
    }

    @Override
    public void addValues(int[] groups, Batch batch, int argument) {
        boolean[] nulls = batch.getColumn(argument).nulls();
        if (type == PhysicalType.DOUBLE) {
            double[] values = batch.getDoubles(argument);
            for (int row = 0; row < groups.length; row++) {
                updateExtremum(groups[row], OrderedBits.encodeDouble(values[row]), nulls, row);
            }
        } else if (type == PhysicalType.LONG) {
            long[] values = batch.getLongs(argument);
            for (int row = 0; row < groups.length; row++) {
                updateExtremum(groups[row], values[row], nulls, row);
                if ((values[row] ^ inversion) == NO_VALUE) {
                    groupsWithLowestValue.set(groups[row]);
                }
            }
        } else {
            int[] values = batch.getInts(argument);
            for (int row = 0; row < groups.length; row++) {
                updateExtremum(groups[row], values[row], nulls, row);
            }
        }
    }

    @Override
    public void mergeStates(int[] groups, Batch states, int firstColumn) {
        addValues(groups, states, firstColumn);
    }

    @Override
    public List<Column> exportStates(int groupCount) {
        ColumnBuilder builder = new ColumnBuilder(type, groupCount);
        for (int group = 0; group < groupCount; group++) {
            long bits = extrema[group] ^ inversion;
            if (extrema[group] == NO_VALUE && !groupsWithLowestValue.get(group)) {
                builder.appendNull();
            } else if (type == PhysicalType.DOUBLE) {
                builder.appendDouble(OrderedBits.decodeDouble(bits));
            } else if (type == PhysicalType.LONG) {
                builder.appendLong(bits);
            } else {
                builder.appendInt((int) bits);
            }
        }
        return List.of(builder.build());
    }

    @Override
    public long estimateBytes() {
        return (long) Long.BYTES * extrema.length + groupsWithLowestValue.size() / Byte.SIZE;
    }

    private void updateExtremum(int group, long bits, boolean @Nullable [] nulls, int row) {
        if (nulls == null || !nulls[row]) {
            extrema[group] = Math.max(extrema[group], bits ^ inversion);
        }
    }
}
