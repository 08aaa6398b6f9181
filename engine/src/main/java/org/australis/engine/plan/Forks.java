package org.australis.engine.plan;

import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Finds the operators at which several paths from one input port rejoin. If those paths lack different input, such an
 * operator emits rows that no subset of the input gives.
 *
 * <p>An operator <i>combines</i> an input if one output row can depend on several rows of that input, or on the absence of
 * one. The parameter {@code isCombined} says whether a later, non-monotonic operator combines the output of {@code node}.
 */
public final class Forks {
    private Forks() {}

    /** Returns whether {@code node} is a self-join or combines a union of forked paths, and the result is not monotonic. */
    public static boolean isRejoin(PlanNode node, boolean isCombined) {
        return (isSelfJoin(node)
                        || streamPorts(node)
                                .anyMatch(port -> combinesInput(node, port)
                                        && isForkedUnion(node.inputs().get(port))))
                && (isCombined || !Monotonicity.isMonotonic(node));
    }

    /** Returns {@code isCombined} for the input of {@code node} at {@code port}. */
    public static boolean isInputCombined(PlanNode node, int port, boolean isCombined) {
        return isCombined || (combinesInput(node, port) && !Monotonicity.isMonotonic(node));
    }

    /** Returns whether {@code node} passes on, uncombined, the rows of a union whose branches read a common port. */
    public static boolean isForkedUnion(PlanNode node) {
        return (node instanceof PlanNode.Union && haveCommonPort(node))
                || streamPorts(node)
                        .anyMatch(port -> !combinesInput(node, port)
                                && isForkedUnion(node.inputs().get(port)));
    }

    /** Returns the number of paths from each input port to {@code node}, in port order. */
    public static Map<Integer, Integer> countPaths(PlanNode node) {
        Map<Integer, Integer> countsByPort = new TreeMap<>();
        addPaths(node, countsByPort);
        return countsByPort;
    }

    private static void addPaths(PlanNode node, Map<Integer, Integer> countsByPort) {
        if (node instanceof PlanNode.Input input) {
            countsByPort.merge(input.port(), 1, Integer::sum);
        }
        node.inputs().forEach(input -> addPaths(input, countsByPort));
    }

    private static boolean combinesInput(PlanNode node, int port) {
        return node.properties().combinedPorts().contains(port) || isSelfJoin(node);
    }

    private static boolean isSelfJoin(PlanNode node) {
        return !(node instanceof PlanNode.Union) && haveCommonPort(node);
    }

    /** Returns whether two inputs of {@code node} read one port. */
    private static boolean haveCommonPort(PlanNode node) {
        return node.inputs().size() > 1
                && countPaths(node).size()
                        < node.inputs().stream()
                                .mapToInt(input -> countPaths(input).size())
                                .sum();
    }

    private static IntStream streamPorts(PlanNode node) {
        return IntStream.range(0, node.inputs().size());
    }
}
