package org.australis.engine.rank;

import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.RowOrder;
import org.australis.engine.plan.SortKey;
import org.australis.engine.state.OrderedBits;

/** The total order of a top-N: the ORDER BY terms, in which 0.0 equals -0.0, and then all column values. */
final class RankOrder {
    private final SortKey[] sortKeys;

    RankOrder(List<SortKey> sortKeys) {
        this.sortKeys = sortKeys.toArray(SortKey[]::new);
    }

    int compareRows(Batch left, int leftRow, Batch right, int rightRow) {
        for (SortKey key : sortKeys) {
            int order =
                    compareTerm(key, left.getColumn(key.column()), leftRow, right.getColumn(key.column()), rightRow);
            if (order != 0) {
                return order;
            }
        }
        return RowOrder.compareColumns(left, leftRow, right, rightRow);
    }

    /** Abbreviates the first term of each row. A smaller prefix ranks first; equal prefixes decide nothing. */
    long[] computePrefixes(Batch batch) {
        long[] prefixes = new long[batch.rowCount()];
        if (sortKeys.length == 0) {
            return prefixes;
        }
        SortKey key = sortKeys[0];
        long inversion = key.descending() ? -1 : 0;
        Column column = batch.getColumn(key.column());
        if (column instanceof Column.Doubles doubles) {
            for (int row = 0; row < prefixes.length; row++) {
                prefixes[row] = OrderedBits.encodeDouble(doubles.values()[row] + 0.0) ^ inversion;
            }
        } else if (column instanceof Column.Longs longs) {
            for (int row = 0; row < prefixes.length; row++) {
                prefixes[row] = longs.values()[row] ^ inversion;
            }
        } else if (column instanceof Column.Ints ints) {
            for (int row = 0; row < prefixes.length; row++) {
                prefixes[row] = ints.values()[row] ^ inversion;
            }
        }
        boolean[] nulls = column.nulls();
        for (int row = 0; nulls != null && row < prefixes.length; row++) {
            if (nulls[row]) {
                prefixes[row] = key.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
            }
        }
        return prefixes;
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
