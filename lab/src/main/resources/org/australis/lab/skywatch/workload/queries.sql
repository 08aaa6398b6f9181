CREATE QUERY site_cluster_00 WITH (max_delay = '1s') AS
SELECT site, sky_cell, FLOOR(dm / 8) AS dm_bin, COUNT(*) AS hit_count,
       COUNT(DISTINCT stream_id) AS beam_count, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.1' SECOND))
WHERE site IN (0, 1, 2, 3, 4) AND snr > 6.5 AND dm > 20
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8)
HAVING COUNT(*) >= 4 OR MAX(snr) > 12;

CREATE QUERY site_cluster_01 WITH (max_delay = '1s') AS
SELECT site, sky_cell, FLOOR(dm / 8) AS dm_bin, COUNT(*) AS hit_count,
       COUNT(DISTINCT stream_id) AS beam_count, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.1' SECOND))
WHERE site IN (5, 6, 7, 8, 9) AND snr > 6.5 AND dm > 20
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8)
HAVING COUNT(*) >= 4 OR MAX(snr) > 12;

CREATE QUERY site_cluster_02 WITH (max_delay = '1s') AS
SELECT site, sky_cell, FLOOR(dm / 8) AS dm_bin, COUNT(*) AS hit_count,
       COUNT(DISTINCT stream_id) AS beam_count, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.1' SECOND))
WHERE site IN (10, 11, 12, 13, 14) AND snr > 6.5 AND dm > 20
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8)
HAVING COUNT(*) >= 4 OR MAX(snr) > 12;

CREATE QUERY site_cluster_03 WITH (max_delay = '1s') AS
SELECT site, sky_cell, FLOOR(dm / 8) AS dm_bin, COUNT(*) AS hit_count,
       COUNT(DISTINCT stream_id) AS beam_count, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.1' SECOND))
WHERE site IN (15, 16, 17, 18, 19) AND snr > 6.5 AND dm > 20
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8)
HAVING COUNT(*) >= 4 OR MAX(snr) > 12;

CREATE QUERY site_cluster_04 WITH (max_delay = '1s') AS
SELECT site, sky_cell, FLOOR(dm / 8) AS dm_bin, COUNT(*) AS hit_count,
       COUNT(DISTINCT stream_id) AS beam_count, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.1' SECOND))
WHERE site IN (20, 21, 22, 23, 24) AND snr > 6.5 AND dm > 20
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8)
HAVING COUNT(*) >= 4 OR MAX(snr) > 12;

CREATE QUERY site_cluster_05 WITH (max_delay = '1s') AS
SELECT site, sky_cell, FLOOR(dm / 8) AS dm_bin, COUNT(*) AS hit_count,
       COUNT(DISTINCT stream_id) AS beam_count, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.1' SECOND))
WHERE site IN (25, 26, 27, 28, 29) AND snr > 6.5 AND dm > 20
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8)
HAVING COUNT(*) >= 4 OR MAX(snr) > 12;

CREATE QUERY site_cluster_06 WITH (max_delay = '1s') AS
SELECT site, sky_cell, FLOOR(dm / 8) AS dm_bin, COUNT(*) AS hit_count,
       COUNT(DISTINCT stream_id) AS beam_count, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.1' SECOND))
WHERE site IN (30, 31, 32, 33, 34) AND snr > 6.5 AND dm > 20
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8)
HAVING COUNT(*) >= 4 OR MAX(snr) > 12;

CREATE QUERY site_cluster_07 WITH (max_delay = '1s') AS
SELECT site, sky_cell, FLOOR(dm / 8) AS dm_bin, COUNT(*) AS hit_count,
       COUNT(DISTINCT stream_id) AS beam_count, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.1' SECOND))
WHERE site IN (35, 36, 37, 38, 39) AND snr > 6.5 AND dm > 20
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8)
HAVING COUNT(*) >= 4 OR MAX(snr) > 12;

CREATE QUERY site_cluster_08 WITH (max_delay = '1s') AS
SELECT site, sky_cell, FLOOR(dm / 8) AS dm_bin, COUNT(*) AS hit_count,
       COUNT(DISTINCT stream_id) AS beam_count, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.1' SECOND))
WHERE site IN (40, 41, 42, 43, 44) AND snr > 6.5 AND dm > 20
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8)
HAVING COUNT(*) >= 4 OR MAX(snr) > 12;

CREATE QUERY site_cluster_09 WITH (max_delay = '1s') AS
SELECT site, sky_cell, FLOOR(dm / 8) AS dm_bin, COUNT(*) AS hit_count,
       COUNT(DISTINCT stream_id) AS beam_count, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.1' SECOND))
WHERE site IN (45, 46, 47, 48, 49) AND snr > 6.5 AND dm > 20
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8)
HAVING COUNT(*) >= 4 OR MAX(snr) > 12;

CREATE QUERY site_cluster_10 WITH (max_delay = '1s') AS
SELECT site, sky_cell, FLOOR(dm / 8) AS dm_bin, COUNT(*) AS hit_count,
       COUNT(DISTINCT stream_id) AS beam_count, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.1' SECOND))
WHERE site IN (50, 51, 52, 53, 54) AND snr > 6.5 AND dm > 20
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8)
HAVING COUNT(*) >= 4 OR MAX(snr) > 12;

CREATE QUERY site_cluster_11 WITH (max_delay = '1s') AS
SELECT site, sky_cell, FLOOR(dm / 8) AS dm_bin, COUNT(*) AS hit_count,
       COUNT(DISTINCT stream_id) AS beam_count, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.1' SECOND))
WHERE site IN (55, 56, 57, 58, 59) AND snr > 6.5 AND dm > 20
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8)
HAVING COUNT(*) >= 4 OR MAX(snr) > 12;

CREATE QUERY site_cluster_12 WITH (max_delay = '1s') AS
SELECT site, sky_cell, FLOOR(dm / 16) AS dm_bin, COUNT(*) AS hit_count,
       COUNT(DISTINCT stream_id) AS beam_count, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
WHERE site IN (0, 1, 2, 3, 4) AND snr > 6.5 AND dm > 20
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 16)
HAVING COUNT(*) >= 6 OR MAX(snr) > 12;

CREATE QUERY site_cluster_13 WITH (max_delay = '1s') AS
SELECT site, sky_cell, FLOOR(dm / 16) AS dm_bin, COUNT(*) AS hit_count,
       COUNT(DISTINCT stream_id) AS beam_count, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
WHERE site IN (5, 6, 7, 8, 9) AND snr > 6.5 AND dm > 20
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 16)
HAVING COUNT(*) >= 6 OR MAX(snr) > 12;

CREATE QUERY site_cluster_14 WITH (max_delay = '1s') AS
SELECT site, sky_cell, FLOOR(dm / 16) AS dm_bin, COUNT(*) AS hit_count,
       COUNT(DISTINCT stream_id) AS beam_count, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
WHERE site IN (10, 11, 12, 13, 14) AND snr > 6.5 AND dm > 20
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 16)
HAVING COUNT(*) >= 6 OR MAX(snr) > 12;

CREATE QUERY site_cluster_15 WITH (max_delay = '1s') AS
SELECT site, sky_cell, FLOOR(dm / 16) AS dm_bin, COUNT(*) AS hit_count,
       COUNT(DISTINCT stream_id) AS beam_count, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
WHERE site IN (15, 16, 17, 18, 19) AND snr > 6.5 AND dm > 20
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 16)
HAVING COUNT(*) >= 6 OR MAX(snr) > 12;

CREATE QUERY site_cluster_16 WITH (max_delay = '1s') AS
SELECT site, sky_cell, FLOOR(dm / 16) AS dm_bin, COUNT(*) AS hit_count,
       COUNT(DISTINCT stream_id) AS beam_count, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
WHERE site IN (20, 21, 22, 23, 24) AND snr > 6.5 AND dm > 20
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 16)
HAVING COUNT(*) >= 6 OR MAX(snr) > 12;

CREATE QUERY site_cluster_17 WITH (max_delay = '1s') AS
SELECT site, sky_cell, FLOOR(dm / 16) AS dm_bin, COUNT(*) AS hit_count,
       COUNT(DISTINCT stream_id) AS beam_count, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
WHERE site IN (25, 26, 27, 28, 29) AND snr > 6.5 AND dm > 20
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 16)
HAVING COUNT(*) >= 6 OR MAX(snr) > 12;

CREATE QUERY site_cluster_18 WITH (max_delay = '1s') AS
SELECT site, sky_cell, FLOOR(dm / 16) AS dm_bin, COUNT(*) AS hit_count,
       COUNT(DISTINCT stream_id) AS beam_count, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
WHERE site IN (30, 31, 32, 33, 34) AND snr > 6.5 AND dm > 20
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 16)
HAVING COUNT(*) >= 6 OR MAX(snr) > 12;

CREATE QUERY site_cluster_19 WITH (max_delay = '1s') AS
SELECT site, sky_cell, FLOOR(dm / 16) AS dm_bin, COUNT(*) AS hit_count,
       COUNT(DISTINCT stream_id) AS beam_count, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
WHERE site IN (35, 36, 37, 38, 39) AND snr > 6.5 AND dm > 20
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 16)
HAVING COUNT(*) >= 6 OR MAX(snr) > 12;

CREATE QUERY site_cluster_20 WITH (max_delay = '1s') AS
SELECT site, sky_cell, FLOOR(dm / 16) AS dm_bin, COUNT(*) AS hit_count,
       COUNT(DISTINCT stream_id) AS beam_count, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
WHERE site IN (40, 41, 42, 43, 44) AND snr > 6.5 AND dm > 20
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 16)
HAVING COUNT(*) >= 6 OR MAX(snr) > 12;

CREATE QUERY site_cluster_21 WITH (max_delay = '1s') AS
SELECT site, sky_cell, FLOOR(dm / 16) AS dm_bin, COUNT(*) AS hit_count,
       COUNT(DISTINCT stream_id) AS beam_count, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
WHERE site IN (45, 46, 47, 48, 49) AND snr > 6.5 AND dm > 20
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 16)
HAVING COUNT(*) >= 6 OR MAX(snr) > 12;

CREATE QUERY site_cluster_22 WITH (max_delay = '1s') AS
SELECT site, sky_cell, FLOOR(dm / 16) AS dm_bin, COUNT(*) AS hit_count,
       COUNT(DISTINCT stream_id) AS beam_count, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
