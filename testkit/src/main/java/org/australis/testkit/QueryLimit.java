package org.australis.testkit;

import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A limit of docs/sql.md, with a query for each size.
 *
 * @param expectedSum of the result's first column, if table {@code t} has the rows {@code (ts, k, id, x, name) = (n, 0, n, 0, 'x')} for n = 1, 2
 */
public record QueryLimit(String name, int limit, int expectedSum, IntFunction<String> formatter) {
    private static final String COUNT =
            "SELECT COUNT(*) FROM TABLE(%s(TABLE t, DESCRIPTOR(ts), %s)) GROUP BY window_start, window_end";
    private static final String FRAME = "SELECT SUM(id) OVER (ORDER BY ts %s PRECEDING) FROM t";
    private static final String DAYS = "INTERVAL '%d' DAY(4)";
    private static final String SECOND = "INTERVAL '1' SECOND";
    private static final String SECONDS = SECOND + ", INTERVAL '%d' SECOND(6)";

    public static Stream<QueryLimit> listLimits() {
        return Stream.of(
                new QueryLimit("window", 3660, 2, COUNT.formatted("TUMBLE", DAYS)::formatted),
                new QueryLimit("gap", 3660, 2, COUNT.formatted("SESSION", DAYS)::formatted),
                new QueryLimit("RANGE", 3660, 4, FRAME.formatted("RANGE " + DAYS)::formatted),
                new QueryLimit(
                        "join bound",
                        3660,
                        5,
                        ("SELECT b.id FROM t a JOIN t b ON b.ts BETWEEN a.ts AND a.ts + " + DAYS)::formatted),
                new QueryLimit("HOP", 100_000, 200_000, COUNT.formatted("HOP", SECONDS)::formatted),
                new QueryLimit("CUMULATE", 100_000, 200_000, COUNT.formatted("CUMULATE", SECONDS)::formatted),
                new QueryLimit("ROWS", 100_000, 4, FRAME.formatted("ROWS %d")::formatted),
                new QueryLimit("LAG", 100_000, 14, "SELECT LAG(id, %d, 7) OVER (ORDER BY ts) FROM t"::formatted),
                new QueryLimit(
                        "LEAD",
                        100_000,
                        14,
                        "SELECT LEAD(id, %d, 7) OVER (PARTITION BY ts ORDER BY id) FROM t"::formatted),
                new QueryLimit(
                        "LATERAL",
                        1000,
                        3,
                        "SELECT n.id FROM t a, LATERAL (SELECT id FROM t b WHERE b.ts = a.ts ORDER BY id LIMIT %d) n"
                                ::formatted),
                new QueryLimit(
                        "grouping sets",
                        64,
                        128,
                        count -> COUNT.formatted("TUMBLE", SECOND) + ", GROUPING SETS (" + joinItems("(k + %d)", count)
                                + ")"),
                new QueryLimit("columns", 8192, 3, count -> "SELECT " + joinItems("id AS c%d", count) + " FROM t"),
                new QueryLimit(
                        "nesting",
                        64,
                        3,
                        count -> "SELECT " + "(".repeat(count) + "id" + ")".repeat(count) + " FROM t"),
                new QueryLimit(
                        "expression levels", 200, 600, count -> "SELECT id" + " + id".repeat(count - 1) + " FROM t"),
                new QueryLimit(
                        "tokens",
                        50_000,
                        3,
                        count -> "SELECT id FROM t" + " u".repeat(count % 2) + " WHERE id IN ("
                                + joinItems("%d", (count - 8) / 2) + ")"),
                new QueryLimit(
                        "SELECTs and FROM items",
                        300,
                        300,
                        count -> "SELECT id FROM t u" + " UNION ALL SELECT id FROM t".repeat(99)
                                + " u".repeat(count - 300)),
                new QueryLimit(
                        "pattern",
                        10_000,
                        3,
                        length -> "SELECT id FROM t WHERE REGEXP_LIKE(name, 'x|" + "y".repeat(length - 2) + "')"));
    }

    @Override
    public String toString() {
        return name;
    }

    private static String joinItems(String template, int itemCount) {
        return IntStream.range(0, itemCount).mapToObj(template::formatted).collect(Collectors.joining(","));
    }
}
