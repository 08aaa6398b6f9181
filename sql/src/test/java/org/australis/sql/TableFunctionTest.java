package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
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
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.logical.Lists;
import org.junit.jupiter.api.Test;

/** CLUSTER and THROTTLE, and the meaning of a query's start for the operators without a finite lookback. */
class TableFunctionTest {
    private static final String CLUSTER_SIZES = """
            SELECT MIN(k), COUNT(*) FROM TABLE(CLUSTER(TABLE b, DESCRIPTOR(ts), INTERVAL '64' MILLISECOND,
                                                       DESCRIPTOR(amount), 3.509, INTERVAL '200' MILLISECOND))
            GROUP BY window_end, cluster_id""";

    @Test
    void clustersEqualTheConnectedComponentsInDuckDb() throws SQLException {
        String clusters = """
                WITH clustered AS (
                  SELECT * FROM TABLE(CLUSTER(DATA => TABLE a PARTITION BY site, TIMECOL => DESCRIPTOR(ts),
                    GAP => INTERVAL '500' MILLISECOND, VALUECOL => DESCRIPTOR(x), TOLERANCE => 3.5,
                    MAX_DURATION => INTERVAL '11' SECOND)))
                """;
        String components = """
                WITH RECURSIVE reachable(source, target) AS (
                    SELECT rowid, rowid FROM a UNION
                    SELECT source, q.rowid FROM reachable JOIN a p ON p.rowid = target JOIN a q ON p.site = q.site
                      AND abs(epoch_us(p.ts) - epoch_us(q.ts)) <= 500000
                      AND (abs(p.x - q.x) <= 3.5 OR p.x IS NOT DISTINCT FROM q.x)),
                  clustered AS (
                    SELECT a.*, cluster_id, min(ts) OVER w AS window_start,
                           max(ts) OVER w + INTERVAL 500 MILLISECOND AS window_end
                    FROM a JOIN (SELECT source, min(target) AS cluster_id FROM reachable GROUP BY source) ON source = a.rowid
                    WINDOW w AS (PARTITION BY cluster_id))
                """;
        try (QueryVerifier verifier = new QueryVerifier(2)) {
            for (String select : List.of(
                    "SELECT ts, x, window_start, window_end FROM clustered WHERE site > 0 AND x > 1",
                    "SELECT site, window_start, COUNT(*), MAX(x) FROM clustered GROUP BY site, window_start, cluster_id",
                    "SELECT ts, x FROM clustered QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end, cluster_id ORDER BY x, ts) = 1",
                    ", times AS (SELECT ts FROM clustered) SELECT window_end, COUNT(*)"
                            + " FROM TABLE(TUMBLE(TABLE times, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY 1")) {
                assertThat(verifier.verifyQuery(clusters + select, components + select))
                        .isGreaterThan(9);
            }
        }
    }

    @Test
    void gapAndToleranceAreInclusiveAndTheMaximumDurationIsNot() {
        String rows = "0 0.10, 10 7.10, 64 3.60, 70 10.61, 128 3.60, 190 3.60, 200 3.60, 264 3.60, 329 3.60";
        assertThat(runQuery(CLUSTER_SIZES, 0, rows))
                .containsExactly("134: 70 1", "200: 0 5", "328: 200 2", "393: 329 1");
    }

    @Test
    void clusterThatBeganBeforeTheStartIsOmitted() {
        assertThat(runQuery(CLUSTER_SIZES, 100, "0 1, 60 1, 110 1, 120 50")).containsExactly("184: 120 1");
    }

    @Test
    void holdOffBeginsWithTheFirstRowFromTheStart() {
        String select =
                "SELECT amount FROM TABLE(THROTTLE(TABLE b ORDER BY amount DESC, DESCRIPTOR(ts), INTERVAL '60' MILLISECOND))";
        String rows = "0 1, 0 2, 59 3, 60 4, 119 5";
        assertThat(runQuery(select, 0, rows)).containsExactly("0: 2.00", "60: 4.00");
        assertThat(runQuery(select, 1, rows)).containsExactly("59: 3.00", "119: 5.00");
    }

    @Test
    void throttleTakesASubqueryAndSeveralOrderTerms() {
        String select = """
                SELECT amount FROM TABLE(THROTTLE((SELECT * FROM b WHERE amount < 3) PARTITION BY x ORDER BY (k, amount DESC),
                                                  DESCRIPTOR(ts), INTERVAL '1' SECOND))""";
        assertThat(runQuery(select, 0, "0 1, 0 2, 0 3, 5 1")).containsExactly("0: 2.00");
    }

    @Test
    void lagWithoutAWindowIsRefused() {
        assertThatThrownBy(() -> TestTables.planQuery("SELECT LAG(x) FROM a"))
                .hasMessageStartingWith("line 1, column 8: LAG is a window function; add OVER");
    }

    @Test
    void lagAndRowsReadNoRowBeforeTheStart() {
        String select = """
                SELECT LAG(k) OVER w, COUNT(*) OVER (w ROWS 5 PRECEDING), COUNT(*) OVER (w RANGE INTERVAL '1' HOUR PRECEDING)
                FROM b WINDOW w AS (ORDER BY ts)""";
        assertThat(runQuery(select, 10, "0 1, 10 1, 20 1")).containsExactly("10: null 1 2", "20: 10 2 3");
    }

    /**
     * Runs {@code select} over rows of table b, each given as its time in milliseconds, which is also its k, and its
     * amount. Returns the result time in milliseconds and the values of each output row.
     */
    private static List<String> runQuery(String select, long startMillis, String rows) {
        Schema schema = TestTables.CATALOG.findTable("b").schema();
        BatchBuilder input = new BatchBuilder(schema, 0);
        for (String row : rows.split(", ", -1)) {
            long millis = Long.parseLong(row.substring(0, row.indexOf(' ')));
            input.getColumn(0).appendLong(millis * Timestamps.MILLISECOND);
            input.getColumn(1).appendLong(millis);
            input.getColumn(2).appendNull();
            Values.appendText(input.getColumn(3), schema.getType(3), row.substring(row.indexOf(' ') + 1));
            input.endRow(0);
        }
        QueryPlan plan = TestTables.planQuery(select);
        LocalQuery query = new LocalQuery(
                plan, new PipelineOptions(startMillis * Timestamps.MILLISECOND, Map.of(), Long.MAX_VALUE));
        query.accept("b", input.buildWithTimeColumn(0));
        Batch output = query.advance(Timestamps.END);
        return Lists.map(
                Lists.createRange(0, output.rowCount()),
                row -> IntStream.range(0, plan.schema().size())
                        .mapToObj(column -> Values.formatText(
                                output.getColumn(column), row, plan.schema().getType(column)))
                        .collect(Collectors.joining(" ", output.times()[row] / Timestamps.MILLISECOND + ": ", "")));
    }
}
