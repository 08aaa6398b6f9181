-- Table functions, window functions, grouping sets and aggregates. Each query is compared with DuckDB.
CREATE QUERY cumulate_rows AS
SELECT * FROM TABLE(CUMULATE(TABLE a, DESCRIPTOR(ts), INTERVAL '100' MILLISECOND, INTERVAL '2' SECOND)) WHERE k = 1;

CREATE QUERY cumulate_aggregate AS
SELECT window_start, window_end, k, COUNT(*), SUM(x), COUNT(DISTINCT site), MIN(ts)
FROM TABLE(CUMULATE(TABLE a, DESCRIPTOR(ts), INTERVAL '100' MILLISECOND, INTERVAL '2' SECOND))
GROUP BY window_start, window_end, k;

CREATE QUERY cumulate_grouped_by_start_only AS
SELECT window_start, COUNT(*)
FROM TABLE(CUMULATE(TABLE a, DESCRIPTOR(ts), INTERVAL '100' MILLISECOND, INTERVAL '2' SECOND)) GROUP BY window_start;

CREATE QUERY cumulate_of_one_step AS
SELECT window_end, COUNT(*)
FROM TABLE(CUMULATE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '1' SECOND)) GROUP BY window_end;

CREATE QUERY cumulate_top_n AS
SELECT window_start, window_end, x FROM TABLE(CUMULATE(TABLE a, DESCRIPTOR(ts), INTERVAL '100' MILLISECOND, INTERVAL '2' SECOND))
QUALIFY RANK() OVER (PARTITION BY window_start, window_end ORDER BY x DESC) <= 2;

CREATE QUERY cascade_of_three_window_kinds AS
WITH fine AS (SELECT window_time AS t, site, COUNT(*) AS n
              FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '250' MILLISECOND))
              GROUP BY window_start, window_end, window_time, site),
     growing AS (SELECT window_time AS t, site, SUM(n) AS n
                 FROM TABLE(CUMULATE(TABLE fine, DESCRIPTOR(t), INTERVAL '500' MILLISECOND, INTERVAL '2' SECOND))
                 GROUP BY window_start, window_end, window_time, site)
SELECT window_end, MAX(n) FROM TABLE(HOP(TABLE growing, DESCRIPTOR(t), INTERVAL '1' SECOND, INTERVAL '3' SECOND))
GROUP BY window_start, window_end;

CREATE QUERY throttle_all_rows AS
SELECT * FROM TABLE(THROTTLE(TABLE a, DESCRIPTOR(ts), INTERVAL '200' MILLISECOND));

CREATE QUERY throttle_then_filter AS
SELECT * FROM TABLE(THROTTLE(TABLE a PARTITION BY k, site, DESCRIPTOR(ts), INTERVAL '1' SECOND)) WHERE x > 2 AND site <> 1;

CREATE QUERY throttle_between_windows AS
WITH counts AS (SELECT window_start AS t, k FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '200' MILLISECOND))
                GROUP BY window_start, k),
     triggers AS (SELECT * FROM TABLE(THROTTLE(TABLE counts PARTITION BY k, DESCRIPTOR(t), INTERVAL '600' MILLISECOND)))
SELECT window_end, COUNT(*) FROM TABLE(TUMBLE(TABLE triggers, DESCRIPTOR(t), INTERVAL '1' SECOND)) GROUP BY window_end;

CREATE QUERY rows_frames AS
SELECT ts, k, SUM(x) OVER (w ROWS 2 PRECEDING), MIN(x) OVER (w ROWS BETWEEN 5 PRECEDING AND 2 PRECEDING),
       COUNT(DISTINCT site) OVER (w ROWS BETWEEN 3 PRECEDING AND CURRENT ROW), COUNT(*) OVER (w ROWS CURRENT ROW),
       AVG(x) FILTER (WHERE site > 1) OVER (w ROWS 4 PRECEDING)
