-- Forms of joins that the random queries lack. Each query is compared with DuckDB.

CREATE QUERY full_join_with_all_columns AS
SELECT * FROM a FULL OUTER JOIN b ON a.k = b.k AND b.ts BETWEEN a.ts AND a.ts + INTERVAL '200' MILLISECOND;

CREATE QUERY full_joins_of_three_streams_with_using AS
SELECT ts, k, a.x, b.x, c.x FROM a FULL JOIN b USING (ts, k) FULL JOIN c USING (ts, k);

CREATE QUERY window_join_of_aggregates AS
WITH l AS (SELECT window_start, window_end, k, COUNT(*) AS row_count
           FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(ts), INTERVAL '500' MILLISECOND)) GROUP BY window_start, window_end, k),
     s AS (SELECT window_start, window_end, k, SUM(amount) AS total
           FROM TABLE(TUMBLE(TABLE b, DESCRIPTOR(ts), INTERVAL '500' MILLISECOND)) GROUP BY window_start, window_end, k)
SELECT * FROM l FULL JOIN s USING (window_start, window_end, k);

CREATE QUERY comma_list_in_an_order_without_bounds AS
SELECT * FROM r, a, b, c WHERE r.k = a.k AND a.ts = c.ts AND b.ts BETWEEN c.ts AND c.ts + INTERVAL '100' MILLISECOND;

CREATE QUERY anti_join_with_using AS
SELECT * FROM a ANTI JOIN b USING (ts);

CREATE QUERY nearest_ordered_by_an_alias_that_hides_a_column AS
SELECT a.ts, p.* FROM a
LEFT JOIN LATERAL (SELECT ABS(n.x - a.x) AS x, 'found' AS marker, a.site FROM n WHERE n.k >= a.k ORDER BY x DESC LIMIT 1) p ON TRUE;

CREATE QUERY nearest_ordered_by_indexes_with_column_names AS
SELECT a.ts, gap, total FROM a, LATERAL (
    SELECT ABS(b.x - a.x), amount FROM b WHERE b.ts BETWEEN a.ts - INTERVAL '8' SECOND AND a.ts
    ORDER BY 1 NULLS LAST, 2 FETCH FIRST 2 ROWS ONLY) p (gap, total);

CREATE QUERY lateral_without_limit AS
SELECT a.ts, p.total FROM a LEFT JOIN LATERAL (SELECT r.k + a.site AS total FROM r WHERE r.k = a.k) p ON TRUE;

CREATE QUERY two_nearest_matches AS
SELECT a.ts, p.x, q.x FROM a
LEFT JOIN LATERAL (SELECT r.x FROM r WHERE r.x > a.x ORDER BY r.x LIMIT 1) p ON TRUE
LEFT JOIN LATERAL (SELECT r.x FROM r WHERE r.x > p.x ORDER BY r.x LIMIT 1) q ON TRUE;

CREATE QUERY computed_column_of_a_table_with_only_nullable_columns AS
SELECT a.ts, p.y FROM a LEFT JOIN (SELECT k, COALESCE(x, 0) AS y FROM n) p ON p.k = a.k;

CREATE QUERY version_by_primary_key AS
SELECT a.ts, v.ts, v.x, v.tag FROM a LEFT JOIN c FOR SYSTEM_TIME AS OF a.ts AS v ON v.k = a.k AND v.band = a.site;

CREATE QUERY int_keys_that_equal_bigint_expressions AS
SELECT b.ts, r.x, v.x FROM b JOIN r ON r.k = b.k + 1
LEFT JOIN c FOR SYSTEM_TIME AS OF b.ts AS v ON v.k = b.k AND v.band = b.k - 1;

CREATE QUERY previous_version_of_each_version AS
SELECT l.ts, l.x - v.x FROM c l
JOIN c FOR SYSTEM_TIME AS OF l.ts - INTERVAL '1' MICROSECOND AS v ON v.k = l.k AND v.band = l.band;

CREATE QUERY two_snapshots_in_a_comma_list AS
SELECT a.ts, v.x, w.x FROM r, a
JOIN c FOR SYSTEM_TIME AS OF a.ts AS v ON v.k = a.k AND v.band = 0
JOIN c FOR SYSTEM_TIME AS OF a.ts + INTERVAL '1' SECOND AS w ON w.k = v.k AND w.band = 0
WHERE r.k = a.site;

CREATE QUERY comma_before_right_join AS
SELECT r.tag, a.x, b.x FROM r, a RIGHT JOIN b ON a.ts = b.ts AND a.k = b.k WHERE r.k = b.k;

CREATE QUERY comma_before_inner_and_full_join AS
SELECT r.tag, n.tag, a.x, b.x FROM r, a JOIN n ON n.k = a.k FULL JOIN b ON a.ts = b.ts AND a.k = b.k WHERE r.k = COALESCE(a.k, b.k);
