package org.australis.engine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.schema.Schema;
import org.australis.engine.aggregate.DeferredAggregateOperator;
import org.australis.engine.aggregate.GroupAggregateOperator;
import org.australis.engine.aggregate.GroupCondition;
import org.australis.engine.aggregate.OrderedOverOperator;
import org.australis.engine.aggregate.OverOperator;
import org.australis.engine.aggregate.RunningAggregateOperator;
import org.australis.engine.aggregate.SessionAggregateOperator;
import org.australis.engine.aggregate.SharedAggregation;
import org.australis.engine.aggregate.WindowAggregateOperator;
import org.australis.engine.join.IntervalJoinOperator;
import org.australis.engine.join.LookupJoinOperator;
import org.australis.engine.join.ReferenceJoinOperator;
import org.australis.engine.join.ReferenceSchedule;
import org.australis.engine.operator.Operator;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.australis.engine.rank.RunningTopNOperator;
import org.australis.engine.rank.TopNOperator;
import org.australis.engine.rank.TopNPruner;
import org.australis.engine.session.SessionOperator;
import org.australis.engine.stateless.CalcOperator;
import org.australis.engine.stateless.StartFilterOperator;
import org.australis.engine.stateless.UnionOperator;
import org.australis.engine.stateless.WindowAssignOperator;
import org.australis.engine.throttle.ThrottleOperator;
import org.jspecify.annotations.Nullable;

/** Compiles the plan of a fragment into a graph of operators in which equal subtrees occur once. */
public final class PipelineCompiler {
    private final PipelineOptions options;
    private final Map<PlanNode, List<OperatorGraph.Edge>> consumersByNode = new HashMap<>();
    private final List<OperatorGraph.Vertex> vertices = new ArrayList<>();
    private final List<List<OperatorGraph.Edge>> consumersByPort = new ArrayList<>();
    /** The nodes whose output arrays may be read after the call that delivers them has returned. */
    private final Set<PlanNode> retainedNodes = new HashSet<>();

    /** The operators that replace the plain ones of some nodes. */
    private final Map<PlanNode, Supplier<Operator>> specializedOperators = new HashMap<>();

    private PipelineCompiler(PipelineOptions options) {
        this.options = options;
    }

    /**
     * Compiles a plan.
     *
     * @throws AustralisException if an expression is invalid or too large, or a reference table is not in {@code options}
     */
    public static PipelineFactory compile(PlanNode root, PipelineOptions options) {
        return new PipelineCompiler(options).buildGraph(root, null);
    }

    /**
     * Compiles a scan of which one pipeline reads all the rows that its stage depends on. It may omit output that the stage would reject,
     * and shares work with the other scans that get the same instances of batches. It throws as {@link #compile} does.
     */
    public static PipelineFactory compileScan(QueryPlan plan, int scanIndex, PipelineOptions options) {
        PlanNode root = plan.scans().get(scanIndex).root();
        PipelineCompiler compiler = new PipelineCompiler(options);
        if (root instanceof PlanNode.TopN topN) {
            TopNPruner pruner = TopNPruner.tryCreate(topN);
            compiler.specializedOperators.put(root, () -> new TopNOperator(topN, pruner));
        } else if (root instanceof PlanNode.WindowAggregate partial) {
            SharedAggregation sharedAggregation = SharedAggregation.tryCreate(partial);
            Supplier<WindowAggregateOperator> factory = () -> new WindowAggregateOperator(
                    partial, options.queryStart(), options.memoryQuotaBytes(), sharedAggregation);
            GroupCondition condition = GroupCondition.deriveCondition(plan, scanIndex);
            compiler.specializedOperators.put(
                    root,
                    condition == null
                            ? factory::get
                            : DeferredAggregateOperator.compile(
                                    partial, condition, options.memoryQuotaBytes() / 4, factory));
        }
        return compiler.buildGraph(root, plan.scans().get(scanIndex).findTableSchema());
    }

    private OperatorGraph buildGraph(PlanNode root, @Nullable Schema tableSchema) {
        markRetainedNodes(root, true);
        compileNode(root).add(OperatorGraph.Edge.OUTPUT);
        return new OperatorGraph(
                vertices,
                consumersByPort,
                options.memoryQuotaBytes(),
                options.isStateScarce(),
                OutputExpansion.findSafeStepDuration(root),
                StateGrowth.analyzePlan(root),
                tableSchema == null ? null : ScanSelections.listColumns(root),
                tableSchema);
    }

