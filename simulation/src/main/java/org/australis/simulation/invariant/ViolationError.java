package org.australis.simulation.invariant;

import org.australis.simulation.invariant.Violation.Severity;

/** Ends a run that has violated an invariant. */
public final class ViolationError extends AssertionError {
    private static final long serialVersionUID = 1;

    private final Severity severity;

    public ViolationError(Severity severity, String message) {
        super(message);
        this.severity = severity;
    }

    /** Returns the severity of the violation that caused {@code failure}, or {@code ERROR} if none did. */
    public static Severity findSeverity(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof ViolationError violation) {
                return violation.severity;
            }
        }
        return Severity.ERROR;
    }
}
