package org.australis.sql.stage;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.australis.engine.plan.Forks;
import org.australis.engine.plan.PlanNode;
import org.australis.sql.logical.Expressions;
import org.jspecify.annotations.Nullable;

/**
 * Limits the division of a tree into fragments, so that no operator combines two reads of one table row. Two fragments can read
 * different tentative versions of one producer. Operators fork a row, and so do the partitions of a stage whose keys
 * give that row more than one value.
 */
final class ForkConstraints {
    private final Map<PlanNode, Rejoin> rejoinsByRoot = new HashMap<>();

    /** The operators outside rejoins, and the roots of rejoins, whose output a later operator {@linkplain Forks combines}. */
    private final Set<PlanNode> combinedNodes = new HashSet<>();

    ForkConstraints(PlanNode root) {
        collectConstraints(root, false);
    }

    /** Returns the rejoin that ends in {@code node}, or null. */
    @Nullable
    Rejoin findRejoin(PlanNode node) {
        return rejoinsByRoot.get(node);
    }

    /** Returns whether partitioning the output of {@code node} on {@code keys} divides no rejoin that ends in it. */
    boolean keepsRejoinWhole(PlanNode node, List<Integer> keys) {
        Rejoin rejoin = findRejoin(node);
        return rejoin == null || rejoin.traceKeys(keys) != null;
    }

    /** Returns whether a stage that ends in {@code node} may be partitioned on its output column {@code key}. */
    boolean allowsPartitionKey(PlanNode node, int key) {
        return combinedNodes.contains(node) ? separatesTableRows(node, key) : keepsRejoinWhole(node, List.of(key));
    }

    /** Returns whether all output rows of {@code node} that one table row can affect have the same value in {@code column}. */
    private boolean separatesTableRows(PlanNode node, int column) {
        if (node instanceof PlanNode.Input) {
            return true;
        }
        if (node instanceof PlanNode.Calc calc) {
            return Expressions.referencesOnly(
                    calc.projections().get(column), index -> separatesTableRows(calc.input(), index));
        }
        Rejoin rejoin = findRejoin(node);
        if (rejoin != null) {
            Map<PlanNode, List<Integer>> keysByInput = rejoin.traceKeys(List.of(column));
            return keysByInput != null
                    && keysByInput.entrySet().stream()
                            .allMatch(entry -> separatesTableRows(
                                    entry.getKey(), entry.getValue().getFirst()));
        }
        List<List<Integer>> inputKeys = Partitioning.traceKeys(node, List.of(column));
        return inputKeys != null
                && IntStream.range(0, inputKeys.size())
                        .allMatch(port -> separatesTableRows(
                                node.inputs().get(port), inputKeys.get(port).getFirst()));
    }

    private void collectConstraints(PlanNode node, boolean isCombined) {
        if (isCombined) {
            combinedNodes.add(node);
        }
        if (Forks.isRejoin(node, isCombined)) {
            rejoinsByRoot
                    .computeIfAbsent(node, Rejoin::createForRoot)
                    .inputs()
                    .forEach(input -> collectConstraints(input, true));
            return;
        }
        for (int port = 0; port < node.inputs().size(); port++) {
            collectConstraints(node.inputs().get(port), Forks.isInputCombined(node, port, isCombined));
        }
    }
}
