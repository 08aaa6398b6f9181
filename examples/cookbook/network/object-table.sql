-- One current row for each sky cell of about 1 degree. Read it with SELECT * FROM object_table WHERE sky_cell = ...
CREATE MATERIALIZED VIEW object_table WITH (emit_interval = '1s') AS
SELECT HEALPIX(6, ra, dec) AS sky_cell, MIN(ts) AS first_seen, COUNT(*) AS event_count, MAX(snr) AS peak_snr
FROM events WHERE site = 'north' AND dm > 100
GROUP BY HEALPIX(6, ra, dec);
