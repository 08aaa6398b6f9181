package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.engine.Pipeline;
import org.australis.engine.PipelineCompiler;
import org.australis.engine.PipelineFactory;
import org.australis.engine.PipelineOptions;
import org.australis.engine.plan.Placement;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.australis.engine.state.BatchChunks;
import org.australis.sql.catalog.RecordTable;
import org.australis.sql.catalog.SqlCatalog;
import org.australis.sql.oneshot.Execution;
import org.australis.sql.oneshot.OneShotQuery;
import org.australis.sql.statement.PlannerOptions;
import org.australis.sql.syntax.SqlText;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares materialized views and the operators with state_ttl with DuckDB. {@code australis.sql.queryCount} configures a longer run. */
class MaterializedViewTest {
    private static final int QUERIES_PER_DATA_SET = 15;
    private static final int DATA_SET_COUNT =
            Math.ceilDiv(Integer.getInteger("australis.sql.queryCount", 60), QUERIES_PER_DATA_SET);
    private static final int FIRST_DATA_SET = Integer.getInteger("australis.sql.firstDataSet", 0);
    private static final long STATE_TTL = 300 * Timestamps.MILLISECOND;

    /** Table a, in which {@code run} changes after each gap of a key that exceeds {@link #STATE_TTL}. */
    private static final String RUNS = """
            WITH runs AS (
              SELECT *, COUNT(*) FILTER (WHERE gap > INTERVAL 300 MILLISECOND) OVER (PARTITION BY k ORDER BY ts) AS run
              FROM (SELECT *, ts - LAG(ts) OVER (PARTITION BY k ORDER BY ts) AS gap FROM a))
            """;

    @Test
    void currentRowsOfRandomViewsMatchDuckDb() throws Exception {
        verifyRandomQueries(
                "view",
                seed -> createOptions(Timestamps.END, seed % 3 == 0 ? 700 * Timestamps.MILLISECOND : 0L),
                MaterializedViewTest::selectCurrentRows);
    }

    @Test
    void randomFramesFromUnboundedPrecedingMatchDuckDb() throws Exception {
        verifyRandomQueries("running", _ -> PlannerOptions.DEFAULT, MaterializedViewTest::formatRows);
    }

    @Test
    void randomJoinsWithoutTimeBoundsMatchDuckDb() throws Exception {
        verifyRandomQueries(
                "unboundedJoin", _ -> createOptions(Timestamps.END, null), MaterializedViewTest::formatRows);
    }

    @Test
    void logHasOneRowPerKeyAndTimeWithInput() throws Exception {
        verifyLog("SELECT k, COUNT(*), SUM(x), COUNT(DISTINCT tag) FROM a GROUP BY k", createOptions(null, 0L), """
                SELECT DISTINCT k, COUNT(*) OVER w, SUM(x) OVER w, COUNT(DISTINCT tag) OVER w, ts FROM a
                WINDOW w AS (PARTITION BY k ORDER BY ts)""");
    }

    @Test
    void emitIntervalKeepsTheLastUpdateOfEachInterval() throws Exception {
        verifyLog("SELECT k, COUNT(*), MAX(x) FROM a GROUP BY k", createOptions(null, Timestamps.SECOND), """
                SELECT k, SUM(COUNT(*)) OVER w, MAX(MAX(x)) OVER w, window_time
                FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY k, window_time
                WINDOW w AS (PARTITION BY k ORDER BY window_time)""");
    }

    @Test
    void topNEmitsOnlyTheRanksThatChange() throws Exception {
        verifyLog(
                "SELECT k, x, ROW_NUMBER() OVER (PARTITION BY k ORDER BY x DESC) AS n FROM a QUALIFY n <= 3",
                createOptions(null, 0L),
                """
                SELECT k, x, n, ts FROM (
                  SELECT t.k, a.x, t.ts, ROW_NUMBER() OVER (PARTITION BY t.k, t.ts ORDER BY a.x DESC) AS n
                  FROM (SELECT DISTINCT k, ts FROM a) t JOIN a ON a.k IS NOT DISTINCT FROM t.k AND a.ts <= t.ts QUALIFY n <= 3)
                QUALIFY x IS DISTINCT FROM LAG(x, 1, 99) OVER (PARTITION BY k, n ORDER BY ts)""");
    }

