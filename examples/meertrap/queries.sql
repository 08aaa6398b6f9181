-- Candidates, beams and the peak signal-to-noise ratio of each minute.
CREATE QUERY activity AS
SELECT window_start, COUNT(*) AS hit_count, COUNT(DISTINCT beam) AS beam_count, MAX(snr) AS peak_snr
FROM TABLE(TUMBLE(TABLE detections, DESCRIPTOR(ts), INTERVAL '1' MINUTE))
GROUP BY window_start, window_end;

-- One pulse triggers many beams. Candidates at most 64 ms apart are one burst, which the brightest represents.
CREATE VIEW best AS SELECT ts, beam, dm, snr, ra, decl FROM (
  SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end ORDER BY snr DESC, ts, beam, dm) AS row_rank
  FROM TABLE(SESSION(TABLE detections, DESCRIPTOR(ts), INTERVAL '0.064' SECOND)))
WHERE row_rank = 1;
CREATE QUERY bursts AS SELECT * FROM best;

-- Each burst with the known pulsars within 1.5 degrees and 5% of its dispersion measure.
CREATE QUERY matches AS SELECT b.ts, b.beam, b.snr, p.name
FROM best b LEFT JOIN pulsars p
  ON ANGULAR_SEPARATION(b.ra, b.decl, p.ra, p.decl) <= 1.5 AND ABS(b.dm - p.dm) <= 0.05 * p.dm;
