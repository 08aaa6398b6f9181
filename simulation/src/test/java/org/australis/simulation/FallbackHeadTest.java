package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.Scenarios.THREE_REGIONS;
import static org.australis.simulation.Scenarios.assertStableAndCurrent;
import static org.australis.simulation.Scenarios.getNode;
import static org.australis.simulation.Scenarios.listTentativeSites;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.australis.client.admin.AdminClient;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.AbsentSpan;
import org.australis.node.ClusterNode;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedNetwork;
import org.australis.testkit.SimulatedProcess;
import org.australis.transport.Endpoint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The replicas are in r1 and r2. The subscriber in r3, whose sites are 4 and 5, needs a fallback head when r3 is cut off. */
class FallbackHeadTest {
    private static final String REGIONS = "regions = 'r1,r2'";
    private static final String STAGED = "placement = 'staged'";
    private static final QuerySpec EVENTS = QuerySpec.of(QueryTemplate.ALL_EVENTS, REGIONS);
    private static final QuerySpec PIPELINE = QuerySpec.of(QueryTemplate.PIPELINE, REGIONS, STAGED);
    private static final QuerySpec THROTTLE = QuerySpec.of(QueryTemplate.THROTTLE, REGIONS);

    @ParameterizedTest
    @ValueSource(strings = {"placement = 'fused'", "placement = 'staged', parallelism = 2"})
    void everyQueryShapeHasOutputInACutOffRegion(String placement) {
        List<QuerySpec> queries = new ArrayList<>(Scenarios.listAllQueries(REGIONS, placement));
        queries.removeIf(query -> !query.template().readsSite(4));
        Simulation simulation = new Simulation(1, new Topology(3, 2, 2), queries);
        simulation.runFor(10 * SECOND);
        long cutTime = simulation.getEventTime();

        simulation.getNetwork().isolate("r3");
        simulation.runFor(12 * SECOND);

        for (QuerySpec query : queries) {
            SubscriberHistory subscriber = simulation.getSubscriber(query, "r3");
            QueryEvent.Status status = getLastStatus(subscriber);
            assertThat(status.state()).as(query.name()).isEqualTo(FeedState.TENTATIVE);
            assertThat(status.fallback()).as(query.name()).isTrue();
            assertThat(status.missing()).anyMatch(MissingInput::isAbsentFragment);
            assertThat(findEndOfLocalAbsence(
                            subscriber, listTentativeEvents(subscriber).getLast()))
                    .as(query.name())
                    .isLessThan(cutTime - 120 * SECOND);
            assertThat(getLastStatus(simulation.getSubscriber(query, "r1")).fallback())
                    .isFalse();
        }
        simulation.verify();
        assertThat(listHeads(simulation)).isEmpty();
    }

    /** A veto from before the cut counts, although the host has buffered no row. */
    @Test
    void firstOutputHasTheWholeLookbackOfTheRegion() {
        List<QuerySpec> queries = List.of(
                QuerySpec.of(QueryTemplate.ANTI_JOIN, REGIONS),
                QuerySpec.of(QueryTemplate.LONG_HOP, REGIONS),
                PIPELINE);
        Simulation simulation = new Simulation(2, THREE_REGIONS, queries);
        simulation.runFor(20 * SECOND);

        simulation.getNetwork().isolate("r3");
        simulation.runFor(6 * SECOND);

        for (QuerySpec query : queries) {
            assertThat(listTentativeEvents(simulation.getSubscriber(query, "r3")))
                    .isNotEmpty()
                    .allSatisfy(event -> assertThat(listAbsentRegions(event)).containsOnly("r1", "r2"));
        }
        simulation.verify();
    }

