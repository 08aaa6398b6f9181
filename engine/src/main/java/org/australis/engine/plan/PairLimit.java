package org.australis.engine.plan;

import java.util.List;

/**
 * Keeps the first {@code count} pairs of each left row of a join. Ties break by the right row's column values.
 *
 * @param order terms over the left columns and then the right columns
 */
public record PairLimit(List<Term> order, int count) {
    public static final int MAX_COUNT = 1000;

    /** One ORDER BY term. */
    public record Term(Expression value, boolean descending, boolean nullsFirst) {}
}
