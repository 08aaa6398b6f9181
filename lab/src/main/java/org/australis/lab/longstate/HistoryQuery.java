package org.australis.lab.longstate;

import java.util.Locale;
import org.australis.core.time.Timestamps;

/** The queries of the benchmark. Each has the same SQL in DuckDB, and its first column is the key by which its rows are independent. */
public enum HistoryQuery {
    REPEATERS(3, """
            SELECT source_id, ts, sightings FROM (
              SELECT source_id, ts, snr,
                COUNT(*) OVER (PARTITION BY source_id ORDER BY ts RANGE INTERVAL '30' DAY PRECEDING) AS sightings
              FROM detections)
            WHERE sightings >= 3 AND snr > 99"""),
    LIGHT_CURVES(3, """
            SELECT source_id, ts, peak, total, first_seen FROM (
              SELECT source_id, ts, snr, MAX(snr) OVER frame AS peak, SUM(snr) OVER frame AS total, MIN(ts) OVER frame AS first_seen
              FROM detections
              WINDOW frame AS (PARTITION BY source_id ORDER BY ts RANGE INTERVAL '30' DAY PRECEDING))
            WHERE snr > 99"""),
    FIRST_SIGHTINGS(3, """
            SELECT source_id, ts FROM detections a
            WHERE snr > 90 AND NOT EXISTS (
              SELECT 1 FROM detections b
              WHERE b.source_id = a.source_id AND b.ts >= a.ts - INTERVAL '30' DAY AND b.ts < a.ts)"""),
    BRIGHT(1, "SELECT source_id, ts, snr FROM detections WHERE snr > 99.9");

    private final int maxDelaySeconds;
    private final String sql;

    HistoryQuery(int maxDelaySeconds, String sql) {
        this.maxDelaySeconds = maxDelaySeconds;
        this.sql = sql;
    }

    String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    String getSql() {
        return sql;
    }

    long getMaxDelayNanos() {
        return maxDelaySeconds * Timestamps.SECOND;
    }

    String formatCreateStatement() {
        return "CREATE QUERY " + getName() + " WITH (start = 'earliest', max_delay = '" + maxDelaySeconds + "s') AS "
                + sql;
    }
}
