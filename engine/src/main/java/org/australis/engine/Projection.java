package org.australis.engine;

import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.engine.plan.Expression;

/** Evaluates expressions on batches outside a pipeline, and reports each failed evaluation. It is thread-safe. */
@SuppressWarnings("DoNotCallSuggester")
public final class Projection {
    private final List<Expression> expressions;

    /** The first failed evaluation in one expression for one row. The failed operation yielded NULL. */
    public record Failure(int row, int expressionIndex, String cause) {}

    /**
     * The values of the expressions.
     *
     * @param batch one column per expression, with the rows and result times of the input
     * @param failures in row order
     */
    public record Result(Batch batch, List<Failure> failures) {}

    private Projection(List<Expression> expressions) {
        this.expressions = expressions;
    }

    public static Projection compile(List<Expression> expressions) {
        return new Projection(expressions);
    }

    public Result evaluate(Batch input) {
        throw new UnsupportedOperationException("cannot evaluate " + expressions + " on " + input);
    }
}
