package org.australis.sql.physical;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.JoinType;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.syntax.Position;
import org.australis.sql.time.RowTimes;
import org.jspecify.annotations.Nullable;

/** Orders the inputs of a chain of inner joins, such as a comma list, so that each join of two streams has a time bound. */
final class JoinOrder {
    /** An input of the chain, whose columns are numbered from {@code firstColumn}. */
    private record Operand(Relation relation, int firstColumn, Position position) {
        List<Integer> listColumns() {
            return Lists.createRange(firstColumn, firstColumn + relation.getColumnCount());
        }
    }

    private final List<Operand> operands = new ArrayList<>();
    private final List<Expression> conjuncts = new ArrayList<>();

    private JoinOrder() {}

    /** Returns an equivalent of {@code request} applied to {@code join}, or null if the written order is kept. */
    static Relation.@Nullable Calc reorderInputs(Relation.Join join, Selection request) {
        JoinOrder chain = new JoinOrder();
        chain.collectOperands(join, join.position());
        if (chain.operands.size() < 3) {
            return null;
        }
        chain.conjuncts.addAll(request.conjuncts());
        List<Operand> remaining = new ArrayList<>(chain.operands);
        List<Integer> columns = new ArrayList<>();
        Relation result = null;
        do {
            Operand next = remaining.stream()
                    .filter(operand -> chain.canFollow(operand, columns))
                    .findFirst()
                    .orElse(remaining.getFirst());
            remaining.remove(next);
            columns.addAll(next.listColumns());
            result = result == null
                    ? next.relation()
                    : new Relation.Join(result, next.relation(), JoinType.INNER, List.of(), next.position());
        } while (!remaining.isEmpty());
        return columns.equals(Lists.createRange(0, columns.size()))
                ? null
                : new Relation.Calc(
                        result,
                        new Selection(chain.conjuncts, request.projections())
                                .mapExpressions(
                                        expression -> Expressions.mapColumnIndexes(expression, columns::indexOf)));
    }

    private void collectOperands(Relation relation, Position position) {
        if (relation instanceof Relation.Join join
                && join.type() == JoinType.INNER
                && join.limit() == null
                && !isSnapshot(join.right())) {
            collectOperands(join.left(), join.position());
            operands.add(new Operand(join.right(), join.left().getColumnCount(), join.position()));
            conjuncts.addAll(join.conjuncts());
        } else {
            operands.add(new Operand(relation, 0, position));
        }
    }

    private boolean canFollow(Operand operand, List<Integer> precedingColumns) {
        boolean isTable = JoinPlanner.isLookupTable(operand.relation());
        if (isTable || precedingColumns.isEmpty()) {
            return isTable != precedingColumns.isEmpty();
        }
        List<Integer> columns = Lists.concatenate(precedingColumns, operand.listColumns());
        List<TimeConstraint> constraints = conjuncts.stream()
                .filter(conjunct -> Expressions.referencesOnly(conjunct, columns::contains))
                .map(conjunct -> TimeConstraint.matchConstraint(
                        Expressions.mapColumnIndexes(conjunct, columns::indexOf), precedingColumns.size()))
                .filter(Objects::nonNull)
                .toList();
        return constraints.stream().anyMatch(constraint -> RowTimes.isUsableDuration(constraint.lower()))
                && constraints.stream().anyMatch(constraint -> RowTimes.isUsableDuration(constraint.upper()));
    }

    private static boolean isSnapshot(Relation relation) {
        return relation instanceof Relation.Calc calc
                ? isSnapshot(calc.input())
                : relation instanceof Relation.Snapshot;
    }
}
