package org.australis.sql.oneshot;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.batch.DividedBatchCodec;
import org.australis.core.batch.RowOrder;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.engine.Pipeline;
import org.australis.engine.PipelineCompiler;
import org.australis.engine.PortBatch;
import org.australis.engine.plan.Expression;
import org.australis.engine.state.BatchChunks;
import org.australis.sql.catalog.RecordTable;
import org.australis.sql.catalog.SqlCatalog;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.physical.OperatorPlanner;
import org.australis.sql.physical.OperatorTree;
import org.australis.sql.syntax.Position;
import org.australis.sql.time.RowTimes;
import org.jspecify.annotations.Nullable;

/** Computes relations. An output gets non-empty batches, which it may retain. */
final class RelationRunner {
    private final Execution execution;
    private final SqlCatalog catalog;
    private final Position position;
    private final boolean checksNamedSpans;
    private final long maxEnd;
    private final Map<String, RowTimes> timesByRecord = new HashMap<>();

    /** Passes rows to its argument. */
    interface RowSource {
        void emitRows(Consumer<Batch> output);
    }

    RelationRunner(Execution execution, SqlCatalog catalog, Position position) {
        this(execution, catalog, position, true, Timestamps.END);
    }

    private RelationRunner(
            Execution execution, SqlCatalog catalog, Position position, boolean checksNamedSpans, long maxEnd) {
        this.maxEnd = maxEnd;
        this.checksNamedSpans = checksNamedSpans;
        this.execution = execution;
        this.catalog = catalog;
        this.position = position;
    }

    /**
     * Returns a runner for relations whose time bounds only divide the span of {@code part}, which has been checked. They end where
     * {@code part} does, although a narrower span may not need the table that lags.
     */
    RelationRunner createRangeRunner(ContinuousPart part) {
        return new RelationRunner(
                execution, catalog, position, false, part.findOutputSpan().to());
    }

    Execution getExecution() {
        return execution;
    }

    Position getPosition() {
        return position;
    }

    /** Computes {@code request} applied to {@code relation}, with the rows in any order. */
    void run(Relation relation, Selection request, Consumer<Batch> output) {
        runRelation(relation, request, false, output);
    }

    /** Like {@link #run}. The rows of a sort keep its order, and those of a continuous query have the order of its record. */
    void runInOrder(Relation relation, Selection request, Consumer<Batch> output) {
        runRelation(relation, request, true, output);
    }

    /** Returns null if the planner refuses the relation as a continuous query. */
    @Nullable
    ContinuousPart tryPlanContinuous(Relation relation, Selection request) {
        return tryPlan(() -> new ContinuousPart(
                execution, planOperators(relation, request, this::getTableTimes), checksNamedSpans, maxEnd));
    }

    /** Returns what is known about the timestamps of a relation over derived tables. */
    RowTimes deriveTimes(Relation relation, Selection request) {
        OperatorTree tree = planOperators(relation, request, RowTimes::forTable);
        return tree.times().getTimes(tree.root());
    }

    /**
     * Runs operators over derived tables, and emits their rows after all input. {@code sources} has the rows of each table. The input is
     * complete up to {@code frontier}, so rows that need later input are omitted.
     */
    void runBlocking(
            Relation relation,
            Selection request,
            Function<TableDefinition, RowSource> sources,
            long frontier,
            Consumer<Batch> output) {
        OperatorTree tree = planOperators(relation, request, this::getTableTimes);
        Pipeline pipeline = compileOperators(tree, Map.of());
        try (Execution.Account account = execution.openAccount(pipeline::cancel)) {
            for (int port : Lists.createRange(0, tree.tables().size())) {
                sources.apply(tree.tables().get(port)).emitRows(rows -> {
                    pipeline.accept(port, rows.slice(Timestamps.BEGINNING, frontier));
                    account.setBytes(pipeline.estimateStateBytes());
                });
            }
            Batch result = frontier == Timestamps.BEGINNING ? Batch.EMPTY : pipeline.advance(frontier);
            execution.addErrors(pipeline.getErrorCount());
            account.setBytes(result.estimateBytes());
            BatchChunks.emitChunks(result, output);
        }
    }

