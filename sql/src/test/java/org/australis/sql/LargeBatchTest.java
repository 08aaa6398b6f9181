package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.engine.PipelineOptions;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.catalog.MemoryCatalog;
import org.australis.sql.statement.PlannerOptions;
import org.australis.sql.statement.Statement;
import org.australis.sql.statement.StatementParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Large batches reach row selections, several blocks and the threshold cache. Batches of one row reach none of them. */
class LargeBatchTest {
    private static final int ROW_COUNT = 20_000;
    private static final String TABLE_SQL =
            "CREATE TABLE t (ts TIMESTAMP(9), k INT, id BIGINT, x DOUBLE, name VARCHAR);";
    private static final Batch ROWS = generateRows();

    @ParameterizedTest
    @ValueSource(strings = {"k", "id", "name", "name, id, x"})
    void filteredAggregatesDoNotDependOnTheBatchSize(String keys) {
        assertSameResult(
                "SELECT " + keys + ", COUNT(id), SUM(x), MAX(x), MIN(id), SUM(id), MAX(name), COUNT(DISTINCT k),"
                        + " COUNT(DISTINCT name) FROM TABLE(HOP(TABLE t, DESCRIPTOR(ts), INTERVAL '7' MICROSECOND, INTERVAL '14' MICROSECOND))"
                        + " WHERE MOD(k, 5) > 0 GROUP BY window_start, window_end, " + keys);
    }

    @Test
    void filtersThatShareOneBatchSelectTheirOwnRows() {
        for (String condition : List.of(
                "x > 98",
                "x >= 98",
                "x > 98",
                "x > 99",
                "x > 96",
                "x < 2",
                "x <= 2",
                "x < 1",
                "x > 97 AND k < 900",
                "x > 97",
                "x > CAST('NaN' AS DOUBLE)",
                "x >= 0",
                "(x > 98 AND k > 9) OR (k < 900 AND x >= 97)",
                "x > 98 OR x < 1",
                "x > 98 OR k < 9")) {
            assertSameResult("SELECT k, x FROM t WHERE " + condition);
        }
    }

    @Test
    void selfJoinEqualsTheJoinOfTwoCopies() {
        String select =
                "SELECT a.k, a.x, b.x FROM t a JOIN %s b ON a.k = b.k AND b.ts BETWEEN a.ts - INTERVAL '1' MICROSECOND AND a.ts + INTERVAL '3' MICROSECOND";
        LocalQuery shared = createQuery(select.formatted("t"));
        LocalQuery separate = createQuery(select.formatted("(SELECT * FROM t WHERE k >= 0)"));
        separate.accept("t", ROWS);
        List<Batch> results = new ArrayList<>();
        for (long from = 0; from < 2 * ROW_COUNT; from += 300) {
            shared.accept("t", ROWS.slice(from, from + 300));
            results.add(shared.advance(from + 300));
        }

        assertThat(RowHash.computeDigest(Batch.concatenate(results)))
                .isNotZero()
                .isEqualTo(RowHash.computeDigest(separate.advance(Timestamps.END)));
    }

    static LocalQuery createQuery(String select) {
        List<Statement> statements = StatementParser.parseScript(TABLE_SQL + "CREATE QUERY q AS " + select);
        QueryPlan plan = QueryPlanner.plan(
                ((Statement.CreateQuery) statements.getLast()).select(),
                MemoryCatalog.fromStatements(statements),
                PlannerOptions.DEFAULT);
        return new LocalQuery(plan, new PipelineOptions(Timestamps.BEGINNING, Map.of(), Long.MAX_VALUE));
    }

    static BatchBuilder createBuilder(int rowCount) {
        return new BatchBuilder(
                ((Statement.CreateTable) StatementParser.parseScript(TABLE_SQL).getFirst())
                        .definition()
                        .schema(),
                rowCount);
    }

    private static void assertSameResult(String select) {
        LocalQuery whole = createQuery(select);
        whole.accept("t", ROWS);
        Batch actual = whole.advance(Timestamps.END);
        // Another thread has another threshold cache, so the single rows evict nothing from this one's.
        Batch expected = CompletableFuture.supplyAsync(
                        () -> {
                            LocalQuery single = createQuery(select);
                            for (int row = 0; row < ROW_COUNT; row++) {
                                single.accept("t", ROWS.gather(new int[] {row}, 1));
                            }
                            return single.advance(Timestamps.END);
                        },
                        task -> new Thread(task).start())
                .join();

        assertThat(actual.rowCount()).as(select).isEqualTo(expected.rowCount());
        assertThat(RowHash.computeDigest(actual)).as(select).isEqualTo(RowHash.computeDigest(expected));
    }

    private static Batch generateRows() {
        Random random = new Random(1);
        BatchBuilder builder = createBuilder(ROW_COUNT);
        for (int row = 0; row < ROW_COUNT; row++) {
            Double rareValue = Arrays.asList(null, Double.NaN, -0.0, 1e-300).get(random.nextInt(4));
            builder.getColumn(0).appendLong(row + random.nextLong(500));
            builder.getColumn(1).appendInt(random.nextInt(9000));
            Values.appendConverted(
                    builder.getColumn(2),
                    row > 9000 && random.nextInt(50) == 0 ? null : Long.valueOf(random.nextLong(-5, 9000)));
            Values.appendConverted(
                    builder.getColumn(3),
                    random.nextInt(100) == 0 ? rareValue : Double.valueOf(random.nextInt(400) / 4.0));
            Values.appendConverted(
                    builder.getColumn(4), random.nextInt(50) == 0 ? null : "source " + random.nextInt(300));
            builder.endRow(0);
        }
        return builder.buildWithTimeColumn(0);
    }
}
