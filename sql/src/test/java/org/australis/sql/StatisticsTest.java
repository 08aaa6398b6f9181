package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The percentiles, covariances and regressions, and the scalar functions of bits, JSON and calendar units. */
class StatisticsTest {
    private static final String HOP = "TABLE(HOP(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '3' SECOND))";

    /** The offset keeps results away from the steps of FLOOR, where DuckDB's rounding errors would decide. It has NaN for an undefined result. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "MEDIAN(x)", "MEDIAN(k) FILTER (WHERE x > 2)", "QUANTILE_CONT(x, 0.9)", "QUANTILE_DISC(x, 0.25)",
                        "QUANTILE_DISC(x, 0)", "QUANTILE_CONT(x, 1)",
                "CORR(x, k)", "COVAR_POP(x, site)", "COVAR_SAMP(k, x) FILTER (WHERE beam > 0)", "REGR_SLOPE(x, k)",
                        "REGR_INTERCEPT(x, k)", "REGR_R2(k, x)"
            })
    void aggregateMatchesDuckDbInWindowsAndFrames(String call) throws SQLException {
        String rounded = "NULLIF(FLOOR(%s * 1e6 + 0.3137129), CAST('NaN' AS DOUBLE))";
        try (QueryVerifier verifier = new QueryVerifier(1)) {
            for (String select : List.of(
                    "SELECT window_end, tag, " + rounded.formatted(call) + " FROM " + HOP
                            + " GROUP BY window_start, window_end, tag",
                    "SELECT ts, "
                            + rounded.formatted(
                                    call + " OVER (PARTITION BY tag ORDER BY ts RANGE INTERVAL '2' SECOND PRECEDING)")
                            + " FROM a")) {
                assertThat(verifier.verifyQuery(select)).isPositive();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT window_end, PERCENTILE_CONT(0.25) WITHIN GROUP (ORDER BY x), PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY k) FILTER (WHERE x > 1) FROM "
                        + HOP + " GROUP BY window_end",
                "SELECT ts, FLOOR(COVAR_POP(x, k) OVER (PARTITION BY site ORDER BY ts) * 1e6 + 0.3137129) FROM a",
                "WITH u AS (SELECT ts, MEDIAN(x) AS x FROM a GROUP BY ts UNION ALL SELECT ts, QUANTILE_CONT(x, 0.75) FROM a GROUP BY ts) SELECT ts, SUM(x) FROM u GROUP BY ts",
                "WITH u AS (SELECT window_end AS ts, MEDIAN(x) AS x FROM " + HOP
                        + " GROUP BY window_end UNION ALL SELECT window_end, QUANTILE_CONT(x, 0.75) FROM " + HOP
                        + " WHERE k > 1 GROUP BY window_end) SELECT ts, SUM(x) FROM u GROUP BY ts",
                "SELECT k & 6, (site + 1) & beam * 2 & 6, k & 1 = 0 FROM a WHERE beam & 3 <> 1",
                "SELECT DATE_TRUNC('week', ts), DATE_TRUNC('Month', ts + k * INTERVAL '20' DAY), DATE_TRUNC('quarter', ts), DATE_TRUNC('YEAR', ts), DATE_TRUNC('second', ts) FROM a",
                "SELECT DATE_TRUNC('week', ts) AS week_start, COUNT(*) FROM a GROUP BY week_start"
            })
    void queryMatchesDuckDb(String select) throws SQLException {
        try (QueryVerifier verifier = new QueryVerifier(2, TestTables.Shape.selectShape(4))) {
            assertThat(verifier.verifyQuery(select, select.replaceAll("DATE_TRUNC\\(.*?(ts|DAY)\\)", "$0::TIMESTAMP")))
                    .isPositive();
        }
    }

    @Test
    void regressionIsExactWhereSumsOfDoublesCancel() {
        InlineTables tables = new InlineTables("CREATE TABLE t (ts TIMESTAMP, x DOUBLE, y DOUBLE)")
                .setRows(
                        "t",
                        "2027-01-01,1000000000000001,3e-200",
                        "2027-01-01,1000000000000002,2e-200",
                        "2027-01-01,1000000000000003,1e-200",
                        "2027-01-01,null,7");

        assertThat(
                        tables.runQuery(
                                "SELECT REGR_SLOPE(2 * x, x), REGR_INTERCEPT(2 * x + 2, x), CORR(y, x), REGR_R2(1, x), CORR(1, x), REGR_SLOPE(x, 1) FROM t GROUP BY ts"))
                .containsExactly("2.0,2.0,-1.0,1.0,null,null");
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "==>", quoteCharacter = '`', textBlock = """
            BITOR(n, 3), BITXOR(n, 4), BITNOT(n), SHIFTLEFT(n, 60), SHIFTRIGHT(-n, 2), SHIFTLEFT(n, 64) ==> 15,8,-13,-4611686018427387904,-3,null
            JSON_VALUE('{"b": {"a": 0}, "a": {"x/y z": [1.50, "\\u00e9"]}}', '$.a."x/y z"[1]') ==> é
            JSON_VALUE('{"a": [1.50, true]}', '$.a[0]'), JSON_VALUE('[1, true]', '$[1]'), JSON_VALUE('7', '$') ==> 1.50,true,7
            JSON_VALUE('{"a": null}', '$.a'), JSON_VALUE('{"a": [1]}', '$.a'), JSON_VALUE('{}', '$.a'), JSON_VALUE('{a', '$.a') ==> null,null,null,null
            JSON_VALUE('{"n": ' || CAST(n AS VARCHAR) || '}', '$.n') + 1 ==> 13.0
            """)
    void scalarFunctionHasItsValue(String expressions, String expectedRow) {
        assertThat(new InlineTables("CREATE TABLE t (ts TIMESTAMP, n INT)")
                        .setRows("t", "2027-01-01,12")
                        .runQuery("SELECT " + expressions + " FROM t"))
                .containsExactly(expectedRow);
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "==>", quoteCharacter = '`', textBlock = """
            QUANTILE_CONT(x, 1.5) ==> a constant number from 0 to 1
            QUANTILE_CONT(x, x) ==> a constant number from 0 to 1
            MEDIAN(DISTINCT x) ==> does not take DISTINCT
            REGR_SLOPE(x, ts) ==> TO_MJD for a timestamp
            PERCENTILE_DISC(0.1) WITHIN GROUP (ORDER BY x DESC) ==> ascending
            MAX(JSON_VALUE(tag, '$.a[*]')) ==> names and indexes
            MAX(k + 1 & 3) ==> add parentheses
            MAX(JSON_VALUE(tag, tag)) ==> names and indexes
            MAX(DATE_TRUNC('decade', ts)) ==> DECADE
            """)
    void refusalNamesTheCause(String call, String expectedMessage) {
        assertThatThrownBy(() -> TestTables.planQuery("SELECT " + call + " FROM a GROUP BY ts"))
                .hasMessageContaining(expectedMessage);
    }
}