    /**
     * Runs operators over a derived table that has the rows of {@code input}, as a continuous query whose input ends with them. It thus holds
     * only the open groups. Returns false, before it reads any row, if {@code input} or the operators are no continuous query.
     */
    boolean tryRunBehindPart(Relation relation, Selection request, Relation.Calc input, Consumer<Batch> output) {
        ContinuousPart part = tryPlanContinuous(input.input(), input.selection());
        OperatorTree tree =
                part == null ? null : tryPlan(() -> planOperators(relation, request, _ -> part.getOutputTimes()));
        if (part == null || tree == null) {
            return false;
        }
        Pipeline pipeline = compileOperators(tree, Map.of());
        try (Execution.Account account = execution.openAccount(pipeline::cancel)) {
            LongConsumer emitter = boundary -> {
                Batch result = pipeline.advance(boundary);
                account.setBytes(pipeline.estimateStateBytes() + result.estimateBytes());
                BatchChunks.emitChunks(result, output);
            };
            part.run(rows -> {
                pipeline.accept(0, rows);
                emitter.accept(
                        Arrays.stream(rows.times(), 0, rows.rowCount()).max().orElseThrow() + 1);
            });
            emitter.accept(Timestamps.END);
        } finally {
            execution.addErrors(pipeline.getErrorCount());
        }
        return true;
    }

    /** Runs operators that treat each row of a derived stream independently, and emits their rows as the input arrives. */
    void runRowWise(
            Relation relation,
            Selection request,
            Map<String, Batch> referenceTables,
            RowSource source,
            Consumer<Batch> output) {
        Pipeline pipeline = compileOperators(planOperators(relation, request, this::getTableTimes), referenceTables);
        AtomicLong rowCount = new AtomicLong();
        try (Execution.Account account = execution.openAccount(pipeline::cancel)) {
            source.emitRows(rows -> {
                // Each row's index is its time, so that a step can end after any row if a join multiplies them.
                long from = rowCount.getAndAdd(rows.rowCount());
                long end = rowCount.get();
                Batch numbered =
                        new Batch(rows.rowCount(), LongStream.range(from, end).toArray(), rows.columns());
                for (long stepRowCount = end - from; from < end; ) {
                    long limit = Math.min(end, from + stepRowCount);
                    Pipeline.Chunk chunk = Objects.requireNonNull(pipeline.runStep(
                            List.of(new PortBatch(0, numbered.slice(from, limit))), from, limit, true));
                    stepRowCount =
                            chunk.boundary() < limit ? chunk.boundary() - from : stepRowCount + stepRowCount / 8 + 1;
                    from = chunk.boundary();
                    account.setBytes(chunk.rows().estimateBytes());
                    BatchChunks.emitChunks(chunk.rows(), output);
                }
            });
        } finally {
            execution.addErrors(pipeline.getErrorCount());
        }
    }

    /** Applies {@code request} to the rows of {@code source}, and keeps their order. */
    void runSelection(Selection request, RowSource source, Consumer<Batch> output) {
        if (request.conjuncts().isEmpty()
                && request.projections().stream().allMatch(Expression.ColumnReference.class::isInstance)) {
            source.emitRows(rows -> emitColumns(rows, request.projections(), output));
            return;
        }
        NavigableMap<Integer, Expression.ColumnReference> columns =
                Expressions.collectColumns(request.listExpressions());
        DerivedTable table = DerivedTable.describeStream(
                columns.isEmpty() ? 0 : columns.lastKey() + 1, request.listExpressions(), DerivedTable.CONSTANT_TIME);
        runRowWise(
                table.relation(),
                request,
                Map.of(),
                input -> source.emitRows(rows -> input.accept(selectColumns(rows, table.values()))),
                output);
    }

