-- Match each event with the catalogue as it was at the event's time, so that a replay gives the same result.
CREATE QUERY changing_catalogue AS
SELECT e.ts, e.site, s.name
FROM events e JOIN sources FOR SYSTEM_TIME AS OF e.ts AS s
  ON ANGULAR_SEPARATION(e.ra, e.dec, s.ra, s.dec) <= 0.5 AND ABS(e.dm - s.dm) <= 5 AND NOT s.retracted;
