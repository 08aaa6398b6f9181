package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;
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
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares every digit of decimal results that need more than 18 digits with DuckDB. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class WideDecimalTest {
    private static final String TABLE =
            "CREATE TABLE t (ts TIMESTAMP(6) NOT NULL, k INT, id BIGINT, a DECIMAL(18, 13), b DECIMAL(18, 13))";
    private static final MemoryCatalog CATALOG = MemoryCatalog.fromStatements(StatementParser.parseScript(TABLE));
    private static final int ROW_COUNT = 400;

    private final Connection connection;
    private Batch rows = Batch.EMPTY;

    WideDecimalTest() throws SQLException {
        connection = DriverManager.getConnection("jdbc:duckdb:");
    }

    /** DuckDB keeps arithmetic on 18-digit operands in 18 digits, so its columns have 19. */
    @BeforeAll
    void insertRows() throws SQLException {
        Schema schema = CATALOG.listTables().iterator().next().schema();
        BatchBuilder builder = new BatchBuilder(schema, ROW_COUNT);
        StringJoiner tuples = new StringJoiner(", ");
        SplittableRandom random = new SplittableRandom(1);
        for (int row = 0; row < ROW_COUNT; row++) {
            String[] values = {
                "2027-01-01 00:00:0" + row % 4,
                String.valueOf(random.nextInt(3)),
                String.valueOf(random.nextLong(1L << 60)),
                drawMjd(random),
                drawMjd(random)
            };
            StringJoiner tuple = new StringJoiner(", ", "(", ")");
            for (int column = 0; column < values.length; column++) {
                String value = column > 0 && random.nextInt(20) == 0 ? null : values[column];
                Values.appendText(builder.getColumn(column), schema.getType(column), value);
                tuple.add(value == null ? "NULL" : "'" + value + "'");
            }
            builder.endRow(0);
            tuples.add(tuple.toString());
        }
        rows = builder.buildWithTimeColumn(0);
        try (Statement statement = connection.createStatement()) {
            statement.execute(TABLE.replace("(18,", "(19,"));
            statement.execute("INSERT INTO t VALUES " + tuples);
        }
    }

    @AfterAll
    void closeConnection() throws SQLException {
        connection.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a + b, a - b, a * b, a * k, id * 0.000000001, a % 0.00000007, a + 2400000.5 FROM t",
                "SELECT -(a - b), ABS(a - b), SIGN(a - b), FLOOR(a - b), CEIL(a - b), ROUND(a + b, 12), TRUNC(a + b) FROM t",
                "SELECT GREATEST(a - b, 0), LEAST(a + b, id) FROM t WHERE a + b + id IS NOT NULL",
                "SELECT COALESCE(a, id), CASE WHEN k = 1 THEN a - b WHEN k = 2 THEN id END FROM t",
                "SELECT a - b > 0, a - b <= 2e-13, a + b = b + a, a - b IN (0, 0.0000000000001), a IN (b + 0, 7) FROM t",
                "SELECT a < 61413.25000000000015, a + 0.00000000000000000001, 12345678901234567890 + k FROM t",
                "SELECT CAST(a + b AS VARCHAR), CAST(a * b AS DECIMAL(16, 4)), CAST(CAST(a AS VARCHAR) AS DECIMAL(30, 20)) FROM t",
                "SELECT a - b FROM t UNION ALL SELECT id FROM t",
                "SELECT SUM(a), SUM(DISTINCT a), MAX(a) - MIN(a), SUM(a * b), SUM(DISTINCT a - b) FROM t GROUP BY ts, k",
                "SELECT MIN(a - b), MAX(a - b), COUNT(DISTINCT a - b), SUM(a + b) FILTER (WHERE k = 7) FROM t GROUP BY ts",
                "SELECT a - b, COUNT(*) FROM t GROUP BY ts, a - b",
                "SELECT SUM(a) OVER w, SUM(a - b) OVER w, MIN(a - b) OVER w FROM t"
                        + " WINDOW w AS (PARTITION BY k ORDER BY ts RANGE INTERVAL '1' SECOND PRECEDING)",
                "SELECT a - b FROM t WHERE a - b IS NOT NULL QUALIFY ROW_NUMBER() OVER (PARTITION BY ts ORDER BY a - b) <= 40",
                "SELECT COUNT(*) FROM t x JOIN t y ON x.ts = y.ts AND x.a = y.b + 0.0000000000001 GROUP BY x.ts",
                "SELECT COUNT(*) FROM t x JOIN t y ON x.ts = y.ts AND ABS(x.a - y.a) <= 0.0000000000001 GROUP BY x.ts",
                "WITH u AS (SELECT ts, a - b AS d FROM t)"
                        + " SELECT COUNT(*) FROM u x JOIN u y ON x.ts = y.ts AND ABS(x.d - y.d) <= 0.0000000000001 GROUP BY x.ts"
            })
    void everyDigitMatchesDuckDb(String select) throws SQLException {
        List<String> expected = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(select)) {
            while (result.next()) {
                List<String> values = new ArrayList<>();
                for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
                    values.add(formatValue(result.getObject(column)));
                }
                expected.add(values.toString());
            }
        }
        for (PlannerOptions options : List.of(PlannerOptions.DEFAULT, new PlannerOptions(Placement.STAGED, 2))) {
            QueryPlan plan = QueryPlanner.plan(SqlText.of(select), CATALOG, options);
            LocalQuery query = new LocalQuery(plan, new PipelineOptions(Timestamps.BEGINNING, Map.of(), 1L << 30));
            query.accept("t", rows);
            assertThat(formatRows(plan.schema(), query.advance(Timestamps.END)))
                    .isNotEmpty()
                    .containsExactlyInAnyOrderElementsOf(expected);
            assertThat(query.getErrorCount()).isZero();
        }
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            99999999999999999999999999999999999999 + 1 => NULL
            -99999999999999999999999999999999999998 - 1 => -99999999999999999999999999999999999999
            CAST(0.1234567890123456789012345 * 1 AS DECIMAL(19, 19)) => 0.1234567890123456789
            0.12345678901234567891 * 0.10000000000000000001 => 0.01234567890123456789223456789012345679
            CAST(12345678901234567890.5 AS BIGINT) => NULL
            CAST(1234567890123456789.5 AS BIGINT) => 1234567890123456789
            12345678901234567890.5 / 2 => 6.172839450617284E18
            TO_TIMESTAMP(1799366400.123456789) => 2027-01-08T00:00:00.123456789Z
            FROM_MJD(61413.250000000011574074) => 2027-01-08T06:00:00.000001Z
            """)
    void literalKeepsItsDigitsAndOverflowIsAFailure(String text, String expected) {
        assertThat(ExpressionTest.evaluateText(text)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ROUND(CAST(0.997 AS DECIMAL(18, 18)), 2)            | 1.000000000000000000
            ROUND(CAST(-999999999.9996 AS DECIMAL(18, 9)), 3)   | -1000000000.000000000
            TRUNCATE(CAST(999999999.9996 AS DECIMAL(18, 9)), 3) | 999999999.999000000
            """)
    void roundingCarriesIntoANineteenthDigit(String expression, String expected) {
        assertThat(ExpressionTest.evaluateText(expression)).isEqualTo(expected);
    }

    @Test
    void meanAndArrayReadWideValues() {
        QueryPlan plan = QueryPlanner.plan(
                SqlText.of(
                        "SELECT AVG(DISTINCT a - b), ARRAY_AGG(DISTINCT a - b), ARG_MAX(a - b, a - b) FROM t WHERE a - b BETWEEN 0 AND 1 GROUP BY ts"),
                CATALOG,
                PlannerOptions.DEFAULT);
        LocalQuery query = new LocalQuery(plan, new PipelineOptions(Timestamps.BEGINNING, Map.of(), 1L << 30));
        query.accept("t", rows);
        assertThat(formatRows(plan.schema(), query.advance(Timestamps.END)))
                .hasSize(4)
                .containsOnly("[0.00000000000015, [0E-13, 1E-13, 2E-13, 3E-13], 0.0000000000003]");
    }

    private static String drawMjd(SplittableRandom random) {
        return (random.nextInt(5) == 0 ? "-" : "") + "61413.250000000000" + random.nextInt(4);
    }

    private static List<String> formatRows(Schema schema, Batch batch) {
        return IntStream.range(0, batch.rowCount())
                .mapToObj(row -> IntStream.range(0, schema.size())
                        .mapToObj(column ->
                                formatValue(Values.readObject(batch.getColumn(column), row, schema.getType(column))))
                        .toList()
                        .toString())
                .toList();
    }

    private static String formatValue(Object value) {
        return value instanceof Number
                ? new BigDecimal(value.toString()).stripTrailingZeros().toPlainString()
                : String.valueOf(value);
    }
}
