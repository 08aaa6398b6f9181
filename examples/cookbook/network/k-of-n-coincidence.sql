-- Events that at least 3 sites see. Counting around each event has no window edge that could divide a coincidence. Only
-- the brightest event of a group reports it, so the key has tolerances: a later, brighter site is the same alert.
CREATE QUERY k_of_n_coincidence WITH (key = 'ts WITHIN 86ms, dm WITHIN 10') AS
SELECT e.ts, e.site, e.dm, COUNT(DISTINCT other.site) AS site_count
FROM events e JOIN events other
  ON ABS(other.ts - e.ts) <= INTERVAL '43' MILLISECOND AND ABS(other.dm - e.dm) <= 5
  AND ANGULAR_SEPARATION(e.ra, e.dec, other.ra, other.dec) <= 0.5
GROUP BY e.ts, e.site, e.dm, e.snr
HAVING COUNT(DISTINCT other.site) >= 3 AND MAX(other.snr) = e.snr;
