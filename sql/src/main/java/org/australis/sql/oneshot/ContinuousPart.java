package org.australis.sql.oneshot;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.australis.core.selection.Selection;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.engine.ScanSelections;
import org.australis.engine.plan.Expression;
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
    private final Execution execution;
    private final QueryPlan plan;
    private final RowTimes outputTimes;
    private final List<SelectInput.Request> requests = new ArrayList<>();

    ContinuousPart(Execution execution, OperatorTree tree) {
        this.execution = execution;
        plan = StagePlanner.planStages(tree, tree.root().schema(), PlannerOptions.DEFAULT);
        outputTimes = tree.times().getTimes(tree.root());
        InputSpans.deriveSpans(tree.root(), tree.times()).forEach((port, span) -> {
            if (span.from() < span.to()) {
                requests.add(createRequest(tree.tables().get(port), span));
            }
        });
    }

    RowTimes getOutputTimes() {
        return outputTimes;
    }

    /** Returns a time shortly after the last input row that is read. */
    long findRowsEnd() {
        return requests.stream()
                .mapToLong(request ->
                        Math.min(request.span().to(), getExtent(request).rowsEnd()))
                .reduce(Timestamps.BEGINNING, Math::max);
    }

    /** Returns whether the conditions of the query give each table a first time, and that is retained. */
    boolean hasRetainedStart() {
        return requests.stream()
                .allMatch(request -> request.span().from() > getExtent(request).retainedFrom());
    }

    /** Passes non-empty batches to {@code output}. They follow each other in result time, and the rows of one are in any order. */
    void run(Consumer<Batch> output) {
        Span covered = resolveCoveredSpan();
        long queryStart = Timestamps.add(covered.from(), plan.startLookback());
        Map<String, Batch> referenceTables = new HashMap<>();
        plan.referenceTables()
                .forEach(name -> referenceTables.put(name, execution.getInput().readReferenceTable(name)));
        ChunkedQuery query = new ChunkedQuery(plan, execution.createOptions(queryStart, referenceTables));
        List<TableCursor> cursors = new ArrayList<>();
        try (Execution.Account account = execution.openAccount(query::cancel)) {
            for (SelectInput.Request request : requests) {
                Span span = new Span(
                        Math.max(request.span().from(), getExtent(request).retainedFrom()),
                        Math.min(request.span().to(), covered.to()));
                if (span.from() < span.to()) {
                    cursors.add(new TableCursor(request.withSpan(span), execution.getInput()));
                }
            }
            for (long boundary = Timestamps.BEGINNING; boundary < covered.to(); ) {
                long from = boundary;
                boundary = cursors.stream()
                        .mapToLong(cursor -> cursor.readBeyond(from))
                        .reduce(covered.to(), Math::min);
                Map<String, Batch> rowsByTable = new HashMap<>();
                for (TableCursor cursor : cursors) {
                    rowsByTable.put(
                            cursor.request.table().name(), cursor.slice.rows().slice(from, boundary));
                }
                query.runUnordered(rowsByTable, boundary, rows -> {
                    account.setBytes(query.estimateStateBytes());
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

    /** Returns the span in which all needed input is readable, and refuses a query that names a time before it. */
    private Span resolveCoveredSpan() {
        long from = Timestamps.BEGINNING;
        long to = Timestamps.END;
        for (SelectInput.Request request : requests) {
            SelectInput.Extent extent = getExtent(request);
            to = request.span().to() <= extent.frontier() ? to : Math.min(to, extent.frontier());
            boolean hasOpenStart = request.span().from() == Timestamps.BEGINNING;
            from = hasOpenStart ? Math.max(from, extent.retainedFrom()) : from;
            for (SelectInput.Request dependent : hasOpenStart ? requests : List.of(request)) {
                long requiredFrom = dependent.span().from();
                if (requiredFrom != Timestamps.BEGINNING && requiredFrom < extent.retainedFrom()) {
                    throw new AustralisException(
                            AustralisException.Code.NOT_FOUND,
                            "the SELECT needs rows from " + Timestamps.format(requiredFrom) + ", but "
                                    + Execution.describeTable(request.table().name()) + " is trimmed before "
                                    + Timestamps.format(extent.retainedFrom()));
                }
            }
        }
        Span covered = new Span(from, to);
        for (SelectInput.Request request : requests) {
            SelectInput.Extent extent = getExtent(request);
            execution.recordCoverage(
                    request.table().name(), covered, extent.frontier() == to ? extent.frontierCause() : "");
        }
        return covered;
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

        TableCursor(SelectInput.Request request, SelectInput input) {
            this.request = request;
            reader = input.openReader(request);
        }

        /** Returns a time after {@code time} up to which {@link #slice} has all needed rows. */
        long readBeyond(long time) {
            while (slice.to() <= time && slice.to() < request.span().to()) {
                slice = reader.readSlice();
            }
            return slice.to() < request.span().to() ? slice.to() : Timestamps.END;
        }
    }
}
