-- From raw hits to an alert for a new source, in eight steps. Steps 1 to 3 share a stage, since the veto reads the hits again.
-- A row has the values of the brightest site, so a later, brighter site changes all of them. The key's tolerances make
-- both rows one alert. They are twice those of step 4, since two sites can lie on opposite sides of a third.
CREATE QUERY full_alert WITH (max_delay = '3s', placement = 'staged',
                              key = 'ts WITHIN 86ms, dm WITHIN 10, (ra, dec) WITHIN 1deg') AS
WITH
-- 1 and 2, in the view events: cluster the hits of each site, and keep the brightest.
-- 3: veto interference.
clean AS (
  SELECT * FROM events e
  ANTI JOIN hits v ON v.site = e.site AND v.dm < 2 AND ABS(v.ts - e.ts) <= INTERVAL '100' MILLISECOND),
-- 4 and 5: pair the events of all sites, and require two sites.
confirmed AS (
  SELECT e.ts, e.dm, e.snr, e.ra, e.dec, COUNT(DISTINCT other.site) AS site_count
  FROM clean e JOIN clean other
    ON ABS(other.ts - e.ts) <= INTERVAL '43' MILLISECOND AND ABS(other.dm - e.dm) <= 5
    AND ANGULAR_SEPARATION(e.ra, e.dec, other.ra, other.dec) <= 0.5
  GROUP BY e.ts, e.dm, e.snr, e.ra, e.dec
  HAVING COUNT(DISTINCT other.site) >= 2 AND MAX(other.snr) = e.snr),
-- 6: drop known sources.
unidentified AS (
  SELECT c.*, HEALPIX(6, c.ra, c.dec) AS sky_cell FROM confirmed c
  ANTI JOIN sources FOR SYSTEM_TIME AS OF c.ts AS s
    ON ANGULAR_SEPARATION(c.ra, c.dec, s.ra, s.dec) <= 0.5 AND ABS(c.dm - s.dm) <= 5 AND NOT s.retracted),
-- 7: count the bursts of the last hour.
counted AS (
  SELECT *, COUNT(*) OVER (PARTITION BY sky_cell ORDER BY ts RANGE INTERVAL '1' HOUR PRECEDING) AS hourly_count
  FROM unidentified)
-- 8: alert at most once a minute for each sky cell.
SELECT ts, dm, snr, site_count, hourly_count, sky_cell, ra, dec
FROM TABLE(THROTTLE(TABLE counted PARTITION BY sky_cell, DESCRIPTOR(ts), INTERVAL '60' SECOND));
