package org.australis.protocol.security;

import java.util.List;
import org.australis.core.AustralisException;

/**
 * What a token with the role {@link Role#QUERY} may read and use.
 *
 * @param maxQueryCount counts the queries that are not purged
 * @param maxCores the mean number of cores that the steps of one query may use on a node
 * @param maxMemoryBytes the memory quota of each of a query's operator pipelines
 */
public record QueryGrant(List<String> tables, int maxQueryCount, double maxCores, long maxMemoryBytes) {
    private static final int MAX_TABLE_COUNT = 256;
    private static final int MAX_TABLE_NAME_LENGTH = 256;
    private static final double MIN_CORES = 0.01;
    private static final long MIN_MEMORY_BYTES = 1 << 20;

    /** Throws INVALID unless each component is in its range. */
    public void validateLimits() {
        if (tables.isEmpty()
                || tables.size() > MAX_TABLE_COUNT
                || tables.stream().anyMatch(table -> table.isEmpty() || table.length() > MAX_TABLE_NAME_LENGTH)) {
            throw AustralisException.invalid("a query token has 1 to " + MAX_TABLE_COUNT
                    + " tables, whose names have 1 to " + MAX_TABLE_NAME_LENGTH + " characters");
        }
        if (maxQueryCount < 1) {
            throw AustralisException.invalid("the maximum query count is " + maxQueryCount + "; expected at least 1");
        }
        if (!Double.isFinite(maxCores) || maxCores < MIN_CORES) {
            throw AustralisException.invalid(
                    "the maximum core count is " + maxCores + "; expected a finite value of at least " + MIN_CORES);
        }
        if (maxMemoryBytes < MIN_MEMORY_BYTES) {
            throw AustralisException.invalid(
                    "the maximum memory is " + maxMemoryBytes + " bytes; expected at least " + MIN_MEMORY_BYTES);
        }
    }
}
