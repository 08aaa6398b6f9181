package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;
import org.australis.engine.PipelineOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that rows are emitted as early as they can be known. The oracle tests check that they are not emitted earlier. */
class ResultTimeTest {
    private static final String INPUTS = """
            WITH counts AS (SELECT window_start AS first, window_time AS last, MAX(ts) AS latest
                            FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '250' MILLISECOND))
                            GROUP BY window_start, window_end, window_time),
                 shifted AS (SELECT first + INTERVAL '100' MILLISECOND AS ts FROM counts),
                 leaders AS (SELECT window_start AS ts FROM TABLE(HOP(TABLE a, DESCRIPTOR(ts), INTERVAL '0.5' SECOND,
                                                                      INTERVAL '1' SECOND))
                             QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY x) = 1),
                 pairs AS (SELECT a.ts AS left_ts, GREATEST(a.ts, b.ts) AS later_ts FROM a JOIN b
                           ON b.ts BETWEEN a.ts - INTERVAL '300' MILLISECOND AND a.ts + INTERVAL '100' MILLISECOND),
                 lonely AS (SELECT ts FROM a WHERE NOT EXISTS (
                            SELECT 1 FROM b WHERE b.ts > a.ts AND b.ts < a.ts + INTERVAL '70' MILLISECOND)),
                 sessions AS (SELECT window_end AS ts FROM TABLE(SESSION(TABLE a, DESCRIPTOR(ts), INTERVAL '0.1' SECOND)))
            """;

    @ParameterizedTest
    @CsvSource(textBlock = """
            a, ts, -1ns
            counts, first, -1ns
            counts, last, -1ns
            counts, latest, 249999998ns
            shifted, ts, 99999999ns
            leaders, ts, 499999999ns
            pairs, later_ts, -1ns
            pairs, left_ts, 99999999ns
            lonely, ts, 69999998ns
            sessions, ts, -1ns
            """)
    void emitsWindowAtExpectedDelay(String input, String timeColumn, String delay) {
        Batch result = runQuery(
                INPUTS
                        + "SELECT window_end FROM TABLE(TUMBLE(TABLE %s, DESCRIPTOR(%s), INTERVAL '1' SECOND)) GROUP BY 1"
                                .formatted(input, timeColumn),
                Timestamps.BEGINNING);
        assertThat(IntStream.range(0, result.rowCount())
                        .mapToLong(row -> result.times()[row] - result.getLongs(0)[row]))
                .containsOnly(Durations.parseSignedDuration(delay));
    }

    @ParameterizedTest
    @CsvSource({"FLOOR(ts TO SECOND), 999999999", "CAST(ts AS TIMESTAMP(0)), 999999999", "CEIL(ts TO SECOND), 0"})
    void groupsByRoundedTime(String key, long delay) {
        Batch result = runQuery("SELECT " + key + ", COUNT(*) FROM a GROUP BY 1", Timestamps.BEGINNING);
        assertThat(IntStream.range(0, result.rowCount())
                        .mapToLong(row -> result.times()[row] - result.getLongs(0)[row]))
                .containsOnly(delay);
        Batch input = TestTables.generateRows(3).get("a");
        for (int row = 0; row < result.rowCount(); row++) {
            long end = result.times()[row] + 1;
            assertThat(result.getLongs(1)[row])
                    .isEqualTo(input.slice(end - Timestamps.SECOND, end).rowCount());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT window_end FROM w QUALIFY ROW_NUMBER() OVER (PARTITION BY %s ORDER BY x DESC) <= 1",
                "SELECT window_end, COUNT(*) FILTER (WHERE ts >= window_end - INTERVAL '0.5' SECOND) FROM w GROUP BY %s",
                "SELECT window_end, SUM(x) OVER (PARTITION BY %s) FROM w",
                "SELECT window_end, LEAD(x) OVER (PARTITION BY %s ORDER BY x) FROM w",
                "SELECT window_end FROM peaks LEFT JOIN (SELECT * FROM peaks WHERE x > 1000) b USING (%s)",
                "SELECT window_end FROM w LEFT JOIN (SELECT * FROM w WHERE x > 1000) b USING (%s)"
            })
    void emitsCumulativeWindowAtItsEndInEitherKeyOrder(String select) {
        String inputs = """
                WITH w AS (SELECT * FROM TABLE(CUMULATE(TABLE a, DESCRIPTOR(ts), INTERVAL '0.5' SECOND, INTERVAL '4' SECOND))),
                     peaks AS (SELECT window_start, window_end, MAX(x) AS x FROM w GROUP BY window_start, window_end)
                """;
        for (String keys : List.of("window_start, window_end", "window_end, window_start")) {
            Batch result = runQuery(inputs + select.formatted(keys), Timestamps.BEGINNING);
            assertThat(IntStream.range(0, result.rowCount())
                            .mapToLong(row -> result.times()[row] - result.getLongs(0)[row]))
                    .as(keys)
                    .containsOnly(-1L);
        }
    }

