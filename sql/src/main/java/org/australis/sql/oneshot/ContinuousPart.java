package org.australis.sql.oneshot;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.australis.core.selection.Selection;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.engine.ScanSelections;
import org.australis.engine.join.ReferenceJoinOperator;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.JoinType;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.australis.engine.plan.ScalarFunction;
import org.australis.sql.ChunkedQuery;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.physical.OperatorTree;
import org.australis.sql.stage.StagePlanner;
import org.australis.sql.statement.PlannerOptions;
import org.australis.sql.time.InputSpans;
import org.australis.sql.time.RowTimes;

/**
 * A part of a SELECT that has the plan of a continuous query. Its rows are the stable record that this query would have now, from the
 * earliest start: a window that the frontier of the input divides is omitted.
 */
final class ContinuousPart {
    /** How far the frontier can be behind the latest committed row while all streams are live. */
    private static final long MAX_STREAM_SKEW = 60 * Timestamps.SECOND;

    private final Execution execution;
    private final boolean checksNamedSpans;
    private final long maxEnd;
    private final QueryPlan plan;
    private final RowTimes outputTimes;
    private final List<SelectInput.Request> requests = new ArrayList<>();
    /** For each of {@link #requests}, the first time that the conditions name, or {@code BEGINNING}. */
    private final List<Long> namedStarts = new ArrayList<>();

    private final Set<String> outputTables = new HashSet<>();

    /**
     * @param checksNamedSpans whether {@link #run} calls {@link #requireNamedSpans}
     * @param maxEnd the result time from which rows are omitted, even if their input is complete
     */
    ContinuousPart(Execution execution, OperatorTree tree, boolean checksNamedSpans, long maxEnd) {
        this.maxEnd = maxEnd;
        this.checksNamedSpans = checksNamedSpans;
        this.execution = execution;
        plan = StagePlanner.planStages(tree, tree.root().schema(), PlannerOptions.DEFAULT);
        outputTimes = tree.times().getTimes(tree.root());
        collectOutputTables(tree.root(), tree.tables());
        Map<Integer, Span> namedSpans = InputSpans.deriveNamedSpans(tree.root(), tree.times());
        InputSpans.deriveSpans(tree.root(), tree.times()).forEach((port, span) -> {
            if (span.from() < span.to()) {
                requests.add(createRequest(tree.tables().get(port), span));
                Span named = Objects.requireNonNull(namedSpans.get(port));
                namedStarts.add(named.from() < named.to() ? named.from() : span.from());
            }
        });
    }

    RowTimes getOutputTimes() {
        return outputTimes;
    }

    /** Returns a time shortly after the last input row that is read. */
    long findRowsEnd() {
        return requests.stream()
                .mapToLong(request -> {
                    SelectInput.Extent extent = getExtent(request);
                    return Math.min(request.span().to(), Math.min(extent.frontier(), extent.rowsEnd()));
                })
                .reduce(Timestamps.BEGINNING, Math::max);
    }

    /** Returns whether the conditions of the query give each table a first time, and that is retained. */
    boolean hasRetainedStart() {
        return requests.stream()
                .allMatch(request -> request.span().from() > getExtent(request).retainedFrom());
    }

    /** Returns the result times for which {@link #run} has all rows. */
    Span findOutputSpan() {
        Span covered = findCoveredSpan();
        return new Span(Timestamps.add(covered.from(), plan.startLookback()), covered.to());
    }

    /** Refuses a query whose conditions name a trimmed time, or a span whose committed rows a lagging stream would hide. */
    void requireNamedSpans() {
        Span covered = findCoveredSpan();
        for (int index = 0; index < requests.size(); index++) {
            SelectInput.Request request = requests.get(index);
            long from = namedStarts.get(index);
            long to = request.span().to();
            for (SelectInput.Request other : requests) {
                // A table that is read from its first retained time delays the start of the whole query.
                if (other.equals(request) || other.span().from() == Timestamps.BEGINNING) {
                    if (from != Timestamps.BEGINNING) {
                        requireRetained(other, "from", from, from);
                    }
                    requireRetained(other, "before", to, to - 1);
                }
            }
            if (outputTables.contains(request.table().name()) && hidesRows(request, from, covered)) {
                throw createLagError(request, covered.to());
            }
        }
    }

