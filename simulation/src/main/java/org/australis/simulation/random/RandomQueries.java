package org.australis.simulation.random;

import java.util.List;
import java.util.random.RandomGenerator;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;

/** Draws queries with distinct names. */
public final class RandomQueries {
    private final RandomGenerator random;
    private final boolean trimsInput;
    private final List<QueryTemplate> templates;
    private int queryCount;

    /** With {@code trimsInput}, a timestamp may expire before the statement succeeds, so no late query starts at one. */
    RandomQueries(RandomGenerator random, boolean trimsInput) {
        this(random, trimsInput, QueryTemplate.STANDARD);
    }

    /** Each of {@link QueryTemplate#CHAINS} runs in several stages. */
    RandomQueries(RandomGenerator random, boolean trimsInput, List<QueryTemplate> templates) {
        this.templates = templates;
        this.trimsInput = trimsInput;
        this.random = random;
    }

    /** Draws a query that exists before any input. */
    QuerySpec drawInitialQuery() {
        return drawQuery(
                true,
                Timestamps.format(InputData.getTickStart(0) + random.nextInt(5000, 15_000) * Timestamps.MILLISECOND));
    }

    /** Draws a query to create at {@code eventTime}, on a network that may be too slow for a 1 s bound. */
    QuerySpec drawLateQuery(long eventTime) {
        return drawQuery(
                false,
                trimsInput
                        ? "earliest"
                        : Timestamps.format(eventTime + random.nextInt(-10_000, 3000) * Timestamps.MILLISECOND));
    }

    static String describeQuery(QuerySpec query) {
        return query.name() + ": " + query.template() + ", max_delay = "
                + Durations.formatDuration(query.maxDelayNanos()) + ", " + query.options();
    }

    public static <T> T pickElement(RandomGenerator random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private QuerySpec drawQuery(boolean allowsTightBound, String explicitStart) {
        QueryTemplate template = pickElement(random, templates);
        String placement = pickElement(
                random,
                QueryTemplate.CHAINS.contains(template)
                        ? List.of("staged", "scattered")
                        : List.of("fused", "fused", "staged", "scattered"));

        boolean tightBound = allowsTightBound && placement.equals("fused") && random.nextInt(3) == 0;
        String start = pickElement(random, List.of("latest", "latest", "earliest", explicitStart));
        List<String> options = List.of(
                "placement = '" + placement + "'",
                "parallelism = " + pickElement(random, List.of(1, 1, 2, 3)),
                "replicas = 2",
                "start = '" + start + "'");
        return new QuerySpec("query_" + queryCount++, template, (tightBound ? 1 : 3) * Timestamps.SECOND, options);
    }
}