WHERE site IN (50, 51, 52, 53, 54) AND snr > 6.5 AND dm > 20
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 16)
HAVING COUNT(*) >= 6 OR MAX(snr) > 12;

CREATE QUERY site_cluster_23 WITH (max_delay = '1s') AS
SELECT site, sky_cell, FLOOR(dm / 16) AS dm_bin, COUNT(*) AS hit_count,
       COUNT(DISTINCT stream_id) AS beam_count, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
WHERE site IN (55, 56, 57, 58, 59) AND snr > 6.5 AND dm > 20
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 16)
HAVING COUNT(*) >= 6 OR MAX(snr) > 12;

CREATE QUERY beam_health_00 WITH (max_delay = '3s') AS
SELECT stream_id, COUNT(*) AS hit_count, AVG(snr) AS mean_snr, SUM(width_ms) AS total_width_ms,
       MAX(dm) AS max_dm, window_end AS due_ts
FROM TABLE(HOP(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '5' SECOND))
WHERE width_ms < 24
GROUP BY window_start, window_end, stream_id
HAVING MAX(snr) > 26;

CREATE QUERY beam_health_01 WITH (max_delay = '3s') AS
SELECT stream_id, COUNT(*) AS hit_count, AVG(snr) AS mean_snr, SUM(width_ms) AS total_width_ms,
       MAX(dm) AS max_dm, window_end AS due_ts
FROM TABLE(HOP(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND))
WHERE width_ms < 24.5
GROUP BY window_start, window_end, stream_id
HAVING MAX(snr) > 27;

CREATE QUERY beam_health_02 WITH (max_delay = '3s') AS
SELECT stream_id, COUNT(*) AS hit_count, AVG(snr) AS mean_snr, SUM(width_ms) AS total_width_ms,
       MAX(dm) AS max_dm, window_end AS due_ts
FROM TABLE(HOP(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '30' SECOND))
WHERE width_ms < 25
GROUP BY window_start, window_end, stream_id
HAVING MAX(snr) > 28;

CREATE QUERY beam_health_03 WITH (max_delay = '3s') AS
SELECT stream_id, COUNT(*) AS hit_count, AVG(snr) AS mean_snr, SUM(width_ms) AS total_width_ms,
       MAX(dm) AS max_dm, window_end AS due_ts
FROM TABLE(HOP(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '60' SECOND))
WHERE width_ms < 25.5
GROUP BY window_start, window_end, stream_id
HAVING MAX(snr) > 29;

CREATE QUERY beam_health_04 WITH (max_delay = '3s') AS
SELECT stream_id, COUNT(*) AS hit_count, AVG(snr) AS mean_snr, SUM(width_ms) AS total_width_ms,
       MAX(dm) AS max_dm, window_end AS due_ts
FROM TABLE(HOP(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '5' SECOND))
WHERE width_ms < 26
GROUP BY window_start, window_end, stream_id
HAVING MAX(snr) > 30;

CREATE QUERY beam_health_05 WITH (max_delay = '3s') AS
SELECT stream_id, COUNT(*) AS hit_count, AVG(snr) AS mean_snr, SUM(width_ms) AS total_width_ms,
       MAX(dm) AS max_dm, window_end AS due_ts
FROM TABLE(HOP(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND))
WHERE width_ms < 26.5
GROUP BY window_start, window_end, stream_id
HAVING MAX(snr) > 31;

CREATE QUERY beam_health_06 WITH (max_delay = '3s') AS
SELECT stream_id, COUNT(*) AS hit_count, AVG(snr) AS mean_snr, SUM(width_ms) AS total_width_ms,
       MAX(dm) AS max_dm, window_end AS due_ts
FROM TABLE(HOP(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '30' SECOND))
WHERE width_ms < 27
GROUP BY window_start, window_end, stream_id
HAVING MAX(snr) > 32;

CREATE QUERY beam_health_07 WITH (max_delay = '3s') AS
SELECT stream_id, COUNT(*) AS hit_count, AVG(snr) AS mean_snr, SUM(width_ms) AS total_width_ms,
       MAX(dm) AS max_dm, window_end AS due_ts
FROM TABLE(HOP(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '60' SECOND))
WHERE width_ms < 27.5
GROUP BY window_start, window_end, stream_id
HAVING MAX(snr) > 33;

CREATE QUERY beam_health_08 WITH (max_delay = '3s') AS
SELECT stream_id, COUNT(*) AS hit_count, AVG(snr) AS mean_snr, SUM(width_ms) AS total_width_ms,
       MAX(dm) AS max_dm, window_end AS due_ts
FROM TABLE(HOP(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '5' SECOND))
WHERE width_ms < 28
GROUP BY window_start, window_end, stream_id
HAVING MAX(snr) > 34;

CREATE QUERY beam_health_09 WITH (max_delay = '3s') AS
SELECT stream_id, COUNT(*) AS hit_count, AVG(snr) AS mean_snr, SUM(width_ms) AS total_width_ms,
       MAX(dm) AS max_dm, window_end AS due_ts
FROM TABLE(HOP(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND))
WHERE width_ms < 28.5
GROUP BY window_start, window_end, stream_id
HAVING MAX(snr) > 35;

CREATE QUERY beam_health_10 WITH (max_delay = '3s') AS
SELECT stream_id, COUNT(*) AS hit_count, AVG(snr) AS mean_snr, SUM(width_ms) AS total_width_ms,
       MAX(dm) AS max_dm, window_end AS due_ts
FROM TABLE(HOP(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '30' SECOND))
WHERE width_ms < 29
GROUP BY window_start, window_end, stream_id
HAVING MAX(snr) > 36;

CREATE QUERY beam_health_11 WITH (max_delay = '3s') AS
SELECT stream_id, COUNT(*) AS hit_count, AVG(snr) AS mean_snr, SUM(width_ms) AS total_width_ms,
       MAX(dm) AS max_dm, window_end AS due_ts
FROM TABLE(HOP(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '60' SECOND))
WHERE width_ms < 29.5
GROUP BY window_start, window_end, stream_id
HAVING MAX(snr) > 37;

CREATE QUERY beam_health_12 WITH (max_delay = '3s') AS
SELECT stream_id, COUNT(*) AS hit_count, AVG(snr) AS mean_snr, SUM(width_ms) AS total_width_ms,
       MAX(dm) AS max_dm, window_end AS due_ts
FROM TABLE(HOP(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '5' SECOND))
WHERE width_ms < 30
GROUP BY window_start, window_end, stream_id
HAVING MAX(snr) > 38;

CREATE QUERY beam_health_13 WITH (max_delay = '3s') AS
SELECT stream_id, COUNT(*) AS hit_count, AVG(snr) AS mean_snr, SUM(width_ms) AS total_width_ms,
       MAX(dm) AS max_dm, window_end AS due_ts
FROM TABLE(HOP(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND))
WHERE width_ms < 30.5
GROUP BY window_start, window_end, stream_id
HAVING MAX(snr) > 39;

CREATE QUERY beam_health_14 WITH (max_delay = '3s') AS
SELECT stream_id, COUNT(*) AS hit_count, AVG(snr) AS mean_snr, SUM(width_ms) AS total_width_ms,
       MAX(dm) AS max_dm, window_end AS due_ts
FROM TABLE(HOP(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '30' SECOND))
WHERE width_ms < 31
GROUP BY window_start, window_end, stream_id
HAVING MAX(snr) > 40;

CREATE QUERY beam_health_15 WITH (max_delay = '3s') AS
SELECT stream_id, COUNT(*) AS hit_count, AVG(snr) AS mean_snr, SUM(width_ms) AS total_width_ms,
       MAX(dm) AS max_dm, window_end AS due_ts
FROM TABLE(HOP(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '60' SECOND))
WHERE width_ms < 31.5
GROUP BY window_start, window_end, stream_id
HAVING MAX(snr) > 41;

CREATE QUERY beam_health_16 WITH (max_delay = '3s') AS
SELECT stream_id, COUNT(*) AS hit_count, AVG(snr) AS mean_snr, SUM(width_ms) AS total_width_ms,
       MAX(dm) AS max_dm, window_end AS due_ts
FROM TABLE(HOP(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '5' SECOND))
WHERE width_ms < 32
GROUP BY window_start, window_end, stream_id
HAVING MAX(snr) > 42;

CREATE QUERY beam_health_17 WITH (max_delay = '3s') AS
SELECT stream_id, COUNT(*) AS hit_count, AVG(snr) AS mean_snr, SUM(width_ms) AS total_width_ms,
       MAX(dm) AS max_dm, window_end AS due_ts
FROM TABLE(HOP(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '10' SECOND))
WHERE width_ms < 32.5
GROUP BY window_start, window_end, stream_id
HAVING MAX(snr) > 43;

CREATE QUERY beam_health_18 WITH (max_delay = '3s') AS
SELECT stream_id, COUNT(*) AS hit_count, AVG(snr) AS mean_snr, SUM(width_ms) AS total_width_ms,
       MAX(dm) AS max_dm, window_end AS due_ts
FROM TABLE(HOP(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '30' SECOND))
WHERE width_ms < 33
GROUP BY window_start, window_end, stream_id
HAVING MAX(snr) > 44;

CREATE QUERY beam_health_19 WITH (max_delay = '3s') AS
SELECT stream_id, COUNT(*) AS hit_count, AVG(snr) AS mean_snr, SUM(width_ms) AS total_width_ms,
       MAX(dm) AS max_dm, window_end AS due_ts
FROM TABLE(HOP(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND, INTERVAL '60' SECOND))
WHERE width_ms < 33.5
GROUP BY window_start, window_end, stream_id
HAVING MAX(snr) > 45;

CREATE QUERY sky_hotspot_00 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
WHERE dm BETWEEN 20 AND 60
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 3 AND MAX(snr) > 9.5;

CREATE QUERY sky_hotspot_01 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND))
WHERE dm BETWEEN 35 AND 140
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 4 AND MAX(snr) > 10;

CREATE QUERY sky_hotspot_02 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '2' SECOND))
WHERE dm BETWEEN 50 AND 250
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 5 AND MAX(snr) > 10.5;

