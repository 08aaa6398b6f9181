package org.australis.simulation.overload;

import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;

/**
 * All that an overload draws from its seed.
 *
 * @param sharedCoreCount the cores of the one host of all nodes, or 0 if each region has a host with one core
 * @param rowShare the part of the healthy CPU time that the input rows of steps take
 * @param stepShare the part that the fixed cost of steps takes; messages, timers and files take the rest
 * @param splitRegion the region that {@link Trigger#SPLIT} cuts off
 */
record OverloadScenario(
        long seed,
        Topology topology,
        long roundTripNanos,
        List<QuerySpec> queries,
        int sharedCoreCount,
        double rowShare,
        double stepShare,
        Trigger trigger,
        long triggerNanos,
        String splitRegion) {
    private static final int QUERY_COUNT = 5;
    private static final int AFFINITY_CORE_COUNT = 4;

    static OverloadScenario drawScenario(long seed, Trigger trigger) {
        RandomGenerator random = new SplittableRandom(~seed).split();
        Topology topology = new Topology(random.nextInt(3, 5), 3, 2);
        List<QuerySpec> queries = new ArrayList<>();
        for (int count = pickElement(random, List.of(0, 1, 1, 2)); count > 0; count--) {
            queries.add(createQuery(queries.size(), QueryTemplate.DEEP_PIPELINE, "scattered", 1));
        }
        while (queries.size() < QUERY_COUNT) {
            queries.add(createQuery(
                    queries.size(),
                    pickElement(random, QueryTemplate.STANDARD),
                    pickElement(random, List.of("fused", "fused", "staged", "scattered")),
                    pickElement(random, List.of(1, 1, 1, 2))));
        }
        int sharedCoreCount = pickElement(random, List.of(0, 2, AFFINITY_CORE_COUNT));
        double rowShare = random.nextDouble(0.35, 0.8);
        return new OverloadScenario(
                seed,
                topology,
                random.nextInt(20, 121) * MILLISECOND,
                List.copyOf(queries),
                trigger == Trigger.AFFINITY ? AFFINITY_CORE_COUNT : sharedCoreCount,
                rowShare,
                random.nextDouble(0.3, 0.6) * (1 - rowShare),
                trigger,
                random.nextInt(10, 31) * SECOND,
                pickElement(random, topology.listRegions()));
    }

    int getCoresPerHost() {
        return Math.max(1, sharedCoreCount);
    }

    String describeCluster() {
        return String.format(
                Locale.ROOT,
                "%d regions %d ms apart on %s; %s",
                topology.regionCount(),
                roundTripNanos / MILLISECOND,
                sharedCoreCount == 0 ? "a core each" : sharedCoreCount + " shared cores",
                queries.stream()
                        .map(query -> query.name() + " " + query.template() + " " + query.options())
                        .collect(Collectors.joining(", ")));
    }

    private static QuerySpec createQuery(int index, QueryTemplate template, String placement, int parallelism) {
        return new QuerySpec(
                "query_" + index,
                template,
                3 * SECOND,
                List.of("placement = '" + placement + "'", "parallelism = " + parallelism));
    }

    private static <T> T pickElement(RandomGenerator random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