    @Test
    void emitsUnmatchedRowAtEndOfTighterJoinBound() {
        Batch result = runQuery("""
                WITH w AS (SELECT * FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' HOUR)))
                SELECT ts FROM w l WHERE NOT EXISTS (SELECT 1 FROM w s WHERE s.window_start = l.window_start
                  AND s.ts BETWEEN l.ts AND l.ts + INTERVAL '1' SECOND AND s.x > 1000)""", Timestamps.BEGINNING);
        assertThat(IntStream.range(0, result.rowCount())
                        .mapToLong(row -> result.times()[row] - result.getLongs(0)[row]))
                .containsOnly(Timestamps.SECOND);
    }

    @Test
    void omitsWindowThatBeganBeforeStart() {
        Batch result = runQuery(
                "SELECT DISTINCT window_start FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND))", 1);
        assertThat(result.getLongs(0)[0]).isEqualTo(Timestamps.SECOND);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT window_start, COUNT(*) FROM TABLE(SESSION(TABLE a, DESCRIPTOR(ts), INTERVAL '0.1' SECOND)) GROUP BY window_start, window_end",
                "SELECT window_start, x FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND)) QUALIFY ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY x) = 1"
            })
    void emitsExactlyTheWindowsThatBeginAtOrAfterStart(String select) {
        Batch all = runQuery(select, Timestamps.BEGINNING);
        for (long start = -Timestamps.SECOND; start < Timestamps.SECOND; start += TestTables.TIME_STEP) {
            long minStart = start;
            int[] rows = IntStream.range(0, all.rowCount())
                    .filter(row -> all.getLongs(0)[row] >= minStart)
                    .toArray();
            assertThat(RowHash.computeDigest(runQuery(select, start)))
                    .isEqualTo(RowHash.computeDigest(all.gather(rows, rows.length)));
        }
    }

    @Test
    void keepsSubMillisecondWindows() {
        Batch result = runQuery("""
                SELECT window_end - window_start, window_end - window_time
                FROM TABLE(TUMBLE(DATA => TABLE a, SIZE => INTERVAL '0.00000025' SECOND, TIMECOL => DESCRIPTOR(ts)))""", Timestamps.BEGINNING);
        assertThat(List.of(result.getLongs(0)[0], result.getLongs(1)[0])).containsExactly(250L, 10L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT window_end, SUM(n) FROM (SELECT * FROM fine UNION ALL SELECT * FROM coarse) GROUP BY window_end",
                "SELECT window_end, SUM(n) FROM (SELECT * FROM coarse UNION ALL SELECT ts, 1 FROM b) GROUP BY window_end",
                "SELECT window_end, r.tag, r.x, SUM(n) FROM coarse JOIN r ON r.k < n GROUP BY window_end, r.tag, r.x"
            })
    void startChangesNoGroupOverWindows(String select) {
        String query = """
                WITH fine AS (SELECT window_end, COUNT(*) AS n
                              FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_end),
                     coarse AS (SELECT window_end, COUNT(*) AS n
                                FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '2' SECOND)) GROUP BY window_end)
                """ + select;
        var schema = TestTables.planQuery(query).schema();
        var allRows = DuckDbOracle.formatRows(schema, runQuery(query, Timestamps.BEGINNING));
        for (long start = -3 * Timestamps.SECOND; start < 3 * Timestamps.SECOND; start += 5 * TestTables.TIME_STEP) {
            assertThat(DuckDbOracle.formatRows(schema, runQuery(query, start)))
                    .isNotEmpty()
                    .isSubsetOf(allRows);
        }
    }

    private static Batch runQuery(String select, long start) {
        Map<String, Batch> rows = TestTables.generateRows(3);
        LocalQuery query = new LocalQuery(
                TestTables.planQuery(select), new PipelineOptions(start, Map.of("r", rows.get("r")), Long.MAX_VALUE));
        rows.forEach(query::accept);
        return query.advance(Timestamps.END);
    }
}
