package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.time.Timestamps;
import org.australis.engine.PipelineOptions;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.catalog.MemoryCatalog;
import org.australis.sql.statement.PlannerOptions;
import org.australis.sql.statement.StatementParser;
import org.australis.sql.syntax.SqlText;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the forms that Calcite's validator rejects or truncates to milliseconds. DuckDB's intervals are too coarse for them. */
class NanosecondQueryTest {
    private static final MemoryCatalog CATALOG = MemoryCatalog.fromStatements(
            StatementParser.parseScript("CREATE TABLE t (time TIMESTAMP(9), dec INT PRIMARY KEY, value INT)"));
    private static final long[] TIMES = {1, 250_001, 250_002};

    /** $i is an interval of 250,000 ns, and $t is the first second of 1970. */
    @ParameterizedTest
    @CsvSource(delimiterString = "==>", quoteCharacter = '~', textBlock = """
            SELECT a.value, b.value FROM t a JOIN t b ON b.time > a.time AND b.time <= a.time + $i ==> [1, 2] [2, 3]
            SELECT b.time - a.time FROM t a, t b WHERE b.time - a.time BETWEEN $i AND INTERVAL '50' MILLISECOND ==> [PT0.000250001S] [PT0.00025S]
            SELECT SUM(value) FROM TABLE(HOP(TABLE t, DESCRIPTOR(time), $i, 2 * $i)) GROUP BY window_end ==> [1] [5] [6]
            SELECT SUM(value) OVER (ORDER BY time RANGE $i PRECEDING) FROM t ==> [1] [3] [5]
            SELECT DISTINCT window_time FROM TABLE(TUMBLE(TABLE t, DESCRIPTOR(time), $i)) ==> [$t.000249999Z] [$t.000499999Z]
            SELECT dec, SUM(value) FROM TABLE(SESSION(TABLE t PARTITION BY dec, DESCRIPTOR(time), $i)) GROUP BY dec, window_end ==> [7, 3] [8, 3]
            SELECT time, CAST(time AS TIMESTAMP(6)) FROM t WHERE time = CAST('$t.000250002' AS TIMESTAMP(9)) ==> [$t.000250002Z, $t.000250Z]
            SELECT TIMESTAMPDIFF(NANOSECOND, TIMESTAMP '1970-01-01 00:00:00', TIMESTAMPADD(MICROSECOND, 1, time)) FROM t ==> [1001] [251001] [251002]
            SELECT value FROM t a WHERE NOT EXISTS (SELECT 1 FROM t b WHERE b.time = a.time + $i) ==> [2] [3]
            SELECT a.value, b.value FROM t a JOIN t FOR SYSTEM_TIME AS OF a.time - INTERVAL '1' NANOSECOND b ON TRUE ==> [2, 1] [3, 2]
            """)
    void keepsNanoseconds(String select, String expectedRows) {
        QueryPlan plan = QueryPlanner.plan(SqlText.of(expandText(select)), CATALOG, PlannerOptions.DEFAULT);
        LocalQuery query = new LocalQuery(plan, new PipelineOptions(Timestamps.BEGINNING, Map.of(), Long.MAX_VALUE));

        query.accept("t", new Batch(TIMES.length, TIMES, new Column[] {
            new Column.Longs(TIMES, null),
            new Column.Ints(new int[] {7, 7, 8}, null),
            new Column.Ints(new int[] {1, 2, 3}, null)
        }));

        String rows = String.join(" ", DuckDbOracle.formatRows(plan.schema(), query.advance(Timestamps.END)));
        assertThat(rows.replaceAll("\\.0\\b", "")).isEqualTo(expandText(expectedRows));
    }

    private static String expandText(String text) {
        return text.replace("$i", "INTERVAL '0.000250' SECOND").replace("$t", "1970-01-01T00:00:00");
    }
}
