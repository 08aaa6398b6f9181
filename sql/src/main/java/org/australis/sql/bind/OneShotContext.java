package org.australis.sql.bind;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.australis.core.batch.Batch;
import org.australis.engine.plan.Expression;
import org.australis.sql.syntax.Position;
import org.jspecify.annotations.Nullable;

/**
 * What the binder needs for a SELECT that runs once. Such a SELECT may use the forms that need the end of their input.
 *
 * @param currentTime the value of NOW()
 * @param parameters the values of $1, $2 and so on
 * @param subqueryEvaluator returns the rows of an uncorrelated subquery of an expression. The types of the result do not depend on them.
 * @param unprunedDefinitions the positions of the views and WITH items whose reads must all compute every column
 * @param inference replaces {@code parameters} while their types are inferred
 */
public record OneShotContext(
        long currentTime,
        List<Expression.Literal> parameters,
        Function<BoundQuery, Batch> subqueryEvaluator,
        Set<Position> unprunedDefinitions,
        @Nullable ParameterInference inference) {
    public OneShotContext(
            long currentTime,
            List<Expression.Literal> parameters,
            Function<BoundQuery, Batch> subqueryEvaluator,
            Set<Position> unprunedDefinitions) {
        this(currentTime, parameters, subqueryEvaluator, unprunedDefinitions, null);
    }
}
