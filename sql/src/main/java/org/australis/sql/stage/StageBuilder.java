package org.australis.sql.stage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.Placement;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.PlanNode.WindowAggregate.Phase;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.logical.Lists;
import org.australis.sql.statement.PlannerOptions;
import org.australis.sql.time.TimeAnalysis;
import org.jspecify.annotations.Nullable;

/**
 * Builds one stage from its last operator downward. Row-wise operators run in the step that produces their input, so
 * rows are filtered before they cross the network. Key lists are empty throughout an unpartitioned stage. A
 * {@link Rejoin} is never divided, whatever the options.
 */
final class StageBuilder {
    private final StagePlanner planner;
    private final PlannerOptions options;
    private final TimeAnalysis times;
    private final ForkConstraints forks;
    private final List<QueryPlan.StageInput> ports = new ArrayList<>();
    private final Map<Request, Subtree> attachedInputs = new HashMap<>();
    private boolean isPartitioned;

    /** Operators of this stage, and their lookback from its ports. */
    private record Subtree(PlanNode root, long lookback) {}

    private record Request(PlanNode node, List<Integer> keys) {}

    StageBuilder(StagePlanner planner, PlannerOptions options, TimeAnalysis times, ForkConstraints forks) {
        this.planner = planner;
        this.options = options;
        this.times = times;
        this.forks = forks;
    }

    QueryPlan.Stage buildStage(PlanNode node, List<Integer> outputKeys) {
        Subtree subtree = includeLastOperators(node, null);
        int partitionCount = isPartitioned ? options.parallelism() : 1;
        return new QueryPlan.Stage(List.copyOf(ports), subtree.root(), partitionCount, subtree.lookback(), outputKeys);
    }

    /**
     * The last operator that is not row-wise determines the stage's partitioning.
     *
     * @param outputPredicate what the only consumer of {@code node} requires of its rows, or null
     */
    private Subtree includeLastOperators(PlanNode node, @Nullable Expression outputPredicate) {
        if (PlanNodes.isRowWise(node)) {
            Expression predicate = node instanceof PlanNode.Calc calc ? calc.predicate() : null;
            return stackOperator(
                    node, List.of(includeLastOperators(node.inputs().getFirst(), predicate)));
        }
        List<Integer> keys = choosePartitionKeys(node);
        isPartitioned = !keys.isEmpty();
        return outputPredicate != null
                        && node instanceof PlanNode.WindowAggregate aggregate
                        && forks.findRejoin(node) == null
                ? includeOperator(ExtremumCutoffs.applyPredicate(aggregate, outputPredicate), keys)
                : includeOperator(node, keys);
    }

    private List<Integer> choosePartitionKeys(PlanNode node) {
        return options.parallelism() > 1
                ? Lists.filter(Partitioning.chooseKeys(node), key -> forks.allowsPartitionKey(node, key))
                : List.of();
    }

    /** Places an operator in this stage, with its output partitioned on {@code keys}. */
    private Subtree includeOperator(PlanNode node, List<Integer> keys) {
        Rejoin rejoin = forks.findRejoin(node);
        if (rejoin != null) {
            return includeRejoin(rejoin, keys);
        }
        List<List<Integer>> inputKeys = Objects.requireNonNull(Partitioning.traceKeys(node, keys));
        if (node instanceof PlanNode.WindowAggregate aggregate && PlanNodes.isScan(aggregate.input())) {
            return splitAggregate(aggregate, inputKeys.getFirst());
        }
        if (node instanceof PlanNode.TopN topN && PlanNodes.isScan(topN.input())) {
            return splitTopN(topN, inputKeys.getFirst());
        }
        PlanNode shared = PlanNodes.findSharedInput(node);
        List<Integer> sharedKeys = Partitioning.traceSharedKeys(node, keys);
        if (shared != null && sharedKeys != null) {
            Subtree input = attachInput(shared, sharedKeys);
            return stackOperator(
                    node,
                    Lists.map(
                            node.inputs(), side -> side.equals(shared) ? input : stackOperator(side, List.of(input))));
        }
        return stackOperator(
                node,
                Lists.map(
                        Lists.createRange(0, inputKeys.size()),
                        index -> attachInput(node.inputs().get(index), inputKeys.get(index))));
    }

    private Subtree includeRejoin(Rejoin rejoin, List<Integer> keys) {
        Map<PlanNode, List<Integer>> keysByInput = Objects.requireNonNull(rejoin.traceKeys(keys));
        Map<PlanNode, Subtree> leaves = new HashMap<>();
        for (PlanNode input : rejoin.inputs()) {
            List<Integer> inputKeys = Objects.requireNonNull(keysByInput.get(input));
            SharedPanes panes = SharedPanes.findForInput(rejoin, input);
            leaves.putAll(
                    panes == null ? Map.of(input, attachInput(input, inputKeys)) : splitAggregates(panes, inputKeys));
        }
        return stackOperators(rejoin.root(), leaves);
    }