CREATE QUERY sky_hotspot_03 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
WHERE dm BETWEEN 65 AND 390
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 6 AND MAX(snr) > 11;

CREATE QUERY sky_hotspot_04 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND))
WHERE dm BETWEEN 80 AND 560
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 3 AND MAX(snr) > 11.5;

CREATE QUERY sky_hotspot_05 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '2' SECOND))
WHERE dm BETWEEN 95 AND 285
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 4 AND MAX(snr) > 12;

CREATE QUERY sky_hotspot_06 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
WHERE dm BETWEEN 110 AND 440
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 5 AND MAX(snr) > 9.5;

CREATE QUERY sky_hotspot_07 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND))
WHERE dm BETWEEN 125 AND 625
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 6 AND MAX(snr) > 10;

CREATE QUERY sky_hotspot_08 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '2' SECOND))
WHERE dm BETWEEN 140 AND 840
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 3 AND MAX(snr) > 10.5;

CREATE QUERY sky_hotspot_09 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
WHERE dm BETWEEN 155 AND 1085
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 4 AND MAX(snr) > 11;

CREATE QUERY sky_hotspot_10 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND))
WHERE dm BETWEEN 170 AND 510
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 5 AND MAX(snr) > 11.5;

CREATE QUERY sky_hotspot_11 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '2' SECOND))
WHERE dm BETWEEN 185 AND 740
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 6 AND MAX(snr) > 12;

CREATE QUERY sky_hotspot_12 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
WHERE dm BETWEEN 200 AND 1000
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 3 AND MAX(snr) > 9.5;

CREATE QUERY sky_hotspot_13 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND))
WHERE dm BETWEEN 215 AND 1290
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 4 AND MAX(snr) > 10;

CREATE QUERY sky_hotspot_14 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '2' SECOND))
WHERE dm BETWEEN 230 AND 1610
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 5 AND MAX(snr) > 10.5;

CREATE QUERY sky_hotspot_15 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
WHERE dm BETWEEN 245 AND 735
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 6 AND MAX(snr) > 11;

CREATE QUERY sky_hotspot_16 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND))
WHERE dm BETWEEN 260 AND 1040
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 3 AND MAX(snr) > 11.5;

CREATE QUERY sky_hotspot_17 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '2' SECOND))
WHERE dm BETWEEN 275 AND 1375
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 4 AND MAX(snr) > 12;

CREATE QUERY sky_hotspot_18 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
WHERE dm BETWEEN 290 AND 1740
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 5 AND MAX(snr) > 9.5;

CREATE QUERY sky_hotspot_19 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND))
WHERE dm BETWEEN 305 AND 2135
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 6 AND MAX(snr) > 10;

CREATE QUERY sky_hotspot_20 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '2' SECOND))
WHERE dm BETWEEN 320 AND 960
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 3 AND MAX(snr) > 10.5;

CREATE QUERY sky_hotspot_21 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
WHERE dm BETWEEN 335 AND 1340
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 4 AND MAX(snr) > 11;

CREATE QUERY sky_hotspot_22 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND))
WHERE dm BETWEEN 350 AND 1750
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 5 AND MAX(snr) > 11.5;

CREATE QUERY sky_hotspot_23 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '2' SECOND))
WHERE dm BETWEEN 365 AND 2190
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 6 AND MAX(snr) > 12;

CREATE QUERY sky_hotspot_24 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
WHERE dm BETWEEN 380 AND 2660
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 3 AND MAX(snr) > 9.5;

CREATE QUERY sky_hotspot_25 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND))
WHERE dm BETWEEN 395 AND 1185
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 4 AND MAX(snr) > 10;

CREATE QUERY sky_hotspot_26 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '2' SECOND))
WHERE dm BETWEEN 410 AND 1640
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 5 AND MAX(snr) > 10.5;

CREATE QUERY sky_hotspot_27 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
WHERE dm BETWEEN 425 AND 2125
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 6 AND MAX(snr) > 11;

CREATE QUERY sky_hotspot_28 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND))
WHERE dm BETWEEN 440 AND 2640
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 3 AND MAX(snr) > 11.5;

CREATE QUERY sky_hotspot_29 WITH (max_delay = '3s') AS
SELECT sky_cell, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       AVG(dm) AS mean_dm, MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '2' SECOND))
WHERE dm BETWEEN 455 AND 3185
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 4 AND MAX(snr) > 12;

CREATE VIEW pair_coincidence_00_input AS
SELECT * FROM detections WHERE snr > 8 AND dm > 30;

CREATE QUERY pair_coincidence_00 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_00_input a JOIN pair_coincidence_00_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.05' SECOND AND a.ts + INTERVAL '0.05' SECOND
 AND ABS(a.dm - b.dm) < 0.5
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_01_input AS
SELECT * FROM detections WHERE snr > 8.03 AND dm > 30 AND site IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14);

CREATE QUERY pair_coincidence_01 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_01_input a JOIN pair_coincidence_01_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts + INTERVAL '0.1' SECOND
 AND ABS(a.dm - b.dm) < 1
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_02_input AS
SELECT * FROM detections WHERE snr > 8.06 AND dm > 30;

CREATE QUERY pair_coincidence_02 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_02_input a JOIN pair_coincidence_02_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.2' SECOND AND a.ts + INTERVAL '0.2' SECOND
 AND ABS(a.dm - b.dm) < 1.5
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_03_input AS
SELECT * FROM detections WHERE snr > 8.09 AND dm > 30 AND site IN (5, 6, 7, 8, 9, 10, 11, 12, 13, 14);

CREATE QUERY pair_coincidence_03 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_03_input a JOIN pair_coincidence_03_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.05' SECOND AND a.ts + INTERVAL '0.05' SECOND
 AND ABS(a.dm - b.dm) < 2
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_04_input AS
SELECT * FROM detections WHERE snr > 8.12 AND dm > 30;

CREATE QUERY pair_coincidence_04 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_04_input a JOIN pair_coincidence_04_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts + INTERVAL '0.1' SECOND
 AND ABS(a.dm - b.dm) < 0.5
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_05_input AS
SELECT * FROM detections WHERE snr > 8.15 AND dm > 30 AND site IN (10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29);

CREATE QUERY pair_coincidence_05 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_05_input a JOIN pair_coincidence_05_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.2' SECOND AND a.ts + INTERVAL '0.2' SECOND
 AND ABS(a.dm - b.dm) < 1
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_06_input AS
SELECT * FROM detections WHERE snr > 8.18 AND dm > 30;

CREATE QUERY pair_coincidence_06 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_06_input a JOIN pair_coincidence_06_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.05' SECOND AND a.ts + INTERVAL '0.05' SECOND
 AND ABS(a.dm - b.dm) < 1.5
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_07_input AS
SELECT * FROM detections WHERE snr > 8.21 AND dm > 30 AND site IN (15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29);

CREATE QUERY pair_coincidence_07 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_07_input a JOIN pair_coincidence_07_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts + INTERVAL '0.1' SECOND
 AND ABS(a.dm - b.dm) < 2
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_08_input AS
SELECT * FROM detections WHERE snr > 8.24 AND dm > 30;

CREATE QUERY pair_coincidence_08 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_08_input a JOIN pair_coincidence_08_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.2' SECOND AND a.ts + INTERVAL '0.2' SECOND
 AND ABS(a.dm - b.dm) < 0.5
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_09_input AS
SELECT * FROM detections WHERE snr > 8.27 AND dm > 30 AND site IN (20, 21, 22, 23, 24, 25, 26, 27, 28, 29);

CREATE QUERY pair_coincidence_09 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_09_input a JOIN pair_coincidence_09_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.05' SECOND AND a.ts + INTERVAL '0.05' SECOND
 AND ABS(a.dm - b.dm) < 1
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_10_input AS
SELECT * FROM detections WHERE snr > 8.3 AND dm > 30;

CREATE QUERY pair_coincidence_10 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_10_input a JOIN pair_coincidence_10_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts + INTERVAL '0.1' SECOND
 AND ABS(a.dm - b.dm) < 1.5
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_11_input AS
SELECT * FROM detections WHERE snr > 8.33 AND dm > 30 AND site IN (25, 26, 27, 28, 29, 30, 31, 32, 33, 34, 35, 36, 37, 38, 39, 40, 41, 42, 43, 44);

CREATE QUERY pair_coincidence_11 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_11_input a JOIN pair_coincidence_11_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.2' SECOND AND a.ts + INTERVAL '0.2' SECOND
 AND ABS(a.dm - b.dm) < 2
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_12_input AS
SELECT * FROM detections WHERE snr > 8.36 AND dm > 30;

CREATE QUERY pair_coincidence_12 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_12_input a JOIN pair_coincidence_12_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.05' SECOND AND a.ts + INTERVAL '0.05' SECOND
 AND ABS(a.dm - b.dm) < 0.5
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_13_input AS
SELECT * FROM detections WHERE snr > 8.39 AND dm > 30 AND site IN (30, 31, 32, 33, 34, 35, 36, 37, 38, 39, 40, 41, 42, 43, 44);

CREATE QUERY pair_coincidence_13 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_13_input a JOIN pair_coincidence_13_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts + INTERVAL '0.1' SECOND
 AND ABS(a.dm - b.dm) < 1
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_14_input AS
SELECT * FROM detections WHERE snr > 8.42 AND dm > 30;

CREATE QUERY pair_coincidence_14 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_14_input a JOIN pair_coincidence_14_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.2' SECOND AND a.ts + INTERVAL '0.2' SECOND
 AND ABS(a.dm - b.dm) < 1.5
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_15_input AS
SELECT * FROM detections WHERE snr > 8.45 AND dm > 30 AND site IN (35, 36, 37, 38, 39, 40, 41, 42, 43, 44);

CREATE QUERY pair_coincidence_15 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_15_input a JOIN pair_coincidence_15_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.05' SECOND AND a.ts + INTERVAL '0.05' SECOND
 AND ABS(a.dm - b.dm) < 2
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_16_input AS
SELECT * FROM detections WHERE snr > 8.48 AND dm > 30;

CREATE QUERY pair_coincidence_16 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_16_input a JOIN pair_coincidence_16_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts + INTERVAL '0.1' SECOND
 AND ABS(a.dm - b.dm) < 0.5
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_17_input AS
SELECT * FROM detections WHERE snr > 8.51 AND dm > 30 AND site IN (40, 41, 42, 43, 44, 45, 46, 47, 48, 49, 50, 51, 52, 53, 54, 55, 56, 57, 58, 59);

