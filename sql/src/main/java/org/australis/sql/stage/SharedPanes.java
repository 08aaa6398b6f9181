package org.australis.sql.stage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.AggregateCall;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.PartialAggregateLayout;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.PlanNode.WindowAggregate.Phase;
import org.australis.engine.plan.SortKey;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Selection;
import org.australis.sql.physical.OperatorPlanner;
import org.jspecify.annotations.Nullable;

/**
 * One PARTIAL aggregation for all paths from a scan to their {@link Rejoin}. It has the finest keys and panes of the paths'
 * aggregates, all their calls, and each path's filter as a further key. An input row is then in exactly one output row, so a
 * consumer has it on all paths or on none.
 */
final class SharedPanes {
    /** A path from the scan. All its expressions are over the scan's columns. */
    private record Branch(PlanNode.WindowAggregate aggregate, Selection selection) {
        static Branch createForAggregate(PlanNode.WindowAggregate aggregate, PlanNode scan) {
            return new Branch(
                    aggregate,
                    aggregate.input().equals(scan)
                            ? new Selection(List.of(), Expressions.referenceColumns(scan.schema()))
                            : PlanNodes.getSelection((PlanNode.Calc) aggregate.input()));
        }

        @Nullable
        Expression getFilter() {
            return Expressions.combineConjuncts(selection.conjuncts());
        }

        Expression getTime() {
            return selection.projections().get(aggregate.timeColumn());
        }

        List<Expression> listKeys() {
            return Lists.map(aggregate.keys(), selection.projections()::get);
        }

        /** The argument is NULL for the rows of other paths, which then take no state and cannot fail. */
        Expression getArgument(int column) {
            Expression value = selection.projections().get(column);
            Expression filter = getFilter();
            return filter == null ? value : Expressions.createNullUnlessTrue(value, filter);
        }

        /** Returns whether grouping by this branch's keys serves {@code other}, and adds no keys to rows that only it reads. */
        boolean refinesGroups(Branch other) {
            return aggregate.delay() == other.aggregate.delay()
                    && getTime().equals(other.getTime())
                    && listKeys().containsAll(other.listKeys())
                    && (getFilter() == null || other.listKeys().containsAll(listKeys()));
        }
    }

    private final List<Branch> branches;

    /** The input columns of {@link #partial}, as expressions over the scan. */
    private final List<Expression> operands = new ArrayList<>();

    private final PlanNode.WindowAggregate partial;

    private SharedPanes(PlanNode scan, List<Branch> branches, Branch finest) {
        this.branches = branches;
        int timeColumn = addOperand(finest.getTime());
        List<Integer> keys = Stream.concat(
                        finest.listKeys().stream(),
                        branches.stream().map(Branch::getFilter).filter(Objects::nonNull))
                .map(this::addOperand)
                .distinct()
                .toList();
        List<AggregateCall> calls = branches.stream()
                .flatMap(branch -> mapCalls(branch).stream())
                .distinct()
                .toList();
        long paneWidth = branches.stream()
                .map(Branch::aggregate)
                .mapToLong(aggregate -> Timestamps.computeGcd(aggregate.slide(), aggregate.size()))
                .reduce(Timestamps::computeGcd)
                .orElseThrow();
        Selection selection = new Selection(Selection.uniteFilters(Lists.map(branches, Branch::selection)), operands);
        PlanNode input = scan instanceof PlanNode.Calc calc
                ? OperatorPlanner.applySelection(calc.input(), selection.composeWith(PlanNodes.getSelection(calc)))
                : OperatorPlanner.applySelection(scan, selection);
        partial = new PlanNode.WindowAggregate(
                input,
                Phase.PARTIAL,
                timeColumn,
                paneWidth,
                paneWidth,
                finest.aggregate().delay(),
                keys,
                calls);
    }

