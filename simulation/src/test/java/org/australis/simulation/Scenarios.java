package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.australis.client.subscriber.QueryEvent;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedProcess;

/** Set-up and assertions that the scenario tests share. */
final class Scenarios {
    /** Three regions of three nodes and two sites. */
    static final Topology THREE_REGIONS = new Topology(3, 3, 2);

    static final QuerySpec EVENTS = QuerySpec.of(QueryTemplate.ALL_EVENTS);
    static final QuerySpec TUMBLE = QuerySpec.of(QueryTemplate.TUMBLE);
    static final QuerySpec PIPELINE = QuerySpec.of(QueryTemplate.PIPELINE, "placement = 'staged'");
    /** Reads only site 0 in r1, with a bound of 1 s. */
    static final QuerySpec FIRST_SITE = QuerySpec.of(QueryTemplate.FIRST_SITE).withMaxDelay(SECOND);

    private Scenarios() {}

    static List<QuerySpec> listAllQueries(String... options) {
        return QueryTemplate.STANDARD.stream()
                .map(template -> QuerySpec.of(template, options))
                .toList();
    }

    /** Starts a mix of queries on {@link #THREE_REGIONS}. */
    static Simulation startMixedLoad(long seed) {
        return new Simulation(
                seed,
                THREE_REGIONS,
                List.of(
                        EVENTS,
                        TUMBLE,
                        PIPELINE,
                        FIRST_SITE,
                        QuerySpec.of(QueryTemplate.SELF_JOIN, "parallelism = 2")));
    }

    static SimulatedProcess getNode(Simulation simulation, String name) {
        return simulation.getWorld().getProcess(name);
    }

    /** Returns the sites of an {@link #EVENTS} subscriber's tentative rows with a time in {@code [from, to)}. */
    static Set<Object> listTentativeSites(SubscriberHistory subscriber, long from, long to) {
        return subscriber.listRows(QueryEvent.Tentative.class).stream()
                .filter(row -> row.time() >= from && row.time() < to)
                .map(row -> row.values().get(2))
                .collect(Collectors.toSet());
    }

    static void assertStableAndCurrent(Simulation simulation) {
        assertThat(simulation.getSubscribers()).allMatch(SubscriberHistory::isStableAndCurrent);
    }
}