CREATE QUERY pair_coincidence_17 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_17_input a JOIN pair_coincidence_17_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.2' SECOND AND a.ts + INTERVAL '0.2' SECOND
 AND ABS(a.dm - b.dm) < 1
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_18_input AS
SELECT * FROM detections WHERE snr > 8.54 AND dm > 30;

CREATE QUERY pair_coincidence_18 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_18_input a JOIN pair_coincidence_18_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.05' SECOND AND a.ts + INTERVAL '0.05' SECOND
 AND ABS(a.dm - b.dm) < 1.5
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_19_input AS
SELECT * FROM detections WHERE snr > 8.57 AND dm > 30 AND site IN (45, 46, 47, 48, 49, 50, 51, 52, 53, 54, 55, 56, 57, 58, 59);

CREATE QUERY pair_coincidence_19 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_19_input a JOIN pair_coincidence_19_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts + INTERVAL '0.1' SECOND
 AND ABS(a.dm - b.dm) < 2
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_20_input AS
SELECT * FROM detections WHERE snr > 8.6 AND dm > 30;

CREATE QUERY pair_coincidence_20 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_20_input a JOIN pair_coincidence_20_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.2' SECOND AND a.ts + INTERVAL '0.2' SECOND
 AND ABS(a.dm - b.dm) < 0.5
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_21_input AS
SELECT * FROM detections WHERE snr > 8.63 AND dm > 30 AND site IN (50, 51, 52, 53, 54, 55, 56, 57, 58, 59);

CREATE QUERY pair_coincidence_21 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_21_input a JOIN pair_coincidence_21_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.05' SECOND AND a.ts + INTERVAL '0.05' SECOND
 AND ABS(a.dm - b.dm) < 1
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_22_input AS
SELECT * FROM detections WHERE snr > 8.66 AND dm > 30;

CREATE QUERY pair_coincidence_22 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_22_input a JOIN pair_coincidence_22_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts + INTERVAL '0.1' SECOND
 AND ABS(a.dm - b.dm) < 1.5
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_23_input AS
SELECT * FROM detections WHERE snr > 8.69 AND dm > 30 AND site IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 55, 56, 57, 58, 59);

CREATE QUERY pair_coincidence_23 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_23_input a JOIN pair_coincidence_23_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.2' SECOND AND a.ts + INTERVAL '0.2' SECOND
 AND ABS(a.dm - b.dm) < 2
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_24_input AS
SELECT * FROM detections WHERE snr > 8.72 AND dm > 30;

CREATE QUERY pair_coincidence_24 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_24_input a JOIN pair_coincidence_24_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.05' SECOND AND a.ts + INTERVAL '0.05' SECOND
 AND ABS(a.dm - b.dm) < 0.5
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_25_input AS
SELECT * FROM detections WHERE snr > 8.75 AND dm > 30 AND site IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14);

CREATE QUERY pair_coincidence_25 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_25_input a JOIN pair_coincidence_25_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts + INTERVAL '0.1' SECOND
 AND ABS(a.dm - b.dm) < 1
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_26_input AS
SELECT * FROM detections WHERE snr > 8.78 AND dm > 30;

CREATE QUERY pair_coincidence_26 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_26_input a JOIN pair_coincidence_26_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.2' SECOND AND a.ts + INTERVAL '0.2' SECOND
 AND ABS(a.dm - b.dm) < 1.5
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_27_input AS
SELECT * FROM detections WHERE snr > 8.81 AND dm > 30 AND site IN (5, 6, 7, 8, 9, 10, 11, 12, 13, 14);

CREATE QUERY pair_coincidence_27 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_27_input a JOIN pair_coincidence_27_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.05' SECOND AND a.ts + INTERVAL '0.05' SECOND
 AND ABS(a.dm - b.dm) < 2
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_28_input AS
SELECT * FROM detections WHERE snr > 8.84 AND dm > 30;

CREATE QUERY pair_coincidence_28 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_28_input a JOIN pair_coincidence_28_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts + INTERVAL '0.1' SECOND
 AND ABS(a.dm - b.dm) < 0.5
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_29_input AS
SELECT * FROM detections WHERE snr > 8.87 AND dm > 30 AND site IN (10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29);

CREATE QUERY pair_coincidence_29 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_29_input a JOIN pair_coincidence_29_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.2' SECOND AND a.ts + INTERVAL '0.2' SECOND
 AND ABS(a.dm - b.dm) < 1
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_30_input AS
SELECT * FROM detections WHERE snr > 8.9 AND dm > 30;

CREATE QUERY pair_coincidence_30 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_30_input a JOIN pair_coincidence_30_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.05' SECOND AND a.ts + INTERVAL '0.05' SECOND
 AND ABS(a.dm - b.dm) < 1.5
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_31_input AS
SELECT * FROM detections WHERE snr > 8.93 AND dm > 30 AND site IN (15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29);

CREATE QUERY pair_coincidence_31 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_31_input a JOIN pair_coincidence_31_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts + INTERVAL '0.1' SECOND
 AND ABS(a.dm - b.dm) < 2
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_32_input AS
SELECT * FROM detections WHERE snr > 8.96 AND dm > 30;

CREATE QUERY pair_coincidence_32 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_32_input a JOIN pair_coincidence_32_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.2' SECOND AND a.ts + INTERVAL '0.2' SECOND
 AND ABS(a.dm - b.dm) < 0.5
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_33_input AS
SELECT * FROM detections WHERE snr > 8.99 AND dm > 30 AND site IN (20, 21, 22, 23, 24, 25, 26, 27, 28, 29);

CREATE QUERY pair_coincidence_33 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_33_input a JOIN pair_coincidence_33_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.05' SECOND AND a.ts + INTERVAL '0.05' SECOND
 AND ABS(a.dm - b.dm) < 1
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_34_input AS
SELECT * FROM detections WHERE snr > 9.02 AND dm > 30;

CREATE QUERY pair_coincidence_34 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_34_input a JOIN pair_coincidence_34_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts + INTERVAL '0.1' SECOND
 AND ABS(a.dm - b.dm) < 1.5
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_35_input AS
SELECT * FROM detections WHERE snr > 9.05 AND dm > 30 AND site IN (25, 26, 27, 28, 29, 30, 31, 32, 33, 34, 35, 36, 37, 38, 39, 40, 41, 42, 43, 44);

CREATE QUERY pair_coincidence_35 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_35_input a JOIN pair_coincidence_35_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.2' SECOND AND a.ts + INTERVAL '0.2' SECOND
 AND ABS(a.dm - b.dm) < 2
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_36_input AS
SELECT * FROM detections WHERE snr > 9.08 AND dm > 30;

CREATE QUERY pair_coincidence_36 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_36_input a JOIN pair_coincidence_36_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.05' SECOND AND a.ts + INTERVAL '0.05' SECOND
 AND ABS(a.dm - b.dm) < 0.5
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_37_input AS
SELECT * FROM detections WHERE snr > 9.11 AND dm > 30 AND site IN (30, 31, 32, 33, 34, 35, 36, 37, 38, 39, 40, 41, 42, 43, 44);

CREATE QUERY pair_coincidence_37 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_37_input a JOIN pair_coincidence_37_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts + INTERVAL '0.1' SECOND
 AND ABS(a.dm - b.dm) < 1
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_38_input AS
SELECT * FROM detections WHERE snr > 9.14 AND dm > 30;

CREATE QUERY pair_coincidence_38 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_38_input a JOIN pair_coincidence_38_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.2' SECOND AND a.ts + INTERVAL '0.2' SECOND
 AND ABS(a.dm - b.dm) < 1.5
WHERE a.snr + b.snr > 18.5;

CREATE VIEW pair_coincidence_39_input AS
SELECT * FROM detections WHERE snr > 9.17 AND dm > 30 AND site IN (35, 36, 37, 38, 39, 40, 41, 42, 43, 44);

CREATE QUERY pair_coincidence_39 WITH (max_delay = '3s') AS
SELECT a.sky_cell, a.site AS site_a, b.site AS site_b, a.dm AS dm_a, b.dm AS dm_b,
       SQRT(a.snr * a.snr + b.snr * b.snr) AS combined_snr, GREATEST(a.ts, b.ts) AS due_ts
FROM pair_coincidence_39_input a JOIN pair_coincidence_39_input b
  ON a.sky_cell = b.sky_cell AND a.site < b.site
 AND b.ts BETWEEN a.ts - INTERVAL '0.05' SECOND AND a.ts + INTERVAL '0.05' SECOND
 AND ABS(a.dm - b.dm) < 2
WHERE a.snr + b.snr > 18.5;

CREATE VIEW cone_coincidence_00_input AS
SELECT * FROM detections WHERE snr > 9 AND dm > 50;

CREATE QUERY cone_coincidence_00 WITH (max_delay = '3s') AS
SELECT a.site AS site_a, b.site AS site_b, a.ra, a.decl, a.dm, a.snr AS snr_a, b.snr AS snr_b,
       GREATEST(a.ts, b.ts) AS due_ts
FROM cone_coincidence_00_input a JOIN cone_coincidence_00_input b
  ON a.site < b.site AND b.ts BETWEEN a.ts - INTERVAL '0.2' SECOND AND a.ts + INTERVAL '0.2' SECOND
 AND ABS(a.dm - b.dm) < GREATEST(2, 0.01 * a.dm)
 AND angular_separation(a.ra, a.decl, b.ra, b.decl) < 0.1;

CREATE VIEW cone_coincidence_01_input AS
SELECT * FROM detections WHERE snr > 9.05 AND dm > 50;

CREATE QUERY cone_coincidence_01 WITH (max_delay = '3s') AS
SELECT a.site AS site_a, b.site AS site_b, a.ra, a.decl, a.dm, a.snr AS snr_a, b.snr AS snr_b,
       GREATEST(a.ts, b.ts) AS due_ts
FROM cone_coincidence_01_input a JOIN cone_coincidence_01_input b
  ON a.site < b.site AND b.ts BETWEEN a.ts - INTERVAL '0.5' SECOND AND a.ts + INTERVAL '0.5' SECOND
 AND ABS(a.dm - b.dm) < GREATEST(2, 0.01 * a.dm)
 AND angular_separation(a.ra, a.decl, b.ra, b.decl) < 0.2;

