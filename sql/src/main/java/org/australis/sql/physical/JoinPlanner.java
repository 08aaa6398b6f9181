package org.australis.sql.physical;

import static org.australis.sql.physical.OperatorPlanner.applySelection;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.australis.core.schema.DataType;
import org.australis.core.value.Durations;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.JoinType;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.TimeColumn;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.syntax.Position;
import org.australis.sql.time.RowTimes;
import org.australis.sql.time.TimeBounds;
import org.jspecify.annotations.Nullable;

/** Plans joins. A join of two streams must bound the difference of one time column of each, or else state_ttl bounds that of their result times. */
final class JoinPlanner {
    private final OperatorPlanner planner;

    /** The bounds of a right time column minus a left one. */
    private record Interval(int leftColumn, int rightColumn, long lower, long upper) {
        Interval swapInputs() {
            return new Interval(/* leftColumn= */ rightColumn, /* rightColumn= */ leftColumn, -upper, -lower);
        }

        /** Returns the range of a right row's result time minus that of a left row which it can match. */
        long computeWidth(RowTimes left, RowTimes right) {
            return upper - lower + left.getOffsetRange(leftColumn) + right.getOffsetRange(rightColumn);
        }

        /** Returns the instant, relative to the left column, at which all matches of a left row are known. */
        TimeColumn computeEnd(RowTimes right) {
            return new TimeColumn(leftColumn, upper + right.getMaxOffset(rightColumn));
        }
    }

    JoinPlanner(OperatorPlanner planner) {
        this.planner = planner;
    }

    PlanNode planJoin(Relation.Join join, Selection request) {
        Relation.Calc reordered = JoinOrder.reorderInputs(join, request);
        if (reordered != null) {
            return planner.planRelation(reordered.input(), reordered.selection());
        }
        if (isLookupTable(join.left()) && !isLookupTable(join.right())) {
            return planSwappedJoin(join, request);
        }
        JoinConjuncts conjuncts = JoinConjuncts.classifyConjuncts(join, request.conjuncts());
        Selection output = new Selection(conjuncts.above(), request.projections());
        return isLookupTable(join.right())
                ? new LookupJoinPlanner(planner).planJoin(join, conjuncts, output)
                : planIntervalJoin(join, conjuncts, output);
    }

    /** Returns whether a relation selects from a reference table or from a snapshot of a versioned table. */
    static boolean isLookupTable(Relation relation) {
        return relation instanceof Relation.Calc calc
                ? isLookupTable(calc.input())
                : relation instanceof Relation.Snapshot
                        || (relation instanceof Relation.Table table
                                && table.definition().reference());
    }

    private PlanNode planSwappedJoin(Relation.Join join, Selection request) {
        if (join.type() != JoinType.INNER || join.limit() != null) {
            throw join.position()
                    .createError(
                            "a reference table cannot be the outer side of a join, of LATERAL or of EXISTS, because its unmatched"
                                    + " rows are never known; put the stream on that side");
        }
        return planJoin(join.swapInputs(JoinType.INNER), request.mapExpressions(join::swapColumns));
    }

    private PlanNode planIntervalJoin(Relation.Join join, JoinConjuncts conjuncts, Selection output) {
        int leftCount = join.left().getColumnCount();
        List<JoinKey> keys = new ArrayList<>();
        List<TimeConstraint> constraints = new ArrayList<>();
        List<Expression> residual = new ArrayList<>();
        for (Expression conjunct : conjuncts.condition()) {
            TimeConstraint constraint = TimeConstraint.matchConstraint(conjunct, leftCount);
            JoinKey key = JoinKey.matchKey(conjunct, leftCount);
            if (constraint != null) {
                constraints.add(constraint);
            }
            if (key != null) {
                keys.add(key);
            } else {
                residual.add(conjunct);
            }
        }
        List<Expression> later =
                Lists.concatenate(residual, Lists.concatenate(join.listOrderValues(), output.listExpressions()));
        InputColumns leftColumns = new InputColumns(
                leftCount,
                later,
                Lists.concatenate(Lists.map(keys, JoinKey::left), Lists.map(constraints, TimeConstraint::left)));
        InputColumns rightColumns = new InputColumns(
                join.right().getColumnCount(),
                Lists.map(later, expression -> Expressions.shiftColumns(expression, -leftCount)),
                Lists.concatenate(Lists.map(keys, JoinKey::right), Lists.map(constraints, TimeConstraint::right)));
        List<PlanNode> inputs = planInputs(
                planner.fuseCalcs(join.left(), leftColumns.createSelection(conjuncts.left())),
                planner.fuseCalcs(join.right(), rightColumns.createSelection(conjuncts.right())));

        List<Interval> stated = Lists.map(
                constraints,
                item -> new Interval(
                        leftColumns.getIndex(item.left()),
                        rightColumns.getIndex(item.right()),
                        item.lower(),
                        item.upper()));
        boolean allowsStateTtl =
                planner.hasStateTtl() && join.type() == JoinType.INNER && join.limit() == null && !keys.isEmpty();
        Interval interval = chooseInterval(stated, inputs, allowsStateTtl, join.position());
        if (interval == null) {
            long stateTtl = planner.applyStateTtl();
            interval = new Interval(leftColumns.size(), rightColumns.size(), -stateTtl, stateTtl);
            inputs = Lists.map(inputs, PlanNode.StartFilter::new);
        }
        int firstRightColumn = inputs.getFirst().schema().size();
        for (int index = 0; index < stated.size(); index++) {
            if (stated.get(index).leftColumn() == interval.leftColumn()
                    && stated.get(index).rightColumn() == interval.rightColumn()) {
                residual.removeAll(List.of(constraints.get(index).conjunct()));
            }
        }
        UnaryOperator<Expression> remap = expression -> Expressions.mapColumnIndexes(
                expression,
                index -> index < leftCount
                        ? leftColumns.mapOutputIndex(index)
                        : firstRightColumn + rightColumns.mapOutputIndex(index - leftCount));
        PlanNode node = new PlanNode.IntervalJoin(
                inputs.getFirst(),
                inputs.getLast(),
                join.type(),
                leftColumns.getIndexes(Lists.map(keys, JoinKey::left)),
                rightColumns.getIndexes(Lists.map(keys, JoinKey::right)),
                planner.requireTimeColumn(inputs.getFirst(), interval.leftColumn(), "a join", join.position()),
                planner.requireTimeColumn(inputs.getLast(), interval.rightColumn(), "a join", join.position()),
                interval.lower(),
                interval.upper(),
                Expressions.combineConjuncts(Lists.map(residual, remap)),
                join.mapLimit(remap));
        return applySelection(node, output.mapExpressions(remap));
    }

