package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.RowHash;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.engine.PipelineOptions;
import org.australis.sql.catalog.MemoryCatalog;
import org.australis.sql.logical.Types;
import org.australis.sql.statement.PlannerOptions;
import org.australis.sql.statement.StatementParser;
import org.australis.sql.syntax.SqlText;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares joins that search a value index with equivalent ones that cannot, on values that round, overflow or are not finite. */
class ValueIndexTest {
    private static final int ROW_COUNT = 600;
    private static final MemoryCatalog CATALOG = MemoryCatalog.fromStatements(StatementParser.parseScript(
            "CREATE TABLE t (ts TIMESTAMP(9), d DOUBLE, f REAL, i INT, b BIGINT, n DECIMAL(18, 1))"));
    private static final Schema SCHEMA = CATALOG.findTable("t").schema();
    private static final Map<String, String> EXTREME_VALUES = Map.of(
            "d", "NaN Infinity -Infinity -0.0 1e308 -1e308 1e16 10000000000000002 89.95 90.05 179.9",
            "f", "NaN 3e38 -3e38 89.95 90.05",
            "i", "2147483647 -2147483648 1000000000 -1000000000",
            "b", "9223372036854775807 -9223372036854775808 4000000000000000001 4000000000000000003 4000000000000000257",
            "n", "99999999999999999.9 -99999999999999999.9 30000000000000000.1 30000000000000000.3");

    @ParameterizedTest
    @CsvSource(delimiterString = "==>", textBlock = """
            ABS(l.d - s.d) <= 0.3 ==> ABS(s.d - l.d)
            s.d BETWEEN l.d - 0.1 AND l.d + 0.7 ==> s.d
            l.d + 1e16 >= s.d + 1e16 AND l.d + 1e16 <= s.d + 1e16 ==> s.ts
            ABS(l.f - s.f) <= 0.3 ==> ABS(s.f - l.d)
            ABS(s.i - l.i) < 3 ==> ABS(s.i - l.i)
            2 >= ABS(s.b - l.b) ==> ABS(s.b - l.b)
            s.b > l.i - 2 AND l.i >= s.b ==> s.b
            ABS(s.n - l.n) <= 0.2 ==> ABS(s.n - l.n)
            ABS(s.n - l.n) <= 1 ==> ABS(s.n - l.i)
            ABS(s.i - l.i) <= 1.5 ==> s.n
            ANGULAR_SEPARATION(0, l.d, 180, s.d) <= 0.3 ==> ABS(s.ts - l.ts)
            ANGULAR_SEPARATION(0, l.f, 0, s.f) <= 0.3 ==> ABS(s.i - l.b)
            ANGULAR_SEPARATION(0, l.d, 0, s.d) <= l.f ==> ABS(s.d - l.d)
            s.d > ANGULAR_SEPARATION(0, l.f, 0, s.f) ==> s.ts
            ABS(s.i - l.i) <= l.b ==> ABS(s.i - l.i)
            ABS(s.b - l.b) < s.i ==> s.n
            ABS(s.n - l.n) <= l.n ==> s.b
            """)
    void indexChangesNoResult(String condition, String distance) {
        String bound = " AND s.ts BETWEEN l.ts - INTERVAL '250' NANOSECOND AND l.ts + INTERVAL '100' NANOSECOND";
        String lateral = "SELECT * FROM t l LEFT JOIN LATERAL (SELECT s.ts FROM t s WHERE ";
        for (String template : List.of(
                "SELECT l.ts, s.ts FROM t l FULL JOIN t s ON $c" + bound,
                "SELECT l.ts FROM t l LEFT SEMI JOIN t s ON $c AND l.ts <> s.ts" + bound,
                lateral + "$c" + bound + " ORDER BY $d LIMIT 2) s ON TRUE",
                lateral + "l.ts <> s.ts" + bound + " ORDER BY $d NULLS LAST LIMIT 3) s ON TRUE",
                lateral + "l.ts <> s.ts" + bound + " ORDER BY $d LIMIT 1) s ON TRUE",
                lateral + "s.i < l.i" + bound + " ORDER BY $d DESC LIMIT 9) s ON TRUE")) {
            String indexed = template.replace("$c", condition).replace("$d", distance);
            String unindexed = template.replace("$c", "COALESCE(" + condition + ", FALSE)")
                    .replace("$d", "COALESCE(" + distance + ", NULL)");
            assertThat(computeResultDigest(indexed))
                    .as("%s", indexed)
                    .isNotZero()
                    .isEqualTo(computeResultDigest(unindexed));
        }
    }

    private static long computeResultDigest(String select) {
        LocalQuery query = new LocalQuery(
                QueryPlanner.plan(SqlText.of(select), CATALOG, PlannerOptions.DEFAULT),
                new PipelineOptions(Timestamps.BEGINNING, Map.of(), Long.MAX_VALUE));
        Batch rows = generateRows();
        long boundary = rows.times()[ROW_COUNT * 2 / 3];
        query.accept("t", rows.slice(Timestamps.BEGINNING, boundary));
        long digest = RowHash.computeDigest(query.advanceUnordered(boundary));
        query.accept("t", rows.slice(boundary, Timestamps.END));
        return digest + RowHash.computeDigest(query.advanceUnordered(Timestamps.END));
    }

    /** The rows are 1 ns apart, at times whose doubles are 256 ns apart. */
    private static Batch generateRows() {
        SplittableRandom random = new SplittableRandom(1);
        BatchBuilder builder = new BatchBuilder(SCHEMA, ROW_COUNT);
        for (int row = 0; row < ROW_COUNT; row++) {
            builder.getColumn(0).appendLong(1_800_000_000 * Timestamps.SECOND + row);
            for (int column = 1; column < SCHEMA.size(); column++) {
                String[] extremes =
                        EXTREME_VALUES.get(SCHEMA.getField(column).name()).split(" ", -1);
                String value = random.nextInt(8) == 0
                        ? extremes[random.nextInt(extremes.length)]
                        : BigDecimal.valueOf(random.nextInt(-99, 99), Types.isInteger(SCHEMA.getType(column)) ? 0 : 1)
                                .toString();
                Values.appendObject(
                        builder.getColumn(column), SCHEMA.getType(column), random.nextInt(300) == 0 ? null : value);
            }
            builder.endRow(0);
        }
        return builder.buildWithTimeColumn(0);
    }
}
