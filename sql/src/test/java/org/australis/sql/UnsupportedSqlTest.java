package org.australis.sql;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The forms in "Not supported" of docs/sql.md. */
class UnsupportedSqlTest {
    /** The notation is that of {@link QueryErrorTest}. The expected text is the suggested rewrite. */
    @ParameterizedTest
    @CsvSource(delimiterString = "==>", quoteCharacter = '~', textBlock = """
            SELECT k FROM a ORDER BY ^x LIMIT 3 ==> ROW_NUMBER() OVER (PARTITION BY window_start, window_end
            SELECT k FROM a LIMIT ^3 ==> ROW_NUMBER() OVER (PARTITION BY window_start, window_end
            SELECT k FROM a UNION ^SELECT k FROM b ==> use UNION ALL
            SELECT k FROM a INTERSECT ^SELECT k FROM b ==> EXISTS with a time bound
            SELECT k FROM a EXCEPT ALL ^SELECT k FROM b ==> EXISTS with a time bound
            WITH RECURSIVE ^t AS (SELECT k FROM a) SELECT * FROM t ==> use CLUSTER
            SELECT * FROM a, (^VALUES (1), (2)) ==> REFERENCE TABLE
            SELECT * FROM a, ^UNNEST(a.k) ==> before they are aggregated
            SELECT * FROM a ^MATCH_RECOGNIZE (ORDER BY ts PATTERN (p) DEFINE p AS x > 1) ==> use LAG
            SELECT * FROM a ^PIVOT (SUM(x) FOR k IN (1, 2)) ==> FILTER (WHERE
            SELECT * FROM a ^UNPIVOT (y FOR z IN (k, site)) ==> use UNION ALL
            SELECT * FROM ^a TABLESAMPLE BERNOULLI(10) ==> filter on a column
            SELECT k, COUNT(*) FROM a ^GROUP BY k ==> include window_start and window_end
            SELECT COUNT(*) FROM a GROUP BY ^TUMBLE(ts, INTERVAL '1' SECOND) ==> use FROM TABLE(TUMBLE(
            SELECT k FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' DAY, ^INTERVAL '1' HOUR)) ==> shift the time column
            SELECT ^(SELECT MAX(x) FROM r) FROM a ==> use LEFT JOIN LATERAL
            SELECT k FROM a WHERE k = 1 OR ^EXISTS (SELECT 1 FROM r) ==> use LEFT JOIN LATERAL
            SELECT k FROM a WHERE ^k > ALL (SELECT k FROM r) ==> use LEFT JOIN LATERAL
            SELECT k FROM a WHERE ^k NOT IN (SELECT k FROM r) ==> use NOT EXISTS
            SELECT * FROM a ^JOIN b ON a.k = b.k ==> add a conjunct such as b.ts BETWEEN
            SELECT * FROM a NATURAL ^JOIN b ==> with ON or USING
            SELECT k FROM a RIGHT JOIN b USING (k, ts, ^k) ==> twice; remove one
            SELECT * FROM a ^ASOF JOIN b ON a.ts >= b.ts ==> use FOR SYSTEM_TIME AS OF
            SELECT * FROM a ^ASOF LEFT JOIN b USING (ts) ==> use FOR SYSTEM_TIME AS OF
            SELECT * FROM a FULL ^JOIN r USING (k) ==> put the stream on that side
            SELECT * FROM r ^JOIN LATERAL (SELECT * FROM a LIMIT 1) ON TRUE ==> put the stream on that side
            SELECT * FROM a ^JOIN LATERAL (SELECT * FROM b WHERE b.ts < a.ts LIMIT 1) ON TRUE ==> add a conjunct
            SELECT * FROM a RIGHT JOIN LATERAL (^SELECT * FROM r) ON TRUE ==> write stream LEFT JOIN LATERAL
            SELECT * FROM a, LATERAL (SELECT ^COUNT(*) FROM r) ==> compute it in a subquery in FROM
            SELECT * FROM a, LATERAL (^SELECT DISTINCT k FROM r) ==> move it into a subquery
            SELECT * FROM a, LATERAL (^SELECT k FROM r GROUP BY k) ==> move grouping
            SELECT * FROM a, LATERAL (SELECT k FROM r LIMIT 1 OFFSET ^1) ==> in WHERE
            SELECT * FROM a, LATERAL (SELECT k FROM r LIMIT ^1001) ==> remove it
            SELECT * FROM a, LATERAL (SELECT k FROM r ORDER BY ^2 LIMIT 1) ==> use 1 to 1
            SELECT * FROM a LEFT JOIN LATERAL (SELECT k FROM r LIMIT 1) p ON ^p.k = a.k ==> into the WHERE of the subquery
            SELECT * FROM a ^JOIN LATERAL (SELECT k FROM r LIMIT 1) p USING (k) ==> into the WHERE of the subquery
            SELECT * FROM a JOIN ^b FOR SYSTEM_TIME AS OF a.ts ON TRUE ==> PRIMARY KEY; declare one
            SELECT * FROM ^c FOR SYSTEM_TIME AS OF TIMESTAMP '2027-01-01 00:00:00' ==> write stream [LEFT] JOIN
            SELECT * FROM a FULL JOIN ^c FOR SYSTEM_TIME AS OF a.ts ON TRUE ==> write stream [LEFT] JOIN
            SELECT * FROM a JOIN c FOR SYSTEM_TIME AS OF ^PROCTIME() ON TRUE ==> use the time column
            SELECT * FROM a JOIN c FOR SYSTEM_TIME AS OF ^a.k ON TRUE ==> use a table's time column
            SELECT ^SUM(x) OVER (ORDER BY x) FROM a ==> by a time column, ascending
            SELECT ^SUM(x) OVER (ORDER BY ts RANGE BETWEEN CURRENT ROW AND INTERVAL '1' DAY FOLLOWING) FROM a ==> use RANGE BETWEEN
            SELECT ^SUM(x) OVER (ORDER BY ts ROWS 2 PRECEDING EXCLUDE CURRENT ROW) FROM a ==> end a ROWS frame at 1 PRECEDING
            SELECT ^FIRST_VALUE(x) OVER (ORDER BY ts ROWS 2 PRECEDING) FROM a ==> ARG_MAX(x, time)
            SELECT ^MEDIAN(x) OVER (ORDER BY ts) FROM a ==> use it in a window or a bounded frame
            SELECT ^LISTAGG(tag) FROM $w GROUP BY window_end ==> use ARRAY_AGG
            SELECT ^BIT_OR(k) FROM $w GROUP BY window_end ==> use BITAND, BITOR or BITXOR
            SELECT ^tag SIMILAR TO 'a%' FROM a ==> use REGEXP_LIKE
            SELECT ^tag ILIKE 'a%' FROM a ==> use LOWER(x) LIKE
            SELECT k FROM a WHERE ^(k, site) IN ((1, 2)) ==> one column for each value
            SELECT k::^MONEY FROM a ==> use BOOLEAN, INT
            SELECT ^NOW() FROM a ==> use the time column
            SELECT ^TIME '12:00:00' FROM a ==> use a number, text, TIMESTAMP or INTERVAL
            SELECT ts + INTERVAL ^'1' MONTH FROM a ==> use a unit of fixed length
            """)
    void namesPositionAndRewrite(String markedSelect, String rewrite) {
        QueryErrorTest.assertRefusal(markedSelect, rewrite);
    }
}
