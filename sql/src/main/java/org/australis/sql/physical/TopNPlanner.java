package org.australis.sql.physical;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import org.australis.core.schema.DataType;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.ScalarFunction;
import org.australis.engine.plan.SortKey;
import org.australis.engine.plan.TimeColumn;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;

/** Plans ROW_NUMBER, whose filter must limit it to the first rows of each partition. */
final class TopNPlanner {
    private static final int MAX_LIMIT = 100_000;
    private static final long NO_LIMIT = Long.MAX_VALUE;

    private final OperatorPlanner planner;

    TopNPlanner(OperatorPlanner planner) {
        this.planner = planner;
    }

    PlanNode planTopN(Relation.RowNumber rowNumber, Selection request) {
        int inputCount = rowNumber.input().getColumnCount();
        List<Expression> pushed = OperatorPlanner.listKeyConjuncts(request.conjuncts(), rowNumber.keys());
        Selection remainder = request.removeConjuncts(pushed);
        InputColumns columns = new InputColumns(
                inputCount,
                remainder.listExpressions(),
                Lists.concatenate(rowNumber.keys(), Lists.map(rowNumber.order(), Relation.Ordering::value)));
        PlanNode input = planner.planRelation(rowNumber.input(), columns.createSelection(pushed));
        List<Integer> keys = columns.getIndexes(rowNumber.keys());
        TimeColumn time = planner.requireTimeKey(input, keys, "PARTITION BY", rowNumber.position());
        long limit = remainder.conjuncts().stream()
                .mapToLong(conjunct -> findLimit(conjunct, inputCount))
                .min()
                .orElse(NO_LIMIT);
        if (limit > MAX_LIMIT) {
            throw rowNumber
                    .position()
                    .createError(
                            "ROW_NUMBER is supported as a top-N: filter it with row_number <= N, for a constant N up to "
                                    + MAX_LIMIT + ", in QUALIFY or in the WHERE of an enclosing query");
        }
        List<SortKey> order = Lists.map(
                rowNumber.order(),
                term -> new SortKey(columns.getIndex(term.value()), term.descending(), term.nullsFirst()));
        return OperatorPlanner.applySelection(
                new PlanNode.TopN(input, time, keys, order, (int) Math.max(limit, 1), true),
                remainder.mapExpressions(columns::mapExpression));
    }

    /** Returns a value above which the column cannot satisfy the predicate. The predicate itself is still evaluated. */
    private static long findLimit(Expression predicate, int column) {
        if (!(predicate instanceof Expression.Call(ScalarFunction function, List<Expression> arguments, DataType _))) {
            return NO_LIMIT;
        }
        Expression first = arguments.getFirst();
        Expression last = arguments.getLast();
        return switch (function) {
            case AND ->
                arguments.stream()
                        .mapToLong(operand -> findLimit(operand, column))
                        .min()
                        .orElseThrow();
            case OR ->
                arguments.stream()
                        .mapToLong(operand -> findLimit(operand, column))
                        .max()
                        .orElseThrow();
            case IN ->
                arguments.stream()
                        .skip(1)
                        .mapToLong(item -> readLimit(first, item, column, false))
                        .max()
                        .orElseThrow();
            case EQUAL -> Math.min(readLimit(first, last, column, false), readLimit(last, first, column, false));
            case LESS, LESS_OR_EQUAL -> readLimit(first, last, column, function == ScalarFunction.LESS);
            case GREATER, GREATER_OR_EQUAL -> readLimit(last, first, column, function == ScalarFunction.GREATER);
            default -> NO_LIMIT;
        };
    }

    private static long readLimit(Expression value, Expression bound, int column, boolean isStrict) {
        BigDecimal number = Literals.findExactNumber(bound);
        if (number == null || !(value instanceof Expression.ColumnReference reference) || reference.index() != column) {
            return NO_LIMIT;
        }
        return Math.max(0, number.setScale(0, RoundingMode.CEILING).longValue()) - (isStrict ? 1 : 0);
    }
}