    /** Plans both inputs. Those of a self-join select from one plan, which has the rows and columns that either needs. */
    private List<PlanNode> planInputs(Relation.Calc left, Relation.Calc right) {
        if (!left.input().equals(right.input())) {
            return Lists.map(List.of(left, right), side -> planner.planRelation(side.input(), side.selection()));
        }
        List<Selection> selections = List.of(left.selection(), right.selection());
        List<Expression> common = Selection.listCommonConjuncts(selections);
        List<Selection> sides = Lists.map(selections, selection -> selection.removeConjuncts(common));
        List<Expression> expressions = Lists.concatenate(
                sides.getFirst().listExpressions(), sides.getLast().listExpressions());
        // COALESCE(a.ts, b.ts) is a time column only if it is computed within each branch of a FULL join.
        List<Expression> times = Lists.filter(
                expressions,
                value -> left.input() instanceof Relation.Union && value.type().kind() == DataType.Kind.TIMESTAMP);
        InputColumns columns = new InputColumns(
                left.input().getColumnCount(), Lists.filter(expressions, value -> !times.contains(value)), times);

        PlanNode shared =
                planner.planRelation(left.input(), columns.createSelection(Selection.uniteFilters(selections)));
        return Lists.map(sides, side -> applySelection(shared, side.mapExpressions(columns::mapOperand)));
    }

    /**
     * Returns the interval that is narrowest in result time, of those that the stated ones and the relations within each
     * input imply together. Of equally narrow ones, it is the one that ends first. Without any, it returns null if {@code isOptional}.
     */
    private @Nullable Interval chooseInterval(
            List<Interval> stated, List<PlanNode> inputs, boolean isOptional, Position position) {
        RowTimes left = planner.getTimes(inputs.getFirst());
        RowTimes right = planner.getTimes(inputs.getLast());
        RowTimes pairs = RowTimes.createProduct(left, right);
        int offset = inputs.getFirst().schema().size();
        for (Interval interval : stated) {
            if (!pairs.restrictDifference(offset + interval.rightColumn(), interval.leftColumn(), interval.upper())
                    || !pairs.restrictDifference(
                            interval.leftColumn(), offset + interval.rightColumn(), -interval.lower())) {
                throw position.createError(
                        "no pair of rows can satisfy the time bounds of the join; check their order and signs");
            }
        }
        List<Interval> candidates = stated.stream()
                .filter(item -> left.isBounded(item.leftColumn()) && right.isBounded(item.rightColumn()))
                .map(item -> new Interval(
                        item.leftColumn(),
                        item.rightColumn(),
                        -pairs.getMaxDifference(item.leftColumn(), offset + item.rightColumn()),
                        pairs.getMaxDifference(offset + item.rightColumn(), item.leftColumn())))
                .filter(item -> RowTimes.isUsableDuration(item.lower()) && RowTimes.isUsableDuration(item.upper()))
                .toList();
        List<TimeColumn> leftEnds = Lists.map(candidates, item -> item.computeEnd(right));
        List<TimeColumn> rightEnds =
                Lists.map(candidates, item -> item.swapInputs().computeEnd(left));
        Optional<Interval> narrowest = candidates.stream()
                .min(Comparator.comparingLong((Interval item) -> item.computeWidth(left, right))
                        .thenComparingLong(item -> left.computeMaxLag(item.computeEnd(right), leftEnds))
                        .thenComparingLong(
                                item -> right.computeMaxLag(item.swapInputs().computeEnd(left), rightEnds)));
        if (narrowest.isPresent() || isOptional) {
            return narrowest.orElse(null);
        }
        for (Interval interval : stated) {
            planner.requireTimeColumn(inputs.getFirst(), interval.leftColumn(), "a join", position);
            planner.requireTimeColumn(inputs.getLast(), interval.rightColumn(), "a join", position);
        }
        throw position.createError(
                "the join has no lower and upper time bound, so its state would grow without bound; add"
                        + " a conjunct such as b.ts BETWEEN a.ts - INTERVAL '1' SECOND AND a.ts + INTERVAL '1' SECOND"
                        + " (a bound is at most " + Durations.formatDuration(TimeBounds.MAX_DURATION)
                        + "), or give an inner join on equal keys the option state_ttl");
    }
}
