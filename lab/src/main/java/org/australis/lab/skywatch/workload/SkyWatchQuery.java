package org.australis.lab.skywatch.workload;

import java.util.List;

/**
 * One benchmark query.
 *
 * @param sql the statements that create the query and its views
 * @param scattered whether consecutive stages are in different regions
 * @param regionIndexes the existing regions whose streams the query reads, in ascending order
 */
public record SkyWatchQuery(
        String name,
        QueryFamily family,
        String sql,
        long maxDelayNanos,
        boolean scattered,
        List<Integer> regionIndexes) {
    private static final String NO_FALLBACK_OPTION = "fallback = 'off'";

    public boolean allowsFallback() {
        return !sql.contains(NO_FALLBACK_OPTION);
    }

    public SkyWatchQuery disableFallback() {
        return withOption(NO_FALLBACK_OPTION);
    }

    SkyWatchQuery withOption(String option) {
        return new SkyWatchQuery(
                name,
                family,
                sql.replaceFirst("max_delay = ", option + ", $0"),
                maxDelayNanos,
                scattered,
                regionIndexes);
    }
}
