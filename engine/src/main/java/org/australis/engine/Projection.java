package org.australis.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.engine.expression.CompiledProjection;
import org.australis.engine.plan.Expression;

/** Evaluates expressions on batches outside a pipeline, and reports each failed evaluation. It is thread-safe. */
public final class Projection {
    private final List<CompiledProjection> projections;

    /** An operation in one expression failed for one row, and yielded NULL. */
    public record Failure(int row, int expressionIndex, String cause) {}

    /**
     * The values of the expressions.
     *
     * @param batch one column per expression, with the rows and result times of the input
     * @param failures ordered by row, then by expression
     */
    public record Result(Batch batch, List<Failure> failures) {}

    private Projection(List<CompiledProjection> projections) {
        this.projections = projections;
    }

    public static Projection compile(List<Expression> expressions) {
        return new Projection(expressions.stream().map(CompiledProjection::new).toList());
    }

    public Result evaluate(Batch input) {
        if (input.isEmpty()) {
            return new Result(Batch.EMPTY, List.of());
        }
        List<Failure> failures = new ArrayList<>();
        Column[] columns = new Column[projections.size()];
        Arrays.setAll(
                columns,
                index -> projections
                        .get(index)
                        .evaluate(
                                input.columns(),
                                input.rowCount(),
                                (row, failure) ->
                                        failures.add(new Failure(row, index, String.valueOf(failure.getMessage())))));
        failures.sort(Comparator.comparingInt(Failure::row));
        return new Result(new Batch(input.rowCount(), input.times(), columns), failures);
    }
}