    /** Computes an input in this stage if possible, and otherwise reads it through a port. Equal inputs share one port. */
    private Subtree attachInput(PlanNode node, List<Integer> keys) {
        Request request = new Request(node, keys);
        Subtree subtree = attachedInputs.get(request);
        if (subtree == null) {
            subtree = canInclude(node, keys)
                    ? includeOperator(node, keys)
                    : new Subtree(addPort(planner.addProducer(node, keys), node.schema()), 0);
            attachedInputs.put(request, subtree);
        }
        return subtree;
    }

    private boolean canInclude(PlanNode node, List<Integer> keys) {
        List<List<Integer>> inputKeys = Partitioning.traceKeys(node, keys);
        if (inputKeys == null || node instanceof PlanNode.Input || !forks.keepsRejoinWhole(node, keys)) {
            return false;
        }
        if (PlanNodes.isRowWise(node)) {
            return canInclude(node.inputs().getFirst(), inputKeys.getFirst());
        }
        boolean keepsParallelism = isPartitioned || choosePartitionKeys(node).isEmpty();
        return node instanceof PlanNode.Union || (options.placement() == Placement.FUSED && keepsParallelism);
    }

    /** Each region aggregates its own panes, and this stage merges them into windows. */
    private Subtree splitAggregate(PlanNode.WindowAggregate aggregate, List<Integer> keys) {
        PlanNode partial = PlanNodes.copyAggregate(
                aggregate, aggregate.input(), Phase.PARTIAL, aggregate.timeColumn(), aggregate.keys());
        long finalLookback = aggregate.size() - Timestamps.computeGcd(aggregate.slide(), aggregate.size());
        QueryPlan.StageInput scan = planner.addScan(
                partial,
                times.computeLookback(aggregate) - finalLookback,
                Lists.map(keys, key -> 1 + aggregate.keys().indexOf(key)));
        List<Integer> finalKeys = Lists.createRange(1, 1 + aggregate.keys().size());
        return new Subtree(
                PlanNodes.copyAggregate(aggregate, addPort(scan, partial.schema()), Phase.FINAL, 0, finalKeys),
                finalLookback);
    }

    /** As {@link #splitAggregate}, for aggregates that read one scan. Returns the subtree of each. */
    private Map<PlanNode, Subtree> splitAggregates(SharedPanes panes, List<Integer> scanKeys) {
        PlanNode.WindowAggregate partial = panes.getPartial();
        QueryPlan.StageInput scan =
                planner.addScan(partial, times.computeLookback(partial), Lists.map(scanKeys, panes::mapScanKey));
        PlanNode port = addPort(scan, partial.schema());
        Map<PlanNode, Subtree> subtrees = new HashMap<>();
        panes.createFinalPhases(port)
                .forEach((aggregate, finalPhase) ->
                        subtrees.put(aggregate, new Subtree(finalPhase, aggregate.size() - partial.size())));
        return subtrees;
    }

    /** Each region sends its own first rows. They all arrive at the partition's result time. */
    private Subtree splitTopN(PlanNode.TopN topN, List<Integer> keys) {
        PlanNode partial = new PlanNode.TopN(
                topN.input(), topN.time(), topN.keys(), topN.order(), topN.limit(), false, topN.ranking());
        QueryPlan.StageInput scan = planner.addScan(partial, times.computeLookback(topN), keys);
        return new Subtree(PlanNodes.replaceInputs(topN, List.of(addPort(scan, partial.schema()))), 0);
    }

    private PlanNode addPort(QueryPlan.StageInput producer, Schema schema) {
        ports.add(producer);
        return new PlanNode.Input(ports.size() - 1, schema);
    }

    /** Places the operators from {@code node} down to the keys of {@code leaves} in this stage. */
    private Subtree stackOperators(PlanNode node, Map<PlanNode, Subtree> leaves) {
        Subtree leaf = leaves.get(node);
        return leaf != null
                ? leaf
                : stackOperator(node, Lists.map(node.inputs(), input -> stackOperators(input, leaves)));
    }

    private Subtree stackOperator(PlanNode node, List<Subtree> inputs) {
        long inputLookback = inputs.stream().mapToLong(Subtree::lookback).max().orElseThrow();
        return new Subtree(
                PlanNodes.replaceInputs(node, Lists.map(inputs, Subtree::root)),
                Timestamps.add(inputLookback, times.computeLookback(node)));
    }
}