    /** Returns whether {@code covered} lacks committed rows of {@code request} that the statement must not omit. */
    private boolean hidesRows(SelectInput.Request request, long namedStart, Span covered) {
        SelectInput.Extent extent = getExtent(request);
        // A stream that has reached the clock does not lag behind rows that are dated in the future.
        long rowsEnd = Math.min(extent.rowsEnd(), execution.getInput().getCurrentTime());
        Span hidden = new Span(
                Math.max(namedStart, covered.to()), Math.min(request.span().to(), rowsEnd));
        boolean isNamed = namedStart != Timestamps.BEGINNING || request.span().to() != Timestamps.END;
        boolean isLagging = Timestamps.add(covered.to(), MAX_STREAM_SKEW) < rowsEnd;
        if (hidden.from() >= hidden.to() || !((isNamed && isLagging) || covered.to() < covered.from())) {
            return false;
        }
        if (extent.frontier() < hidden.to() || hidden.from() < extent.retainedFrom()) {
            return true;
        }
        // Another table lags. The end of these rows may be a guess, and they can be read.
        try (SelectInput.Reader reader = execution.getInput().openReader(request.withSpan(hidden), 1)) {
            SelectInput.Slice slice;
            do {
                slice = reader.readSlice();
            } while (slice.rows().isEmpty() && slice.to() < hidden.to());
            return !slice.rows().isEmpty();
        }
    }

    /** Adds the tables whose rows can yield output rows. The right input of any join but an inner one only qualifies the left rows. */
    private void collectOutputTables(PlanNode node, List<TableDefinition> tables) {
        if (node instanceof PlanNode.Input input) {
            outputTables.add(tables.get(input.port()).name());
        }
        boolean hasOnlyLeftRows = node instanceof PlanNode.TemporalJoin
                || (node instanceof PlanNode.IntervalJoin join
                        && (join.type() != JoinType.INNER || join.limit() != null));
        (hasOnlyLeftRows ? node.inputs().subList(0, 1) : node.inputs())
                .forEach(input -> collectOutputTables(input, tables));
    }

    /** Passes non-empty batches to {@code output}. They follow each other in result time, and the rows of one are in any order. */
    void run(Consumer<Batch> output) {
        Span covered = resolveCoveredSpan();
        long queryStart = findOutputSpan().from();
        Map<String, Batch> referenceTables = new HashMap<>();
        plan.referenceTables()
                .forEach(name -> referenceTables.put(name, execution.getInput().readReferenceTable(name)));
        long indexBytes = estimateIndexBytes(referenceTables);
        execution.getInput().addIndexBytes(indexBytes);
        try {
            runQuery(
                    new ChunkedQuery(plan, execution.createOptions(queryStart, referenceTables)),
                    covered,
                    indexBytes,
                    output);
        } finally {
            execution.getInput().addIndexBytes(-indexBytes);
        }
    }

    /** The joins of one table with equal keys and columns share an index. */
    private long estimateIndexBytes(Map<String, Batch> referenceTables) {
        Map<List<Object>, Long> bytesByIndex = new HashMap<>();
        for (PlanNode.ReferenceJoin join : ReferenceJoinOperator.listJoins(plan)) {
            bytesByIndex.merge(
                    List.of(join.table(), join.tableKeys(), join.tableSchema().size()),
                    ReferenceJoinOperator.estimateIndexBytes(
                            join, Objects.requireNonNull(referenceTables.get(join.table()))),
                    Math::max);
        }
        return bytesByIndex.values().stream().mapToLong(Long::longValue).sum();
    }

    private void runQuery(ChunkedQuery query, Span covered, long indexBytes, Consumer<Batch> output) {
        List<TableCursor> cursors = new ArrayList<>();
        try (Execution.Account account = execution.openAccount(query::cancel);
                Execution.Account inputAccount = execution.openAccount(() -> {})) {
            for (SelectInput.Request request : requests) {
                Span span = new Span(
                        Math.max(request.span().from(), getExtent(request).retainedFrom()),
                        Math.min(request.span().to(), covered.to()));
                if (span.from() < span.to()) {
                    cursors.add(new TableCursor(request.withSpan(span), execution.getInput(), requests.size()));
                }
            }
            for (long boundary = Timestamps.BEGINNING; boundary < covered.to(); ) {
                long from = boundary;
                boundary = covered.to();
                for (TableCursor cursor : cursors) {
                    boundary = Math.min(boundary, cursor.readBeyond(from));
                    // Each reader holds at least one stored segment, however small its window is. The caller provides
                    // for one quota of input.
                    long inputBytes =
                            cursors.stream().mapToLong(open -> open.heldBytes).sum();
                    inputAccount.setBytes(Math.max(0, inputBytes - execution.getMemoryQuotaBytes()));
                }
                Map<String, Batch> rowsByTable = new HashMap<>();
                for (TableCursor cursor : cursors) {
                    rowsByTable.put(
                            cursor.request.table().name(), cursor.slice.rows().slice(from, boundary));
                }
                query.runUnordered(rowsByTable, boundary, rows -> {
                    account.setBytes(query.estimateStateBytes());
                    // The output may make a sorted copy.
                    account.setStepBytes(indexBytes + query.estimateBufferedBytes() + 2 * rows.estimateBytes());
                    if (!rows.isEmpty()) {
                        output.accept(rows);
                    }
                });
            }
        } finally {
            cursors.forEach(cursor -> cursor.reader.close());
            execution.addErrors(query.getErrorCount());
        }
    }

