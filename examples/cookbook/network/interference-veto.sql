-- Terrestrial interference is not dispersed. Drop an event if its site has a hit near DM 0 within 100 ms.
CREATE QUERY interference_veto AS
SELECT e.ts, e.site, e.dm FROM events e
WHERE NOT EXISTS (
  SELECT 1 FROM hits v WHERE v.site = e.site AND v.dm < 2 AND ABS(v.ts - e.ts) <= INTERVAL '100' MILLISECOND);
