package org.australis.sql.stage;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.australis.engine.plan.UpsertLog;
import org.australis.sql.physical.OperatorTree;
import org.australis.sql.statement.PlannerOptions;

/** Builds a {@link QueryPlan} from an operator tree, and collects its scans and stages in topological order. */
public final class StagePlanner {
    private final OperatorTree tree;
    private final PlannerOptions options;
    private final ForkConstraints forks;
    private final List<QueryPlan.Scan> scans = new ArrayList<>();
    private final List<QueryPlan.Stage> stages = new ArrayList<>();

    private StagePlanner(OperatorTree tree, PlannerOptions options, ForkConstraints forks) {
        this.tree = tree;
        this.options = options;
        this.forks = forks;
    }

    public static QueryPlan planStages(OperatorTree tree, Schema schema, PlannerOptions options) {
        StartPlanner start = new StartPlanner(tree);
        PlanNode root = ForkRewriter.rewriteTree(start.getRoot());
        StagePlanner planner = new StagePlanner(tree, options, new ForkConstraints(root));
        QueryPlan.StageInput last = planner.addProducer(root, List.of());
        if (last.scan() || planner.stages.getLast().partitionCount() > 1) {
            PlanNode merge = new PlanNode.Input(0, tree.root().schema());
            planner.stages.add(new QueryPlan.Stage(List.of(last), merge, 1, 0, List.of()));
        }
        UpsertLog log = tree.upsertLog();
        if (log != null) {
            QueryPlan.Stage stage = planner.stages.removeLast();
            planner.stages.add(new QueryPlan.Stage(
                    stage.inputs(),
                    new PlanNode.UpdateIndex(
                            stage.root(),
                            log.keyColumns(),
                            Objects.requireNonNullElse(options.stateTtl(), Timestamps.END)),
                    1,
                    Timestamps.END,
                    stage.outputKeys()));
        }
        return new QueryPlan(
                schema,
                List.copyOf(planner.scans),
                List.copyOf(planner.stages),
                tree.referenceTables(),
                start.computeStartLookback(),
                start.computeStartDuration(),
                options.stateTtl(),
                tree.upsertLog());
    }

    /** Adds the scan or stage that ends in {@code node}, after everything that it reads. */
    QueryPlan.StageInput addProducer(PlanNode node, List<Integer> outputKeys) {
        if (PlanNodes.isScan(node)) {
            return addScan(node, 0, outputKeys);
        }
        QueryPlan.Stage stage = new StageBuilder(this, options, tree.times(), forks).buildStage(node, outputKeys);
        stages.add(stage);
        return new QueryPlan.StageInput(false, stages.size() - 1);
    }

    /** Adds a scan. {@code root} is a chain of operators over one table. */
    QueryPlan.StageInput addScan(PlanNode root, long lookback, List<Integer> outputKeys) {
        PlanNode leaf = root;
        while (!leaf.inputs().isEmpty()) {
            leaf = leaf.inputs().getFirst();
        }
        TableDefinition table = tree.tables().get(((PlanNode.Input) leaf).port());
        scans.add(new QueryPlan.Scan(
                table.name(),
                StreamPruning.derivePredicate(root, table),
                connectToFirstPort(root),
                lookback,
                outputKeys));
        return new QueryPlan.StageInput(true, scans.size() - 1);
    }

    private static PlanNode connectToFirstPort(PlanNode node) {
        return node instanceof PlanNode.Input input
                ? new PlanNode.Input(0, input.schema())
                : PlanNodes.replaceInputs(
                        node, List.of(connectToFirstPort(node.inputs().getFirst())));
    }
}
