package org.australis.engine.expression;

import org.australis.engine.expression.function.EvaluationException;

/** Receives the evaluations that failed and yielded NULL. */
@FunctionalInterface
public interface FailureListener {
    /** Reports one failure. In a join condition, {@code row} is the left row. */
    void reportFailure(int row, EvaluationException failure);
}
