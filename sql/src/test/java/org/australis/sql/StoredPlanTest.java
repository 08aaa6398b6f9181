package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.schema.Schema;
import org.australis.core.selection.Selection;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.core.wire.Json;
import org.australis.core.wire.WireReader;
import org.australis.engine.Pipeline;
import org.australis.engine.PipelineCompiler;
import org.australis.engine.PipelineOptions;
import org.australis.engine.ScanSelections;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.catalog.MemoryCatalog;
import org.australis.sql.statement.StatementParser;
import org.junit.jupiter.api.Test;

/**
 * Continues a query from the plan and the checkpoints that commit b29907f stored. Its SQL is now refused, and has functions and
 * types whose results have changed. Replicas compare their output, so it must stay that of b29907f.
 */
class StoredPlanTest {
    /** The checkpoints are in Base64. {@code nextRow} is the input after them, and {@code output} is the result of b29907f. */
    record StoredQuery(
            String table,
            String select,
            QueryPlan plan,
            String scanCheckpoint,
            String stageCheckpoint,
            List<String> nextRow,
            List<String> output) {}

    @Test
    void releasedPlanRestoresAndKeepsItsOutput() throws IOException {
        StoredQuery query;
        try (InputStream stream = getClass().getResourceAsStream("stored-query-b29907f.json")) {
            query = Json.decode(stream.readAllBytes(), StoredQuery.class);
        }
        Schema table = MemoryCatalog.fromStatements(StatementParser.parseScript(query.table()))
                .findTable("t")
                .schema();
        BatchBuilder row = new BatchBuilder(table, 1);
        for (int column = 0; column < table.size(); column++) {
            Values.appendText(
                    row.getColumn(column),
                    table.getType(column),
                    query.nextRow().get(column));
        }
        row.endRow(0);

        Pipeline scan = restorePipeline(query.plan().scans().getFirst().root(), query.scanCheckpoint());
        Pipeline stage = restorePipeline(query.plan().stages().getFirst().root(), query.stageCheckpoint());
        Selection selection =
                ScanSelections.deriveSelection(query.plan().scans().getFirst());
        scan.accept(0, selection.restoreColumns(selection.selectRows(row.buildWithTimeColumn(0)), table));
        stage.accept(0, scan.advance(Timestamps.END));
        Batch output = stage.advance(Timestamps.END);

        Schema schema = query.plan().schema();
        assertThat(IntStream.range(0, schema.size())
                        .mapToObj(column -> Values.formatText(output.getColumn(column), 0, schema.getType(column))))
                .containsExactlyElementsOf(query.output());
    }

    private static Pipeline restorePipeline(PlanNode root, String checkpoint) {
        return PipelineCompiler.compile(root, new PipelineOptions(Timestamps.BEGINNING, Map.of(), Long.MAX_VALUE))
                .restore(new WireReader(Base64.getDecoder().decode(checkpoint)));
    }
}
