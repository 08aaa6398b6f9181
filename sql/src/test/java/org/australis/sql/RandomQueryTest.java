package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.australis.core.AustralisException;
import org.junit.jupiter.api.Test;

/**
 * Composes operators at random, each using a derived column as the next time column, so that time analysis, pushdown and
 * partitioning are checked on combinations that nobody listed. Set {@code australis.sql.queryCount} for a longer run.
 */
class RandomQueryTest {
    private static final int QUERY_COUNT = Integer.getInteger("australis.sql.queryCount", 150);

    /**
     * Each template maps relations {1} and {2} with the columns (ts, k, x) to another. {d} is a duration, {a|b} is a choice,
     * and {p} is a predicate.
     */
    private static final List<String> TEMPLATES = List.of(
            "SELECT {ts|ts + {d}|ts - {d}} AS ts, {k|k % 2|k + 1} AS k, x FROM {1} WHERE {p}",
            "SELECT * FROM {1} UNION ALL SELECT * FROM {2} WHERE {p}",
            "SELECT {window_start|window_end|MAX(ts)|MIN(ts)} AS ts, k, {SUM(x)|MAX(x)|COUNT(DISTINCT x)} AS x"
                    + " FROM {w} GROUP BY window_start, window_end, k",
            "SELECT {window_start|window_end} AS ts, COUNT(*) % 5 AS k, MIN(x) AS x FROM {w} GROUP BY window_start, window_end",
            "SELECT ts, k, SUM(x) AS x FROM {1} GROUP BY ts, k",
            "SELECT {ts|window_start|window_end} AS ts, k, x FROM {w} WHERE {p} QUALIFY ROW_NUMBER() OVER"
                    + " (PARTITION BY window_start, window_end{|, k} ORDER BY x DESC, ts, k) <= {1.0|2.0}",
            "SELECT window_end AS ts, k, COUNT(*) AS x FROM TABLE(SESSION(TABLE {1} PARTITION BY k, DESCRIPTOR(ts), {d}))"
                    + " GROUP BY window_start, window_end, k",
            "SELECT ts, k, {SUM(x)|MAX(x)} OVER ({|PARTITION BY k} ORDER BY ts RANGE BETWEEN {d} PRECEDING AND CURRENT ROW)"
                    + " AS x FROM {1}",
            "SELECT {l.ts|s.ts|GREATEST(l.ts, s.ts)|LEAST(l.ts, s.ts)} AS ts, {l.k|s.k} AS k, l.x + s.x AS x"
                    + " FROM {1} l JOIN {2} s ON {j}",
            "SELECT l.ts, l.k, {s.x|l.x} FROM {1} l LEFT JOIN {2} s ON {j}{| AND l.k > 1| WHERE s.x IS NULL| WHERE l.k < 3}",
            "SELECT * FROM {1} l WHERE {|NOT} EXISTS (SELECT 1 FROM {2} s WHERE {j}{| AND s.k < 3| AND l.x > 2})",
            "SELECT l.ts, {l.k|r.k}, l.x FROM {1} l {JOIN|LEFT JOIN} r ON l.k = r.k AND {r.x > 1|l.x > r.x}");

    private static final Map<String, String> MACROS = Map.of(
            "d",
            "INTERVAL '{50|100|150|200|250|500}' MILLISECOND",
            "p",
            "{k <> 2|x > 1|k IN (0, 1, 3) OR x < 4|TRUE}",
            "w",
            "{TABLE(TUMBLE(TABLE {1}, DESCRIPTOR(ts), {d}))"
                    + "|TABLE(HOP(TABLE {1}, DESCRIPTOR(ts), INTERVAL '{150|200|250}' MILLISECOND, {d}))}",
            "j",
            "{l.k = s.k|l.k = s.k|l.k = s.k + 1|l.x = s.x} AND {s.ts BETWEEN l.ts - {d} AND l.ts + {d}"
                    + "|s.ts > l.ts - {d} AND s.ts <= l.ts|s.ts >= l.ts AND s.ts - l.ts < {d}"
                    + "|l.ts BETWEEN s.ts + INTERVAL '50' MILLISECOND AND s.ts + INTERVAL '550' MILLISECOND}");

    @Test
    void randomQueriesMatchDuckDb() throws SQLException {
        int nonEmptyCount = 0;
        try (QueryVerifier verifier = new QueryVerifier(2)) {
            for (int seed = 0; seed < QUERY_COUNT; seed++) {
                String select = generateQuery(new SplittableRandom(seed));
                try {
                    nonEmptyCount += verifier.verifyQuery(select) > 0 ? 1 : 0;
                } catch (AustralisException exception) {
                    // Two window grids can leave no instant between open time bounds.
                    assertThat(exception).as("%s", select).hasMessageContaining("no pair of rows can satisfy");
                }
            }
        }
        assertThat(nonEmptyCount).isGreaterThan(QUERY_COUNT * 3 / 4);
    }

    private static String generateQuery(SplittableRandom random) {
        StringBuilder sql = new StringBuilder("WITH t0 AS (SELECT ts, k, x FROM b), t1 AS (SELECT ts, k, x FROM a)");
        int lastIndex = random.nextInt(2, 6);
        for (int index = 2; index <= lastIndex; index++) {
            Map<String, String> macros = new HashMap<>(MACROS);
            macros.put("1", "t" + (index - 1));
            macros.put("2", "t" + (random.nextBoolean() ? index - 1 : random.nextInt(index)));
            String template = TEMPLATES.get(random.nextInt(TEMPLATES.size()));
            sql.append(",\nt")
                    .append(index)
                    .append(" AS (")
                    .append(expandTemplate(template, macros, random))
                    .append(')');
        }
        return sql + "\nSELECT " + expandTemplate("{*|*|k|ts, x}", MACROS, random) + " FROM t" + lastIndex
                + expandTemplate("{| WHERE {p}}", MACROS, random);
    }

    private static String expandTemplate(String template, Map<String, String> macros, SplittableRandom random) {
        int open = template.lastIndexOf('{');
        if (open < 0) {
            return template;
        }
        int close = template.indexOf('}', open);
        String[] choices = template.substring(open + 1, close).split("\\|", -1);
        String replacement = choices.length == 1 ? macros.get(choices[0]) : choices[random.nextInt(choices.length)];
        return expandTemplate(
                template.substring(0, open) + replacement + template.substring(close + 1), macros, random);
    }
}
