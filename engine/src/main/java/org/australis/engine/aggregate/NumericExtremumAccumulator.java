package org.australis.engine.aggregate;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.batch.RowOrder;
import org.australis.core.schema.PhysicalType;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.state.OrderedBits;
import org.jspecify.annotations.Nullable;

/** MIN or MAX of a fixed-width type, in the order of {@link RowOrder#compareValues}. */
final class NumericExtremumAccumulator implements ResultAccumulator {
    private static final long NO_VALUE = Long.MIN_VALUE;

    private final PhysicalType type;
    /** All ones for MIN: inverting the bits reverses the order, so the loops always keep the larger value. */
    private final long inversion;

    /** {@link #NO_VALUE} for a group without a value. */
    private long[] extrema = {};
    /** The groups that had a value whose bits equal {@link #NO_VALUE}, which only a LONG can have. */
    private final BitSet groupsWithLowestValue = new BitSet(0);

    /** See {@link AggregateCall#cutoff}. */
    private final @Nullable Double cutoff;

    NumericExtremumAccumulator(PhysicalType type, boolean isMaximum, @Nullable Double cutoff) {
        this.cutoff = cutoff;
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
    public void addValues(GroupedRows input, Batch batch, int argument) {
        int[] rows = input.rows();
        int[] groups = input.groups();
        boolean[] nulls = batch.getColumn(argument).nulls();
        if (cutoff != null) {
            addDoublesBeyond(cutoff, input, batch.getDoubles(argument), nulls);
        } else if (type == PhysicalType.DOUBLE && nulls == null) {
            addDoubles(input, batch.getDoubles(argument));
        } else if (type == PhysicalType.DOUBLE) {
            double[] values = batch.getDoubles(argument);
            for (int index = 0, count = input.count(); index < count; index++) {
                updateExtremum(groups[index], OrderedBits.encodeDouble(values[rows[index]]), nulls, rows[index]);
            }
        } else if (type == PhysicalType.LONG) {
            long[] values = batch.getLongs(argument);
            for (int index = 0, count = input.count(); index < count; index++) {
                updateExtremum(groups[index], values[rows[index]], nulls, rows[index]);
                if ((values[rows[index]] ^ inversion) == NO_VALUE) {
                    groupsWithLowestValue.set(groups[index]);
                }
            }
        } else {
            int[] values = batch.getInts(argument);
            for (int index = 0, count = input.count(); index < count; index++) {
                updateExtremum(groups[index], values[rows[index]], nulls, rows[index]);
            }
        }
    }

    @Override
    public void mergeStates(GroupedRows input, Batch states, int firstColumn) {
        addValues(input, states, firstColumn);
    }

    @Override
    public List<Column> exportStates(int groupCount) {
        if (type == PhysicalType.DOUBLE) {
            return List.of(exportDoubles(groupCount));
        }
        ColumnBuilder builder = new ColumnBuilder(type, groupCount);
        for (int group = 0; group < groupCount; group++) {
            appendValue(group, builder);
        }
        return List.of(builder.build());
    }

    @Override
    public void appendResult(AggregateCall call, int group, ColumnBuilder result) {
        appendValue(group, result);
    }

    private void appendValue(int group, ColumnBuilder result) {
        long bits = extrema[group] ^ inversion;
        if (!hasValue(group)) {
            result.appendNull();
        } else if (type == PhysicalType.DOUBLE) {
            result.appendDouble(OrderedBits.decodeDouble(bits));
        } else if (type == PhysicalType.LONG) {
            result.appendLong(bits);
        } else {
            result.appendInt((int) bits);
        }
    }

    boolean hasValue(int group) {
        return extrema[group] != NO_VALUE || groupsWithLowestValue.get(group);
    }

    @Override
    public void copyFrom(Accumulator source) {
        NumericExtremumAccumulator other = (NumericExtremumAccumulator) source;
        extrema = other.extrema.clone();
        groupsWithLowestValue.or(other.groupsWithLowestValue);
    }

    @Override
    public int getMinBytesPerGroup() {
        return Long.BYTES;
    }

    @Override
    public long estimateBytes() {
        return (long) Long.BYTES * extrema.length + groupsWithLowestValue.size() / Byte.SIZE;
    }

    /** The most common case, with the fields in local variables, where the quick compiler does not put them. */
    private void addDoubles(GroupedRows input, double[] values) {
        int[] rows = input.rows();
        int[] groups = input.groups();
        long[] largest = extrema;
        long mask = inversion;
        for (int index = 0, count = input.count(); index < count; index++) {
            long bits = OrderedBits.encodeDouble(values[rows[index]]) ^ mask;
            int group = groups[index];
            largest[group] = Math.max(largest[group], bits);
        }
    }

    private void addDoublesBeyond(double bound, GroupedRows input, double[] values, boolean @Nullable [] nulls) {
        int[] rows = input.rows();
        double sign = inversion == 0 ? 1 : -1;
        double signedBound = sign * bound;
        for (int index = 0, count = input.count(); index < count; index++) {
            double value = values[rows[index]];
            if (!(sign * value < signedBound)) {
                updateExtremum(input.groups()[index], OrderedBits.encodeDouble(value), nulls, rows[index]);
            }
        }
    }

    private Column exportDoubles(int groupCount) {
        double[] values = new double[groupCount];
        boolean[] nulls = null;
        for (int group = 0; group < groupCount; group++) {
            if (extrema[group] != NO_VALUE) {
                values[group] = OrderedBits.decodeDouble(extrema[group] ^ inversion);
            } else {
                nulls = nulls == null ? new boolean[groupCount] : nulls;
                nulls[group] = true;
            }
        }
        return new Column.Doubles(values, nulls);
    }

    private void updateExtremum(int group, long bits, boolean @Nullable [] nulls, int row) {
        if (nulls == null || !nulls[row]) {
            extrema[group] = Math.max(extrema[group], bits ^ inversion);
        }
    }
}
