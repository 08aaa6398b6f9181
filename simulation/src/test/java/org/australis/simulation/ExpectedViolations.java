package org.australis.simulation;

import java.util.function.Supplier;
import org.australis.simulation.invariant.Violation.Severity;
import org.australis.simulation.invariant.ViolationError;

/** Prevents a test that is expected to fail from hiding a violation of another severity. */
public final class ExpectedViolations {
    private ExpectedViolations() {}

    /** Returns the result of {@code run}. Throws an {@link AssertionError} only if its worst violation has {@code severity}. */
    public static <T> T restrictFailure(Severity severity, Supplier<T> run) {
        try {
            return run.get();
        } catch (AssertionError failure) {
            if (ViolationError.findSeverity(failure) != severity) {
                throw new IllegalStateException("only " + severity + " is an expected failure", failure);
            }
            throw failure;
        }
    }
}
