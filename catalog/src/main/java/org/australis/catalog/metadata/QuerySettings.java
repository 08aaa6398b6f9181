package org.australis.catalog.metadata;

import java.util.Map;
import java.util.Objects;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.FallbackMode;
import org.jspecify.annotations.Nullable;

/**
 * The options of one version of a query. An option that only shapes the plan or the placement needs no component, since
 * {@code declaredOptions} has its text. A new component is null in the entries that were stored without it, so give it a reference
 * type, and its default in a compact constructor.
 *
 * @param retentionNanos how much event time of the record to keep, or {@code Timestamps.END}
 * @param declaredOptions the WITH clause by lower-case name; null if a catalog format before 7 stored the query
 * @param owner null if an administrator has created the query
 */
public record QuerySettings(
        long maxDelayNanos,
        long retentionNanos,
        FallbackMode fallback,
        @Nullable Map<String, String> declaredOptions,
        @Nullable QueryOwner owner) {
    public QuerySettings {
        fallback = Objects.requireNonNullElse(fallback, FallbackMode.SPLIT);
    }

    /** Returns the settings of a query that declares only {@code max_delay}. */
    public static QuerySettings ofMaxDelay(long maxDelayNanos) {
        return new QuerySettings(
                maxDelayNanos, Timestamps.END, FallbackMode.SPLIT, Map.of("max_delay", maxDelayNanos + "ns"), null);
    }

    public QuerySettings withDeclaredOptions(@Nullable Map<String, String> nextOptions) {
        return new QuerySettings(maxDelayNanos, retentionNanos, fallback, nextOptions, owner);
    }

    public QuerySettings withOwner(@Nullable QueryOwner nextOwner) {
        return new QuerySettings(maxDelayNanos, retentionNanos, fallback, declaredOptions, nextOwner);
    }

    QuerySettings withUnlimitedRetention() {
        return new QuerySettings(maxDelayNanos, Timestamps.END, fallback, declaredOptions, owner);
    }
}
