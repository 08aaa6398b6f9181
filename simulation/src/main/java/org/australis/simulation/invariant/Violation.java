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
        /** A row, a status or a correction missed its bound. */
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
