package org.australis.sql.time;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;

/**
 * Derives the key of a query without the option {@code key}: all columns but the aggregates whose group the other columns identify.
 * So a correction of an aggregate keeps its alert's id, and no two different rows of a record share one.
 */
public final class DefaultKeyAnalysis {
    /**
     * What is known of a column.
     *
     * @param identity equal for columns that determine each other
     * @param determinants the identities of columns that together determine it
     */
    private record Origin(Object identity, Set<Object> determinants, boolean isAggregate) {
        static Origin createIndependent() {
            Object identity = new Object();
            return new Origin(identity, Set.of(identity), false);
        }

        static Origin createDerived(Stream<Origin> sources, boolean isAggregate) {
            return new Origin(
                    new Object(),
                    sources.flatMap(source -> source.determinants().stream()).collect(Collectors.toSet()),
                    isAggregate);
        }

        /** A group is identified by the value of its key, however that was computed. */
        Origin asGroupKey() {
            return new Origin(identity, Set.of(identity), false);
        }
    }

    private DefaultKeyAnalysis() {}

    public static List<Integer> deriveKeyColumns(QueryPlan plan) {
        List<Origin> columns = analyzeStage(plan, plan.stages().getLast());
        Set<Object> keptIdentities = columns.stream()
                .filter(column -> !column.isAggregate())
                .map(Origin::identity)
                .collect(Collectors.toSet());
        return IntStream.range(0, columns.size())
                .filter(index -> !columns.get(index).isAggregate()
                        || !keptIdentities.containsAll(columns.get(index).determinants()))
                .boxed()
                .toList();
    }

    private static List<Origin> analyzeStage(QueryPlan plan, QueryPlan.Stage stage) {
        return analyzeNode(stage.root(), input -> {
            QueryPlan.StageInput producer = stage.inputs().get(input.port());
            return producer.scan()
                    ? analyzeNode(
                            plan.scans().get(producer.index()).root(), table -> appendIndependent(List.of(), table))
                    : analyzeStage(plan, plan.stages().get(producer.index()));
        });
    }

    private static List<Origin> analyzeNode(PlanNode node, Function<PlanNode.Input, List<Origin>> ports) {
        Supplier<List<Origin>> input = () -> analyzeNode(node.inputs().getFirst(), ports);
        return switch (node) {
            case PlanNode.Input port -> ports.apply(port);
            case PlanNode.Calc calc -> projectColumns(input.get(), calc.projections());
            case PlanNode.WindowAssign windows ->
                Lists.concatenate(input.get(), createWindowBounds(windows.cumulative()));
            case PlanNode.WindowAggregate aggregate
            when aggregate.phase() != PlanNode.WindowAggregate.Phase.PARTIAL -> {
                List<Origin> bounds = createWindowBounds(aggregate.cumulative());
                List<Origin> keys = selectKeys(input.get(), aggregate.keys());
                yield appendAggregates(
                        Lists.concatenate(bounds, keys), Lists.concatenate(List.of(bounds.getLast()), keys), node);
            }
            case PlanNode.GroupAggregate aggregate -> {
                List<Origin> keys = selectKeys(input.get(), aggregate.keys());
                yield appendAggregates(keys, keys, node);
            }
            case PlanNode.Over over -> {
                List<Origin> columns = input.get();
                yield appendAggregates(
                        columns,
                        selectKeys(
                                columns,
                                Lists.concatenate(
                                        over.keys(), List.of(over.time().index()))),
                        node);
            }
            case PlanNode.IntervalJoin join ->
                appendIndependent(Lists.concatenate(input.get(), analyzeNode(join.right(), ports)), node);
            // These keep the columns of their first input, and may append others.
            case PlanNode.SessionAssign _,
                    PlanNode.ClusterAssign _,
                    PlanNode.Throttle _,
                    PlanNode.TopN _,
                    PlanNode.OrderedOver _,
                    PlanNode.TemporalJoin _,
                    PlanNode.ReferenceJoin _ -> appendIndependent(input.get(), node);
            default -> appendIndependent(List.of(), node);
        };
    }

    private static List<Origin> projectColumns(List<Origin> input, List<Expression> projections) {
        return Lists.map(projections, projection -> {
            if (projection instanceof Expression.ColumnReference reference) {
                return input.get(reference.index());
            }
            List<Origin> sources = Expressions.collectColumns(List.of(projection)).keySet().stream()
                    .map(input::get)
                    .toList();
            return Origin.createDerived(sources.stream(), sources.stream().anyMatch(Origin::isAggregate));
        });
    }

    /** Cumulative windows share their start. */
    private static List<Origin> createWindowBounds(boolean isCumulative) {
        Origin end = Origin.createIndependent();
        return List.of(isCumulative ? Origin.createDerived(Stream.of(end), false) : end, end);
    }

    private static List<Origin> selectKeys(List<Origin> columns, List<Integer> indexes) {
        return Lists.map(indexes, index -> columns.get(index).asGroupKey());
    }

    private static List<Origin> appendAggregates(List<Origin> columns, List<Origin> groupKeys, PlanNode node) {
        return Stream.concat(columns.stream(), Stream.generate(() -> Origin.createDerived(groupKeys.stream(), true)))
                .limit(node.schema().size())
                .toList();
    }

    private static List<Origin> appendIndependent(List<Origin> columns, PlanNode node) {
        return Stream.concat(columns.stream(), Stream.generate(Origin::createIndependent))
                .limit(node.schema().size())
                .toList();
    }
}
