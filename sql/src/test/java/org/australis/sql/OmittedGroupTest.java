package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.time.Timestamps;
import org.australis.engine.Pipeline;
import org.australis.engine.PipelineCompiler;
import org.australis.engine.PipelineOptions;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.catalog.MemoryCatalog;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.StatementParser;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Key 0 has many rows short of the cutoff in the first pane, and one beyond it in the last. No window has both. Windows that are
 * merged in one step share their keys, so the last window with the first pane then has a group that {@code HAVING} rejects.
 */
class OmittedGroupTest {
    private static final PipelineOptions OPTIONS = new PipelineOptions(Timestamps.BEGINNING, Map.of(), 60 << 20);
    private static final int WINDOW_SECONDS = 4;
    private static final int KEY_COUNT = 1000;
    private static final int LARGE_ROW_COUNT = 2_000_000;

    /** The array of that group exceeds the limit of 32 MiB. */
    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void arrayOfAnOmissibleGroupDoesNotFailTheQuery(int stepSeconds) {
        assertThat(countOutputRows(stepSeconds)).isEqualTo(WINDOW_SECONDS);
    }

    private static long countOutputRows(int stepSeconds) {
        QueryPlan plan = planQuery();
        Pipeline scan = PipelineCompiler.compileScan(plan, 0, OPTIONS).create();
        Pipeline stage = PipelineCompiler.compile(plan.stages().getFirst().root(), OPTIONS)
                .create();
        scan.accept(0, createRows(0, new int[LARGE_ROW_COUNT], 0));
        scan.accept(0, createRows(WINDOW_SECONDS, new int[1], 1));
        // With many keys short of the cutoff, windows are merged from the panes instead of the cache.
        for (int second = 0; second <= WINDOW_SECONDS; second++) {
            scan.accept(0, createRows(second, IntStream.range(1, KEY_COUNT).toArray(), 0));
        }
        long rowCount = 0;
        for (int end = stepSeconds; end <= 20; end += stepSeconds) {
            stage.accept(0, scan.advance(end * Timestamps.SECOND));
            rowCount += stage.advance(end * Timestamps.SECOND).rowCount();
        }
        return rowCount;
    }

    private static Batch createRows(int second, int[] keys, double value) {
        long[] times = Column.Longs.repeatValue(second * Timestamps.SECOND, keys.length)
                .values();
        return new Batch(keys.length, times, new Column[] {
            new Column.Longs(times, null),
            new Column.Ints(keys, null),
            new Column.Doubles(
                    LongStream.range(0, keys.length).mapToDouble(_ -> value).toArray(), null),
            Column.Longs.repeatValue(Long.MAX_VALUE, keys.length)
        });
    }

    private static QueryPlan planQuery() {
        List<Statement> statements = StatementParser.parseScript("""
                CREATE TABLE t (ts TIMESTAMP NOT NULL, k INT, x DOUBLE, n BIGINT) WITH (time_column = 'ts');
                CREATE QUERY q WITH (max_delay = '3s') AS SELECT window_end, k, ARRAY_AGG(n ORDER BY n) AS numbers
                FROM TABLE(HOP(TABLE t, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '%d' SECOND))
                GROUP BY window_start, window_end, k HAVING MAX(x) > 0.5""".formatted(WINDOW_SECONDS));
        Statement.CreateQuery query = (Statement.CreateQuery) statements.getLast();
        return QueryPlanner.plan(
                query.select(),
                MemoryCatalog.fromStatements(statements),
                query.options().plannerOptions());
    }
}
