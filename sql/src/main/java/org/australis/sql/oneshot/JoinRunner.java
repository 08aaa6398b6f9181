package org.australis.sql.oneshot;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.schema.DataType;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.engine.Projection;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.JoinType;
import org.australis.engine.plan.ScalarFunction;
import org.australis.engine.state.BatchChunks;
import org.australis.sql.catalog.RecordTable;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.physical.JoinConjuncts;
import org.australis.sql.physical.JoinKey;
import org.australis.sql.physical.TimeConstraint;
import org.australis.sql.time.RowTimes;

/**
 * Runs a join that has no time bound, or an input that is no continuous query. It collects the input that is probably smaller as a
 * reference table, and reads only those times of the other input that can match it.
 */
final class JoinRunner {
    private final RelationRunner runner;
    private final Relation.Join join;
    private final Selection request;
    private final JoinConjuncts conjuncts;
    private final int leftCount;
    /** The expressions that are evaluated on pairs. */
    private final List<Expression> pairExpressions;

    /** The probable size of a relation, in ascending order. */
    private enum SizeClass {
        LIMITED,
        GROUPED,
        RECORD,
        TABLE
    }

    JoinRunner(RelationRunner runner, Relation.Join join, Selection request) {
        this.runner = runner;
        this.join = join;
        this.request = request;
        conjuncts = JoinConjuncts.classifyConjuncts(join, request.conjuncts());
        leftCount = join.left().getColumnCount();
        pairExpressions = Stream.of(
                        conjuncts.condition(), conjuncts.above(), request.projections(), join.listOrderValues())
                .flatMap(List::stream)
                .toList();
    }

    void run(Consumer<Batch> output) {
        boolean isLeftSmaller = classifySize(join.left()).compareTo(classifySize(join.right())) < 0;
        if (skipCalcs(join.right()) instanceof Relation.Snapshot snapshot) {
            runTemporalJoin(snapshot, output);
        } else if (isLeftSmaller && join.type() == JoinType.INNER && join.limit() == null) {
            new JoinRunner(runner, join.swapInputs(JoinType.INNER), request.mapExpressions(join::swapColumns))
                    .run(output);
        } else {
            runReferenceJoin(isLeftSmaller, output);
        }
    }

    private void runReferenceJoin(boolean readsLeftFirst, Consumer<Batch> output) {
        // The engine indexes only plain columns of a reference table, so each key becomes one.
        int columnCount = leftCount + join.right().getColumnCount();
        List<Expression> rightKeys = new ArrayList<>();
        List<Expression> condition = Lists.map(conjuncts.condition(), conjunct -> {
            JoinKey key = JoinKey.matchKey(conjunct, leftCount);
            return key == null || key.right() instanceof Expression.ColumnReference
                    ? conjunct
                    : Expressions.createPredicate(
                            ScalarFunction.EQUAL,
                            key.left(),
                            new Expression.ColumnReference(
                                    columnCount + Lists.addIfAbsent(rightKeys, key.right()),
                                    key.right().type()));
        });
        DerivedTable left = DerivedTable.describeStream(leftCount, pairExpressions, DerivedTable.CONSTANT_TIME);
        DerivedTable right = DerivedTable.describeReference(
                join.right().getColumnCount(),
                Lists.map(pairExpressions, value -> Expressions.shiftColumns(value, -leftCount)),
                rightKeys);
        boolean dropsUnmatchedRows = join.type() == JoinType.INNER || join.type() == JoinType.SEMI;
        try (RowCollector collector = new RowCollector(runner.getExecution())) {
            if (readsLeftFirst) {
                runner.run(join.left(), new Selection(conjuncts.left(), left.values()), collector);
            }
            Batch leftRows = collector.takeRows();
            List<Expression> rightBounds = readsLeftFirst ? deriveBounds(left, leftRows, true) : List.of();
            List<Expression> rightConjuncts = Lists.concatenate(conjuncts.right(), rightBounds);
            runner.run(join.right(), new Selection(rightConjuncts, right.values()), collector);
            Batch rightRows = collector.takeRows();
            List<Expression> leftBounds =
                    dropsUnmatchedRows && !readsLeftFirst ? deriveBounds(right, rightRows, false) : List.of();
            runner.runRowWise(
                    replaceInputs(left, right.relation(), condition),
                    createOutputRequest(deriveFinalityConjuncts(rightConjuncts, columnCount + rightKeys.size())),
                    Map.of(DerivedTable.REFERENCE_NAME, rightRows),
                    readsLeftFirst
                            ? input -> BatchChunks.emitChunks(leftRows, input)
                            : input -> runner.run(
                                    join.left(),
                                    new Selection(Lists.concatenate(conjuncts.left(), leftBounds), left.values()),
                                    input),
                    output);
        }
    }

    /**
     * Returns conjuncts that remove the output rows that missing rows of the right input could change: unmatched ones, and those of a
     * limit. {@code markerIndex} is the right column that is NULL only in an unmatched row.
     */
    private List<Expression> deriveFinalityConjuncts(List<Expression> rightConjuncts, int markerIndex) {
        if (join.limit() == null && (join.type() == JoinType.INNER || join.type() == JoinType.SEMI)) {
            return List.of();
        }
        List<Expression> matchConjuncts = new CompletenessAnalysis(runner)
                .deriveMatchConjuncts(join.right(), rightConjuncts, conjuncts.condition(), leftCount);
        if (join.limit() != null || join.type() == JoinType.ANTI) {
            return matchConjuncts;
        }
        Expression isMatched = Expressions.createPredicate(
                ScalarFunction.IS_NOT_NULL,
                new Expression.ColumnReference(markerIndex, DataType.BOOLEAN.withNullable(true)));
        return Lists.map(
                matchConjuncts, conjunct -> Expressions.createPredicate(ScalarFunction.OR, isMatched, conjunct));
    }

