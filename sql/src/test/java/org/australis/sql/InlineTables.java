package org.australis.sql;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.engine.PipelineOptions;
import org.australis.engine.plan.Placement;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.catalog.MemoryCatalog;
import org.australis.sql.statement.PlannerOptions;
import org.australis.sql.statement.StatementParser;
import org.australis.sql.syntax.SqlText;

/** Tables whose rows a test gives as comma-separated text, in which NULL is {@code null}. */
final class InlineTables {
    private final MemoryCatalog catalog;
    private final Map<String, Batch> rowsByTable = new HashMap<>();

    InlineTables(String definitions) {
        catalog = MemoryCatalog.fromStatements(StatementParser.parseScript(definitions));
    }

    InlineTables setRows(String tableName, String... lines) {
        var table = catalog.findTable(tableName);
        BatchBuilder builder = new BatchBuilder(table.schema(), lines.length);
        for (String line : lines) {
            String[] fields = line.split(",", -1);
            for (int column = 0; column < fields.length; column++) {
                if (fields[column].equals("null")) {
                    builder.getColumn(column).appendNull();
                } else {
                    Values.appendText(builder.getColumn(column), table.schema().getType(column), fields[column]);
                }
            }
            builder.endRow(0);
        }
        rowsByTable.put(
                tableName, table.reference() ? builder.build() : builder.buildWithTimeColumn(table.timeColumn()));
        return this;
    }

    Batch getRows(String tableName) {
        return rowsByTable.get(tableName);
    }

    QueryPlan planQuery(String select) {
        return planQuery(select, 1);
    }

    QueryPlan planQuery(String select, int parallelism) {
        return QueryPlanner.plan(SqlText.of(select), catalog, new PlannerOptions(Placement.FUSED, parallelism));
    }

    List<String> runQuery(String select) {
        QueryPlan plan = planQuery(select);
        LocalQuery query = new LocalQuery(plan, new PipelineOptions(Timestamps.BEGINNING, rowsByTable, Long.MAX_VALUE));
        rowsByTable.forEach(query::accept);
        Batch result = query.advance(Timestamps.END);
        Schema schema = plan.schema();
        return IntStream.range(0, result.rowCount())
                .mapToObj(row -> IntStream.range(0, schema.size())
                        .mapToObj(column -> Values.formatText(result.getColumn(column), row, schema.getType(column)))
                        .collect(Collectors.joining(",")))
                .toList();
    }
}
