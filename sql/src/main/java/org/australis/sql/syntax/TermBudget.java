package org.australis.sql.syntax;

import org.australis.core.AustralisException;

/** Counts the columns, literals and operations that one phase of planning creates, and so bounds its memory. */
public final class TermBudget {
    private static final int MAX_TERM_COUNT = 500_000;

    private static final int CHARACTERS_PER_TERM = 64;

    private static final int BYTES_PER_TERM = 128;

    private long termCount;

    public long estimateBytes() {
        return BYTES_PER_TERM * termCount;
    }

    /** Counts the content of a literal. */
    public void addText(String text, Position position) {
        addTerms(text.length() / CHARACTERS_PER_TERM, position);
    }

    /** Throws LIMIT_EXCEEDED if the phase exceeds its limit with {@code addedCount} more terms. */
    public void addTerms(int addedCount, Position position) {
        termCount += addedCount;
        if (termCount > MAX_TERM_COUNT) {
            throw position.createError(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "the query, with its views, subqueries and grouping sets expanded, has more than " + MAX_TERM_COUNT
                            + " columns, literals and operations; load a long list of values into a REFERENCE TABLE");
        }
    }
}