CREATE VIEW cone_coincidence_02_input AS
SELECT * FROM detections WHERE snr > 9.1 AND dm > 50;

CREATE QUERY cone_coincidence_02 WITH (max_delay = '3s') AS
SELECT a.site AS site_a, b.site AS site_b, a.ra, a.decl, a.dm, a.snr AS snr_a, b.snr AS snr_b,
       GREATEST(a.ts, b.ts) AS due_ts
FROM cone_coincidence_02_input a JOIN cone_coincidence_02_input b
  ON a.site < b.site AND b.ts BETWEEN a.ts - INTERVAL '0.2' SECOND AND a.ts + INTERVAL '0.2' SECOND
 AND ABS(a.dm - b.dm) < GREATEST(2, 0.01 * a.dm)
 AND angular_separation(a.ra, a.decl, b.ra, b.decl) < 0.3;

CREATE VIEW cone_coincidence_03_input AS
SELECT * FROM detections WHERE snr > 9.15 AND dm > 50;

CREATE QUERY cone_coincidence_03 WITH (max_delay = '3s') AS
SELECT a.site AS site_a, b.site AS site_b, a.ra, a.decl, a.dm, a.snr AS snr_a, b.snr AS snr_b,
       GREATEST(a.ts, b.ts) AS due_ts
FROM cone_coincidence_03_input a JOIN cone_coincidence_03_input b
  ON a.site < b.site AND b.ts BETWEEN a.ts - INTERVAL '0.5' SECOND AND a.ts + INTERVAL '0.5' SECOND
 AND ABS(a.dm - b.dm) < GREATEST(2, 0.01 * a.dm)
 AND angular_separation(a.ra, a.decl, b.ra, b.decl) < 0.4;

CREATE VIEW cone_coincidence_04_input AS
SELECT * FROM detections WHERE snr > 9.2 AND dm > 50;

CREATE QUERY cone_coincidence_04 WITH (max_delay = '3s') AS
SELECT a.site AS site_a, b.site AS site_b, a.ra, a.decl, a.dm, a.snr AS snr_a, b.snr AS snr_b,
       GREATEST(a.ts, b.ts) AS due_ts
FROM cone_coincidence_04_input a JOIN cone_coincidence_04_input b
  ON a.site < b.site AND b.ts BETWEEN a.ts - INTERVAL '0.2' SECOND AND a.ts + INTERVAL '0.2' SECOND
 AND ABS(a.dm - b.dm) < GREATEST(2, 0.01 * a.dm)
 AND angular_separation(a.ra, a.decl, b.ra, b.decl) < 0.1;

CREATE VIEW cone_coincidence_05_input AS
SELECT * FROM detections WHERE snr > 9.25 AND dm > 50;

CREATE QUERY cone_coincidence_05 WITH (max_delay = '3s') AS
SELECT a.site AS site_a, b.site AS site_b, a.ra, a.decl, a.dm, a.snr AS snr_a, b.snr AS snr_b,
       GREATEST(a.ts, b.ts) AS due_ts
FROM cone_coincidence_05_input a JOIN cone_coincidence_05_input b
  ON a.site < b.site AND b.ts BETWEEN a.ts - INTERVAL '0.5' SECOND AND a.ts + INTERVAL '0.5' SECOND
 AND ABS(a.dm - b.dm) < GREATEST(2, 0.01 * a.dm)
 AND angular_separation(a.ra, a.decl, b.ra, b.decl) < 0.2;

CREATE VIEW cone_coincidence_06_input AS
SELECT * FROM detections WHERE snr > 9.3 AND dm > 50;

CREATE QUERY cone_coincidence_06 WITH (max_delay = '3s') AS
SELECT a.site AS site_a, b.site AS site_b, a.ra, a.decl, a.dm, a.snr AS snr_a, b.snr AS snr_b,
       GREATEST(a.ts, b.ts) AS due_ts
FROM cone_coincidence_06_input a JOIN cone_coincidence_06_input b
  ON a.site < b.site AND b.ts BETWEEN a.ts - INTERVAL '0.2' SECOND AND a.ts + INTERVAL '0.2' SECOND
 AND ABS(a.dm - b.dm) < GREATEST(2, 0.01 * a.dm)
 AND angular_separation(a.ra, a.decl, b.ra, b.decl) < 0.3;

CREATE VIEW cone_coincidence_07_input AS
SELECT * FROM detections WHERE snr > 9.35 AND dm > 50;

CREATE QUERY cone_coincidence_07 WITH (max_delay = '3s') AS
SELECT a.site AS site_a, b.site AS site_b, a.ra, a.decl, a.dm, a.snr AS snr_a, b.snr AS snr_b,
       GREATEST(a.ts, b.ts) AS due_ts
FROM cone_coincidence_07_input a JOIN cone_coincidence_07_input b
  ON a.site < b.site AND b.ts BETWEEN a.ts - INTERVAL '0.5' SECOND AND a.ts + INTERVAL '0.5' SECOND
 AND ABS(a.dm - b.dm) < GREATEST(2, 0.01 * a.dm)
 AND angular_separation(a.ra, a.decl, b.ra, b.decl) < 0.4;

CREATE VIEW cone_coincidence_08_input AS
SELECT * FROM detections WHERE snr > 9.4 AND dm > 50;

CREATE QUERY cone_coincidence_08 WITH (max_delay = '3s') AS
SELECT a.site AS site_a, b.site AS site_b, a.ra, a.decl, a.dm, a.snr AS snr_a, b.snr AS snr_b,
       GREATEST(a.ts, b.ts) AS due_ts
FROM cone_coincidence_08_input a JOIN cone_coincidence_08_input b
  ON a.site < b.site AND b.ts BETWEEN a.ts - INTERVAL '0.2' SECOND AND a.ts + INTERVAL '0.2' SECOND
 AND ABS(a.dm - b.dm) < GREATEST(2, 0.01 * a.dm)
 AND angular_separation(a.ra, a.decl, b.ra, b.decl) < 0.1;

CREATE VIEW cone_coincidence_09_input AS
SELECT * FROM detections WHERE snr > 9.45 AND dm > 50;

CREATE QUERY cone_coincidence_09 WITH (max_delay = '3s') AS
SELECT a.site AS site_a, b.site AS site_b, a.ra, a.decl, a.dm, a.snr AS snr_a, b.snr AS snr_b,
       GREATEST(a.ts, b.ts) AS due_ts
FROM cone_coincidence_09_input a JOIN cone_coincidence_09_input b
  ON a.site < b.site AND b.ts BETWEEN a.ts - INTERVAL '0.5' SECOND AND a.ts + INTERVAL '0.5' SECOND
 AND ABS(a.dm - b.dm) < GREATEST(2, 0.01 * a.dm)
 AND angular_separation(a.ra, a.decl, b.ra, b.decl) < 0.2;

CREATE VIEW cone_coincidence_10_input AS
SELECT * FROM detections WHERE snr > 9.5 AND dm > 50;

CREATE QUERY cone_coincidence_10 WITH (max_delay = '3s') AS
SELECT a.site AS site_a, b.site AS site_b, a.ra, a.decl, a.dm, a.snr AS snr_a, b.snr AS snr_b,
       GREATEST(a.ts, b.ts) AS due_ts
FROM cone_coincidence_10_input a JOIN cone_coincidence_10_input b
  ON a.site < b.site AND b.ts BETWEEN a.ts - INTERVAL '0.2' SECOND AND a.ts + INTERVAL '0.2' SECOND
 AND ABS(a.dm - b.dm) < GREATEST(2, 0.01 * a.dm)
 AND angular_separation(a.ra, a.decl, b.ra, b.decl) < 0.3;

CREATE VIEW cone_coincidence_11_input AS
SELECT * FROM detections WHERE snr > 9.55 AND dm > 50;

CREATE QUERY cone_coincidence_11 WITH (max_delay = '3s') AS
SELECT a.site AS site_a, b.site AS site_b, a.ra, a.decl, a.dm, a.snr AS snr_a, b.snr AS snr_b,
       GREATEST(a.ts, b.ts) AS due_ts
FROM cone_coincidence_11_input a JOIN cone_coincidence_11_input b
  ON a.site < b.site AND b.ts BETWEEN a.ts - INTERVAL '0.5' SECOND AND a.ts + INTERVAL '0.5' SECOND
 AND ABS(a.dm - b.dm) < GREATEST(2, 0.01 * a.dm)
 AND angular_separation(a.ra, a.decl, b.ra, b.decl) < 0.4;

CREATE VIEW cone_coincidence_12_input AS
SELECT * FROM detections WHERE snr > 9.6 AND dm > 50;

CREATE QUERY cone_coincidence_12 WITH (max_delay = '3s') AS
SELECT a.site AS site_a, b.site AS site_b, a.ra, a.decl, a.dm, a.snr AS snr_a, b.snr AS snr_b,
       GREATEST(a.ts, b.ts) AS due_ts
FROM cone_coincidence_12_input a JOIN cone_coincidence_12_input b
  ON a.site < b.site AND b.ts BETWEEN a.ts - INTERVAL '0.2' SECOND AND a.ts + INTERVAL '0.2' SECOND
 AND ABS(a.dm - b.dm) < GREATEST(2, 0.01 * a.dm)
 AND angular_separation(a.ra, a.decl, b.ra, b.decl) < 0.1;

CREATE VIEW cone_coincidence_13_input AS
SELECT * FROM detections WHERE snr > 9.65 AND dm > 50;

CREATE QUERY cone_coincidence_13 WITH (max_delay = '3s') AS
SELECT a.site AS site_a, b.site AS site_b, a.ra, a.decl, a.dm, a.snr AS snr_a, b.snr AS snr_b,
       GREATEST(a.ts, b.ts) AS due_ts
FROM cone_coincidence_13_input a JOIN cone_coincidence_13_input b
  ON a.site < b.site AND b.ts BETWEEN a.ts - INTERVAL '0.5' SECOND AND a.ts + INTERVAL '0.5' SECOND
 AND ABS(a.dm - b.dm) < GREATEST(2, 0.01 * a.dm)
 AND angular_separation(a.ra, a.decl, b.ra, b.decl) < 0.2;