FROM a WINDOW by_key AS (PARTITION BY k), w AS (by_key ORDER BY ts, x DESC, site);

CREATE QUERY lag_with_offsets_and_defaults AS
SELECT ts, site, LAG(x) OVER w, LAG(ts, 2) OVER w, LAG(tag, 1, 'none') OVER w, LAG(x, 3, k) OVER w, LAG(k, 0) OVER w
FROM a WINDOW w AS (PARTITION BY site ORDER BY ts, x, tag, k);

CREATE QUERY lag_in_qualify AS
SELECT ts, x FROM a QUALIFY x > LAG(x) OVER (ORDER BY ts, x) + 1;

CREATE QUERY lag_of_window_aggregate AS
SELECT window_end, k, COUNT(*) - LAG(COUNT(*), 1, 0) OVER (PARTITION BY k ORDER BY window_end)
FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_end, k;

CREATE QUERY frames_within_windows AS
SELECT window_end, x, k, ROW_NUMBER() OVER w, LEAD(k) OVER w, LAG(x, 2) OVER w,
       SUM(k) OVER (w ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING), MAX(k) OVER (w ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING),
       COUNT(*) OVER (w ROWS UNBOUNDED PRECEDING), SUM(x) OVER (PARTITION BY window_end ORDER BY site),
       MIN(x) OVER (w RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)
FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND)) WINDOW w AS (PARTITION BY window_end ORDER BY x DESC, k, site);

CREATE QUERY rankings_without_limit AS
SELECT ts, site, k, RANK() OVER w, DENSE_RANK() OVER w, RANK() OVER (PARTITION BY window_start, site ORDER BY tag DESC)
FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND)) WINDOW w AS (PARTITION BY window_end ORDER BY k NULLS LAST);

CREATE QUERY rank_top_n AS
SELECT ts, k, RANK() OVER (PARTITION BY window_end ORDER BY k DESC) AS row_rank
FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND)) QUALIFY row_rank <= 4;

CREATE QUERY dense_rank_top_n AS
SELECT ts, site, tag, DENSE_RANK() OVER (PARTITION BY window_end, site ORDER BY tag) AS row_rank
FROM TABLE(HOP(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '4' SECOND)) QUALIFY row_rank = 2;

CREATE QUERY rollup_with_grouping AS
SELECT window_end, site, k, GROUPING(site), GROUPING(site, k), COALESCE(site, -1), site IS NULL, site + 1, COUNT(*), SUM(site)
FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_end, ROLLUP (site, k);

CREATE QUERY cube_with_having AS
SELECT window_start, site, tag, beam, GROUPING_ID(tag, site), COUNT(DISTINCT k), AVG(x)
FROM TABLE(HOP(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '2' SECOND))
GROUP BY window_start, CUBE (site, (tag, beam)) HAVING GROUPING(site) = 1 OR site > 2;

CREATE QUERY repeated_grouping_sets AS
SELECT window_end, k % 2, site, MAX(x)
FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND))
GROUP BY GROUPING SETS ((window_end, k % 2), (window_end, site), (window_end), (window_end));

CREATE QUERY filter_and_rank_over_grouping_sets AS
SELECT * FROM (SELECT window_end, site, k, RANK() OVER (PARTITION BY window_end, GROUPING(k) ORDER BY COUNT(*) DESC) AS row_rank
               FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND))
               GROUP BY window_end, GROUPING SETS (site, k, ()))
WHERE site IS NULL AND row_rank <= 2;

CREATE QUERY variances AS
SELECT window_end, k, STDDEV(x), STDDEV_POP(x), STDDEV_SAMP(site), VARIANCE(DISTINCT x), VAR_POP(x) FILTER (WHERE site > 1),
       VAR_SAMP(CAST(x AS DECIMAL(6, 2)))
FROM TABLE(HOP(TABLE a, DESCRIPTOR(ts), INTERVAL '100' MILLISECOND, INTERVAL '1' SECOND)) GROUP BY window_end, k;