    /** Returns the span in which all needed input is readable. */
    private Span findCoveredSpan() {
        long from = Timestamps.BEGINNING;
        long to = maxEnd;
        for (SelectInput.Request request : requests) {
            SelectInput.Extent extent = getExtent(request);
            to = request.span().to() <= extent.frontier() ? to : Math.min(to, extent.frontier());
            from = request.span().from() == Timestamps.BEGINNING ? Math.max(from, extent.retainedFrom()) : from;
        }
        return new Span(from, to);
    }

    /** Returns {@link #findCoveredSpan}, after it has checked and recorded it. */
    private Span resolveCoveredSpan() {
        if (checksNamedSpans) {
            requireNamedSpans();
        }
        Span covered = findCoveredSpan();
        for (SelectInput.Request request : requests) {
            SelectInput.Extent extent = getExtent(request);
            if (request.span().from() != Timestamps.BEGINNING) {
                requireRetained(
                        request, "from", request.span().from(), request.span().from());
            }
            execution.recordCoverage(
                    request.table().name(), covered, extent.frontier() == covered.to() ? extent.frontierCause() : "");
        }
        return covered;
    }

    /** Refuses the query if {@code time} is before the retained rows of {@code request}. The message names {@code bound}. */
    private void requireRetained(SelectInput.Request request, String preposition, long bound, long time) {
        long retainedFrom = getExtent(request).retainedFrom();
        if (time < retainedFrom) {
            throw new AustralisException(
                    AustralisException.Code.NOT_FOUND,
                    "the SELECT needs rows " + preposition + " " + Timestamps.format(bound) + ", but "
                            + Execution.describeTable(request.table().name()) + " is trimmed before "
                            + Timestamps.format(retainedFrom));
        }
    }

    private AustralisException createLagError(SelectInput.Request request, long frontier) {
        SelectInput.Request slowest = requests.stream()
                .filter(other -> getExtent(other).frontier() == frontier)
                .findFirst()
                .orElseThrow();
        String cause = getExtent(slowest).frontierCause();
        return new AustralisException(
                AustralisException.Code.UNAVAILABLE,
                "the SELECT needs later rows of "
                        + Execution.describeTable(request.table().name()) + ", but "
                        + Execution.describeTable(slowest.table().name())
                        + (frontier == Timestamps.BEGINNING
                                ? " is not complete up to any time"
                                : " is complete only up to " + Timestamps.format(frontier))
                        + (cause.isEmpty() ? "" : " (" + cause + ")")
                        + "; pause a stream that lags, or select other streams or earlier times");
    }

    private SelectInput.Extent getExtent(SelectInput.Request request) {
        return execution.getInput().getExtent(request);
    }

    private SelectInput.Request createRequest(TableDefinition table, Span span) {
        List<QueryPlan.Scan> scans =
                Lists.filter(plan.scans(), scan -> scan.table().equals(table.name()));
        List<Expression> predicates = scans.stream()
                .map(QueryPlan.Scan::streamPredicate)
                .filter(Objects::nonNull)
                .toList();
        return new SelectInput.Request(
                table,
                predicates.size() < scans.size() ? null : Expressions.combineOperands(ScalarFunction.OR, predicates),
                Selection.uniteSelections(Lists.map(scans, ScanSelections::deriveSelection)),
                span);
    }

    private static final class TableCursor {
        private final SelectInput.Request request;
        private final SelectInput.Reader reader;
        private SelectInput.Slice slice = new SelectInput.Slice(Timestamps.BEGINNING, Batch.EMPTY);

        private long heldBytes;

        TableCursor(SelectInput.Request request, SelectInput input, int readerCount) {
            this.request = request;
            reader = input.openReader(request, readerCount);
        }

        /** Returns a time after {@code time} up to which {@link #slice} has all needed rows. */
        long readBeyond(long time) {
            while (slice.to() <= time && slice.to() < request.span().to()) {
                slice = reader.readSlice();
                heldBytes = slice.rows().estimateBytes() + reader.countBufferedBytes();
            }
            return slice.to() < request.span().to() ? slice.to() : Timestamps.END;
        }
    }
}
