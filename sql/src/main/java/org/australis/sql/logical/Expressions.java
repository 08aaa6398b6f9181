package org.australis.sql.logical;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import org.australis.core.AustralisException;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Schema;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.Expression.Call;
import org.australis.engine.plan.Expression.ColumnReference;
import org.australis.engine.plan.ScalarFunction;
import org.jspecify.annotations.Nullable;

/** Inspects and rewrites expressions. No rewrite here relies on an algebraic identity of the values. */
public final class Expressions {
    /** Keeps recursion, and the nesting of a stored plan's JSON, bounded. */
    public static final int MAX_DEPTH = 200;

    private static final int MAX_NODE_COUNT = 50_000;

    private Expressions() {}

    public static Call createPredicate(ScalarFunction function, Expression... arguments) {
        return new Call(function, List.of(arguments), DataType.BOOLEAN.withNullable(true));
    }

    /** Returns an expression that is NULL if {@code marker} is, and otherwise {@code value}. */
    public static Expression createNullUnlessPresent(Expression value, Expression marker) {
        return createNullUnlessTrue(value, createPredicate(ScalarFunction.IS_NOT_NULL, marker));
    }

    /** Returns an expression that is {@code value} if {@code condition} is true, and otherwise NULL. */
    public static Expression createNullUnlessTrue(Expression value, Expression condition) {
        DataType type = value.type().withNullable(true);
        return new Call(ScalarFunction.CASE, List.of(condition, value, new Expression.Literal(null, type)), type);
    }

    public static List<Expression> splitConjuncts(Expression predicate) {
        if (predicate instanceof Call call && call.function() == ScalarFunction.AND) {
            return call.arguments().stream()
                    .flatMap(argument -> splitConjuncts(argument).stream())
                    .toList();
        }
        return predicate.equals(Literals.TRUE) ? List.of() : List.of(predicate);
    }

    /** Joins one or more operands with AND or OR. */
    public static Expression combineOperands(ScalarFunction function, List<Expression> operands) {
        return operands.size() == 1
                ? operands.getFirst()
                : new Call(function, operands, DataType.BOOLEAN.withNullable(true));
    }

    /** Returns the conjunction, or null if there is no conjunct. */
    public static @Nullable Expression combineConjuncts(List<Expression> conjuncts) {
        return conjuncts.isEmpty() ? null : combineOperands(ScalarFunction.AND, conjuncts);
    }

    public static List<Expression> referenceColumns(Schema schema) {
        return Lists.map(
                Lists.createRange(0, schema.size()), index -> new ColumnReference(index, schema.getType(index)));
    }

    /** Returns the referenced columns by ascending index. */
    public static NavigableMap<Integer, ColumnReference> collectColumns(List<Expression> expressions) {
        NavigableMap<Integer, ColumnReference> columns = new TreeMap<>();
        for (Expression expression : expressions) {
            if (expression instanceof ColumnReference column) {
                columns.putIfAbsent(column.index(), column);
            } else if (expression instanceof Call call) {
                collectColumns(call.arguments()).forEach(columns::putIfAbsent);
            }
        }
        return columns;
    }

    /** Returns whether every referenced column index satisfies {@code allowed}. */
    public static boolean referencesOnly(Expression expression, IntPredicate allowed) {
        return switch (expression) {
            case ColumnReference column -> allowed.test(column.index());
            case Expression.Literal _ -> true;
            case Call call -> call.arguments().stream().allMatch(argument -> referencesOnly(argument, allowed));
        };
    }

    public static Expression replaceColumns(Expression expression, Function<ColumnReference, Expression> replacer) {
        return switch (expression) {
            case ColumnReference column -> replacer.apply(column);
            case Expression.Literal literal -> literal;
            case Call call -> mapArguments(call, argument -> replaceColumns(argument, replacer));
        };
    }

    public static Call mapArguments(Call call, UnaryOperator<Expression> mapper) {
        return new Call(call.function(), Lists.map(call.arguments(), mapper), call.type());
    }

    public static Expression mapColumnIndexes(Expression expression, IntUnaryOperator mapper) {
        return replaceColumns(
                expression, column -> new ColumnReference(mapper.applyAsInt(column.index()), column.type()));
    }

    public static Expression shiftColumns(Expression expression, int distance) {
        return mapColumnIndexes(expression, index -> index + distance);
    }

    /** Replaces each reference to column i by {@code values.get(i)}. */
    public static Expression substituteColumns(Expression expression, List<Expression> values) {
        return checkLimits(replaceColumns(expression, column -> values.get(column.index())));
    }

    /** Refuses an expression that is too deep or too large, and otherwise returns it. */
    public static Expression checkLimits(Expression expression) {
        countNodes(expression, 1, 0);
        return expression;
    }

    /** Counts the columns, literals and operations, and refuses as {@link #checkLimits} does. */
    public static int countTerms(Expression expression) {
        return countNodes(expression, 1, 0);
    }

    private static int countNodes(Expression expression, int depth, int previousCount) {
        if (depth > MAX_DEPTH || previousCount >= MAX_NODE_COUNT) {
            throw createLimitError();
        }
        int count = previousCount + 1;
        if (expression instanceof Call call) {
            for (Expression argument : call.arguments()) {
                count = countNodes(argument, depth + 1, count);
            }
        }
        return count;
    }

    public static AustralisException createLimitError() {
        return new AustralisException(
                AustralisException.Code.LIMIT_EXCEEDED,
                "an expression, with its views expanded, has more than " + MAX_DEPTH + " levels or " + MAX_NODE_COUNT
                        + " terms");
    }
}
