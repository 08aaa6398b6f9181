package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.engine.plan.JoinType;
import org.australis.engine.plan.Placement;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.junit.jupiter.api.Test;

/**
 * Checks, without the planner's analysis, that no operator combines rows that came from one table through different ports. The
 * properties {@code australis.sql.queryCount} and {@code australis.sql.firstSeed} configure a longer run.
 */
class RandomForkTest {
    private static final int QUERY_COUNT = Integer.getInteger("australis.sql.queryCount", 100);
    private static final int FIRST_SEED = Integer.getInteger("australis.sql.firstSeed", 0);

    /**
     * Where an operator's output comes from.
     *
     * @param portsByTable the ports of the operator's stage through which it reads each table
     * @param isMonotonic whether more input only adds rows
     * @param forkedTables the tables of which several reads are unioned and not yet combined
     * @param hasRemoteFork whether such a union is in an earlier stage
     */
    private record Lineage(
            Map<String, Set<Integer>> portsByTable,
            boolean isMonotonic,
            Set<String> forkedTables,
            boolean hasRemoteFork) {}

    private final List<String> violations = new ArrayList<>();
    private int rejoinCount;

    @Test
    void noUnsafeForkCrossesAFragmentBoundary() throws IOException {
        QueryGrammar grammar = new QueryGrammar();
        for (int seed = FIRST_SEED; seed < FIRST_SEED + QUERY_COUNT; seed++) {
            String select = grammar.generateQuery(seed).select();
            try {
                for (QueryPlan plan : List.of(
                        TestTables.planQuery(select, Placement.FUSED, 1 + seed % 2),
                        TestTables.planQuery(select, Placement.STAGED, 2 - seed % 2))) {
                    QueryPlan.Stage last = plan.stages().getLast();
                    new PlanChecker(plan, seed).traceNode(last, last.root(), false);
                }
            } catch (AustralisException exception) {
                assertThat(exception).matches(RandomQueryTest::isExpectedRefusal);
            }
        }

        assertThat(violations).isEmpty();
        assertThat(rejoinCount).isGreaterThan(QUERY_COUNT);
    }

    private final class PlanChecker {
        private final QueryPlan plan;
        private final int seed;

        PlanChecker(QueryPlan plan, int seed) {
            this.plan = plan;
            this.seed = seed;
        }

        /** {@code isAggregated} says whether a later operator depends on the set of all rows of {@code node}. */
        Lineage traceNode(QueryPlan.Stage stage, PlanNode node, boolean isAggregated) {
            if (node instanceof PlanNode.Input input) {
                return tracePort(stage, input.port(), isAggregated);
            }
            List<Lineage> inputs = new ArrayList<>();
            Map<String, Set<Integer>> portsByTable = new HashMap<>();
            Set<String> commonTables = new HashSet<>();
            for (int index = 0; index < node.inputs().size(); index++) {
                inputs.add(traceNode(stage, node.inputs().get(index), isAggregated || aggregatesInput(node, index)));
                inputs.getLast().portsByTable().forEach((table, ports) -> {
                    if (portsByTable.containsKey(table)) {
                        commonTables.add(table);
                    }
                    portsByTable.computeIfAbsent(table, _ -> new HashSet<>()).addAll(ports);
                });
            }
            boolean isMonotonic = IntStream.range(0, inputs.size())
                    .allMatch(index -> inputs.get(index).isMonotonic() && !aggregatesInput(node, index));
            boolean isSelfJoin = !(node instanceof PlanNode.Union) && !commonTables.isEmpty();
            boolean isUnsafeSelfJoin = isSelfJoin && (isAggregated || !isMonotonic);
            Set<String> combinedTables = new HashSet<>(isUnsafeSelfJoin ? commonTables : Set.of());
            Set<String> forkedTables = new HashSet<>(isSelfJoin ? Set.of() : commonTables);
            boolean hasRemoteFork = false;
            for (int index = 0; index < inputs.size(); index++) {
                Lineage input = inputs.get(index);
                boolean isCombined = isUnsafeSelfJoin || aggregatesInput(node, index);
                (isCombined ? combinedTables : forkedTables).addAll(input.forkedTables());
                hasRemoteFork |= input.hasRemoteFork() && !isCombined;
                if (input.hasRemoteFork() && isCombined) {
                    recordViolation(node, "combines a union of an earlier stage");
                }
            }
            for (String table : combinedTables) {
                rejoinCount++;
                if (portsByTable.get(table).size() > 1) {
                    recordViolation(node, "reads table " + table + " through the ports " + portsByTable.get(table));
                }
            }
            return new Lineage(portsByTable, isMonotonic, forkedTables, hasRemoteFork);
        }

        private Lineage tracePort(QueryPlan.Stage stage, int port, boolean isAggregated) {
            QueryPlan.StageInput producer = stage.inputs().get(port);
            if (producer.scan()) {
                // The FINAL phase or the second top-N of a scan that is not monotonic follows in this stage.
                return new Lineage(
                        Map.of(plan.scans().get(producer.index()).table(), Set.of(port)), true, Set.of(), false);
            }
            QueryPlan.Stage earlier = plan.stages().get(producer.index());
            Lineage lineage = traceNode(earlier, earlier.root(), isAggregated);
            return new Lineage(
                    lineage.portsByTable().keySet().stream()
                            .collect(Collectors.toMap(table -> table, _ -> Set.of(port))),
                    lineage.isMonotonic(),
                    lineage.forkedTables(),
                    !lineage.forkedTables().isEmpty());
        }

        private void recordViolation(PlanNode node, String description) {
            violations.add("seed " + seed + ": " + node.getClass().getSimpleName() + " " + description);
        }
    }

    /** Returns whether a further row of the input at {@code index} can remove or change an output row. */
    private static boolean aggregatesInput(PlanNode node, int index) {
        return switch (node) {
            case PlanNode.Calc _, PlanNode.WindowAssign _, PlanNode.ReferenceJoin _, PlanNode.Union _ -> false;
            case PlanNode.IntervalJoin join ->
                index == 1 && (join.type() == JoinType.LEFT || join.type() == JoinType.ANTI || join.limit() != null);
            case PlanNode.TemporalJoin _ -> index == 1;
            default -> true;
        };
    }
}
