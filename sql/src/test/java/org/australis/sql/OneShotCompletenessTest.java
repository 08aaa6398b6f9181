package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.sql.oneshot.Execution;
import org.australis.sql.oneshot.OneShotQuery;
import org.australis.sql.syntax.SqlText;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One-shot SELECTs of input that ends at a frontier, or begins at a trim limit. */
class OneShotCompletenessTest {
    private static final long FRONTIER = 2500 * Timestamps.MILLISECOND;
    private static final String NEAR = "b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts + INTERVAL '0.1' SECOND";
    private static final String WINDOWS = "TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND))";

    private final Map<String, Batch> rowsByTable = TestTables.generateRows(1);
    private final MemoryInput input = new MemoryInput(rowsByTable);

    /** Each is a continuous query if {@code $a} is a table. */
    static Stream<String> listContinuousForms() {
        return Stream.of(
                "SELECT * FROM $a a WHERE NOT EXISTS (SELECT 1 FROM b WHERE b.k = a.k AND " + NEAR + ")",
                "SELECT * FROM b WHERE NOT EXISTS (SELECT 1 FROM $a a WHERE b.k = a.k AND " + NEAR + ")",
                "SELECT * FROM $a a LEFT JOIN b ON b.k = a.k AND " + NEAR,
                "SELECT * FROM $a a FULL JOIN b ON b.k = a.k AND " + NEAR,
                "SELECT * FROM $a a, LATERAL (SELECT * FROM b WHERE " + NEAR + " ORDER BY b.ts DESC LIMIT 1) s",
                "SELECT * FROM $a a LEFT JOIN c FOR SYSTEM_TIME AS OF a.ts ON a.k = c.k AND c.band = 1",
                "SELECT window_start, COUNT(*) FROM TABLE(TUMBLE($t, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start",
                "SELECT window_end, COUNT(*) FROM TABLE(HOP($t, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '2' SECOND)) GROUP BY window_end",
                "SELECT window_start, window_end, COUNT(*) FROM TABLE(CUMULATE($t, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '4' SECOND)) GROUP BY 1, 2",
                "SELECT window_start, window_end, COUNT(*) FROM TABLE(SESSION($t, DESCRIPTOR(ts), INTERVAL '0.2' SECOND)) GROUP BY 1, 2",
                "SELECT * FROM TABLE(TUMBLE($t, DESCRIPTOR(ts), INTERVAL '1' SECOND)) QUALIFY RANK() OVER (PARTITION BY window_start, window_end ORDER BY x DESC) = 1",
                "SELECT ts, COUNT(*) OVER (PARTITION BY window_start, window_end) FROM TABLE(TUMBLE($t, DESCRIPTOR(ts), INTERVAL '1' SECOND))",
                "SELECT window_start, COUNT(*) FROM TABLE(TUMBLE((SELECT a.ts FROM $a a JOIN b ON " + NEAR
                        + "), DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start",
                "SELECT window_start, COUNT(*) FROM TABLE(TUMBLE(TABLE b, DESCRIPTOR(ts), INTERVAL '1' SECOND)) b JOIN $a a ON "
                        + NEAR + " GROUP BY window_start",
                "SELECT window_start, COUNT(*) FROM TABLE(TUMBLE((SELECT ts FROM $a UNION ALL SELECT ts FROM b), DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start");
    }