    @Test
    void historyOfTwoMinutesFollowsTheFirstOutput() {
        Simulation simulation = new Simulation(3, THREE_REGIONS, List.of(THROTTLE));
        simulation.runFor(150 * SECOND);
        long cutTime = simulation.getEventTime();

        simulation.getNetwork().isolate("r3");
        simulation.runFor(10 * SECOND);

        SubscriberHistory subscriber = simulation.getSubscriber(THROTTLE, "r3");
        List<QueryEvent.Tentative> events = listTentativeEvents(subscriber);
        assertThat(findEndOfLocalAbsence(subscriber, events.getFirst()))
                .isBetween(cutTime - 10 * SECOND, cutTime - 7 * SECOND);
        assertThat(findEndOfLocalAbsence(subscriber, events.getLast()))
                .isBetween(cutTime - 123 * SECOND, cutTime - 120 * SECOND);
        simulation.verify();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void killedOrPausedRegionsStartNoHead(boolean isKilled) {
        Simulation simulation = new Simulation(4, THREE_REGIONS, List.of(EVENTS));

        stopRegionsOfReplicas(simulation, isKilled);
        for (int second = 0; second < 20; second++) {
            simulation.runFor(SECOND);
            assertThat(listHeads(simulation)).isEmpty();
        }

        assertThat(simulation.getSubscriber(EVENTS, "r3").getState()).isEqualTo(FeedState.STALLED);
        simulation.verify();
    }

    @Test
    void queryWithFallbackOffStallsInACutOffRegion() {
        QuerySpec query = QuerySpec.of(QueryTemplate.ALL_EVENTS, REGIONS, "fallback = 'off'");
        Simulation simulation = new Simulation(10, THREE_REGIONS, List.of(query));

        simulation.getNetwork().isolate("r3");
        simulation.runFor(15 * SECOND);

        assertThat(listHeads(simulation)).isEmpty();
        assertThat(simulation.getSubscriber(query, "r3").getState()).isEqualTo(FeedState.STALLED);
        simulation.verify();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void queryWithFallbackAlwaysHasOutputWithoutAnyReplica(boolean isKilled) {
        QuerySpec query = QuerySpec.of(QueryTemplate.ALL_EVENTS, REGIONS, "fallback = 'always'");
        Simulation simulation = new Simulation(11, THREE_REGIONS, List.of(query));

        stopRegionsOfReplicas(simulation, isKilled);
        // A paused node accepts connections, so only the lasting silence starts a head.
        simulation.runFor((isKilled ? 3 : 13) * SECOND);
        long from = simulation.getEventTime();
        simulation.runFor(5 * SECOND);

        SubscriberHistory subscriber = simulation.getSubscriber(query, "r3");
        assertThat(getLastStatus(subscriber).fallback()).isTrue();
        assertThat(listTentativeSites(subscriber, from, from + SECOND)).contains(4, 5);
        simulation.verify();
        assertThat(listHeads(simulation)).isEmpty();
    }

    @Test
    void headServesARegionThatLosesItsOwnReplicaInASplit() {
        QuerySpec query = QuerySpec.of(QueryTemplate.ALL_EVENTS, "regions = 'r1,r3'");
        Simulation simulation = new Simulation(5, THREE_REGIONS, List.of(query));
        String localReplica = simulation.getCluster().listReplicas(query.name(), 0).stream()
                .filter(node -> node.startsWith("r3"))
                .findFirst()
                .orElseThrow();
        simulation.getNetwork().isolate("r3");
        simulation.runFor(10 * SECOND);
        assertThat(listHeads(simulation)).isEmpty();

        long killTime = simulation.getEventTime();
        getNode(simulation, localReplica).kill();
        simulation.runFor(5 * SECOND);

        assertThat(listTentativeSites(simulation.getSubscriber(query, "r3"), killTime, killTime + 3 * SECOND))
                .containsOnly(4, 5);
        assertThat(listHeads(simulation)).hasSize(1);
        simulation.verify();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anotherHostContinuesWithoutAGap(boolean isKilled) {
        Simulation simulation = new Simulation(6, THREE_REGIONS, List.of(EVENTS));
        long cutTime = simulation.getEventTime();
        simulation.getNetwork().isolate("r3");
        simulation.runFor(10 * SECOND);

        stopNode(getNode(simulation, listHeads(simulation).getFirst().node()), isKilled);
        simulation.runFor(5 * SECOND);

        SpanSet spans = new SpanSet();
        listTentativeEvents(simulation.getSubscriber(EVENTS, "r3"))
                .forEach(event -> spans.add(event.from(), event.to()));
        assertThat(spans.findGaps(cutTime, simulation.getEventTime() - SECOND)).isEmpty();
        simulation.verify();
    }

    @Test
    void newSubscriberSharesTheHeadAndFetchesItsEarlierOutput() {
        Simulation simulation = new Simulation(7, THREE_REGIONS, List.of(EVENTS));
        long cutTime = simulation.getEventTime();
        simulation.getNetwork().isolate("r3");
        simulation.runFor(30 * SECOND);

        Endpoint client = simulation.getCluster().createClient("late", "r3");
        SubscriberHistory subscriber =
                new SubscriberHistory(simulation.getWorld(), client, EVENTS, () -> Timestamps.END);
        subscriber.subscribe();
        simulation.runFor(8 * SECOND);

        assertThat(listTentativeSites(subscriber, cutTime, cutTime + SECOND)).containsOnly(4, 5);
        assertThat(simulation
                        .getCluster()
                        .await(new AdminClient(client).getStatus(EVENTS.name()))
                        .queries()
                        .getFirst()
                        .fallbackHeads())
                .singleElement()
                .satisfies(head -> {
                    assertThat(head.subscriberCount()).isEqualTo(2);
                    assertThat(head.state()).isEqualTo(FeedState.TENTATIVE);
                });
        simulation.verify();
    }

    @Test
    void hostReadsNoInputOfRegionsThatReturnWithAChain() {
        Simulation simulation = new Simulation(8, THREE_REGIONS, List.of(THROTTLE));
        simulation.getNetwork().isolate("r3");
        simulation.runFor(60 * SECOND);
        ClusterNode host =
                simulation.getCluster().getNode(listHeads(simulation).getFirst().node());
        long fetchedBytes = host.getInputStatistics().fetchedBytes();

        simulation.getNetwork().heal();
        simulation.runFor(15 * SECOND);

        assertStableAndCurrent(simulation);
        assertThat(listHeads(simulation)).isEmpty();
        assertThat(host.getInputStatistics().fetchedBytes()).isEqualTo(fetchedBytes);
        simulation.verify();
    }

    @Test
    void regionThatReturnsWithoutAChainIsAddedToTheInput() {
        Simulation simulation = new Simulation(9, new Topology(4, 2, 1), List.of(EVENTS));
        simulation.getNetwork().isolate("r3", "r4");
        SimulatedNetwork.Split innerSplit = simulation.getNetwork().split("r3", "r4");
        simulation.runFor(10 * SECOND);

        simulation.getNetwork().heal(innerSplit);
        simulation.runFor(10 * SECOND);

        long now = simulation.getEventTime();
        assertThat(listTentativeSites(simulation.getSubscriber(EVENTS, "r4"), now - 4 * SECOND, now))
                .containsOnly(2, 3);
        simulation.verify();
    }

    private static void stopRegionsOfReplicas(Simulation simulation, boolean isKilled) {
        Stream.of("r1", "r2")
                .flatMap(region -> simulation.getCluster().getConfig().listNodeNames(region).stream())
                .forEach(node -> stopNode(getNode(simulation, node), isKilled));
    }

    private static void stopNode(SimulatedProcess node, boolean isKilled) {
        if (isKilled) {
            node.kill();
        } else {
            node.pause();
        }
    }

    private static List<ClusterStatus.FallbackStatus> listHeads(Simulation simulation) {
        return simulation.getCluster().getConfig().nodes().stream()
                .filter(node -> getNode(simulation, node.name()).isRunning())
                .flatMap(node -> simulation.getCluster().getNode(node.name()).listFallbackStatuses().stream())
                .toList();
    }

    private static <T> List<T> listEvents(SubscriberHistory subscriber, Class<T> type) {
        return subscriber.getReceipts().stream()
                .map(SubscriberHistory.Receipt::event)
                .filter(type::isInstance)
                .map(type::cast)
                .toList();
    }

    private static QueryEvent.Status getLastStatus(SubscriberHistory subscriber) {
        return listEvents(subscriber, QueryEvent.Status.class).getLast();
    }

    private static List<QueryEvent.Tentative> listTentativeEvents(SubscriberHistory subscriber) {
        return listEvents(subscriber, QueryEvent.Tentative.class);
    }

    private static List<String> listAbsentRegions(QueryEvent.Tentative event) {
        return event.missing().stream()
                .filter(input -> input.cause() == MissingInput.Cause.ABSENT)
                .map(MissingInput::region)
                .toList();
    }

    /** The spans of the other regions have no end. */
    private static long findEndOfLocalAbsence(SubscriberHistory subscriber, QueryEvent.Tentative event) {
        return subscriber.findLabel(event, 0).absentSpans().stream()
                .mapToLong(AbsentSpan::to)
                .filter(end -> end != Timestamps.END)
                .reduce(Timestamps.BEGINNING, Math::max);
    }
}
