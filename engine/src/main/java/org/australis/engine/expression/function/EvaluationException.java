package org.australis.engine.expression.function;

import org.australis.core.AustralisException;

/** An evaluation failed, so its result is NULL. It has no stack trace, because every row of a stream may throw one. */
public final class EvaluationException extends Exception {
    private static final long serialVersionUID = 1L;

    EvaluationException(String message) {
        super(message, null, false, false);
    }

    EvaluationException(AustralisException cause) {
        super(cause.getMessage(), cause, false, false);
    }
}