CREATE VIEW cone_coincidence_14_input AS
SELECT * FROM detections WHERE snr > 9.7 AND dm > 50;

CREATE QUERY cone_coincidence_14 WITH (max_delay = '3s') AS
SELECT a.site AS site_a, b.site AS site_b, a.ra, a.decl, a.dm, a.snr AS snr_a, b.snr AS snr_b,
       GREATEST(a.ts, b.ts) AS due_ts
FROM cone_coincidence_14_input a JOIN cone_coincidence_14_input b
  ON a.site < b.site AND b.ts BETWEEN a.ts - INTERVAL '0.2' SECOND AND a.ts + INTERVAL '0.2' SECOND
 AND ABS(a.dm - b.dm) < GREATEST(2, 0.01 * a.dm)
 AND angular_separation(a.ra, a.decl, b.ra, b.decl) < 0.3;

CREATE VIEW cone_coincidence_15_input AS
SELECT * FROM detections WHERE snr > 9.75 AND dm > 50;

CREATE QUERY cone_coincidence_15 WITH (max_delay = '3s') AS
SELECT a.site AS site_a, b.site AS site_b, a.ra, a.decl, a.dm, a.snr AS snr_a, b.snr AS snr_b,
       GREATEST(a.ts, b.ts) AS due_ts
FROM cone_coincidence_15_input a JOIN cone_coincidence_15_input b
  ON a.site < b.site AND b.ts BETWEEN a.ts - INTERVAL '0.5' SECOND AND a.ts + INTERVAL '0.5' SECOND
 AND ABS(a.dm - b.dm) < GREATEST(2, 0.01 * a.dm)
 AND angular_separation(a.ra, a.decl, b.ra, b.decl) < 0.4;

CREATE QUERY brightest_00 WITH (max_delay = '3s') AS
SELECT site, stream_id, ts, dm, snr, row_rank, window_end AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY snr DESC, ts, stream_id, dm) AS row_rank
      FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND))
      WHERE dm > 40)
WHERE row_rank <= 10;

CREATE QUERY brightest_01 WITH (max_delay = '3s') AS
SELECT site, stream_id, ts, dm, snr, row_rank, window_end AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end, site
                                   ORDER BY snr DESC, ts, stream_id, dm) AS row_rank
      FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '10' SECOND))
      WHERE dm > 60)
WHERE row_rank <= 3;

CREATE QUERY brightest_02 WITH (max_delay = '3s') AS
SELECT site, stream_id, ts, dm, snr, row_rank, window_end AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY snr DESC, ts, stream_id, dm) AS row_rank
      FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND))
      WHERE dm > 80)
WHERE row_rank <= 10;

CREATE QUERY brightest_03 WITH (max_delay = '3s') AS
SELECT site, stream_id, ts, dm, snr, row_rank, window_end AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end, site
                                   ORDER BY snr DESC, ts, stream_id, dm) AS row_rank
      FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '10' SECOND))
      WHERE dm > 100)
WHERE row_rank <= 3;

CREATE QUERY brightest_04 WITH (max_delay = '3s') AS
SELECT site, stream_id, ts, dm, snr, row_rank, window_end AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY snr DESC, ts, stream_id, dm) AS row_rank
      FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND))
      WHERE dm > 120)
WHERE row_rank <= 10;

CREATE QUERY brightest_05 WITH (max_delay = '3s') AS
SELECT site, stream_id, ts, dm, snr, row_rank, window_end AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end, site
                                   ORDER BY snr DESC, ts, stream_id, dm) AS row_rank
      FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '10' SECOND))
      WHERE dm > 140)
WHERE row_rank <= 3;

CREATE QUERY brightest_06 WITH (max_delay = '3s') AS
SELECT site, stream_id, ts, dm, snr, row_rank, window_end AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY snr DESC, ts, stream_id, dm) AS row_rank
      FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND))
      WHERE dm > 160)
WHERE row_rank <= 10;

CREATE QUERY brightest_07 WITH (max_delay = '3s') AS
SELECT site, stream_id, ts, dm, snr, row_rank, window_end AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end, site
                                   ORDER BY snr DESC, ts, stream_id, dm) AS row_rank
      FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '10' SECOND))
      WHERE dm > 180)
WHERE row_rank <= 3;

CREATE QUERY brightest_08 WITH (max_delay = '3s') AS
SELECT site, stream_id, ts, dm, snr, row_rank, window_end AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY snr DESC, ts, stream_id, dm) AS row_rank
      FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND))
      WHERE dm > 200)
WHERE row_rank <= 10;

CREATE QUERY brightest_09 WITH (max_delay = '3s') AS
SELECT site, stream_id, ts, dm, snr, row_rank, window_end AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end, site
                                   ORDER BY snr DESC, ts, stream_id, dm) AS row_rank
      FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '10' SECOND))
      WHERE dm > 220)
WHERE row_rank <= 3;

CREATE QUERY brightest_10 WITH (max_delay = '3s') AS
SELECT site, stream_id, ts, dm, snr, row_rank, window_end AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY snr DESC, ts, stream_id, dm) AS row_rank
      FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND))
      WHERE dm > 240)
WHERE row_rank <= 10;

CREATE QUERY brightest_11 WITH (max_delay = '3s') AS
SELECT site, stream_id, ts, dm, snr, row_rank, window_end AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end, site
                                   ORDER BY snr DESC, ts, stream_id, dm) AS row_rank
      FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '10' SECOND))
      WHERE dm > 260)
WHERE row_rank <= 3;

CREATE QUERY brightest_12 WITH (max_delay = '3s') AS
SELECT site, stream_id, ts, dm, snr, row_rank, window_end AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY snr DESC, ts, stream_id, dm) AS row_rank
      FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND))
      WHERE dm > 280)
WHERE row_rank <= 10;

CREATE QUERY brightest_13 WITH (max_delay = '3s') AS
SELECT site, stream_id, ts, dm, snr, row_rank, window_end AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end, site
                                   ORDER BY snr DESC, ts, stream_id, dm) AS row_rank
      FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '10' SECOND))
      WHERE dm > 300)
WHERE row_rank <= 3;

CREATE QUERY brightest_14 WITH (max_delay = '3s') AS
SELECT site, stream_id, ts, dm, snr, row_rank, window_end AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY snr DESC, ts, stream_id, dm) AS row_rank
      FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' SECOND))
      WHERE dm > 320)
WHERE row_rank <= 10;

CREATE QUERY rfi_veto_00 WITH (max_delay = '3s') AS
SELECT d.site, d.stream_id, d.ts, d.dm, d.snr, d.ts + INTERVAL '0.01' SECOND AS due_ts
FROM detections d
WHERE d.snr > 10.5 AND d.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM detections v
  WHERE v.sky_cell = d.sky_cell AND v.dm < 2 AND v.snr > 7.5
    AND v.ts BETWEEN d.ts - INTERVAL '0.01' SECOND AND d.ts + INTERVAL '0.01' SECOND);

CREATE QUERY rfi_veto_01 WITH (max_delay = '3s') AS
SELECT d.site, d.stream_id, d.ts, d.dm, d.snr, d.ts + INTERVAL '0.012' SECOND AS due_ts
FROM detections d
WHERE d.snr > 10.6 AND d.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM detections v
  WHERE v.sky_cell = d.sky_cell AND v.dm < 2 AND v.snr > 7.5
    AND v.ts BETWEEN d.ts - INTERVAL '0.012' SECOND AND d.ts + INTERVAL '0.012' SECOND);

CREATE QUERY rfi_veto_02 WITH (max_delay = '3s') AS
SELECT d.site, d.stream_id, d.ts, d.dm, d.snr, d.ts + INTERVAL '0.014' SECOND AS due_ts
FROM detections d
WHERE d.snr > 10.7 AND d.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM detections v
  WHERE v.sky_cell = d.sky_cell AND v.dm < 2 AND v.snr > 7.5
    AND v.ts BETWEEN d.ts - INTERVAL '0.014' SECOND AND d.ts + INTERVAL '0.014' SECOND);

CREATE QUERY rfi_veto_03 WITH (max_delay = '3s') AS
SELECT d.site, d.stream_id, d.ts, d.dm, d.snr, d.ts + INTERVAL '0.016' SECOND AS due_ts
FROM detections d
WHERE d.snr > 10.8 AND d.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM detections v
  WHERE v.sky_cell = d.sky_cell AND v.dm < 2 AND v.snr > 7.5
    AND v.ts BETWEEN d.ts - INTERVAL '0.016' SECOND AND d.ts + INTERVAL '0.016' SECOND);

CREATE QUERY rfi_veto_04 WITH (max_delay = '3s') AS
SELECT d.site, d.stream_id, d.ts, d.dm, d.snr, d.ts + INTERVAL '0.018' SECOND AS due_ts
FROM detections d
WHERE d.snr > 10.9 AND d.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM detections v
  WHERE v.sky_cell = d.sky_cell AND v.dm < 2 AND v.snr > 7.5
    AND v.ts BETWEEN d.ts - INTERVAL '0.018' SECOND AND d.ts + INTERVAL '0.018' SECOND);

CREATE QUERY rfi_veto_05 WITH (max_delay = '3s') AS
SELECT d.site, d.stream_id, d.ts, d.dm, d.snr, d.ts + INTERVAL '0.02' SECOND AS due_ts
FROM detections d
WHERE d.snr > 11 AND d.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM detections v
  WHERE v.sky_cell = d.sky_cell AND v.dm < 2 AND v.snr > 7.5
    AND v.ts BETWEEN d.ts - INTERVAL '0.02' SECOND AND d.ts + INTERVAL '0.02' SECOND);

CREATE QUERY rfi_veto_06 WITH (max_delay = '3s') AS
SELECT d.site, d.stream_id, d.ts, d.dm, d.snr, d.ts + INTERVAL '0.022' SECOND AS due_ts
FROM detections d
WHERE d.snr > 11.1 AND d.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM detections v
  WHERE v.sky_cell = d.sky_cell AND v.dm < 2 AND v.snr > 7.5
    AND v.ts BETWEEN d.ts - INTERVAL '0.022' SECOND AND d.ts + INTERVAL '0.022' SECOND);