    private void markRetainedNodes(PlanNode node, boolean isOutputRetained) {
        if (isOutputRetained) {
            retainedNodes.add(node);
        }
        boolean isInputRetained = switch (node) {
            case PlanNode.WindowAggregate _, PlanNode.TopN _ -> false;
            case PlanNode.Calc _, PlanNode.WindowAssign _, PlanNode.Union _ -> isOutputRetained;
            default -> true;
        };
        node.inputs().forEach(input -> markRetainedNodes(input, isInputRetained));
    }

    /** Adds a node after its inputs, and returns the mutable list of its consumers. */
    private List<OperatorGraph.Edge> compileNode(PlanNode node) {
        if (node instanceof PlanNode.Input input) {
            while (consumersByPort.size() <= input.port()) {
                consumersByPort.add(new ArrayList<>());
            }
            return consumersByPort.get(input.port());
        }
        List<OperatorGraph.Edge> consumers = consumersByNode.get(node);
        if (consumers == null) {
            SessionAggregateOperator.Fusion fusion = SessionAggregateOperator.fuseNodes(node, options.queryStart());
            List<List<OperatorGraph.Edge>> inputs = (fusion == null ? node.inputs() : List.of(fusion.input()))
                    .stream().map(this::compileNode).toList();
            for (int port = 0; port < inputs.size(); port++) {
                inputs.get(port).add(new OperatorGraph.Edge(vertices.size(), port));
            }
            consumers = new ArrayList<>();
            consumersByNode.put(node, consumers);
            vertices.add(
                    new OperatorGraph.Vertex(fusion == null ? compileOperator(node) : fusion.factory(), consumers));
        }
        return consumers;
    }

    private Supplier<Operator> compileOperator(PlanNode node) {
        Supplier<Operator> specialized = specializedOperators.get(node);
        if (specialized != null) {
            return specialized;
        }
        long queryStart = options.queryStart();
        boolean isOutputRetained = retainedNodes.contains(node);
        return switch (node) {
            case PlanNode.Calc calc -> CalcOperator.compile(calc, isOutputRetained);
            case PlanNode.Input input -> throw new IllegalArgumentException(input + " has no operator");
            case PlanNode.Union _ -> UnionOperator::new;
            case PlanNode.WindowAssign assign -> () -> new WindowAssignOperator(assign, queryStart, isOutputRetained);
            case PlanNode.SessionAssign session -> () -> new SessionOperator(session, queryStart);
            case PlanNode.ClusterAssign cluster -> () -> new SessionOperator(cluster, queryStart);
            case PlanNode.Throttle throttle -> () -> new ThrottleOperator(throttle, queryStart, options.storeFiles());
            case PlanNode.OrderedOver over -> () -> new OrderedOverOperator(over, queryStart, options.storeFiles());
            case PlanNode.WindowAggregate aggregate ->
                () -> new WindowAggregateOperator(aggregate, queryStart, options.memoryQuotaBytes(), null);
            case PlanNode.GroupAggregate aggregate ->
                () -> new GroupAggregateOperator(aggregate, options.memoryQuotaBytes());
            case PlanNode.TopN topN -> () -> new TopNOperator(topN);
            case PlanNode.Over over -> () -> new OverOperator(over, options.storeFiles());
            case PlanNode.RunningOver over -> RunningAggregateOperator.compile(over, queryStart, options.storeFiles());
            case PlanNode.RunningAggregate aggregate ->
                RunningAggregateOperator.compile(aggregate, queryStart, options.storeFiles());
            case PlanNode.RunningTopN topN -> () -> new RunningTopNOperator(topN, queryStart, options.storeFiles());
            case PlanNode.UpdateIndex index -> () -> new UpdateIndexOperator(index, options.storeFiles());
            case PlanNode.StartFilter _ -> () -> new StartFilterOperator(queryStart);
            case PlanNode.IntervalJoin join ->
                join.limit() == null
                        ? IntervalJoinOperator.compile(join, options.storeFiles())
                        : LookupJoinOperator.compile(join, options.storeFiles());
            case PlanNode.TemporalJoin join -> LookupJoinOperator.compile(join, options.storeFiles());
            case PlanNode.ReferenceJoin join -> {
                ReferenceSchedule schedule = options.referenceSchedules().get(join.table());
                yield schedule != null
                        ? ReferenceJoinOperator.compile(join, schedule)
                        : ReferenceJoinOperator.compile(join, getReferenceTable(join.table()));
            }
        };
    }

    private Batch getReferenceTable(String name) {
        Batch rows = options.referenceTables().get(name);
        if (rows == null) {
            throw new AustralisException(
                    AustralisException.Code.NOT_FOUND, "reference table " + name + " is not loaded");
        }
        return rows;
    }
}
