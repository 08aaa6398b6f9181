-- A pulse reaches a lower frequency later, by a delay that its DM determines. The constant bound limits the join's state,
-- and covers DMs up to 3,000 in these bands. The last condition selects the predicted arrival.
CREATE QUERY cross_band_match AS
SELECT high.ts, high.site, high.dm, TIMESTAMPDIFF(MILLISECOND, high.ts, low.ts) AS delay_ms
FROM events high JOIN events low
  ON low.ts BETWEEN high.ts AND high.ts + INTERVAL '30' SECOND
  AND low.frequency_mhz < high.frequency_mhz AND ABS(low.dm - high.dm) <= 5
  AND ANGULAR_SEPARATION(high.ra, high.dec, low.ra, low.dec) <= 0.5
  AND ABS(low.ts - high.ts - DISPERSION_DELAY(high.dm, low.frequency_mhz, high.frequency_mhz) * INTERVAL '1' SECOND)
      <= INTERVAL '100' MILLISECOND;
