package org.australis.sql.stage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.engine.plan.Forks;
import org.australis.engine.plan.PlanNode;
import org.australis.sql.logical.Lists;
import org.jspecify.annotations.Nullable;

/**
 * The operators between the forks of a plan and the operator {@code root} at which their paths {@linkplain Forks rejoin}.
 * They run in one fragment, which feeds all paths from the same batches.
 *
 * @param inputs the largest subtrees of {@code root} through which all paths from their tables lead, so no two read one
 *     table. Each may run in another step. None is a {@linkplain Forks#isForkedUnion forked union}.
 */
record Rejoin(PlanNode root, List<PlanNode> inputs) {
    static Rejoin createForRoot(PlanNode root) {
        Map<PlanNode, Integer> countsBySubtree = new HashMap<>();
        countSubtrees(root, countsBySubtree);
        Map<Integer, Integer> pathCounts = Forks.countPaths(root);
        Predicate<PlanNode> isInput = node -> {
            int subtreeCount = countsBySubtree.getOrDefault(node, 0);
            return Forks.countPaths(node).entrySet().stream()
                            .allMatch(entry ->
                                    subtreeCount * entry.getValue() == pathCounts.getOrDefault(entry.getKey(), 0))
                    && !Forks.isForkedUnion(node);
        };
        List<PlanNode> inputs = new ArrayList<>();
        collectInputs(root, isInput, inputs);
        return new Rejoin(root, List.copyOf(inputs));
    }

    private static void countSubtrees(PlanNode node, Map<PlanNode, Integer> countsBySubtree) {
        countsBySubtree.merge(node, 1, Integer::sum);
        node.inputs().forEach(input -> countSubtrees(input, countsBySubtree));
    }

    private static void collectInputs(PlanNode node, Predicate<PlanNode> isInput, List<PlanNode> inputs) {
        for (PlanNode input : node.inputs()) {
            if (isInput.test(input)) {
                Lists.addIfAbsent(inputs, input);
            } else {
                collectInputs(input, isInput, inputs);
            }
        }
    }

    /** Returns the distinct operators of this rejoin that read {@code producer} directly. */
    List<PlanNode> listConsumers(PlanNode producer) {
        return streamOperators(root)
                .filter(node -> node.inputs().contains(producer))
                .distinct()
                .toList();
    }

    private Stream<PlanNode> streamOperators(PlanNode node) {
        return inputs.contains(node)
                ? Stream.empty()
                : Stream.concat(Stream.of(node), node.inputs().stream().flatMap(this::streamOperators));
    }

    /**
     * Returns the columns on which each of {@link #inputs} must be partitioned so that the output is partitioned on
     * {@code outputKeys}. Returns null if an operator combines rows with different keys, or two paths need different columns.
     */
    @Nullable
    Map<PlanNode, List<Integer>> traceKeys(List<Integer> outputKeys) {
        Map<PlanNode, List<Integer>> keysByInput = new HashMap<>();
        return collectKeys(root, outputKeys, keysByInput) ? keysByInput : null;
    }

    private boolean collectKeys(PlanNode node, List<Integer> keys, Map<PlanNode, List<Integer>> keysByInput) {
        if (inputs.contains(node)) {
            return keysByInput.computeIfAbsent(node, _ -> keys).equals(keys);
        }
        List<List<Integer>> inputKeys = Partitioning.traceKeys(node, keys);
        return inputKeys != null
                && IntStream.range(0, inputKeys.size())
                        .allMatch(port -> collectKeys(node.inputs().get(port), inputKeys.get(port), keysByInput));
    }
}
