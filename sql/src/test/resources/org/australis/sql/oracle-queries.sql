-- Queries over the tables of TestTables. DuckDB runs the same text, with the window table functions expanded.

CREATE QUERY whole_table AS SELECT * FROM a;
CREATE QUERY constant_only AS SELECT 1 FROM a WHERE x > 5;

CREATE QUERY scalar_logic AS
SELECT k NOT IN (1, 2), k IN (1, site, 2.5), x NOT BETWEEN 1 AND 3.5, k IS DISTINCT FROM site, (x > 2) IS NOT FALSE,
       CASE WHEN x > 5 THEN k WHEN x < 0 THEN x END, COALESCE(k, x, -1), NULLIF(k, 2), NOT (k = 1 OR x > 3)
FROM a;

CREATE QUERY scalar_numbers AS
SELECT k / 2, -k % 3, x / 8, amount * k + 0.125, amount / 4, FLOOR(amount), CEIL(x), ROUND(amount, 1), ABS(amount - 3),
       SIGN(amount), SQRT(ABS(x)), POWER(k, 2), ATAN2(x, 2), CAST(amount AS DOUBLE), CAST(k AS VARCHAR), amount IN (1.25, 2)
FROM b;

CREATE QUERY scalar_text AS
SELECT UPPER(tag) || '-' || k, LENGTH(tag), SUBSTRING(tag FROM 2 FOR 2), POSITION('t' IN tag), REPLACE(tag, 'é', 'e'),
       tag NOT LIKE '_o%', tag < 'low', tag IN ('low', 'été')
FROM a;

CREATE QUERY tumble_aggregates AS
SELECT window_start, window_end, window_time, k, COUNT(*), COUNT(x), COUNT(DISTINCT site), SUM(DISTINCT beam), AVG(site),
       MIN(tag), MAX(ts), SUM(x) FILTER (WHERE site > 1), COUNT(*) FILTER (WHERE x > 3)
FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND))
GROUP BY window_start, window_end, window_time, k;

CREATE QUERY hop_with_unaligned_size AS
SELECT window_end, SUM(amount), AVG(amount)
FROM TABLE(HOP(TABLE b, DESCRIPTOR(ts), INTERVAL '400' MILLISECOND, INTERVAL '1' SECOND)) GROUP BY window_end;

CREATE QUERY hop_with_gaps AS
SELECT window_start, COUNT(*)
FROM TABLE(HOP(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '300' MILLISECOND)) GROUP BY window_start;

CREATE QUERY microsecond_windows AS
SELECT window_start, COUNT(*) FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '250' MICROSECOND)) GROUP BY 1;

CREATE QUERY window_rows AS
SELECT * FROM TABLE(HOP(TABLE a, DESCRIPTOR(ts), INTERVAL '500' MILLISECOND, INTERVAL '1' SECOND))
WHERE k = 1 AND ts > window_start + INTERVAL '200' MILLISECOND;

CREATE QUERY group_by_alias_and_having AS
SELECT window_end, FLOOR(x / 2) AS bin, FLOOR(x / 2) * 2 + COUNT(*) AS score
FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '2' SECOND))
WHERE window_start >= TIMESTAMP '1970-01-01 00:00:00'
GROUP BY window_end, bin HAVING score > 3 OR MAX(k) = 0;

CREATE QUERY window_bound_in_aggregate AS
SELECT window_start, MAX(window_end), COUNT(*) FILTER (WHERE ts = window_start)
FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '500' MILLISECOND)) GROUP BY window_start;

CREATE QUERY duplicate_and_constant_keys AS
SELECT first_site, second_site, origin, COUNT(*)
FROM (SELECT window_end, site AS first_site, site AS second_site, 'a' AS origin
      FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '2' SECOND)))
GROUP BY window_end, first_site, second_site, origin;