    @Test
    void stateTtlRestartsAKeyAfterALongerGap() throws Exception {
        verifyLog(
                "SELECT k, COUNT(*), MIN(ts), COUNT(DISTINCT site) FROM a GROUP BY k",
                createOptions(STATE_TTL, 0L),
                RUNS + """
                SELECT DISTINCT k, COUNT(*) OVER w, MIN(ts) OVER w, COUNT(DISTINCT site) OVER w, ts FROM runs
                WINDOW w AS (PARTITION BY k, run ORDER BY ts)""");
        verifyLog(
                "SELECT k, x FROM a QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY x DESC) = 1",
                createOptions(STATE_TTL, 0L),
                RUNS + "SELECT DISTINCT k, MAX(x) OVER (PARTITION BY k, run ORDER BY ts), ts FROM runs");
        verifyLog(
                "SELECT k FROM a QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts) = 1",
                createOptions(STATE_TTL, null),
                RUNS + "SELECT k, MIN(ts) FROM runs GROUP BY k, run");
    }

    @Test
    void stateTtlBoundsTheDistanceOfAPair() throws Exception {
        verifyLog(
                "SELECT a.x, c.x FROM a JOIN c ON a.k = c.k",
                createOptions(STATE_TTL, null),
                "SELECT a.x, c.x, GREATEST(a.ts, c.ts) FROM a JOIN c ON a.k = c.k AND ABS(epoch_us(a.ts) - epoch_us(c.ts)) <= 300000");
    }

    /** The replica that answers may be before or after the frontier of the SELECT, or have no index. */
    @ParameterizedTest
    @ValueSource(longs = {Timestamps.END, 2 * Timestamps.SECOND})
    void lookupByKeyEqualsAScanOfTheLog(long stateTtl) {
        QueryPlan plan = TestTables.planQuery(
                "SELECT COUNT(*) AS n, tag, k FROM a GROUP BY k, tag", createOptions(stateTtl, 0L));
        PipelineOptions options = new PipelineOptions(Timestamps.BEGINNING, Map.of(), Long.MAX_VALUE);
        Pipeline scan = PipelineCompiler.compile(plan.scans().getFirst().root(), options)
                .create();
        scan.accept(0, TestTables.generateRows(1).get("a"));
        Batch rows = scan.advance(Timestamps.END);
        PipelineFactory stages =
                PipelineCompiler.compile(plan.stages().getFirst().root(), options);
        Pipeline complete = stages.create();
        complete.accept(0, rows);
        MemoryInput input = createInput(complete.advance(Timestamps.END));
        SplittableRandom random = new SplittableRandom(1);
        int foundCount = 0;
        for (int attempt = 0; attempt < 150; attempt++) {
            input.frontier = random.nextInt(5) == 0 ? Timestamps.END : TestTables.drawTime(random, 1);
            long cursor = random.nextBoolean() ? input.frontier : TestTables.drawTime(random, 1);
            Pipeline replica = stages.create();
            replica.accept(0, rows.slice(Timestamps.BEGINNING, cursor));
            replica.advance(cursor);
            boolean hasIndex = random.nextInt(5) > 0;
            input.index = key ->
                    hasIndex ? new Span(Timestamps.add(replica.forkUpdateIndex().applyAsLong(key), 1), cursor) : null;
            String select = "SELECT n, k FROM objects WHERE 'low' = tag AND n <> 2 AND k%s = " + random.nextInt(6);
            List<String> expected = runSelect(select.formatted(" + 0"), plan, input);
            input.requests.clear();

            assertThat(runSelect(select.formatted(""), plan, input))
                    .as("attempt %d", attempt)
                    .isEqualTo(expected);
            if (hasIndex && cursor == input.frontier && stateTtl == Timestamps.END) {
                assertThat(input.requests)
                        .hasSizeLessThan(2)
                        .allMatch(
                                request -> request.span().to() == request.span().from() + 1);
            }
            foundCount += expected.size();
        }
        assertThat(foundCount).isGreaterThan(30);
    }

