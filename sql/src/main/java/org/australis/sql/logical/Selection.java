package org.australis.sql.logical;

import java.util.List;
import java.util.function.UnaryOperator;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.ScalarFunction;

/**
 * The rows for which all {@code conjuncts} are true, and the columns computed from them. Expressions have no side
 * effects and yield NULL instead of failing, so a selection can be evaluated in any order and at any point of a plan.
 */
public record Selection(List<Expression> conjuncts, List<Expression> projections) {
    public Selection {
        conjuncts = conjuncts.stream()
                .flatMap(conjunct -> Expressions.splitConjuncts(conjunct).stream())
                .distinct()
                .toList();
        projections = List.copyOf(projections);
    }

    /** Returns the selection that has the effect of {@code inner} followed by this one. */
    public Selection composeWith(Selection inner) {
        Selection outer = mapExpressions(expression -> Expressions.substituteColumns(expression, inner.projections));
        return new Selection(Lists.concatenate(inner.conjuncts, outer.conjuncts), outer.projections);
    }

    public Selection mapExpressions(UnaryOperator<Expression> mapper) {
        return new Selection(Lists.map(conjuncts, mapper), Lists.map(projections, mapper));
    }

    public Selection removeConjuncts(List<Expression> removed) {
        return new Selection(Lists.filter(conjuncts, conjunct -> !removed.contains(conjunct)), projections);
    }

    /** Returns the conjuncts that each of {@code selections} has. */
    public static List<Expression> listCommonConjuncts(List<Selection> selections) {
        return Lists.filter(
                selections.getFirst().conjuncts,
                conjunct -> selections.stream().allMatch(selection -> selection.conjuncts.contains(conjunct)));
    }

    /** Returns conjuncts that keep the rows that any of {@code selections} keeps. */
    public static List<Expression> uniteFilters(List<Selection> selections) {
        List<Expression> common = listCommonConjuncts(selections);
        List<List<Expression>> remainders = selections.stream()
                .map(selection -> selection.removeConjuncts(common).conjuncts)
                .distinct()
                .toList();
        return remainders.stream().anyMatch(List::isEmpty)
                ? common
                : Lists.concatenate(
                        common,
                        List.of(Expressions.combineOperands(
                                ScalarFunction.OR,
                                Lists.map(
                                        remainders,
                                        remainder -> Expressions.combineOperands(ScalarFunction.AND, remainder)))));
    }

    public List<Expression> listExpressions() {
        return Lists.concatenate(conjuncts, projections);
    }
}
