package org.australis.sql.oneshot;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.australis.core.batch.Batch;
import org.australis.core.schema.DataType;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.Ranking;
import org.australis.engine.plan.ScalarFunction;
import org.australis.engine.plan.SortKey;
import org.australis.engine.rank.RankOrder;
import org.australis.engine.state.BatchChunks;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Literals;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.logical.WindowFunction;
import org.australis.sql.time.RowTimes;

/** Runs ORDER BY, OFFSET and LIMIT. It stops reading at the limit, unless the order needs all rows first. */
final class SortRunner {
    /** Up to this many rows, the engine's top-N selects them without holding the others. */
    private static final int MAX_TOP_ROW_COUNT = 100_000;

    private static final int SPAN_GROWTH_FACTOR = 8;

    private final RelationRunner runner;
    private final Relation.Sort sort;
    /** The columns that are sorted: the keys, and those that the request uses. */
    private final List<Expression> columns = new ArrayList<>();

    private final RankOrder order;
    private final Selection request;
    private final long endIndex;
    private long rowIndex;

    /** Unwinds the operators below a satisfied LIMIT. */
    private static final class LimitReached extends RuntimeException {
        private static final long serialVersionUID = 1L;

        LimitReached() {
            super(null, null, false, false);
        }
    }

    private final LimitReached limitReached = new LimitReached();

    SortRunner(RelationRunner runner, Relation.Sort sort, Selection request) {
        this.runner = runner;
        this.sort = sort;
        order = new RankOrder(Lists.map(
                sort.order(),
                term -> new SortKey(Lists.addIfAbsent(columns, term.value()), term.descending(), term.nullsFirst())));
        Map<Integer, Integer> indexes = new HashMap<>();
        Expressions.collectColumns(request.listExpressions())
                .forEach((index, column) -> indexes.put(index, Lists.addIfAbsent(columns, column)));
        this.request = request.mapExpressions(
                value -> Expressions.mapColumnIndexes(value, index -> Objects.requireNonNull(indexes.get(index))));
        endIndex = sort.offset() + Math.min(sort.limit(), Long.MAX_VALUE - sort.offset());
    }

    @SuppressWarnings("ReferenceEquality") // The exception of an enclosing LIMIT passes through this one.
    void run(Consumer<Batch> output) {
        try {
            if (sort.limit() > 0) {
                runner.runSelection(request, input -> emitSortedRows(rows -> emitWithinLimit(rows, input)), output);
            }
        } catch (LimitReached exception) {
            if (exception != limitReached) {
                throw exception;
            }
        }
    }

    private void emitWithinLimit(Batch rows, Consumer<Batch> output) {
        int first = Math.clamp(sort.offset() - rowIndex, 0, rows.rowCount());
        int end = Math.clamp(endIndex - rowIndex, 0, rows.rowCount());
        rowIndex += rows.rowCount();
        if (first < end) {
            output.accept(rows.copyRange(first, end));
        }
        if (rowIndex >= endIndex) {
            throw limitReached;
        }
    }

    private void emitSortedRows(Consumer<Batch> output) {
        Selection allRows = new Selection(List.of(), columns);
        if (sort.order().isEmpty()) {
            runner.runInOrder(sort.input(), allRows, output);
            return;
        }
        ContinuousPart part = columns.getFirst().type().kind() == DataType.Kind.TIMESTAMP
                ? runner.tryPlanContinuous(sort.input(), allRows)
                : null;
        if (part == null || !part.getOutputTimes().isBounded(0)) {
            sortInMemory(runner, List.of(), output);
        } else if (sort.order().getFirst().descending()) {
            part.requireNamedSpans();
            searchBackward(runner.createRangeRunner(part), part.findRowsEnd(), output);
        } else if (part.getOutputTimes().getOffsetRange(0) == 0) {
            part.run(rows -> output.accept(sortRows(rows)));
        } else {
            sortInMemory(runner, List.of(), output);
        }
    }

    /** Sorts consecutive and growing ranges of the first key, from {@code rowsEnd} backward, so that a limit reads only recent input. */
    private void searchBackward(RelationRunner rangeRunner, long rowsEnd, Consumer<Batch> output) {
        List<Expression> remainingRows = List.of();
        for (long duration = Timestamps.SECOND;
                RowTimes.isUsableDuration(duration)
                        && rowsEnd > Timestamps.MIN_ROW_TIME
                        && rowsEnd < Timestamps.MAX_ROW_TIME;
                duration *= SPAN_GROWTH_FACTOR) {
            Expression bound = new Expression.Literal(Long.toString(rowsEnd - duration), DataType.TIMESTAMP);
            List<Expression> range = Lists.concatenate(
                    remainingRows,
                    List.of(Expressions.createPredicate(ScalarFunction.GREATER_OR_EQUAL, columns.getFirst(), bound)));
            ContinuousPart part = runner.tryPlanContinuous(sort.input(), new Selection(range, columns));
            if (part == null || !part.hasRetainedStart()) {
                break;
            }
            sortInMemory(rangeRunner, range, output);
            remainingRows = List.of(Expressions.createPredicate(ScalarFunction.LESS, columns.getFirst(), bound));
        }
        sortInMemory(rangeRunner, remainingRows, output);
    }

    private void sortInMemory(RelationRunner inputRunner, List<Expression> conjuncts, Consumer<Batch> output) {
        Relation input = new Relation.Calc(sort.input(), new Selection(conjuncts, columns));
        List<Expression> references = Expressions.referenceColumns(DerivedTable.createSchema(columns));
        try (RowCollector rows = new RowCollector(runner.getExecution())) {
            if (endIndex > MAX_TOP_ROW_COUNT) {
                inputRunner.run(input, new Selection(List.of(), references), rows);
            } else {
                Relation ranked = new Relation.OrderedOver(
                        input,
                        List.of(),
                        Lists.map(sort.order(), term -> term.mapValue(key -> references.get(columns.indexOf(key)))),
                        List.of(new WindowFunction.Rank(Ranking.ROW_NUMBER)),
                        runner.getPosition());
                Expression isWithinLimit = Expressions.createPredicate(
                        ScalarFunction.LESS_OR_EQUAL,
                        new Expression.ColumnReference(columns.size(), DataType.BIGINT),
                        Literals.createNumber(BigDecimal.valueOf(endIndex)));
                new BlockingRunner(inputRunner, new Selection(List.of(isWithinLimit), references), rows).run(ranked);
            }
            BatchChunks.emitChunks(sortRows(rows.takeRows()), output);
        }
    }

    private Batch sortRows(Batch rows) {
        return order.sortEqualTimes(new Batch(rows.rowCount(), new long[rows.rowCount()], rows.columns()));
    }
}
