-- Events that are not the first of the hour in their sky cell of about 1 degree, with the wait since the previous one.
CREATE QUERY repeater_activity AS
SELECT ts,
       COUNT(*) OVER (same_cell RANGE INTERVAL '1' HOUR PRECEDING) AS hourly_count,
       TIMESTAMPDIFF(SECOND, LAG(ts) OVER same_cell, ts) AS wait_seconds
FROM events WHERE site = 'north' AND dm > 100
WINDOW same_cell AS (PARTITION BY HEALPIX(6, ra, dec) ORDER BY ts)
QUALIFY hourly_count > 1;