CREATE QUERY duplicate_keys_without_window AS
SELECT first_site, second_site, COUNT(*) FROM (SELECT ts, site AS first_site, site AS second_site FROM a)
GROUP BY ts, first_site, second_site;

CREATE QUERY distinct_in_window AS
SELECT DISTINCT window_start, site FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND));

CREATE QUERY cascade_on_window_time AS
WITH counts AS (SELECT window_time AS last_ts, site, COUNT(*) AS n
                FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '250' MILLISECOND)) GROUP BY window_time, site)
SELECT window_start, site, MAX(n) FROM TABLE(TUMBLE(TABLE counts, DESCRIPTOR(last_ts), INTERVAL '1' SECOND))
GROUP BY window_start, site;

CREATE QUERY session_with_two_keys AS
SELECT site, k, window_start, window_end, COUNT(*)
FROM TABLE(SESSION(TABLE a PARTITION BY site, k, DESCRIPTOR(ts), INTERVAL '1' SECOND))
WHERE site < 3 GROUP BY window_start, window_end, site, k;

CREATE QUERY filter_after_session AS
SELECT ts, window_start, window_end
FROM TABLE(SESSION(TABLE a PARTITION BY (site), DESCRIPTOR(ts), INTERVAL '300' MILLISECOND)) WHERE x > 4;

CREATE QUERY best_of_session_with_reference AS
WITH best AS (SELECT ts, beam, x FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY x DESC, ts, beam) AS row_rank
  FROM TABLE(SESSION(TABLE a, DESCRIPTOR(ts), INTERVAL '100' MILLISECOND))) WHERE row_rank = 1)
SELECT best.ts, best.beam, r.tag FROM best LEFT JOIN r ON ABS(best.x - r.x) <= 0.25 * r.x;

CREATE QUERY filter_after_top_n AS
SELECT ts, x, n FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_end, site ORDER BY x NULLS LAST, ts, k) AS n
  FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '2' SECOND)))
WHERE n BETWEEN 2 AND 3 AND k > 1 AND site <> 2;

CREATE QUERY top_n_of_groups AS
SELECT window_end, site, COUNT(*), ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY COUNT(*) DESC, site) AS n
FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_end, site QUALIFY n IN (1, 3);

CREATE QUERY first_and_second_rank AS
WITH ranked AS (SELECT window_end, x, ROW_NUMBER() OVER (PARTITION BY window_end ORDER BY x DESC) AS n
                FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND)))
SELECT l.window_end, l.x - s.x FROM ranked l JOIN ranked s USING (window_end) WHERE l.n = 1 AND s.n = 2;

CREATE QUERY several_frames AS
SELECT * FROM (
  SELECT ts, k, COUNT(*) OVER recent AS n, AVG(x) OVER recent, COUNT(DISTINCT site) OVER recent,
         MAX(x) OVER (ORDER BY ts RANGE INTERVAL '100' MILLISECOND PRECEDING),
         SUM(k) OVER (ORDER BY ts RANGE BETWEEN CURRENT ROW AND CURRENT ROW)
  FROM a WINDOW recent AS (PARTITION BY k ORDER BY ts RANGE BETWEEN INTERVAL '1' SECOND PRECEDING AND CURRENT ROW))
WHERE k > 0 AND n > 1;

CREATE QUERY share_of_window AS
SELECT ts, x - AVG(x) OVER (PARTITION BY window_start, window_end, site)
FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND));

CREATE QUERY microsecond_join AS
SELECT a.ts, b.ts FROM a, b WHERE b.ts > a.ts AND b.ts - a.ts <= INTERVAL '1' MICROSECOND;

CREATE QUERY decimal_and_integer_keys AS
SELECT a.ts, b.ts FROM a JOIN b ON a.k = b.amount AND a.ts BETWEEN b.ts AND b.ts + INTERVAL '1' SECOND;

CREATE QUERY double_and_integer_keys AS
SELECT a.ts, b.ts FROM a JOIN b ON b.x = a.k AND a.ts BETWEEN b.ts AND b.ts + INTERVAL '1' SECOND WHERE a.k > 0;

