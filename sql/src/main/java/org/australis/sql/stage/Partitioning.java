package org.australis.sql.stage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Schema;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.JoinType;
import org.australis.engine.plan.PlanNode;
import org.australis.sql.logical.Lists;
import org.jspecify.annotations.Nullable;

/** Decides on which columns an operator can be hash-partitioned. */
final class Partitioning {
    private static final int WINDOW_COLUMN_COUNT = PlanNode.WINDOW_FIELDS.size();

    private Partitioning() {}

    /**
     * Returns the output columns on which to partition a stage that ends in {@code node}. Timestamps are left out: all rows
     * of one moment would go to one partition.
     */
    static List<Integer> chooseKeys(PlanNode node) {
        if (PlanNodes.isRowWise(node) || node instanceof PlanNode.Union || node instanceof PlanNode.Input) {
            return List.of();
        }
        Schema schema = node.schema();
        int candidateCount = node instanceof PlanNode.IntervalJoin join
                ? join.left().schema().size()
                : schema.size();
        List<Integer> keys = Lists.filter(
                Lists.createRange(0, candidateCount),
                column ->
                        schema.getType(column).kind() != DataType.Kind.TIMESTAMP && traceColumn(node, column) != null);
        List<Integer> sharedKeys = Lists.filter(keys, key -> traceSharedKeys(node, List.of(key)) != null);
        return sharedKeys.isEmpty() ? keys : sharedKeys;
    }

    /**
     * Returns, for each input, the columns on which it must be partitioned so that the operator can run per partition and
     * its output is partitioned on {@code outputKeys}. Returns null if there are none.
     */
    static @Nullable List<List<Integer>> traceKeys(PlanNode node, List<Integer> outputKeys) {
        List<List<Integer>> columnsByKey = new ArrayList<>();
        for (int key : outputKeys) {
            List<Integer> columns = traceColumn(node, key);
            if (columns == null) {
                return null;
            }
            columnsByKey.add(columns);
        }
        return Lists.map(
                Lists.createRange(0, node.inputs().size()),
                input -> Lists.map(columnsByKey, columns -> columns.get(input)));
    }

    /** Returns the keys of a self-join's shared input, or null if there is none or the two sides need different ones. */
    static @Nullable List<Integer> traceSharedKeys(PlanNode node, List<Integer> outputKeys) {
        PlanNode shared = PlanNodes.findSharedInput(node);
        List<List<Integer>> inputKeys = traceKeys(node, outputKeys);
        if (shared == null || inputKeys == null) {
            return null;
        }
        List<List<Integer>> keysBySide = new ArrayList<>();
        for (int side = 0; side < inputKeys.size(); side++) {
            PlanNode input = node.inputs().get(side);
            List<List<Integer>> traced =
                    input.equals(shared) ? List.of(inputKeys.get(side)) : traceKeys(input, inputKeys.get(side));
            if (traced == null) {
                return null;
            }
            keysBySide.add(traced.getFirst());
        }
        return keysBySide.getFirst().equals(keysBySide.getLast()) ? keysBySide.getFirst() : null;
    }

    /** Returns the column of each input that corresponds to an output column, if the operator never combines its values. */
    private static @Nullable List<Integer> traceColumn(PlanNode node, int column) {
        return switch (node) {
            case PlanNode.Input _, PlanNode.UpdateIndex _ -> null;
            case PlanNode.Union union -> Collections.nCopies(union.inputs().size(), column);
            case PlanNode.Calc calc ->
                calc.projections().get(column) instanceof Expression.ColumnReference source
                        ? List.of(source.index())
                        : null;
            case PlanNode.WindowAssign _, PlanNode.StartFilter _, PlanNode.ReferenceJoin _ ->
                column < node.inputs().getFirst().schema().size() ? List.of(column) : null;
            case PlanNode.SessionAssign session ->
                findKey(session.keys(), session.keys().indexOf(column));
            case PlanNode.ClusterAssign cluster ->
                findKey(cluster.keys(), cluster.keys().indexOf(column));
            case PlanNode.Throttle throttle ->
                findKey(throttle.keys(), throttle.keys().indexOf(column));
            case PlanNode.OrderedOver over -> findKey(over.keys(), over.keys().indexOf(column));
            case PlanNode.TopN topN -> findKey(topN.keys(), topN.keys().indexOf(column));
            case PlanNode.Over over -> findKey(over.keys(), over.keys().indexOf(column));
            case PlanNode.WindowAggregate aggregate -> findKey(aggregate.keys(), column - WINDOW_COLUMN_COUNT);
            case PlanNode.GroupAggregate aggregate -> findKey(aggregate.keys(), column);
            case PlanNode.RunningOver over -> findKey(over.keys(), over.keys().indexOf(column));
            case PlanNode.RunningTopN topN -> findKey(topN.keys(), topN.keys().indexOf(column));
            case PlanNode.RunningAggregate aggregate -> findKey(aggregate.keys(), column);
            case PlanNode.TemporalJoin join -> {
                // All versions of a key must reach one partition.
                int index = join.leftKeys().indexOf(column);
                yield index >= 0 && join.primaryKey().contains(join.rightKeys().get(index))
                        ? List.of(column, join.rightKeys().get(index))
                        : null;
            }
            case PlanNode.IntervalJoin join -> {
                int index = join.leftKeys().indexOf(column);
                if (index < 0 && join.type() == JoinType.INNER) {
                    index = join.rightKeys()
                            .indexOf(column - join.left().schema().size());
                }
                yield index < 0
                        ? null
                        : List.of(join.leftKeys().get(index), join.rightKeys().get(index));
            }
        };
    }

    private static @Nullable List<Integer> findKey(List<Integer> keys, int index) {
        return index >= 0 && index < keys.size() ? List.of(keys.get(index)) : null;
    }
}