CREATE QUERY values_at_extrema AS
SELECT window_end, site, ARG_MAX(tag, x * 100 + CHAR_LENGTH(tag) + POSITION('w' IN tag)), ARG_MIN(k, x * 100 + k),
       MAX_BY(x, tag || CAST(x + 100 AS VARCHAR)) FILTER (WHERE k > 1), MIN_BY(ts, ts)
FROM TABLE(HOP(TABLE a, DESCRIPTOR(ts), INTERVAL '100' MILLISECOND, INTERVAL '1' SECOND)) GROUP BY window_end, site;

CREATE QUERY arrays AS
SELECT window_end, site, ARRAY_AGG(tag ORDER BY x DESC, k NULLS LAST, tag), ARRAY_AGG(DISTINCT k ORDER BY k DESC),
       ARRAY_AGG(x ORDER BY ts, x) FILTER (WHERE k > 2), ARRAY_AGG(k > 1 ORDER BY tag DESC, k)
FROM TABLE(HOP(TABLE a, DESCRIPTOR(ts), INTERVAL '100' MILLISECOND, INTERVAL '1' SECOND)) GROUP BY window_end, site;

CREATE QUERY variances_extrema_and_arrays_over_frames AS
SELECT ts, VAR_POP(x) OVER last_second, ARG_MAX(k, x * 100 + k) OVER last_second, STDDEV(x) OVER last_rows,
       ARG_MIN(k, x * 100 + k) OVER last_rows, ARRAY_AGG(k) OVER last_rows
FROM a WINDOW last_second AS (PARTITION BY site ORDER BY ts RANGE INTERVAL '1' SECOND PRECEDING),
              last_rows AS (PARTITION BY site ORDER BY ts, x, k ROWS 3 PRECEDING);

CREATE QUERY real_values AS
WITH reals AS (SELECT window_end, k, CAST(x / 3 AS REAL) AS y FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '1' SECOND)))
SELECT window_end, y, y * y + 1, y / 7, y + 1e-3, -y, COALESCE(y, 0.5), y IN (0.25, 1), CAST('0.1' AS REAL), SUM(y), MAX(y - k)
FROM reals GROUP BY window_end, y;

CREATE QUERY filtered_aggregates_with_shared_panes AS
SELECT l.*, s.* FROM (
  SELECT window_end, k, COUNT(x), ARRAY_AGG(tag ORDER BY x DESC, k NULLS LAST, tag), ARRAY_AGG(DISTINCT beam ORDER BY beam),
         ARG_MIN(beam, x * 100 + beam), MAX(ts), MIN(tag), SUM(DISTINCT x)
  FROM TABLE(HOP(TABLE a, DESCRIPTOR(ts), INTERVAL '300' MILLISECOND, INTERVAL '1500' MILLISECOND))
  WHERE x > 2 AND site <> 1 GROUP BY window_end, k) l
LEFT JOIN (
  SELECT window_end, k, COUNT(*), SUM(x), MIN(tag), SUM(beam)
  FROM TABLE(CUMULATE(TABLE a, DESCRIPTOR(ts), INTERVAL '200' MILLISECOND, INTERVAL '2' SECOND))
  WHERE tag <> 'low' AND site <> 1 GROUP BY window_end, k) s ON l.window_end = s.window_end AND l.k = s.k;

CREATE QUERY having_on_two_window_sizes AS
SELECT l.window_start, l.k, l.n, s.n FROM (
  SELECT window_start, window_end, k, COUNT(*) AS n FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '500' MILLISECOND))
  GROUP BY window_start, window_end, k HAVING COUNT(*) >= 2) l
JOIN (
  SELECT window_start, window_end, k, COUNT(*) AS n FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '2' SECOND))
  GROUP BY window_start, window_end, k HAVING COUNT(*) >= 4) s
ON l.k = s.k AND l.window_start >= s.window_start AND l.window_start < s.window_end;
