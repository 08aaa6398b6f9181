-- One row for each injection, with the fraction of its S/N that the search recovered. A missed injection has NULL.
CREATE QUERY injection_audit AS
SELECT i.injection_id, i.site, best.snr / i.snr AS recovered_fraction
FROM injections i
LEFT JOIN LATERAL (
  SELECT h.snr FROM hits h
  WHERE h.site = i.site AND ABS(h.ts - i.ts) <= INTERVAL '100' MILLISECOND AND ABS(h.dm - i.dm) <= 5
  ORDER BY h.snr DESC
  LIMIT 1) best ON TRUE;
