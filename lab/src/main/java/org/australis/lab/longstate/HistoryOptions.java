package org.australis.lab.longstate;

import java.time.Duration;
import java.util.List;
import org.australis.core.AustralisException;

/**
 * The size of a run.
 *
 * @param rowCount the rows of the history
 * @param queries the queries with state; {@link HistoryQuery#BRIGHT} always runs beside them
 * @param phaseDuration the length of each phase without a fault
 * @param outages for how long a site is silent, one after the other
 */
public record HistoryOptions(
        long rowCount,
        long keyCount,
        int rowsPerSecond,
        List<HistoryQuery> queries,
        Duration phaseDuration,
        List<Duration> outages,
        long seed) {
    public HistoryOptions {
        if (rowCount < 1 || keyCount < 1 || rowsPerSecond < 0 || queries.isEmpty()) {
            throw AustralisException.invalid(
                    "the benchmark needs at least one row, key and query, and a rate of at least 0; got " + rowCount
                            + " rows, " + keyCount + " keys, " + queries.size() + " queries and " + rowsPerSecond
                            + " rows/s");
        }
    }
}
