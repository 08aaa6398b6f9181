-- Tag each burst with the nearest pulsar within 1.5 degrees and 5% in DM. A burst without one may be a new source.
CREATE VIEW bursts AS
SELECT ts, beam, dm, snr, ra, decl
FROM TABLE(SESSION(TABLE detections, DESCRIPTOR(ts), INTERVAL '64' MILLISECOND))
QUALIFY ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY snr DESC, ts, beam, dm) = 1;

CREATE QUERY nearest_pulsar AS
SELECT b.ts, b.snr, nearest.name, nearest.separation
FROM bursts b
LEFT JOIN LATERAL (
  SELECT p.name, ANGULAR_SEPARATION(b.ra, b.decl, p.ra, p.decl) AS separation
  FROM pulsars p
  WHERE ANGULAR_SEPARATION(b.ra, b.decl, p.ra, p.decl) <= 1.5 AND ABS(b.dm - p.dm) <= 0.05 * p.dm
  ORDER BY separation
  LIMIT 1) nearest ON TRUE;
