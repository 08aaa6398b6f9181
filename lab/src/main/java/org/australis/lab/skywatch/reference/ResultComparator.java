package org.australis.lab.skywatch.reference;

import java.util.Optional;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowOrder;
import org.australis.core.time.Timestamps;
import org.australis.lab.skywatch.workload.QueryFamily;

/** Compares results row by row. Each method returns a description of the first difference, if there is one. */
public final class ResultComparator {
    private static final double RELATIVE_TOLERANCE = 1e-9;

    private ResultComparator() {}

    /** Requires the same rows with the same result times in the same order, bit for bit. */
    public static Optional<String> compareExactly(QueryResult expected, Batch actual) {
        return findDifference(
                expected, expected.rows(), actual, new boolean[expected.schema().size()]);
    }

    /** Requires the same multiset of rows, within the tolerance on the family's sums of doubles. */
    public static Optional<String> compareWithOracle(QueryFamily family, QueryResult oracle, Batch actual) {
        boolean[] isRounded = new boolean[oracle.schema().size()];
        family.listRoundedColumns().forEach(name -> isRounded[oracle.schema().indexOf(name)] = true);
        return findDifference(oracle, sortByDueTime(oracle, oracle.rows()), sortByDueTime(oracle, actual), isRounded);
    }

    /** The group keys precede the rounded columns, so rounding cannot change this order. */
    private static Batch sortByDueTime(QueryResult result, Batch batch) {
        return RowOrder.sort(new Batch(batch.rowCount(), result.getDueTimes(batch), batch.columns()));
    }

    private static Optional<String> findDifference(
            QueryResult result, Batch expected, Batch actual, boolean[] isRounded) {
        int commonCount = Math.min(expected.rowCount(), actual.rowCount());
        int row = 0;
        while (row < commonCount && areRowsEqual(expected, actual, row, isRounded)) {
            row++;
        }
        if (row == expected.rowCount() && row == actual.rowCount()) {
            return Optional.empty();
        }
        return Optional.of("expected " + expected.rowCount() + " rows, got " + actual.rowCount() + "; at index " + row
                + " expected " + describeRow(result, expected, row) + ", got " + describeRow(result, actual, row));
    }

    private static String describeRow(QueryResult result, Batch batch, int row) {
        return row < batch.rowCount()
                ? "(" + result.formatRow(batch, row) + ") at " + Timestamps.format(batch.times()[row])
                : "no row";
    }

    private static boolean areRowsEqual(Batch expected, Batch actual, int row, boolean[] isRounded) {
        for (int column = 0; column < isRounded.length; column++) {
            if (RowOrder.compareValues(expected.getColumn(column), row, actual.getColumn(column), row) != 0
                    && !(isRounded[column]
                            && isWithinTolerance(expected.getDoubles(column)[row], actual.getDoubles(column)[row]))) {
                return false;
            }
        }
        return expected.times()[row] == actual.times()[row];
    }

    private static boolean isWithinTolerance(double expected, double actual) {
        return Math.abs(expected - actual) <= RELATIVE_TOLERANCE * Math.abs(expected);
    }
}
