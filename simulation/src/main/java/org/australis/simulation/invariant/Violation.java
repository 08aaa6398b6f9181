package org.australis.simulation.invariant;

import java.util.Locale;

/** One failed check. */
public record Violation(Severity severity, String invariant, String description) {
    /** The classes of violations, worst first. Each fails a run. */
    public enum Severity {
        /** A wrong or lost row, an event out of order, or a catalog that forked or lost an entry. */
        SAFETY,
        /** Commits, statements or stable output did not resume, although nothing that they need was faulty. */
        PERMANENT_STALL,
        /** An exception escaped, or a query ended with an error. */
        ERROR,
        /** A stable frontier stood still for over a minute without a fault. */
        LONG_STALL,
        /** The state was {@code stable} although input was missing or the output was behind. */
        FALSE_STABLE,
        /** A delivered tentative row was replaced by one over less input. */
        VANISHED_ROW,
        /** A row of the result over the reachable input never arrived. */
        MISSING_ROW,
        /** A status or a tentative span did not name an absent site, or {@code stalled} was reported wrongly or too late. */
        WRONG_STATUS,
        /** A row or a correction missed its bound, or output was tentative without a fault. */
        LATENESS;

        public String getLabel() {
            return name().toLowerCase(Locale.ROOT).replace('_', ' ');
        }
    }

    @Override
    public String toString() {
        return invariant + ": " + description;
    }
}