    private void runRelation(Relation relation, Selection request, boolean keepsOrder, Consumer<Batch> output) {
        execution.throwIfCancelled();
        if (relation instanceof Relation.Calc calc) {
            runRelation(
                    calc.input(),
                    position.locateErrors(() -> request.composeWith(calc.selection())),
                    keepsOrder,
                    output);
            return;
        }
        ContinuousPart part = tryPlanContinuous(relation, request);
        if (part != null) {
            part.run(keepsOrder ? rows -> output.accept(RowOrder.sort(rows)) : output);
            return;
        }
        switch (relation) {
            case Relation.SingleRow _ ->
                runSelection(request, input -> input.accept(new Batch(1, new long[1], new Column[0])), output);
            case Relation.Table table ->
                runSelection(
                        request,
                        input -> BatchChunks.emitChunks(
                                execution
                                        .getInput()
                                        .readReferenceTable(table.definition().name()),
                                input),
                        output);
            case Relation.Union union ->
                union.inputs().forEach(input -> runRelation(input, request, keepsOrder, output));
            case Relation.Unpruned unpruned ->
                runSelection(
                        new Selection(List.of(), request.projections()),
                        input -> runRelation(
                                unpruned.input(),
                                new Selection(request.conjuncts(), unpruned.columns()),
                                keepsOrder,
                                input),
                        output);
            case Relation.Sort sort -> new SortRunner(this, sort, request).run(output);
            case Relation.Join join -> new JoinRunner(this, join, request).run(output);
            default -> {
                if (!(relation instanceof Relation.OrderedOver over
                        && KeyLookupRunner.tryRun(this, catalog, over, request, output))) {
                    new BlockingRunner(this, request, output).run(relation);
                }
            }
        }
    }

    /** A repeated column shares its array here, but every consumer copies each repetition. */
    private void emitColumns(Batch rows, List<Expression> references, Consumer<Batch> output) {
        Batch selected = selectColumns(rows, references);
        if (selected.estimateBytes() <= rows.estimateBytes()) {
            output.accept(selected);
            return;
        }
        try (Execution.Account account = execution.openAccount(() -> {})) {
            for (int first = 0, end; first < rows.rowCount(); first = end) {
                end = selected.findRangeEnd(first, DividedBatchCodec.MAX_PART_BYTES);
                Batch part = rows.copyRange(first, end);
                Batch selectedPart = selectColumns(part, references);
                account.setBytes(Math.max(0, selectedPart.estimateBytes() - part.estimateBytes()));
                output.accept(selectedPart);
            }
        }
    }

    /** Each of {@code values} is a column reference or {@link DerivedTable#CONSTANT_TIME}. */
    private static Batch selectColumns(Batch rows, List<Expression> values) {
        return new Batch(
                rows.rowCount(),
                rows.times(),
                values.stream()
                        .map(value -> value instanceof Expression.ColumnReference column
                                ? rows.getColumn(column.index())
                                : Column.Longs.repeatValue(0, rows.rowCount()))
                        .toArray(Column[]::new));
    }

    /** Returns null if {@code planner} refuses its relation. */
    private static <T> @Nullable T tryPlan(Supplier<T> planner) {
        try {
            return planner.get();
        } catch (AustralisException refusal) {
            if (refusal.code() != AustralisException.Code.INVALID) {
                throw refusal;
            }
            return null;
        }
    }

    private OperatorTree planOperators(
            Relation relation, Selection request, Function<TableDefinition, RowTimes> tableTimes) {
        return OperatorPlanner.planQuery(
                new Relation.Calc(relation, request),
                DerivedTable.createSchema(request.projections()),
                position,
                tableTimes);
    }

    private Pipeline compileOperators(OperatorTree tree, Map<String, Batch> referenceTables) {
        return position.locateErrors(() -> PipelineCompiler.compile(
                        tree.root(), execution.createOptions(Timestamps.BEGINNING, referenceTables)))
                .create();
    }

    private RowTimes getTableTimes(TableDefinition table) {
        String queryName = RecordTable.findQueryName(table.name());
        return queryName == null
                ? RowTimes.forTable(table)
                : timesByRecord.computeIfAbsent(
                        queryName,
                        name -> Objects.requireNonNull(catalog.findRecord(name)).times());
    }
}
