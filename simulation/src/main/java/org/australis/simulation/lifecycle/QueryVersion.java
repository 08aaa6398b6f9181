package org.australis.simulation.lifecycle;

import org.australis.core.time.Timestamps;
import org.australis.simulation.membership.QueryShape;

/**
 * A statement that has or may have created a version of a query. Times of requests and replies are the world's.
 *
 * @param number the last column of its rows
 * @param replyTime {@code Timestamps.END} unless the statement is known to have succeeded
 * @param boundary the result time from which it has produced the record according to the reply, if there is one
 */
record QueryVersion(int number, QueryShape shape, long requestTime, long replyTime, long boundary) {
    QueryVersion(int number, QueryShape shape, long requestTime) {
        this(number, shape, requestTime, Timestamps.END, Timestamps.BEGINNING);
    }

    boolean isConfirmed() {
        return replyTime != Timestamps.END;
    }

    /** Returns whether it can exceed the memory quota of a small heap. */
    boolean canFail() {
        return shape.kind() == QueryShape.Kind.DISTINCT_PAIRS;
    }

    QueryVersion withReply(long time, long replyBoundary) {
        return new QueryVersion(number, shape, requestTime, time, replyBoundary);
    }

    /** {@code generation} is the expression of a column between the two others, or empty. */
    String formatSelect(String generation) {
        return "SELECT COALESCE(CAST(x AS BIGINT), -1) AS x, "
                + (generation.isEmpty() ? "" : generation + " AS generation, ") + formatSuffix()
                + (generation.equals("generation") ? ", " + ReferenceDriver.TABLE : "");
    }

    /** Returns the part of {@link #formatSelect} that identifies this version. */
    String formatSuffix() {
        return number + " AS version_number FROM (" + shape.formatSql() + ") base (x)";
    }
}
