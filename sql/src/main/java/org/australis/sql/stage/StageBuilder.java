package org.australis.sql.stage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.Placement;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.PlanNode.WindowAggregate.Phase;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.logical.Lists;
import org.australis.sql.statement.PlannerOptions;
import org.australis.sql.time.TimeAnalysis;

/**
 * Builds one stage from its last operator downward. Row-wise operators run in the step that produces their input, so
 * rows are filtered before they cross the network. Key lists are empty throughout an unpartitioned stage.
 */
final class StageBuilder {
    private final StagePlanner planner;
    private final PlannerOptions options;
    private final TimeAnalysis times;
    private final List<QueryPlan.StageInput> ports = new ArrayList<>();
    private final Map<Request, Subtree> attachedInputs = new HashMap<>();
    private boolean isPartitioned;

    /** Operators of this stage, and their lookback from its ports. */
    private record Subtree(PlanNode root, long lookback) {}

    private record Request(PlanNode node, List<Integer> keys) {}

    StageBuilder(StagePlanner planner, PlannerOptions options, TimeAnalysis times) {
        this.planner = planner;
        this.options = options;
        this.times = times;
    }

    QueryPlan.Stage buildStage(PlanNode node, List<Integer> outputKeys) {
        Subtree subtree = includeLastOperators(node);
        int partitionCount = isPartitioned ? options.parallelism() : 1;
        return new QueryPlan.Stage(List.copyOf(ports), subtree.root(), partitionCount, subtree.lookback(), outputKeys);
    }

    /** The last operator that is not row-wise determines the stage's partitioning. */
    private Subtree includeLastOperators(PlanNode node) {
        if (PlanNodes.isRowWise(node)) {
            return stackOperator(
                    node, List.of(includeLastOperators(node.inputs().getFirst())));
        }
        List<Integer> keys = choosePartitionKeys(node);
        isPartitioned = !keys.isEmpty();
        return includeOperator(node, keys);
    }

    private List<Integer> choosePartitionKeys(PlanNode node) {
        return options.parallelism() > 1 ? Partitioning.chooseKeys(node) : List.of();
    }

    /** Places an operator in this stage, with its output partitioned on {@code keys}. */
    private Subtree includeOperator(PlanNode node, List<Integer> keys) {
        List<List<Integer>> inputKeys = Objects.requireNonNull(Partitioning.traceKeys(node, keys));
        if (node instanceof PlanNode.WindowAggregate aggregate && PlanNodes.isScan(aggregate.input())) {
            return splitAggregate(aggregate, inputKeys.getFirst());
        }
        if (node instanceof PlanNode.TopN topN && PlanNodes.isScan(topN.input())) {
            return splitTopN(topN, inputKeys.getFirst());
        }
        if (node instanceof PlanNode.TemporalJoin join) {
            // The versions have their own start and set no deadline, so no other operator may share their scan.
            Subtree left = attachInput(join.left(), inputKeys.getFirst());
            PlanNode versions = addPort(
                    planner.addScan(join.right(), 0, inputKeys.getLast()),
                    join.right().schema());
            return stackOperator(join, List.of(left, new Subtree(versions, 0)));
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
        if (inputKeys == null || node instanceof PlanNode.Input) {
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

    private Subtree stackOperator(PlanNode node, List<Subtree> inputs) {
        long inputLookback = inputs.stream().mapToLong(Subtree::lookback).max().orElseThrow();
        return new Subtree(
                PlanNodes.replaceInputs(node, Lists.map(inputs, Subtree::root)),
                Timestamps.add(inputLookback, times.computeLookback(node)));
    }
}
