package org.australis.engine.rank;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.RowOrder;
import org.australis.engine.plan.SortKey;
import org.australis.engine.state.OrderedBits;
import org.australis.engine.state.RowSelection;
import org.australis.engine.state.ScratchArrays;

/** The total order of a partition: the ORDER BY terms, in which 0.0 equals -0.0, and then all column values. */
public final class RankOrder {
    private final SortKey[] sortKeys;

    public RankOrder(List<SortKey> sortKeys) {
        this.sortKeys = sortKeys.toArray(SortKey[]::new);
    }

    /** Sorts each run of equal times in a batch whose times are ascending. */
    public Batch sortEqualTimes(Batch batch) {
        int[] rows = IntStream.range(0, batch.rowCount()).toArray();
        long[] prefixes = null;
        for (int first = 0, end = 1; first < rows.length; first = end++) {
            while (end < rows.length && batch.times()[end] == batch.times()[first]) {
                end++;
            }
            if (end - first > 1) {
                prefixes = prefixes == null ? computePrefixes(batch) : prefixes;
                IntArrays.quickSort(rows, first, end, createComparator(batch, prefixes));
            }
        }
        return prefixes == null ? batch : batch.gather(rows, rows.length);
    }

    /** Returns a comparator of the rows of {@code batch}, given the result of {@link #computePrefixes}. */
    IntComparator createComparator(Batch batch, long[] prefixes) {
        return (left, right) -> prefixes[left] != prefixes[right]
                ? Long.compare(prefixes[left], prefixes[right])
                : compareRows(batch, left, batch, right);
    }

    int compareRows(Batch left, int leftRow, Batch right, int rightRow) {
        int order = compareTerms(left, leftRow, right, rightRow);
        return order != 0 ? order : RowOrder.compareColumns(left, leftRow, right, rightRow);
    }

    /** Compares only the ORDER BY terms, so peers are equal. */
    public int compareTerms(Batch left, int leftRow, Batch right, int rightRow) {
        for (SortKey key : sortKeys) {
            int order =
                    compareTerm(key, left.getColumn(key.column()), leftRow, right.getColumn(key.column()), rightRow);
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }

    long[] computePrefixes(Batch batch) {
        long[] prefixes = new long[batch.rowCount()];
        RowSelection.forEachBlock(prefixes.length, selection -> {
            try (ScratchArrays scratch = new ScratchArrays(selection.count(), false)) {
                long[] blockPrefixes = scratch.acquireLongs();
                computePrefixes(batch, selection.rows(), selection.count(), blockPrefixes);
                System.arraycopy(blockPrefixes, 0, prefixes, selection.rows()[0], selection.count());
            }
        });
        return prefixes;
    }

    /** Abbreviates the first term of {@code rows[0..count)}. A smaller prefix ranks first; equal prefixes decide nothing. */
    void computePrefixes(Batch batch, int[] rows, int count, long[] prefixes) {
        if (sortKeys.length == 0) {
            Arrays.fill(prefixes, 0, count, 0);
            return;
        }
        SortKey key = sortKeys[0];
        long inversion = key.descending() ? -1 : 0;
        Column column = batch.getColumn(key.column());
        if (column instanceof Column.Doubles doubles) {
            for (int index = 0; index < count; index++) {
                prefixes[index] = OrderedBits.encodeDouble(doubles.values()[rows[index]] + 0.0) ^ inversion;
            }
        } else if (column instanceof Column.Longs longs) {
            for (int index = 0; index < count; index++) {
                prefixes[index] = longs.values()[rows[index]] ^ inversion;
            }
        } else if (column instanceof Column.Ints ints) {
            for (int index = 0; index < count; index++) {
                prefixes[index] = ints.values()[rows[index]] ^ inversion;
            }
        } else {
            Arrays.fill(prefixes, 0, count, 0);
        }
        boolean[] nulls = column.nulls();
        for (int index = 0; nulls != null && index < count; index++) {
            if (nulls[rows[index]]) {
                prefixes[index] = key.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
            }
        }
    }

    private static int compareTerm(SortKey key, Column left, int leftRow, Column right, int rightRow) {
        if (left.isNull(leftRow) || right.isNull(rightRow)) {
            int order = Boolean.compare(left.isNull(leftRow), right.isNull(rightRow));
            return key.nullsFirst() ? -order : order;
        }
        int order = left instanceof Column.Doubles doubles
                ? Double.compare(doubles.values()[leftRow] + 0.0, ((Column.Doubles) right).values()[rightRow] + 0.0)
                : RowOrder.compareValues(left, leftRow, right, rightRow);
        return key.descending() ? -order : order;
    }
}