    @Test
    void selectOmitsExpiredKeys() throws Exception {
        try (QueryVerifier verifier = new QueryVerifier(1)) {
            List<String> expected = verifier.getOracle()
                    .evaluateQuery(
                            "SELECT k, tag, MAX(ts) FROM a GROUP BY k, tag HAVING MAX(ts) >= (SELECT MAX(ts) FROM a) - INTERVAL 300 MILLISECOND");

            assertThat(expected).hasSizeBetween(2, 10);
            verifier.verifyRows(
                    "SELECT k, tag, MAX(ts) FROM a GROUP BY k, tag",
                    createOptions(STATE_TTL, 0L),
                    MaterializedViewTest::selectCurrentRows,
                    expected);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "==>", quoteCharacter = '"', textBlock = """
            SELECT k, COUNT(*), COUNT(DISTINCT site), MAX(tag) FROM a GROUP BY k ==> 0
            SELECT k, SUM(x) FROM a GROUP BY k ==> 1000
            SELECT x, COUNT(*), MAX(tag) FROM a GROUP BY x ==> 1000
            SELECT * FROM a QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts DESC) = 1 ==> 0
            SELECT * FROM a QUALIFY ROW_NUMBER() OVER (PARTITION BY x ORDER BY ts DESC) = 1 ==> 1000
            """)
    void stateDoesNotGrowWithTheInput(String select, long stateTtl) {
        QueryPlan plan = TestTables.planQuery(select, createOptions(stateTtl == 0 ? null : stateTtl, 0L));
        LocalQuery query = new LocalQuery(plan, new PipelineOptions(Timestamps.BEGINNING, Map.of(), 1 << 20));
        long logRowCount = 0;
        for (int step = 0; step < 1000; step++) {
            BatchBuilder rows = new BatchBuilder(plan.scans().getFirst().findTableSchema(), 100);
            for (int time = 100 * step; time < 100 * (step + 1); time++) {
                rows.getColumn(0).appendLong(time);
                rows.getColumn(1).appendInt(0);
                rows.getColumn(2).appendInt(time % 3);
                rows.getColumn(3).appendInt(time / 2000 % 7 * 50 + time % 50);
                rows.getColumn(4).appendDouble(time);
                rows.getColumn(5).appendString("tag " + time);
                rows.endRow(time);
            }
            query.accept("a", rows.build());
            logRowCount += query.advance(100L * (step + 1)).rowCount();
        }

        assertThat(logRowCount).isEqualTo(100_000);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "==>", quoteCharacter = '"', textBlock = """
            SELECT * FROM a ==> the outermost operation of a materialized view
            SELECT k, COUNT(*) FROM a GROUP BY ROLLUP (k) ==> the outermost operation of a materialized view
            SELECT k FROM a QUALIFY RANK() OVER (PARTITION BY k ORDER BY x) = 1 ==> the outermost operation of a materialized view
            SELECT COUNT(*) FROM a GROUP BY k ==> must select each key of GROUP BY
            SELECT k + 1, COUNT(*) FROM a GROUP BY k ==> must select each key of GROUP BY
            SELECT k FROM a GROUP BY k HAVING COUNT(*) < 3 ==> stops satisfying HAVING
            SELECT k FROM a GROUP BY k HAVING SUM(x) > 3 OR k = 1 ==> stops satisfying HAVING
            SELECT k FROM a GROUP BY k HAVING MIN(x) > 3 ==> stops satisfying HAVING
            SELECT k, ARRAY_AGG(x) FROM a GROUP BY k ==> ARRAY_AGG over all rows of a key
            SELECT n, COUNT(*) FROM (SELECT k, COUNT(*) AS n FROM a GROUP BY k) GROUP BY n ==> includes no time column
            SELECT x FROM a QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY x) = 1 ==> must select each key of PARTITION BY
            SELECT k, x FROM a QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY x) <= 2 ==> and the ROW_NUMBER
            SELECT k, ROW_NUMBER() OVER (PARTITION BY k ORDER BY x) FROM a ==> needs a constant limit of at most 1000
            SELECT k FROM a QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY ts DESC) = 1 AND x > 0 ==> a rank whose new row fails the filter
            SELECT a.k, COUNT(*) FROM a JOIN b ON a.k = b.k GROUP BY a.k ==> the option state_ttl
            """)
    void refusesAViewThatWouldNeedDeletionsOrHasNoKey(String select, String expectedMessage) {
        assertThatThrownBy(() -> TestTables.planQuery(select, createOptions(null, 0L)))
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "==>", quoteCharacter = '"', textBlock = """
            SELECT k FROM a GROUP BY k HAVING COUNT(*) > 3 ==> true ==> stops satisfying HAVING
            SELECT k, ROW_NUMBER() OVER (PARTITION BY k ORDER BY x) AS n FROM a QUALIFY n <= 2 ==> true ==> the ranks after the first
            SELECT LAG(x) OVER (ORDER BY ts) FROM a ==> false ==> state_ttl has no effect
            SELECT a.k FROM a LEFT JOIN b ON a.k = b.k ==> false ==> no lower and upper time bound
            SELECT a.k FROM a JOIN b ON a.k < b.k ==> false ==> no lower and upper time bound
            """)
    void refusesStateTtlWhereItCannotApply(String select, boolean isView, String expectedMessage) {
        assertThatThrownBy(() -> TestTables.planQuery(select, createOptions(STATE_TTL, isView ? 0L : null)))
                .hasMessageContaining(expectedMessage);
    }

    private static void verifyRandomQueries(
            String rule, LongFunction<PlannerOptions> options, BiFunction<QueryPlan, Batch, List<String>> formatter)
            throws Exception {
        QueryGrammar grammar = new QueryGrammar();
        grammar.addRules("running-queries.grammar");
        int nonEmptyCount = 0;
        for (int dataSet = FIRST_DATA_SET; dataSet < FIRST_DATA_SET + DATA_SET_COUNT; dataSet++) {
            try (QueryVerifier verifier = new QueryVerifier(dataSet, TestTables.Shape.selectShape(dataSet))) {
                for (long seed = (long) dataSet * QUERIES_PER_DATA_SET;
                        seed < (dataSet + 1L) * QUERIES_PER_DATA_SET;
                        seed++) {
                    QueryGrammar.Query query = grammar.generateNestedQuery(rule, seed);
                    try {
                        List<String> expected = verifier.getOracle().evaluateWithoutOptimizer(query.oracleSelect());
                        nonEmptyCount += Integer.signum(
                                verifier.verifyRows(query.select(), options.apply(seed), formatter, expected));
                    } catch (AssertionError | RuntimeException | SQLException failure) {
                        if (!RandomQueryTest.isExpectedRefusal(failure)) {
                            throw new AssertionError("seed " + seed + ": " + query.select(), failure);
                        }
                    }
                }
            }
        }
        assertThat(nonEmptyCount).isGreaterThan(DATA_SET_COUNT * QUERIES_PER_DATA_SET / 2);
    }

    /** The last column of {@code oracleSelect} is the result time, rounded down to DuckDB's microseconds. */
    private static void verifyLog(String select, PlannerOptions options, String oracleSelect) throws SQLException {
        try (QueryVerifier verifier = new QueryVerifier(1)) {
            int rowCount = verifier.verifyRows(
                    select,
                    options,
                    (plan, log) -> {
                        long[] times = Arrays.stream(log.times(), 0, log.rowCount())
                                .map(time -> time - Math.floorMod(time, Timestamps.MICROSECOND))
                                .toArray();
                        return DuckDbOracle.formatRows(
                                plan.schema().append(List.of(PlanNode.RESULT_TIME_FIELD)),
                                BatchChunks.appendTimeColumn(new Batch(log.rowCount(), times, log.columns())));
                    },
                    verifier.getOracle().evaluateQuery(oracleSelect));
            assertThat(rowCount).isGreaterThan(20);
        }
    }

    private static PlannerOptions createOptions(@Nullable Long stateTtl, @Nullable Long emitInterval) {
        return new PlannerOptions(Placement.FUSED, 1, stateTtl, emitInterval);
    }

    private static List<String> formatRows(QueryPlan plan, Batch rows) {
        return DuckDbOracle.formatRows(plan.schema(), rows);
    }

    private static List<String> selectCurrentRows(QueryPlan plan, Batch log) {
        return runSelect("SELECT * FROM objects", plan, createInput(log));
    }

    private static MemoryInput createInput(Batch log) {
        return new MemoryInput(Map.of("records.objects", log.isEmpty() ? log : BatchChunks.appendTimeColumn(log)));
    }

    private static List<String> runSelect(String text, QueryPlan plan, MemoryInput input) {
        SqlCatalog catalog = new SqlCatalog() {
            @Override
            public @Nullable TableDefinition findTable(String name) {
                return TestTables.CATALOG.findTable(name);
            }

            @Override
            public @Nullable String findViewText(String name) {
                return null;
            }

            @Override
            public RecordTable findRecord(String name) {
                return RecordTable.describeRecord(name, List.of(plan), this);
            }
        };
        OneShotQuery select = new OneShotQuery(SqlText.of(text), catalog, List.of(), 0);
        List<Batch> rows = new ArrayList<>();
        select.execute(new Execution(input, 1L << 30, _ -> {}), rows::add);
        return DuckDbOracle.formatRows(select.getSchema(), Batch.concatenate(rows));
    }
}
