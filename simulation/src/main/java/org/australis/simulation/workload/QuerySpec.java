package org.australis.simulation.workload;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.core.time.Timestamps;

/**
 * A query of a simulation.
 *
 * @param options WITH options other than {@code max_delay}, such as {@code placement = 'staged'}
 */
public record QuerySpec(String name, QueryTemplate template, long maxDelayNanos, List<String> options) {
    /** Returns a query that is named after its template, with a {@code max_delay} of 3 s. */
    public static QuerySpec of(QueryTemplate template, String... options) {
        String name = "query_" + template.name().toLowerCase(Locale.ROOT);
        return new QuerySpec(name, template, 3 * Timestamps.SECOND, List.of(options));
    }

    public QuerySpec withMaxDelay(long nanos) {
        return new QuerySpec(name + "_" + nanos / Timestamps.MILLISECOND, template, nanos, options);
    }

    public String formatStatement() {
        String otherOptions = Stream.concat(options.stream(), template.listOptions().stream())
                .map(option -> ", " + option)
                .collect(Collectors.joining());
        return (template.getPlannerOptions().isMaterializedView() ? "CREATE MATERIALIZED VIEW " : "CREATE QUERY ")
                + name + " WITH (max_delay = '" + maxDelayNanos / Timestamps.MILLISECOND + "ms'" + otherOptions
                + ") AS\n" + template.getSelect();
    }
}
