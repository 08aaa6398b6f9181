package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.time.Timestamps;
import org.australis.sql.statement.StatementParser;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A statement at a limit of docs/sql.md gives the exact result, and one that exceeds it by 1 is refused. */
class StatementLimitTest {
    private static final String COUNT =
            "SELECT COUNT(*) FROM TABLE(%s(TABLE t, DESCRIPTOR(ts), %s)) GROUP BY window_start, window_end";
    private static final String FRAME = "SELECT SUM(id) OVER (ORDER BY ts %s PRECEDING) FROM t";
    private static final String DAYS = "INTERVAL '%d' DAY(4)";
    private static final String SECOND = "INTERVAL '1' SECOND";
    private static final String SECONDS = SECOND + ", INTERVAL '%d' SECOND(6)";

    static Stream<Arguments> listQueryLimits() {
        return Stream.of(
                createCase("window", 3660, 2, COUNT.formatted("TUMBLE", DAYS)::formatted),
                createCase("gap", 3660, 2, COUNT.formatted("SESSION", DAYS)::formatted),
                createCase("RANGE", 3660, 4, FRAME.formatted("RANGE " + DAYS)::formatted),
                createCase(
                        "join bound",
                        3660,
                        5,
                        ("SELECT b.id FROM t a JOIN t b ON b.ts BETWEEN a.ts AND a.ts + " + DAYS)::formatted),
                createCase("HOP", 100_000, 200_000, COUNT.formatted("HOP", SECONDS)::formatted),
                createCase("CUMULATE", 100_000, 200_000, COUNT.formatted("CUMULATE", SECONDS)::formatted),
                createCase("ROWS", 100_000, 4, FRAME.formatted("ROWS %d")::formatted),
                createCase("LAG", 100_000, 14, "SELECT LAG(id, %d, 7) OVER (ORDER BY ts) FROM t"::formatted),
                createCase(
                        "LATERAL",
                        1000,
                        3,
                        "SELECT n.id FROM t a, LATERAL (SELECT id FROM t b WHERE b.ts = a.ts ORDER BY id LIMIT %d) n"
                                ::formatted),
                createCase(
                        "grouping sets",
                        64,
                        128,
                        count -> COUNT.formatted("TUMBLE", SECOND) + ", GROUPING SETS (" + joinItems("(k + %d)", count)
                                + ")"),
                createCase("columns", 8192, 3, count -> "SELECT " + joinItems("id AS c%d", count) + " FROM t"),
                createCase(
                        "nesting",
                        64,
                        3,
                        count -> "SELECT " + "(".repeat(count) + "id" + ")".repeat(count) + " FROM t"),
                createCase("expression levels", 200, 600, count -> "SELECT id" + " + id".repeat(count - 1) + " FROM t"),
                createCase(
                        "tokens",
                        50_000,
                        3,
                        count -> "SELECT id FROM t" + " u".repeat(count % 2) + " WHERE id IN ("
                                + joinItems("%d", (count - 8) / 2) + ")"),
                createCase(
                        "SELECTs and FROM items",
                        300,
                        300,
                        count -> "SELECT id FROM t u" + " UNION ALL SELECT id FROM t".repeat(99)
                                + " u".repeat(count - 300)),
                createCase(
                        "pattern",
                        10_000,
                        3,
                        length -> "SELECT id FROM t WHERE REGEXP_LIKE(name, 'x|" + "y".repeat(length - 2) + "')"));
    }

    static Stream<Arguments> listScriptLimits() {
        return Stream.of(
                createCase("statements", 50_000, 50_000, "SHOW TABLES;"::repeat),
                createCase("characters", 16 << 20, 1, length -> "SHOW TABLES" + " ".repeat(length - 11)),
                createCase("stream name", 256, 1, length -> "CREATE STREAM '" + "s".repeat(length) + "' INTO t"),
                createCase("site name", 256, 1, length -> "ALTER SITE '" + "s".repeat(length) + "' PAUSE"));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listQueryLimits")
    void queryRunsAtItsLimitAndIsRefusedAbove(String name, int limit, int expectedSum, IntFunction<String> formatter) {
        LocalQuery live = LargeBatchTest.createQuery(formatter.apply(limit));
        LocalQuery replay = LargeBatchTest.createQuery(formatter.apply(limit));
        long liveSum = 0;
        for (int id = 1; id <= 2; id++) {
            live.accept("t", createRow(id));
            liveSum += sumFirstColumn(live.advance(id + 1L));
            replay.accept("t", createRow(id));
        }

        assertThat(liveSum + sumFirstColumn(live.advance(Timestamps.END)))
                .as(name)
                .isEqualTo(expectedSum);
        assertThat(sumFirstColumn(replay.advance(Timestamps.END))).as(name).isEqualTo(expectedSum);
        assertThatThrownBy(() -> LargeBatchTest.createQuery(formatter.apply(limit + 1)), name)
                .isInstanceOf(AustralisException.class)
                .hasMessageContaining(String.valueOf(limit));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listScriptLimits")
    void scriptIsParsedAtItsLimitAndRefusedAbove(
            String name, int limit, int expectedCount, IntFunction<String> formatter) {
        assertThat(StatementParser.parseScript(formatter.apply(limit)).size())
                .as(name)
                .isEqualTo(expectedCount);
        assertThatThrownBy(() -> StatementParser.parseScript(formatter.apply(limit + 1)), name)
                .isInstanceOf(AustralisException.class)
                .hasMessageContaining(String.valueOf(limit));
    }

    private static Arguments createCase(String name, int limit, int expectedValue, IntFunction<String> formatter) {
        return Arguments.of(name, limit, expectedValue, formatter);
    }

    /** Returns a row whose time in nanoseconds is {@code id}. */
    private static Batch createRow(int id) {
        BatchBuilder builder = LargeBatchTest.createBuilder(1);
        builder.getColumn(0).appendLong(id);
        builder.getColumn(1).appendInt(0);
        builder.getColumn(2).appendLong(id);
        builder.getColumn(3).appendDouble(0);
        builder.getColumn(4).appendString("x");
        builder.endRow(id);
        return builder.buildWithTimeColumn(0);
    }

    private static long sumFirstColumn(Batch rows) {
        return rows.isEmpty()
                ? 0
                : Arrays.stream(rows.getLongs(0), 0, rows.rowCount()).sum();
    }

    private static String joinItems(String template, int itemCount) {
        return IntStream.range(0, itemCount).mapToObj(template::formatted).collect(Collectors.joining(","));
    }
}
