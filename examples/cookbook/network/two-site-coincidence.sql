-- Events that two named sites see within 43 ms, the light travel time across the Earth. The query reads only those two
-- streams, so an outage of another site leaves it stable.
CREATE QUERY two_site_coincidence AS
SELECT n.ts, n.dm, TIMESTAMPDIFF(MILLISECOND, n.ts, s.ts) AS lag_ms
FROM events n JOIN events s
  ON ABS(s.ts - n.ts) <= INTERVAL '43' MILLISECOND AND ABS(s.dm - n.dm) <= 5
  AND ANGULAR_SEPARATION(n.ra, n.dec, s.ra, s.dec) <= 0.5
WHERE n.site = 'north' AND s.site = 'south';