CREATE QUERY rfi_veto_07 WITH (max_delay = '3s') AS
SELECT d.site, d.stream_id, d.ts, d.dm, d.snr, d.ts + INTERVAL '0.024' SECOND AS due_ts
FROM detections d
WHERE d.snr > 11.2 AND d.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM detections v
  WHERE v.sky_cell = d.sky_cell AND v.dm < 2 AND v.snr > 7.5
    AND v.ts BETWEEN d.ts - INTERVAL '0.024' SECOND AND d.ts + INTERVAL '0.024' SECOND);

CREATE QUERY rfi_veto_08 WITH (max_delay = '3s') AS
SELECT d.site, d.stream_id, d.ts, d.dm, d.snr, d.ts + INTERVAL '0.026' SECOND AS due_ts
FROM detections d
WHERE d.snr > 11.3 AND d.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM detections v
  WHERE v.sky_cell = d.sky_cell AND v.dm < 2 AND v.snr > 7.5
    AND v.ts BETWEEN d.ts - INTERVAL '0.026' SECOND AND d.ts + INTERVAL '0.026' SECOND);

CREATE QUERY rfi_veto_09 WITH (max_delay = '3s') AS
SELECT d.site, d.stream_id, d.ts, d.dm, d.snr, d.ts + INTERVAL '0.028' SECOND AS due_ts
FROM detections d
WHERE d.snr > 11.4 AND d.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM detections v
  WHERE v.sky_cell = d.sky_cell AND v.dm < 2 AND v.snr > 7.5
    AND v.ts BETWEEN d.ts - INTERVAL '0.028' SECOND AND d.ts + INTERVAL '0.028' SECOND);

CREATE QUERY rfi_veto_10 WITH (max_delay = '3s') AS
SELECT d.site, d.stream_id, d.ts, d.dm, d.snr, d.ts + INTERVAL '0.03' SECOND AS due_ts
FROM detections d
WHERE d.snr > 11.5 AND d.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM detections v
  WHERE v.sky_cell = d.sky_cell AND v.dm < 2 AND v.snr > 7.5
    AND v.ts BETWEEN d.ts - INTERVAL '0.03' SECOND AND d.ts + INTERVAL '0.03' SECOND);

CREATE QUERY rfi_veto_11 WITH (max_delay = '3s') AS
SELECT d.site, d.stream_id, d.ts, d.dm, d.snr, d.ts + INTERVAL '0.032' SECOND AS due_ts
FROM detections d
WHERE d.snr > 11.6 AND d.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM detections v
  WHERE v.sky_cell = d.sky_cell AND v.dm < 2 AND v.snr > 7.5
    AND v.ts BETWEEN d.ts - INTERVAL '0.032' SECOND AND d.ts + INTERVAL '0.032' SECOND);

CREATE QUERY rfi_veto_12 WITH (max_delay = '3s') AS
SELECT d.site, d.stream_id, d.ts, d.dm, d.snr, d.ts + INTERVAL '0.034' SECOND AS due_ts
FROM detections d
WHERE d.snr > 11.7 AND d.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM detections v
  WHERE v.sky_cell = d.sky_cell AND v.dm < 2 AND v.snr > 7.5
    AND v.ts BETWEEN d.ts - INTERVAL '0.034' SECOND AND d.ts + INTERVAL '0.034' SECOND);

CREATE QUERY rfi_veto_13 WITH (max_delay = '3s') AS
SELECT d.site, d.stream_id, d.ts, d.dm, d.snr, d.ts + INTERVAL '0.036' SECOND AS due_ts
FROM detections d
WHERE d.snr > 11.8 AND d.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM detections v
  WHERE v.sky_cell = d.sky_cell AND v.dm < 2 AND v.snr > 7.5
    AND v.ts BETWEEN d.ts - INTERVAL '0.036' SECOND AND d.ts + INTERVAL '0.036' SECOND);

CREATE QUERY rfi_veto_14 WITH (max_delay = '3s') AS
SELECT d.site, d.stream_id, d.ts, d.dm, d.snr, d.ts + INTERVAL '0.038' SECOND AS due_ts
FROM detections d
WHERE d.snr > 11.9 AND d.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM detections v
  WHERE v.sky_cell = d.sky_cell AND v.dm < 2 AND v.snr > 7.5
    AND v.ts BETWEEN d.ts - INTERVAL '0.038' SECOND AND d.ts + INTERVAL '0.038' SECOND);

CREATE QUERY counterpart_00 WITH (max_delay = '3s') AS
SELECT n.notice_id, d.site, d.ts, d.dm, d.snr, GREATEST(n.ts, d.ts) AS due_ts
FROM notices n JOIN detections d
  ON d.ts BETWEEN n.ts - INTERVAL '1' SECOND
              AND n.ts + INTERVAL '5' SECOND
 AND angular_separation(n.ra, n.decl, d.ra, d.decl) < n.radius
WHERE d.snr > 8.5 AND d.dm > 50;

CREATE QUERY counterpart_01 WITH (max_delay = '3s') AS
SELECT n.notice_id, d.site, d.ts, d.dm, d.snr, GREATEST(n.ts, d.ts) AS due_ts
FROM notices n JOIN detections d
  ON d.ts BETWEEN n.ts - INTERVAL '2' SECOND
              AND n.ts + INTERVAL '10' SECOND
 AND angular_separation(n.ra, n.decl, d.ra, d.decl) < n.radius
WHERE d.snr > 8.75 AND d.dm > 50;

CREATE QUERY counterpart_02 WITH (max_delay = '3s') AS
SELECT n.notice_id, d.site, d.ts, d.dm, d.snr, GREATEST(n.ts, d.ts) AS due_ts
FROM notices n JOIN detections d
  ON d.ts BETWEEN n.ts - INTERVAL '3' SECOND
              AND n.ts + INTERVAL '15' SECOND
 AND angular_separation(n.ra, n.decl, d.ra, d.decl) < n.radius
WHERE d.snr > 9 AND d.dm > 50;

CREATE QUERY counterpart_03 WITH (max_delay = '3s') AS
SELECT n.notice_id, d.site, d.ts, d.dm, d.snr, GREATEST(n.ts, d.ts) AS due_ts
FROM notices n JOIN detections d
  ON d.ts BETWEEN n.ts - INTERVAL '4' SECOND
              AND n.ts + INTERVAL '20' SECOND
 AND angular_separation(n.ra, n.decl, d.ra, d.decl) < n.radius
WHERE d.snr > 9.25 AND d.dm > 50;

CREATE QUERY counterpart_04 WITH (max_delay = '3s') AS
SELECT n.notice_id, d.site, d.ts, d.dm, d.snr, GREATEST(n.ts, d.ts) AS due_ts
FROM notices n JOIN detections d
  ON d.ts BETWEEN n.ts - INTERVAL '5' SECOND
              AND n.ts + INTERVAL '25' SECOND
 AND angular_separation(n.ra, n.decl, d.ra, d.decl) < n.radius
WHERE d.snr > 9.5 AND d.dm > 50;

CREATE VIEW burst_session_00_input AS
SELECT * FROM detections WHERE snr > 12 AND dm > 50;

