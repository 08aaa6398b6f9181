package org.australis.sql.oneshot;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.schema.DataType;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.engine.Projection;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.QueryPlan;
import org.australis.engine.plan.Ranking;
import org.australis.engine.plan.ScalarFunction;
import org.australis.engine.plan.UpsertLog;
import org.australis.engine.state.BatchChunks;
import org.australis.sql.catalog.RecordTable;
import org.australis.sql.catalog.SqlCatalog;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.logical.Types;
import org.australis.sql.logical.WindowFunction;
import org.australis.sql.physical.RankLimit;

/**
 * Finds the last row of one key in the log of a materialized view. The view's index names a span without that key, so only the rows after
 * that span and those at one time are read. Without an index, the log is read backward up to the row.
 */
final class KeyLookupRunner {
    private final RelationRunner runner;
    private final Relation.OrderedOver over;
    private final TableDefinition log;
    private final Selection request;

    /** The conditions that fix the key, and the value of each of its columns. */
    private final List<Expression> conjuncts = new ArrayList<>();

    private final List<Expression> keyValues = new ArrayList<>();

    private KeyLookupRunner(RelationRunner runner, Relation.OrderedOver over, TableDefinition log, Selection request) {
        this.runner = runner;
        this.over = over;
        this.log = log;
        this.request = request;
    }

    /** Returns false, before it reads any row, unless {@code request} selects the first of one view's key by descending result time. */
    static boolean tryRun(
            RelationRunner runner,
            SqlCatalog catalog,
            Relation.OrderedOver over,
            Selection request,
            Consumer<Batch> output) {
        if (!(skipFilter(over.input()) instanceof Relation.Table(TableDefinition table))) {
            return false;
        }
        String name = RecordTable.findQueryName(table.name());
        if (name == null) {
            return false;
        }
        QueryPlan plan = Objects.requireNonNull(catalog.findRecord(name)).plan();
        UpsertLog log = plan.upsertLog();
        List<Expression> columns = Expressions.referenceColumns(table.schema());
        if (log == null
                || !over.keys().equals(Lists.map(log.keyColumns(), columns::get))
                || !over.order().equals(List.of(new Relation.Ordering(columns.getLast(), true, false)))
                || !over.functions().equals(List.of(new WindowFunction.Rank(Ranking.ROW_NUMBER)))
                || RankLimit.deriveLimit(request.conjuncts(), columns.size()) != 1) {
            return false;
        }
        KeyLookupRunner lookup = new KeyLookupRunner(runner, over, table, request);
        if (!over.keys().stream().allMatch(lookup::tryFixKey)) {
            return false;
        }
        lookup.run(Objects.requireNonNullElse(plan.stateTtl(), Timestamps.END), output);
        return true;
    }

    private static Relation skipFilter(Relation relation) {
        return relation instanceof Relation.Calc(Relation.Table table, Selection selection)
                        && selection
                                .projections()
                                .equals(Expressions.referenceColumns(
                                        table.definition().schema()))
                ? table
                : relation;
    }

    /** A constant of another kind could equal several keys. */
    private boolean tryFixKey(Expression key) {
        for (Expression conjunct : request.conjuncts()) {
            if (conjunct instanceof Expression.Call call
                    && call.function() == ScalarFunction.EQUAL
                    && call.arguments().contains(key)) {
                Expression value = call.arguments().get(1 - call.arguments().indexOf(key));
                boolean hasKeyKind = value.type().kind() == key.type().kind()
                        || (Types.isInteger(value.type()) && Types.isInteger(key.type()));
                if (hasKeyKind && Expressions.referencesOnly(value, _ -> false)) {
                    conjuncts.add(conjunct);
                    keyValues.add(Types.castValue(value, key.type()));
                    return true;
                }
            }
        }
        return false;
    }

    private void run(long stateTtl, Consumer<Batch> output) {
        SelectInput input = runner.getExecution().getInput();
        org.australis.core.selection.Selection allRows = org.australis.core.selection.Selection.selectAll(log.schema());
        long frontier = input.getExtent(
                        new SelectInput.Request(log, null, allRows, new Span(Timestamps.BEGINNING, Timestamps.END)))
                .frontier();
        Batch singleRow = new Batch(1, new long[1], new Column[0]);
        Span skipped = input.findSpanWithoutKey(
                log,
                keyValues.isEmpty()
                        ? singleRow
                        : Projection.compile(keyValues).evaluate(singleRow).batch());
        Batch lastRow;
        if (skipped == null || skipped.from() > frontier || frontier == Timestamps.BEGINNING) {
            lastRow = findLastRow(List.of());
        } else {
            long laterFrom = Math.min(skipped.to(), frontier);
            lastRow = laterFrom == Timestamps.END
                    ? Batch.EMPTY
                    : findLastRow(List.of(compareTime(ScalarFunction.GREATER_OR_EQUAL, laterFrom)));
            if (lastRow.isEmpty() && skipped.from() != Timestamps.BEGINNING) {
                lastRow = findLastRow(List.of(compareTime(ScalarFunction.EQUAL, skipped.from() - 1)));
            } else if (lastRow.isEmpty() && stateTtl != Timestamps.END) {
                // The index expires keys by its cursor, but a SELECT expires them by the log's last row, which can be
                // earlier.
                long expiryTime = Timestamps.subtract(skipped.to(), stateTtl);
                if (expiryTime != Timestamps.BEGINNING) {
                    lastRow = findLastRow(
                            expiryTime == Timestamps.END
                                    ? List.of()
                                    : List.of(compareTime(ScalarFunction.LESS, expiryTime)));
                }
            }
        }
        if (!lastRow.isEmpty()) {
            Batch ranked = BatchChunks.extendRows(lastRow, List.of(Column.Longs.repeatValue(1, 1)), 0);
            runner.runSelection(request, consumer -> consumer.accept(ranked), output);
        }
    }

    private Batch findLastRow(List<Expression> timeConjuncts) {
        List<Expression> columns = Expressions.referenceColumns(log.schema());
        Relation rows =
                new Relation.Calc(over.input(), new Selection(Lists.concatenate(conjuncts, timeConjuncts), columns));
        try (RowCollector collector = new RowCollector(runner.getExecution())) {
            runner.run(new Relation.Sort(rows, over.order(), 0, 1), new Selection(List.of(), columns), collector);
            return collector.takeRows();
        }
    }

    private Expression compareTime(ScalarFunction comparison, long time) {
        return Expressions.createPredicate(
                comparison,
                over.order().getFirst().value(),
                new Expression.Literal(Long.toString(time), DataType.TIMESTAMP));
    }
}
