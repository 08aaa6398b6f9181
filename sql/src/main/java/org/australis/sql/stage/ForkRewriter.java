package org.australis.sql.stage;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.Forks;
import org.australis.engine.plan.PlanNode;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Selection;
import org.australis.sql.physical.InputColumns;
import org.australis.sql.physical.OperatorPlanner;

/** Gives the paths from each fork of a {@link Rejoin} a common filter and projection, so that one step can produce their input. */
final class ForkRewriter {
    private ForkRewriter() {}

    /** Returns a tree with the same rows and result times. */
    static PlanNode rewriteTree(PlanNode root) {
        return rewriteNode(root, false);
    }

    private static PlanNode rewriteNode(PlanNode node, boolean isCombined) {
        if (node instanceof PlanNode.Input) {
            return node;
        }
        if (!Forks.isRejoin(node, isCombined)) {
            return PlanNodes.replaceInputs(
                    node,
                    Lists.map(
                            Lists.createRange(0, node.inputs().size()),
                            port -> rewriteNode(
                                    node.inputs().get(port), Forks.isInputCombined(node, port, isCombined))));
        }
        Rejoin rejoin = Rejoin.createForRoot(node);
        Map<PlanNode, PlanNode> replacements = new HashMap<>();
        for (PlanNode input : rejoin.inputs()) {
            PlanNode source = rewriteNode(input, true);
            replacements.put(input, source);
            List<PlanNode> consumers = rejoin.listConsumers(input);
            if (consumers.stream().allMatch(PlanNode.Calc.class::isInstance)) {
                replacements.putAll(shareSelections(source, Lists.map(consumers, PlanNode.Calc.class::cast)));
            }
        }
        return replaceSubtrees(node, replacements);
    }

    /**
     * Returns, for each of {@code calcs}, an equivalent that selects from the rows and columns of {@code source} that any of
     * them needs. A value that all of them compute is a shared column, so that it can be a partition key.
     * Returns nothing if there is no such value and {@code source} is not a table, since the join planner has then selected its output.
     */
    private static Map<PlanNode, PlanNode> shareSelections(PlanNode source, List<PlanNode.Calc> calcs) {
        List<Selection> selections = Lists.map(calcs, PlanNodes::getSelection);
        List<Expression> commonConjuncts = Selection.listCommonConjuncts(selections);
        List<Selection> remainders = Lists.map(selections, selection -> selection.removeConjuncts(commonConjuncts));
        List<Expression> commonValues = Lists.filter(
                selections.getFirst().projections(),
                value -> !(value instanceof Expression.ColumnReference)
                        && selections.stream()
                                .allMatch(selection -> selection.projections().contains(value)));
        if (commonValues.isEmpty() && !(source instanceof PlanNode.Input)) {
            return Map.of();
        }
        InputColumns columns = new InputColumns(
                source.schema().size(),
                remainders.stream()
                        .flatMap(remainder -> remainder.listExpressions().stream())
                        .filter(value -> !commonValues.contains(value))
                        .toList(),
                commonValues);
        PlanNode shared =
                OperatorPlanner.applySelection(source, columns.createSelection(Selection.uniteFilters(selections)));
        Map<PlanNode, PlanNode> replacements = new HashMap<>();
        for (int index = 0; index < calcs.size(); index++) {
            replacements.put(
                    calcs.get(index),
                    OperatorPlanner.applySelection(shared, remainders.get(index).mapExpressions(columns::mapOperand)));
        }
        return replacements;
    }

    private static PlanNode replaceSubtrees(PlanNode node, Map<PlanNode, PlanNode> replacements) {
        PlanNode replacement = replacements.get(node);
        return replacement != null
                ? replacement
                : PlanNodes.replaceInputs(
                        node, Lists.map(node.inputs(), input -> replaceSubtrees(input, replacements)));
    }
}