CREATE QUERY burst_session_00 WITH (max_delay = '3s') AS
SELECT sky_cell, window_start, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(SESSION(TABLE burst_session_00_input PARTITION BY sky_cell, DESCRIPTOR(ts), INTERVAL '0.2' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 3;

CREATE VIEW burst_session_01_input AS
SELECT * FROM detections WHERE snr > 13 AND dm > 50;

CREATE QUERY burst_session_01 WITH (max_delay = '3s') AS
SELECT sky_cell, window_start, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(SESSION(TABLE burst_session_01_input PARTITION BY sky_cell, DESCRIPTOR(ts), INTERVAL '0.3' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 3;

CREATE VIEW burst_session_02_input AS
SELECT * FROM detections WHERE snr > 14 AND dm > 50;

CREATE QUERY burst_session_02 WITH (max_delay = '3s') AS
SELECT sky_cell, window_start, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(SESSION(TABLE burst_session_02_input PARTITION BY sky_cell, DESCRIPTOR(ts), INTERVAL '0.4' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 3;

CREATE VIEW burst_session_03_input AS
SELECT * FROM detections WHERE snr > 15 AND dm > 50;

CREATE QUERY burst_session_03 WITH (max_delay = '3s') AS
SELECT sky_cell, window_start, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(SESSION(TABLE burst_session_03_input PARTITION BY sky_cell, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 3;

CREATE VIEW burst_session_04_input AS
SELECT * FROM detections WHERE snr > 16 AND dm > 50;

CREATE QUERY burst_session_04 WITH (max_delay = '3s') AS
SELECT sky_cell, window_start, COUNT(*) AS hit_count, COUNT(DISTINCT site) AS site_count,
       MAX(snr) AS peak_snr, window_end AS due_ts
FROM TABLE(SESSION(TABLE burst_session_04_input PARTITION BY sky_cell, DESCRIPTOR(ts), INTERVAL '0.6' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING COUNT(DISTINCT site) >= 3;

CREATE VIEW transient_alert_00_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 8.5
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_00_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_00_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_00_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_00_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_00_2_veto a JOIN transient_alert_00_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 2
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_00_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_00_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_00_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_00_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_00_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_00_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_00_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_00_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_00 WITH (max_delay = '3s', placement = 'scattered') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_00_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_01_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 8.53
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_01_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_01_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_01_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_01_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_01_2_veto a JOIN transient_alert_01_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 3
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_01_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_01_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_01_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_01_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_01_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_01_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_01_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_01_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_01 WITH (max_delay = '3s', placement = 'staged') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_01_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_02_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 8.56
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_02_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_02_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_02_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_02_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_02_2_veto a JOIN transient_alert_02_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 4
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_02_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_02_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_02_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_02_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_02_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_02_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_02_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_02_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_02 WITH (max_delay = '3s', placement = 'staged') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_02_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_03_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 8.59
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_03_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_03_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_03_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_03_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_03_2_veto a JOIN transient_alert_03_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 2
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_03_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_03_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_03_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_03_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_03_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_03_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_03_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_03_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_03 WITH (max_delay = '3s', placement = 'staged') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_03_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_04_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 8.62
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_04_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_04_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_04_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_04_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_04_2_veto a JOIN transient_alert_04_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 3
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_04_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_04_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_04_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_04_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_04_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_04_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_04_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_04_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_04 WITH (max_delay = '3s', placement = 'staged') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_04_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_05_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 8.65
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_05_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_05_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_05_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_05_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_05_2_veto a JOIN transient_alert_05_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 4
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_05_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_05_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_05_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_05_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_05_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_05_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_05_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_05_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_05 WITH (max_delay = '3s', placement = 'scattered') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_05_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_06_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 8.68
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_06_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_06_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_06_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_06_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_06_2_veto a JOIN transient_alert_06_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 2
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_06_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_06_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_06_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_06_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_06_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_06_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_06_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_06_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_06 WITH (max_delay = '3s', placement = 'staged') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_06_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_07_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 8.71
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_07_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_07_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_07_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_07_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_07_2_veto a JOIN transient_alert_07_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 3
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_07_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_07_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_07_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_07_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_07_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_07_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_07_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_07_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_07 WITH (max_delay = '3s', placement = 'staged') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_07_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_08_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 8.74
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_08_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_08_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_08_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_08_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_08_2_veto a JOIN transient_alert_08_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 4
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_08_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_08_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_08_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_08_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_08_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_08_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_08_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_08_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_08 WITH (max_delay = '3s', placement = 'staged') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_08_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_09_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 8.77
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_09_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_09_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_09_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_09_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_09_2_veto a JOIN transient_alert_09_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 2
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_09_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_09_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_09_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_09_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_09_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_09_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_09_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_09_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_09 WITH (max_delay = '3s', placement = 'staged') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_09_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_10_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 8.8
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_10_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_10_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_10_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_10_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_10_2_veto a JOIN transient_alert_10_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 3
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_10_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_10_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_10_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_10_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_10_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_10_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_10_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_10_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_10 WITH (max_delay = '3s', placement = 'scattered') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_10_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_11_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 8.83
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_11_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_11_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_11_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_11_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_11_2_veto a JOIN transient_alert_11_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 4
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_11_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_11_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_11_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_11_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_11_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_11_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_11_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_11_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_11 WITH (max_delay = '3s', placement = 'staged') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_11_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_12_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 8.86
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_12_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_12_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_12_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_12_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_12_2_veto a JOIN transient_alert_12_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 2
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_12_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_12_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_12_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_12_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_12_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_12_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_12_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_12_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_12 WITH (max_delay = '3s', placement = 'staged') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_12_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_13_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 8.89
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_13_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_13_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_13_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_13_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_13_2_veto a JOIN transient_alert_13_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 3
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_13_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_13_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_13_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_13_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_13_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_13_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_13_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_13_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_13 WITH (max_delay = '3s', placement = 'staged') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_13_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_14_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 8.92
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_14_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_14_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_14_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_14_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_14_2_veto a JOIN transient_alert_14_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 4
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_14_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_14_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_14_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_14_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_14_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_14_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_14_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_14_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_14 WITH (max_delay = '3s', placement = 'staged') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_14_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_15_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 8.95
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_15_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_15_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_15_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_15_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_15_2_veto a JOIN transient_alert_15_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 2
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_15_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_15_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_15_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_15_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_15_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_15_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_15_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_15_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_15 WITH (max_delay = '3s', placement = 'scattered') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_15_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_16_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 8.98
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_16_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_16_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_16_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_16_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_16_2_veto a JOIN transient_alert_16_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 3
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_16_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_16_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_16_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_16_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_16_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_16_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_16_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_16_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_16 WITH (max_delay = '3s', placement = 'staged') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_16_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_17_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 9.01
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_17_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_17_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_17_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_17_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_17_2_veto a JOIN transient_alert_17_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 4
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_17_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_17_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_17_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_17_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_17_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_17_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_17_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_17_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_17 WITH (max_delay = '3s', placement = 'staged') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_17_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_18_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 9.04
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_18_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_18_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_18_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_18_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_18_2_veto a JOIN transient_alert_18_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 2
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_18_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_18_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_18_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_18_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_18_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_18_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_18_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_18_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_18 WITH (max_delay = '3s', placement = 'staged') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_18_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_19_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 9.07
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_19_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_19_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_19_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_19_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_19_2_veto a JOIN transient_alert_19_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 3
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_19_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_19_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_19_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_19_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_19_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_19_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_19_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_19_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_19 WITH (max_delay = '3s', placement = 'staged') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_19_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_20_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 9.1
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_20_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_20_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_20_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_20_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_20_2_veto a JOIN transient_alert_20_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 4
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_20_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_20_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_20_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_20_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_20_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_20_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_20_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_20_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_20 WITH (max_delay = '3s', placement = 'scattered') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_20_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_21_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 9.13
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_21_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_21_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_21_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_21_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_21_2_veto a JOIN transient_alert_21_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 2
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_21_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_21_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_21_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_21_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_21_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_21_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_21_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_21_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_21 WITH (max_delay = '3s', placement = 'staged') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_21_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_22_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 9.16
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_22_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_22_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_22_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_22_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_22_2_veto a JOIN transient_alert_22_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 3
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_22_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_22_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_22_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_22_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_22_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_22_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_22_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_22_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_22 WITH (max_delay = '3s', placement = 'staged') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_22_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_23_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 9.19
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_23_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_23_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_23_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_23_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_23_2_veto a JOIN transient_alert_23_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 4
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_23_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_23_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_23_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_23_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_23_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_23_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_23_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_23_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_23 WITH (max_delay = '3s', placement = 'staged') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_23_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_24_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 9.22
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_24_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_24_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_24_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_24_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_24_2_veto a JOIN transient_alert_24_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 2
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_24_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_24_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_24_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_24_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_24_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_24_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_24_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_24_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_24 WITH (max_delay = '3s', placement = 'staged') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_24_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_25_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 9.25
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_25_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_25_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_25_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_25_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_25_2_veto a JOIN transient_alert_25_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 3
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_25_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_25_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_25_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_25_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_25_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_25_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_25_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_25_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_25 WITH (max_delay = '3s', placement = 'scattered') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_25_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_26_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 9.28
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_26_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_26_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_26_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_26_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_26_2_veto a JOIN transient_alert_26_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 4
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_26_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_26_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_26_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_26_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_26_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_26_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_26_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_26_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_26 WITH (max_delay = '3s', placement = 'staged') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_26_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_27_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 9.31
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_27_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_27_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_27_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_27_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_27_2_veto a JOIN transient_alert_27_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 2
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_27_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_27_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_27_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_27_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_27_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_27_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_27_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_27_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_27 WITH (max_delay = '3s', placement = 'staged') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_27_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_28_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 9.34
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_28_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_28_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_28_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_28_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_28_2_veto a JOIN transient_alert_28_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 3
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_28_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_28_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_28_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_28_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_28_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_28_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_28_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_28_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_28 WITH (max_delay = '3s', placement = 'staged') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_28_7_summary)
WHERE row_rank <= 3;

CREATE VIEW transient_alert_29_1_cluster AS
SELECT window_start AS ts, site, sky_cell, FLOOR(dm / 8) AS dm_bin, MAX(dm) AS dm, MAX(snr) AS snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.05' SECOND))
WHERE snr > 9.37
GROUP BY window_start, window_end, site, sky_cell, FLOOR(dm / 8);

CREATE VIEW transient_alert_29_2_veto AS
SELECT c.ts, c.site, c.sky_cell, c.dm, c.snr FROM transient_alert_29_1_cluster c
WHERE c.dm > 50 AND NOT EXISTS (
  SELECT 1 FROM transient_alert_29_1_cluster v
  WHERE v.site = c.site AND v.dm_bin = 0 AND v.snr > 10
    AND v.ts BETWEEN c.ts - INTERVAL '0.05' SECOND AND c.ts + INTERVAL '0.05' SECOND);

CREATE VIEW transient_alert_29_3_pair AS
SELECT a.ts, a.site, a.sky_cell, a.dm, a.snr + b.snr AS pair_snr
FROM transient_alert_29_2_veto a JOIN transient_alert_29_2_veto b
  ON a.sky_cell = b.sky_cell AND a.site <> b.site AND ABS(a.dm - b.dm) < 4
 AND b.ts BETWEEN a.ts - INTERVAL '0.1' SECOND AND a.ts;

CREATE VIEW transient_alert_29_4_event AS
SELECT window_start AS ts, sky_cell, COUNT(DISTINCT site) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr
FROM TABLE(TUMBLE(TABLE transient_alert_29_3_pair, DESCRIPTOR(ts), INTERVAL '0.25' SECOND))
GROUP BY window_start, window_end, sky_cell
HAVING MAX(pair_snr) > 19;

CREATE VIEW transient_alert_29_5_history AS
SELECT ts, sky_cell, site_count, dm, pair_snr,
       COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts
                      RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW) AS repeat_count
FROM transient_alert_29_4_event e
WHERE NOT EXISTS (SELECT 1 FROM known_sources k
                  WHERE k.sky_cell = e.sky_cell AND ABS(k.dm - e.dm) < 0.05 * k.dm);

CREATE VIEW transient_alert_29_6_notice AS
SELECT h.ts, h.sky_cell, h.site_count, h.dm, h.pair_snr, h.repeat_count, n.notice_id
FROM transient_alert_29_5_history h LEFT JOIN notices n
  ON n.sky_cell = h.sky_cell AND n.ts BETWEEN h.ts - INTERVAL '5' SECOND AND h.ts;

CREATE VIEW transient_alert_29_7_summary AS
SELECT window_start, window_end, sky_cell, MAX(site_count) AS site_count, MAX(dm) AS dm,
       MAX(pair_snr) AS pair_snr, MAX(repeat_count) AS repeat_count, MAX(notice_id) AS notice_id
FROM TABLE(TUMBLE(TABLE transient_alert_29_6_notice, DESCRIPTOR(ts), INTERVAL '0.5' SECOND))
GROUP BY window_start, window_end, sky_cell;

CREATE QUERY transient_alert_29 WITH (max_delay = '3s', placement = 'staged') AS
SELECT sky_cell, site_count, dm, pair_snr, repeat_count, notice_id, row_rank,
       window_end + INTERVAL '0.05' SECOND AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY pair_snr DESC, sky_cell) AS row_rank
      FROM transient_alert_29_7_summary)
WHERE row_rank <= 3;
