package org.australis.engine.expression;

import org.australis.core.batch.Column;
import org.australis.core.batch.ColumnBuilder;
import org.australis.core.schema.PhysicalType;

/** The base of the generated classes. A kernel has no state, and implements the method of its {@link Loop}. */
abstract class Kernel {
    /** What a kernel iterates over. */
    enum Loop {
        /** Filters the rows {@code [from, to)} into {@code leftRows}. */
        RANGE,
        /** Filters {@code leftRows[from..to)} in place. */
        SELECTION,
        /** Filters the pairs of {@code leftRows[from..to)} and {@code rightRows[from..to)} in place. */
        PAIRS,
        /** Appends the values of the rows {@code [from, to)} to a column. */
        PROJECTION
    }

    /**
     * Everything that determines the generated code.
     *
     * @param term has parameters instead of constants, and numbers its inputs from 0
     * @param storage the type of a projection's column
     * @param hasNulls whether an input may have NULL flags; if not, the code does not test them
     */
    record Shape(Term term, PhysicalType storage, Loop loop, boolean hasNulls, boolean isBranchFree) {}

    /** Moves the rows for which the term is true to the start of the row arrays, and returns their count. */
    int filter(
            Column[] inputs,
            Object[] parameters,
            FailureListener failures,
            int from,
            int to,
            int[] leftRows,
            int[] rightRows) {
        throw new UnsupportedOperationException("the kernel is a projection");
    }

    void project(
            Column[] inputs, Object[] parameters, FailureListener failures, int from, int to, ColumnBuilder output) {
        throw new UnsupportedOperationException("the kernel is a filter");
    }
}