CREATE QUERY left_join_with_filters AS
SELECT a.ts, a.k, s.marker, s.amount
FROM a LEFT JOIN (SELECT *, 'matched' AS marker FROM b) s
  ON a.k = s.k AND a.site > 0 AND s.x > 2 AND s.ts BETWEEN a.ts AND a.ts + INTERVAL '500' MILLISECOND
WHERE a.k <> 3 AND (s.amount IS NULL OR s.amount > 1);

CREATE QUERY right_join_using AS SELECT k, ts, a.x, b.x FROM a RIGHT JOIN b USING (k, ts);

CREATE QUERY window_join AS
SELECT l.window_start, l.x, s.x
FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '500' MILLISECOND)) l
LEFT JOIN TABLE(TUMBLE(TABLE b, DESCRIPTOR(ts), INTERVAL '500' MILLISECOND)) s
  ON l.window_start = s.window_start AND l.window_end = s.window_end AND l.k = s.k;

CREATE QUERY rows_within_window_bounds AS
WITH means AS (SELECT window_start, window_end, k, AVG(x) AS mean
               FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_end, k)
SELECT a.ts, a.x - m.mean FROM a JOIN means m ON a.k = m.k AND a.ts >= m.window_start AND a.ts < m.window_end;

CREATE QUERY three_way_join AS
SELECT l.ts, s.ts, b.ts FROM a l, a s, b
WHERE l.k = s.k AND s.k = b.k AND l.site < s.site AND s.ts BETWEEN l.ts AND l.ts + INTERVAL '200' MILLISECOND
  AND b.ts <= GREATEST(l.ts, s.ts) AND b.ts >= l.ts - INTERVAL '100' MILLISECOND;

CREATE QUERY nested_exists AS
SELECT ts, k FROM a WHERE x > 0 AND EXISTS (
  SELECT * FROM b WHERE k = a.k AND ts BETWEEN a.ts - INTERVAL '1' SECOND AND a.ts + INTERVAL '100' MILLISECOND
    AND NOT EXISTS (SELECT 1 FROM r WHERE r.k = b.k AND r.x > b.x));

CREATE QUERY correlated_in AS
SELECT ts FROM a WHERE site IN (SELECT k + 1 FROM b WHERE b.ts BETWEEN a.ts - INTERVAL '200' MILLISECOND AND a.ts);

CREATE QUERY reference_on_left AS SELECT * FROM r JOIN b ON r.k = b.k WHERE r.x > 0 AND b.x > 5;
CREATE QUERY reference_in AS SELECT ts FROM a WHERE tag IN (SELECT tag FROM r WHERE k > 1);
CREATE QUERY reference_cross_join AS SELECT a.ts, r.k FROM a CROSS JOIN r WHERE a.x > 9;

CREATE QUERY computed_reference_columns AS
SELECT a.ts, s.marker, s.filled FROM a
LEFT JOIN (SELECT k, 'known' AS marker, COALESCE(x, 0) AS filled FROM r WHERE k <> 1) s ON a.k = s.k AND a.x > s.filled;

CREATE QUERY window_over_union AS
WITH merged AS (SELECT ts, k, x, tag FROM a UNION ALL SELECT ts, k, amount, NULL FROM b
                UNION ALL SELECT ts - INTERVAL '300' MILLISECOND, NULL, 1, 'early' FROM b)
SELECT window_start, k, SUM(x), MIN(tag) FROM TABLE(TUMBLE(TABLE merged, DESCRIPTOR(ts), INTERVAL '1' SECOND))
GROUP BY window_start, k;

CREATE QUERY reserved_words_as_names AS
WITH renamed (time, value, "dec") AS (SELECT ts, x, k FROM a)
SELECT renamed.time, value + 1 AS result, renamed.dec FROM renamed WHERE value > 8;
