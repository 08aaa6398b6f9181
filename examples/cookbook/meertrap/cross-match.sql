-- Match each candidate with the pulsars within its error radius, which shrinks with its signal-to-noise ratio.
-- The radius is a column of the left side, so the join searches an index of the declinations.
CREATE QUERY cross_match AS
SELECT d.ts, d.beam, p.name
FROM (SELECT *, 10 / snr AS error_radius FROM detections) d
JOIN pulsars p ON ANGULAR_SEPARATION(d.ra, d.decl, p.ra, p.decl) <= d.error_radius;
