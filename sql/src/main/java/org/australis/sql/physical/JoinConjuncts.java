package org.australis.sql.physical;

import java.util.ArrayList;
import java.util.List;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.JoinType;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Relation;

/**
 * The conjuncts of a join and of the filter above it, sorted by where they are evaluated.
 *
 * @param left filters of the left input
 * @param right filters of the right input, over its own columns
 * @param condition what each pair must satisfy
 * @param above filters of the join's output
 */
public record JoinConjuncts(
        List<Expression> left, List<Expression> right, List<Expression> condition, List<Expression> above) {
    public static JoinConjuncts classifyConjuncts(Relation.Join join, List<Expression> filters) {
        int leftCount = join.left().getColumnCount();
        boolean dropsUnmatchedRows = join.type() == JoinType.INNER || join.type() == JoinType.SEMI;
        List<Expression> left = new ArrayList<>();
        List<Expression> right = new ArrayList<>();
        List<Expression> condition = new ArrayList<>();
        List<Expression> above = new ArrayList<>();
        List<Expression> pairConjuncts = new ArrayList<>(join.conjuncts());
        for (Expression filter : filters) {
            if (Expressions.referencesOnly(filter, index -> index < leftCount)) {
                left.add(filter);
            } else {
                (join.type() == JoinType.INNER && join.limit() == null ? pairConjuncts : above).add(filter);
            }
        }
        for (Expression conjunct : pairConjuncts) {
            if (Expressions.referencesOnly(conjunct, index -> index >= leftCount)) {
                right.add(Expressions.shiftColumns(conjunct, -leftCount));
            } else if (dropsUnmatchedRows && Expressions.referencesOnly(conjunct, index -> index < leftCount)) {
                left.add(conjunct);
            } else {
                condition.add(conjunct);
            }
        }
        List<Expression> impliedRight = new ArrayList<>();
        List<Expression> impliedLeft = new ArrayList<>();
        for (Expression conjunct : condition) {
            JoinKey key = JoinKey.matchKey(conjunct, leftCount);
            if (key != null) {
                impliedRight.addAll(transferFilters(left, key.left(), key.right()));
                impliedLeft.addAll(dropsUnmatchedRows ? transferFilters(right, key.right(), key.left()) : List.of());
            }
        }
        return new JoinConjuncts(
                Lists.concatenate(left, impliedLeft), Lists.concatenate(right, impliedRight), condition, above);
    }

    /**
     * Restates the filters of one key column for the equal column of the other input, which lets both prune streams. The types
     * must be equal too, because an expression such as a cast to text can tell equal values of two types apart.
     */
    private static List<Expression> transferFilters(List<Expression> filters, Expression source, Expression target) {
        if (!(source instanceof Expression.ColumnReference)
                || !(target instanceof Expression.ColumnReference)
                || !source.type().withNullable(true).equals(target.type().withNullable(true))) {
            return List.of();
        }
        return Lists.map(
                OperatorPlanner.listKeyConjuncts(filters, List.of(source)),
                filter -> Expressions.replaceColumns(filter, _ -> target));
    }
}
