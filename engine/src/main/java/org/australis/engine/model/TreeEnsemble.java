package org.australis.engine.model;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.australis.core.value.Values;

/** The trees of a TreeEnsembleRegressor or TreeEnsembleClassifier, in arrays indexed by node. It is immutable. */
final class TreeEnsemble {
    private enum Mode {
        LEAF,
        BRANCH_LEQ,
        BRANCH_LT,
        BRANCH_GTE,
        BRANCH_GT,
        BRANCH_EQ,
        BRANCH_NEQ
    }

    private record NodeId(long tree, long node) {}

    private final Mode[] modes;
    private final long[] featureIndexes;
    private final double[] thresholds;
    private final long[] followsTrueIfMissing;
    private final int[] trueNodes;
    private final int[] falseNodes;
    private final int[] roots;

    /** The weights of a leaf are a linked list, which ends at -1. */
    private final int[] firstWeights;

    private final int[] nextWeights;
    private final long[] targetIndexes;
    private final double[] weights;
    private final int targetCount;

    /** {@code prefix} begins the names of the attributes of the leaves. */
    TreeEnsemble(OnnxNode node, String prefix, int featureCount, int targetCount) {
        this.targetCount = targetCount;
        long[] treeIds = node.listIntegers("nodes_treeids");
        long[] nodeIds = node.listIntegers("nodes_nodeids");
        long[] trueIds = node.listIntegers("nodes_truenodeids");
        long[] falseIds = node.listIntegers("nodes_falsenodeids");
        long[] missingFlags = node.listIntegers("nodes_missing_value_tracks_true");
        int nodeCount = nodeIds.length;
        followsTrueIfMissing = missingFlags.length == 0 ? new long[nodeCount] : missingFlags;
        featureIndexes = node.listIntegers("nodes_featureids");
        thresholds = node.listFloats("nodes_values");
        modes = node.listStrings("nodes_modes").stream()
                .map(name -> parseMode(node, name))
                .toArray(Mode[]::new);
        long[] leafTreeIds = node.listIntegers(prefix + "_treeids");
        long[] leafNodeIds = node.listIntegers(prefix + "_nodeids");
        targetIndexes = node.listIntegers(prefix + "_ids");
        weights = node.listFloats(prefix + "_weights");
        node.requireValid(
                nodeCount > 0
                        && IntStream.of(
                                        treeIds.length,
                                        trueIds.length,
                                        falseIds.length,
                                        followsTrueIfMissing.length,
                                        featureIndexes.length,
                                        thresholds.length,
                                        modes.length)
                                .allMatch(length -> length == nodeCount)
                        && IntStream.of(leafTreeIds.length, leafNodeIds.length, targetIndexes.length)
                                .allMatch(length -> length == weights.length),
                "has attributes of different lengths");
        Map<NodeId, Integer> indexesById = new HashMap<>();
        Map<Long, Integer> rootsByTree = new LinkedHashMap<>();
        for (int index = 0; index < nodeCount; index++) {
            indexesById.put(new NodeId(treeIds[index], nodeIds[index]), index);
            rootsByTree.putIfAbsent(treeIds[index], index);
        }
        roots = rootsByTree.values().stream().mapToInt(Integer::intValue).toArray();
        trueNodes = new int[nodeCount];
        falseNodes = new int[nodeCount];
        for (int index = 0; index < nodeCount; index++) {
            if (modes[index] != Mode.LEAF) {
                node.requireValid(
                        featureIndexes[index] >= 0 && featureIndexes[index] < featureCount,
                        "tests a feature that its input lacks");
                trueNodes[index] = findNode(node, indexesById, new NodeId(treeIds[index], trueIds[index]));
                falseNodes[index] = findNode(node, indexesById, new NodeId(treeIds[index], falseIds[index]));
            }
        }
        node.requireValid(isAcyclic(), "has a tree with a cycle");
        firstWeights = new int[nodeCount];
        Arrays.fill(firstWeights, -1);
        nextWeights = new int[weights.length];
        for (int weight = weights.length - 1; weight >= 0; weight--) {
            node.requireValid(
                    targetIndexes[weight] >= 0 && targetIndexes[weight] < targetCount,
                    "has a leaf for a class or target that it lacks");
            int leaf = findNode(node, indexesById, new NodeId(leafTreeIds[weight], leafNodeIds[weight]));
            nextWeights[weight] = firstWeights[leaf];
            firstWeights[leaf] = weight;
        }
    }

    int getTreeCount() {
        return roots.length;
    }

    boolean hasSingleTarget() {
        return LongStream.of(targetIndexes).distinct().count() == 1;
    }

    boolean hasNegativeWeight() {
        return Arrays.stream(weights).anyMatch(weight -> weight < 0);
    }

    /** Returns the sum of the weights of each target, over the leaf that each tree selects. */
    double[] sumLeaves(double[] features) {
        double[] sums = new double[targetCount];
        for (int root : roots) {
            int node = root;
            while (modes[node] != Mode.LEAF) {
                node = testCondition(node, features[(int) featureIndexes[node]]) ? trueNodes[node] : falseNodes[node];
            }
            for (int weight = firstWeights[node]; weight >= 0; weight = nextWeights[weight]) {
                sums[(int) targetIndexes[weight]] += weights[weight];
            }
        }
        return sums;
    }

    private boolean testCondition(int node, double value) {
        double threshold = thresholds[node];
        return switch (modes[node]) {
                    case BRANCH_LEQ -> value <= threshold;
                    case BRANCH_LT -> value < threshold;
                    case BRANCH_GTE -> value >= threshold;
                    case BRANCH_GT -> value > threshold;
                    case BRANCH_EQ -> value == threshold;
                    case BRANCH_NEQ, LEAF -> value != threshold;
                }
                || (Double.isNaN(value) && followsTrueIfMissing[node] != 0);
    }

    /** Removes nodes without a parent until none is left. Branches may share a subtree. */
    private boolean isAcyclic() {
        int[] parentCounts = new int[modes.length];
        IntStream.range(0, modes.length).flatMap(this::streamChildren).forEach(child -> parentCounts[child]++);
        IntArrayList removedNodes =
                IntArrayList.toList(IntStream.range(0, modes.length).filter(node -> parentCounts[node] == 0));
        for (int index = 0; index < removedNodes.size(); index++) {
            for (int child : streamChildren(removedNodes.getInt(index)).toArray()) {
                if (--parentCounts[child] == 0) {
                    removedNodes.add(child);
                }
            }
        }
        return removedNodes.size() == modes.length;
    }

    private IntStream streamChildren(int node) {
        return modes[node] == Mode.LEAF ? IntStream.empty() : IntStream.of(trueNodes[node], falseNodes[node]);
    }

    private static int findNode(OnnxNode node, Map<NodeId, Integer> indexesById, NodeId id) {
        Integer index = indexesById.get(id);
        if (index == null) {
            throw node.createError("refers to node " + id.node() + " of tree " + id.tree() + ", which it lacks");
        }
        return index;
    }

    private static Mode parseMode(OnnxNode node, String name) {
        try {
            return Mode.valueOf(name);
        } catch (IllegalArgumentException _) {
            throw node.createError("has the unknown mode " + Values.quoteText(name));
        }
    }
}
