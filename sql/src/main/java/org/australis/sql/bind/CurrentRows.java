package org.australis.sql.bind;

import java.util.List;
import java.util.Objects;
import org.australis.core.batch.Batch;
import org.australis.core.schema.DataType;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.Expression;
import org.australis.engine.plan.Ranking;
import org.australis.engine.plan.ScalarFunction;
import org.australis.engine.plan.UpsertLog;
import org.australis.sql.catalog.RecordTable;
import org.australis.sql.logical.Expressions;
import org.australis.sql.logical.Lists;
import org.australis.sql.logical.Relation;
import org.australis.sql.logical.Selection;
import org.australis.sql.logical.WindowFunction;
import org.australis.sql.syntax.Position;

/** Binds the name of a materialized view in a one-shot SELECT: the last row of each key in its log. */
final class CurrentRows {
    private CurrentRows() {}

    /** With state_ttl, a key is omitted if its last row is more than that before the last row of the log. */
    static BoundQuery bindView(RecordTable record, UpsertLog log, OneShotContext context, Position position) {
        TableDefinition table = record.definition();
        List<Expression> columns = Expressions.referenceColumns(table.schema());
        Expression time = columns.getLast();
        List<Relation.Ordering> latestFirst = List.of(new Relation.Ordering(time, true, false));
        Relation updates = new Relation.Table(table);
        long stateTtl = Objects.requireNonNullElse(record.plan().stateTtl(), Timestamps.END);
        if (stateTtl != Timestamps.END) {
            Relation lastTime = new Relation.Calc(
                    new Relation.Sort(updates, latestFirst, 0, 1), new Selection(List.of(), List.of(time)));
            Batch rows = context.subqueryEvaluator()
                    .apply(new BoundQuery(lastTime, table.schema().select(List.of(table.timeColumn()))));
            if (!rows.isEmpty()) {
                Expression minTime = new Expression.Literal(Long.toString(rows.getLongs(0)[0] - stateTtl), time.type());
                updates = new Relation.Calc(
                        updates,
                        new Selection(
                                List.of(Expressions.createPredicate(ScalarFunction.GREATER_OR_EQUAL, time, minTime)),
                                columns));
            }
        }
        Relation ranked = new Relation.OrderedOver(
                updates,
                Lists.map(log.keyColumns(), columns::get),
                latestFirst,
                List.of(new WindowFunction.Rank(Ranking.ROW_NUMBER)),
                position);
        Expression isLast = Expressions.createPredicate(
                ScalarFunction.EQUAL,
                new Expression.ColumnReference(columns.size(), DataType.BIGINT),
                new Expression.Literal("1", DataType.BIGINT));
        return new BoundQuery(
                new Relation.Calc(ranked, new Selection(List.of(isLast), columns.subList(0, table.timeColumn()))),
                table.schema().select(Lists.createRange(0, table.timeColumn())));
    }
}