    @ParameterizedTest
    @MethodSource("listContinuousForms")
    void subqueryWithALimitYieldsOnlyFinalRows(String form) {
        String continuous = form.replace("$a", "a").replace("$t", "TABLE a");
        String limited = form.replaceAll("\\$[at]", "(SELECT * FROM a ORDER BY x LIMIT 1000)");
        List<String> finalRows = runSelect(continuous);
        assertThat(runSelect(limited)).isEqualTo(finalRows);
        for (String laggingTable : List.of("a", "b", "c")) {
            for (long frontier : List.of(-2 * FRONTIER, 0L, 1_050 * Timestamps.MILLISECOND, FRONTIER)) {
                input.frontiersByTable.clear();
                input.frontiersByTable.put(laggingTable, frontier);
                assertThat(runSelect(limited))
                        .as("%s ends at %d", laggingTable, frontier)
                        .isSubsetOf(finalRows)
                        .containsAll(runSelect(continuous));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT COUNT(*) FROM $w JOIN (VALUES (1)) v (n) ON n = 1 GROUP BY window_start, window_end",
                "SELECT COUNT(*) FROM $w WHERE beam IN (SELECT beam FROM a) GROUP BY window_end",
                "SELECT COUNT(*) FROM $w GROUP BY DATE_FORMAT(window_start, 'HH:mm:ss')",
                "SELECT COUNT(*) FROM (SELECT DATE_FORMAT(window_end, 'HH:mm:ss') AS label FROM $w) GROUP BY label",
                "SELECT COUNT(*) FROM $w GROUP BY ROLLUP (window_start) HAVING GROUPING(window_start) = 0"
            })
    void groupingByAWindowOmitsTheOpenOne(String form) {
        input.frontier = FRONTIER;
        input.retainedFrom = -FRONTIER;
        assertThat(runSelect(form.replace("$w", WINDOWS)))
                .hasSize(4)
                .isEqualTo(runSelect("SELECT COUNT(*) FROM " + WINDOWS + " GROUP BY window_start"));
        input.retainedFrom = Timestamps.BEGINNING;
        input.frontier = Timestamps.BEGINNING;
        assertThat(runSelect(form.replace("$w", WINDOWS))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT FLOOR(ts TO SECOND), beam FROM a UNION SELECT FLOOR(ts TO SECOND), k + 10 FROM b",
                "SELECT FLOOR(ts TO DAY), beam FROM a INTERSECT SELECT FLOOR(ts TO DAY), beam FROM a",
                "SELECT FLOOR(ts TO SECOND), k FROM a EXCEPT SELECT FLOOR(ts TO SECOND), k FROM b WHERE x > 5",
                "SELECT ts, beam FROM a UNION SELECT ts - INTERVAL '8' HOUR, beam FROM a",
                "SELECT window_start FROM " + WINDOWS + " UNION SELECT window_end FROM " + WINDOWS,
                "SELECT FLOOR(ts TO SECOND), COUNT(*) FROM a GROUP BY ROLLUP (FLOOR(ts TO SECOND))",
                "SELECT * FROM b WHERE FLOOR(ts TO SECOND) NOT IN (SELECT FLOOR(ts TO SECOND) FROM a WHERE ts > '1970-01-01')",
                "SELECT window_start, k, COUNT(*) FROM " + WINDOWS
                        + " GROUP BY ROLLUP (k, window_start) HAVING GROUPING(window_start) = 1"
            })
    void setOperationCoversAllRowsBeforeTheFrontier(String select) {
        Map<String, Batch> earlyRows = new HashMap<>(rowsByTable);
        earlyRows.replaceAll((_, rows) -> rows.slice(Timestamps.BEGINNING, FRONTIER));
        input.frontier = FRONTIER;
        assertThat(runSelect(select)).isNotEmpty().isEqualTo(runSelect(select, new MemoryInput(earlyRows)));
    }

    @ParameterizedTest
    @CsvSource(delimiterString = "==>", quoteCharacter = '"', textBlock = """
        SELECT * FROM a WHERE ts < '1970-01-01' ==> before
        SELECT * FROM a WHERE ts < '1970-01-01' ORDER BY ts DESC LIMIT 1 ==> before
        SELECT * FROM TABLE(THROTTLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND)) WHERE ts BETWEEN '1970-01-01' AND '1970-01-02' ==> from
        SELECT * FROM TABLE(SESSION(TABLE a, DESCRIPTOR(ts), INTERVAL '0.1' SECOND)) WHERE window_end >= '1970-01-01' ==> from
        SELECT * FROM TABLE(SESSION(TABLE a, DESCRIPTOR(ts), INTERVAL '0.1' SECOND)) WHERE window_start >= '1970-01-01' ==> from
        """)
    void namedTimeThatIsTrimmedIsRefused(String select, String preposition) {
        input.retainedFrom = Timestamps.SECOND;
        assertFailure(select, AustralisException.Code.NOT_FOUND, "needs rows " + preposition);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WHERE ts >= '1970-01-01'",
                "WHERE ts < '1970-01-01'",
                "WHERE ts >= '1969-01-01' ORDER BY ts DESC LIMIT 1"
            })
    void namedSpanFailsIfAStreamLagsBeyondTheOrdinarySkew(String clauses) {
        input.frontier = -5 * Timestamps.SECOND;
        assertThat(runSelect("SELECT * FROM a " + clauses)).isEmpty();
        input.frontier = -120 * Timestamps.SECOND;
        assertFailure(
                "SELECT * FROM a " + clauses,
                AustralisException.Code.UNAVAILABLE,
                "table a is complete only up to 1969-12-31T23:58:00Z");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT MIN(ts) AS ts FROM TABLE(TUMBLE($a, DESCRIPTOR(ts), INTERVAL '1' SECOND)), (VALUES (1)) v (n) GROUP BY window_start",
                "SELECT ts FROM TABLE(TUMBLE($a, DESCRIPTOR(ts), INTERVAL '1' SECOND)), (VALUES (1)) v (n) QUALIFY RANK() OVER (PARTITION BY window_end ORDER BY ts) = 1",
                "SELECT window_start AS ts FROM TABLE(SESSION($a, DESCRIPTOR(ts), INTERVAL '0.2' SECOND)) GROUP BY window_start, window_end",
                "SELECT ts FROM TABLE(SESSION($a, DESCRIPTOR(ts), INTERVAL '0.2' SECOND))",
                "SELECT window_start AS ts FROM TABLE(SESSION($a, DESCRIPTOR(ts), INTERVAL '0.2' SECOND)) UNION ALL SELECT ts FROM b",
                "SELECT ts FROM TABLE(CLUSTER($a, DESCRIPTOR(ts), INTERVAL '0.2' SECOND, DESCRIPTOR(beam), 1, INTERVAL '1' SECOND))"
            })
    void rowOfAWithheldWindowDoesNotCountAsAbsent(String form) {
        for (String table : List.of("TABLE a", "(SELECT * FROM a LIMIT 1000)")) {
            String select = "SELECT ts FROM (SELECT ts FROM a UNION ALL SELECT ts - INTERVAL '0.001' SECOND FROM a) l"
                    + " WHERE NOT EXISTS (SELECT 1 FROM (" + form.replace("$a", table) + ") r WHERE r.ts = l.ts)";
            input.frontiersByTable.clear();
            List<String> finalRows = runSelect(select);
            for (long frontier = 0; frontier < FRONTIER; frontier += 300 * Timestamps.MILLISECOND) {
                input.frontiersByTable.put("a", frontier);
                input.frontiersByTable.put("b", frontier - Timestamps.SECOND);
                assertThat(runSelect(select))
                        .as("%s ends at %d", table, frontier)
                        .isNotEmpty()
                        .isSubsetOf(finalRows);
            }
        }
    }

    @Test
    void laggingStreamFailsNoSelectOfEarlierOrUnnamedTimes() {
        Map<String, Batch> distantRows =
                TestTables.generateRows(1, new TestTables.Shape(List.of(0L, 3600 * Timestamps.SECOND), "", ""));
        MemoryInput distantInput = new MemoryInput(distantRows);
        distantInput.frontier = FRONTIER;
        assertThat(runSelect("SELECT * FROM a ORDER BY ts DESC LIMIT 40", distantInput))
                .hasSize(40);
        assertThat(runSelect("SELECT * FROM a WHERE ts < '1970-01-01'", distantInput))
                .isNotEmpty();
    }

    @Test
    void rowsThatYieldNoOutputOrAreAheadOfTheClockAreNoLag() {
        Map<String, Batch> rows =
                TestTables.generateRows(1, new TestTables.Shape(List.of(0L, 3600 * Timestamps.SECOND), "", "a"));
        MemoryInput tables = new MemoryInput(rows);
        tables.frontiersByTable.put("a", 10 * Timestamps.SECOND);
        String condition = " a.ts > '1969-01-01'";
        assertThat(runSelect(
                        "SELECT a.* FROM a LEFT JOIN c FOR SYSTEM_TIME AS OF a.ts ON a.k = c.k AND c.band = 1 WHERE"
                                + condition,
                        tables))
                .isNotEmpty();
        assertThat(runSelect(
                        "SELECT * FROM a WHERE NOT EXISTS (SELECT 1 FROM b WHERE " + NEAR + " AND b.k = a.k) AND"
                                + condition,
                        tables))
                .isNotEmpty();
        String union = "SELECT * FROM (SELECT ts, x FROM a UNION ALL SELECT ts, x FROM b) a WHERE" + condition;
        assertThat(runSelect(union + " AND ts < '1970-01-01 00:30:00'", tables)).isNotEmpty();
        assertThatThrownBy(() -> runSelect(union, tables)).hasMessageContaining("needs later rows of table b");
        tables.currentTime = 11 * Timestamps.SECOND;
        assertThat(runSelect(union, tables)).isNotEmpty();
        assertThat(tables.openReaderCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a.ts, b.ts FROM a JOIN b ON b.ts BETWEEN a.ts AND a.ts + INTERVAL '2' SECOND",
                "SELECT a.ts, b.ts FROM a LEFT JOIN b ON b.k = a.k AND b.ts BETWEEN a.ts AND a.ts + INTERVAL '2' SECOND",
                "SELECT b.ts, a.ts FROM a JOIN b ON b.ts BETWEEN a.ts AND a.ts + INTERVAL '2' SECOND"
            })
    void descendingOrderHasTheSameRowsIfATableLags(String select) {
        for (String laggingTable : List.of("a", "b")) {
            for (long frontier : List.of(0L, FRONTIER, 2 * FRONTIER)) {
                input.frontiersByTable.clear();
                input.frontiersByTable.put(laggingTable, frontier);
                assertThat(runSelect(select + " ORDER BY 1 DESC"))
                        .as("%s ends at %d", laggingTable, frontier)
                        .isNotEmpty()
                        .isEqualTo(runSelect(select));
            }
        }
    }

    @Test
    void descendingOrderHasTheSameRowsIfTheInputIsTrimmed() {
        String select = "SELECT a.ts, b.ts FROM a JOIN b ON b.ts BETWEEN a.ts AND a.ts + INTERVAL '2' SECOND";
        for (long time = -FRONTIER; time < FRONTIER; time += 300 * Timestamps.MILLISECOND) {
            input.retainedFrom = time;
            assertThat(runSelect(select + " ORDER BY 1 DESC"))
                    .as("trimmed before %d", time)
                    .isNotEmpty()
                    .isEqualTo(runSelect(select));
        }
    }

    @Test
    void frontierBeforeTheRetainedRowsIsRefused() {
        input.retainedFrom = Timestamps.SECOND;
        input.frontier = 0;
        assertFailure(
                "SELECT COUNT(*) FROM a",
                AustralisException.Code.UNAVAILABLE,
                "complete only up to 1970-01-01T00:00:00Z");
    }

    private void assertFailure(String select, AustralisException.Code expectedCode, String expectedMessage) {
        assertThatThrownBy(() -> runSelect(select))
                .hasMessageContaining(expectedMessage)
                .isInstanceOfSatisfying(
                        AustralisException.class,
                        error -> assertThat(error.code()).isEqualTo(expectedCode));
    }

    private List<String> runSelect(String select) {
        return runSelect(select, input);
    }

    private static List<String> runSelect(String select, MemoryInput tables) {
        OneShotQuery query = new OneShotQuery(SqlText.of(select), TestTables.CATALOG, List.of(), 0);
        List<String> rows = new ArrayList<>();
        query.execute(
                new Execution(tables, 1 << 24, _ -> {}),
                batch -> rows.addAll(DuckDbOracle.formatInOrder(query.getSchema(), batch)));
        return rows.stream().sorted().toList();
    }
}
