package org.australis.engine.expression;

import org.australis.engine.expression.function.EvaluationException;

/** Counts the failed evaluations of one operator. The count is part of the operator's state. */
public final class ErrorCounter implements FailureListener {
    private long count;

    @Override
    public void reportFailure(int row, EvaluationException failure) {
        count++;
    }

    public long getCount() {
        return count;
    }

    public void setCount(long count) {
        this.count = count;
    }
}