    private void runTemporalJoin(Relation.Snapshot snapshot, Consumer<Batch> output) {
        DerivedTable left = DerivedTable.describeStream(leftCount, pairExpressions, snapshot.time());
        TableDefinition versions = snapshot.definition();
        Relation right = replaceSnapshot(
                join.right(), new Relation.Snapshot(versions, left.getTimeColumn(), snapshot.position()));
        // A version that fails a filter still ends its predecessor.
        List<Expression> condition = Lists.concatenate(
                conjuncts.condition(),
                Lists.map(conjuncts.right(), filter -> Expressions.shiftColumns(filter, leftCount)));
        RelationRunner.RowSource leftRows = input -> runner.run(
                join.left(),
                new Selection(conjuncts.left(), left.values()),
                rows -> input.accept(DerivedTable.applyTimeColumn(rows, snapshot.position())));
        RelationRunner.RowSource versionRows = input -> runner.run(
                new Relation.Table(versions),
                new Selection(List.of(), Expressions.referenceColumns(versions.schema())),
                rows -> input.accept(new Batch(rows.rowCount(), rows.getLongs(versions.timeColumn()), rows.columns())));
        runner.runBlocking(
                replaceInputs(left, right, condition),
                createOutputRequest(List.of()),
                table -> table.equals(versions) ? versionRows : leftRows,
                new CompletenessAnalysis(runner).findVersionsEnd(versions),
                output);
    }

    /** Returns conjuncts that each row of the other input satisfies if it matches one of {@code rows}, the content of {@code table}. */
    private List<Expression> deriveBounds(DerivedTable table, Batch rows, boolean isLeft) {
        if (rows.isEmpty()) {
            return List.of(Literals.FALSE);
        }
        List<Expression> storedColumns =
                ((Relation.Calc) table.relation()).selection().projections();
        List<Expression> bounds = new ArrayList<>();
        for (Expression conjunct : conjuncts.condition()) {
            TimeConstraint constraint = TimeConstraint.matchConstraint(conjunct, leftCount);
            if (constraint == null) {
                continue;
            }
            Expression time =
                    Expressions.substituteColumns(isLeft ? constraint.left() : constraint.right(), storedColumns);
            Batch times = Projection.compile(List.of(time)).evaluate(rows).batch();
            LongSummaryStatistics range = IntStream.range(0, times.rowCount())
                    .filter(row -> !times.getColumn(0).isNull(row))
                    .mapToLong(row -> times.getLongs(0)[row])
                    .summaryStatistics();
            if (range.getCount() == 0) {
                return List.of(Literals.FALSE);
            }
            Expression otherTime = isLeft ? constraint.right() : constraint.left();
            addBound(
                    bounds,
                    ScalarFunction.GREATER_OR_EQUAL,
                    otherTime,
                    range.getMin(),
                    isLeft ? constraint.lower() : -constraint.upper());
            addBound(
                    bounds,
                    ScalarFunction.LESS_OR_EQUAL,
                    otherTime,
                    range.getMax(),
                    isLeft ? constraint.upper() : -constraint.lower());
        }
        return bounds;
    }

    private static void addBound(
            List<Expression> bounds, ScalarFunction comparison, Expression value, long time, long distance) {
        if (RowTimes.isUsableDuration(distance)) {
            bounds.add(Expressions.createPredicate(
                    comparison,
                    value,
                    new Expression.Literal(Long.toString(Timestamps.add(time, distance)), DataType.TIMESTAMP)));
        }
    }

    private Relation replaceInputs(DerivedTable left, Relation right, List<Expression> condition) {
        return new Relation.Join(
                left.relation(),
                right,
                join.type(),
                Lists.map(condition, this::skipTimeColumn),
                join.mapLimit(this::skipTimeColumn),
                join.position());
    }

    private Selection createOutputRequest(List<Expression> furtherConjuncts) {
        return new Selection(Lists.concatenate(conjuncts.above(), furtherConjuncts), request.projections())
                .mapExpressions(this::skipTimeColumn);
    }

    /** Restates an expression for a left input that has its time column appended. */
    private Expression skipTimeColumn(Expression value) {
        return Expressions.mapColumnIndexes(value, index -> index < leftCount ? index : index + 1);
    }

    static Relation skipCalcs(Relation relation) {
        return relation instanceof Relation.Calc calc ? skipCalcs(calc.input()) : relation;
    }

    private static Relation replaceSnapshot(Relation relation, Relation.Snapshot snapshot) {
        return relation instanceof Relation.Calc calc
                ? new Relation.Calc(replaceSnapshot(calc.input(), snapshot), calc.selection())
                : snapshot;
    }

    private static SizeClass classifySize(Relation relation) {
        return switch (relation) {
            case Relation.SingleRow _ -> SizeClass.LIMITED;
            case Relation.Sort sort -> sort.limit() == Long.MAX_VALUE ? classifySize(sort.input()) : SizeClass.LIMITED;
            case Relation.Aggregate aggregate -> aggregate.keys().isEmpty() ? SizeClass.LIMITED : SizeClass.GROUPED;
            case Relation.Table table when table.definition().reference() -> SizeClass.GROUPED;
            case Relation.Table table
            when RecordTable.findQueryName(table.definition().name()) != null -> SizeClass.RECORD;
            case Relation.Calc calc -> classifySize(calc.input());
            case Relation.Unpruned unpruned -> classifySize(unpruned.input());
            case Relation.Union union -> Collections.max(Lists.map(union.inputs(), JoinRunner::classifySize));
            case Relation.Join nested ->
                Collections.max(List.of(classifySize(nested.left()), classifySize(nested.right())));
            default -> SizeClass.TABLE;
        };
    }
}