    /**
     * Returns null unless {@code input} is a scan, each path from it begins with a window aggregate on one time column, and
     * either all have the same keys, or one reads all rows and has the keys of the others. Other keys could multiply the groups.
     */
    static @Nullable SharedPanes findForInput(Rejoin rejoin, PlanNode input) {
        if (!PlanNodes.isScan(input)) {
            return null;
        }
        List<PlanNode> consumers = rejoin.listConsumers(input).stream()
                .flatMap(node -> node instanceof PlanNode.Calc ? rejoin.listConsumers(node).stream() : Stream.of(node))
                .toList();
        if (!consumers.stream().allMatch(PlanNode.WindowAggregate.class::isInstance)) {
            return null;
        }
        List<Branch> branches =
                Lists.map(consumers, node -> Branch.createForAggregate((PlanNode.WindowAggregate) node, input));
        return branches.stream()
                .filter(finest -> branches.stream().allMatch(finest::refinesGroups))
                .findFirst()
                .map(finest -> new SharedPanes(input, branches, finest))
                .orElse(null);
    }

    PlanNode.WindowAggregate getPartial() {
        return partial;
    }

    /** Maps a column of the scan that is a key of every aggregate to the output of {@link #getPartial}. */
    int mapScanKey(int column) {
        return findKeyColumn(operands.stream()
                .filter(operand ->
                        operand instanceof Expression.ColumnReference reference && reference.index() == column)
                .filter(operand -> findKeyColumn(operand) > 0)
                .findFirst()
                .orElseThrow());
    }

    /** Returns the FINAL phase of each aggregate. {@code panes} has the output of {@link #getPartial}. */
    Map<PlanNode.WindowAggregate, PlanNode> createFinalPhases(PlanNode panes) {
        return branches.stream()
                .collect(Collectors.toMap(Branch::aggregate, branch -> createFinalPhase(branch, panes)));
    }

    private PlanNode createFinalPhase(Branch branch, PlanNode panes) {
        PlanNode.WindowAggregate aggregate = branch.aggregate();
        List<AggregateCall> calls = mapCalls(branch);
        List<Integer> columns = new ArrayList<>(List.of(0));
        columns.addAll(Lists.map(branch.listKeys(), this::findKeyColumn));
        List<PartialAggregateLayout.State> sharedStates = PartialAggregateLayout.listStates(partial.calls());
        for (PartialAggregateLayout.State state : PartialAggregateLayout.listStates(calls)) {
            int firstColumn = 1
                    + partial.keys().size()
                    + sharedStates.subList(0, sharedStates.indexOf(state)).stream()
                            .mapToInt(earlier -> earlier.listFields().size())
                            .sum();
            columns.addAll(Lists.createRange(
                    firstColumn, firstColumn + state.listFields().size()));
        }
        List<Expression> references = Expressions.referenceColumns(panes.schema());
        Expression filter = branch.getFilter();
        Selection selection = new Selection(
                filter == null ? List.of() : List.of(references.get(findKeyColumn(filter))),
                Lists.map(columns, references::get));
        return new PlanNode.WindowAggregate(
                OperatorPlanner.applySelection(panes, selection),
                Phase.FINAL,
                0,
                aggregate.slide(),
                aggregate.size(),
                aggregate.delay(),
                Lists.createRange(1, 1 + aggregate.keys().size()),
                calls,
                aggregate.omitsEarlyWindows(),
                aggregate.cumulative());
    }

    private int findKeyColumn(Expression key) {
        return 1 + partial.keys().indexOf(operands.indexOf(key));
    }

    private int addOperand(Expression operand) {
        return Lists.addIfAbsent(operands, operand);
    }

    /** Returns the calls of {@code branch} over {@link #operands}, to which it adds their arguments if absent. */
    private List<AggregateCall> mapCalls(Branch branch) {
        return Lists.map(
                branch.aggregate().calls(),
                call -> new AggregateCall(
                        call.kind(),
                        call.argument() < 0 ? -1 : addOperand(branch.getArgument(call.argument())),
                        call.argumentType(),
                        call.distinct(),
                        call.result(),
                        Lists.map(
                                call.order(),
                                term -> new SortKey(
                                        addOperand(branch.getArgument(term.column())),
                                        term.descending(),
                                        term.nullsFirst())),
                        null,
                        call.fraction()));
    }
}
