package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.Scenarios.EVENTS;
import static org.australis.simulation.Scenarios.FIRST_SITE;
import static org.australis.simulation.Scenarios.PIPELINE;
import static org.australis.simulation.Scenarios.TUMBLE;
import static org.australis.simulation.Scenarios.listTentativeSites;

import java.util.List;
import java.util.stream.IntStream;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.FeedState;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedNetwork;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

class NetworkFaultTest {
    @Test
    void regionSplitGivesTentativeOutputOnlyToQueriesThatReadTheRegion() {
        Simulation simulation = new Simulation(1, new Topology(4, 3, 1), Scenarios.listAllQueries());
        long splitTime = simulation.getEventTime();
        simulation.getNetwork().isolate("r2");
        simulation.runFor(60 * SECOND);
        assertThat(listTentativeSites(simulation.getSubscriber(EVENTS, "r1"), splitTime, Timestamps.END))
                .containsExactlyInAnyOrder(0, 2, 3);
        for (SubscriberHistory subscriber : simulation.getSubscribers()) {
            assertThat(subscriber.countEvents(QueryEvent.Tentative.class, splitTime + 5 * SECOND) > 0)
                    .as("%s is tentative", subscriber)
                    .isEqualTo(subscriber.getQuery().template() != QueryTemplate.FIRST_SITE);
        }
        simulation.verify();
    }

    @Test
    void queryThatReadsNothingFromACutOffRegionStaysStableForTenMinutes() {
        Simulation simulation = new Simulation(1, new Topology(4, 2, 1), List.of(FIRST_SITE, TUMBLE));
        long splitTime = simulation.getEventTime();
        simulation.getNetwork().isolate("r2");
        simulation.runFor(600 * SECOND);
        assertThat(simulation
                        .getSubscriber(FIRST_SITE, "r1")
                        .countEvents(QueryEvent.Tentative.class, splitTime + 5 * SECOND))
                .isZero();
        simulation.verify();
    }

    @Test
    void halfSplitKeepsBothSidesAnswering() {
        QuerySpec events = QuerySpec.of(QueryTemplate.ALL_EVENTS, "regions = 'r1,r4'");
        Simulation simulation = new Simulation(2, new Topology(4, 2, 1), Scenarios.listAllQueries("regions = 'r1,r4'"));
        long splitTime = simulation.getEventTime();
        simulation.getNetwork().isolate("r1", "r2");
        simulation.runFor(60 * SECOND);
        assertThat(listTentativeSites(simulation.getSubscriber(events, "r1"), splitTime, Timestamps.END))
                .containsExactlyInAnyOrder(0, 1);
        assertThat(listTentativeSites(simulation.getSubscriber(events, "r4"), splitTime, Timestamps.END))
                .containsExactlyInAnyOrder(2, 3);
        simulation.verify();
    }

    @Test
    void everyRegionIsCutOffFromEveryOther() {
        Simulation simulation = Scenarios.startMixedLoad(3);
        Scenarios.THREE_REGIONS.listRegions().forEach(simulation.getNetwork()::isolate);
        simulation.runFor(120 * SECOND);
        simulation.verify();
    }

    @Test
    void queriesStallWhileEverySourceIsCutOff() {
        Simulation simulation = Scenarios.startMixedLoad(4);
        simulation
                .getNetwork()
                .isolate(IntStream.range(0, 6).mapToObj(Topology::getSourceName).toArray(String[]::new));
        simulation.runFor(30 * SECOND);
        assertThat(simulation.getSubscribers()).allMatch(subscriber -> subscriber.getState() == FeedState.STALLED);
        simulation.verify();
    }

    @Test
    void lateInputIsRevisedInWhileAnotherRegionStaysCutOff() {
        QuerySpec events = QuerySpec.of(QueryTemplate.ALL_EVENTS, "regions = 'r1,r4'");
        Simulation simulation = new Simulation(5, new Topology(4, 2, 1), List.of(events, TUMBLE));
        simulation.getNetwork().isolate("r2");
        simulation.getNetwork().setExtraDelay(Topology.getSourceName(3), 2500 * MILLISECOND);
        simulation.runFor(20 * SECOND);
        long shortSplitTime = simulation.getEventTime();
        SimulatedNetwork.Split shortSplit = simulation.getNetwork().isolate("r3");
        simulation.runFor(5 * SECOND);
        simulation.getNetwork().heal(shortSplit);
        simulation.runFor(15 * SECOND);
        assertThat(listTentativeSites(simulation.getSubscriber(events, "r1"), shortSplitTime, shortSplitTime + SECOND))
                .containsExactlyInAnyOrder(0, 2, 3);
        simulation.verify();
    }

    @Test
    void secondFaultDuringACorrection() {
        for (long delayMillis : new long[] {100, 400, 700, 1500}) {
            Simulation simulation = Scenarios.startMixedLoad(delayMillis);
            simulation.getNetwork().isolate("r2");
            simulation.runFor(30 * SECOND);
            simulation.getNetwork().heal();
            simulation.runFor(delayMillis * MILLISECOND);
            Scenarios.getNode(
                            simulation,
                            simulation
                                    .getCluster()
                                    .listReplicas(TUMBLE.name(), -1)
                                    .getFirst())
                    .crash();
            simulation.getNetwork().isolate("r3");
            simulation.runFor(10 * SECOND);
            simulation.verify();
        }
    }

    @Test
    void replicasThatReachDifferentRegionsTogetherDeliverAllInput() {
        QuerySpec events = QuerySpec.of(QueryTemplate.ALL_EVENTS, "regions = 'r2,r3'");
        Simulation simulation = new Simulation(7, new Topology(5, 2, 1), List.of(events));
        simulation.getNetwork().split(List.of("r2", "r4"), List.of("r3", "r5"));
        simulation.runFor(20 * SECOND);
        Scenarios.assertStableAndCurrent(simulation);
        simulation.verify();
    }

    @Test
    void oneWaySplitCausesNoLastingTentativeOutput() {
        Simulation simulation = Scenarios.startMixedLoad(8);
        simulation.getNetwork().splitOneWay(List.of("r1"), List.of("r2"));
        simulation.runFor(20 * SECOND);
        Scenarios.assertStableAndCurrent(simulation);
        simulation.verify();
    }

    @Test
    void delayedSourceLeavesTheLongerBoundStable() {
        QuerySpec tightQuery = TUMBLE.withMaxDelay(SECOND);
        Simulation simulation = new Simulation(9, Scenarios.THREE_REGIONS, List.of(TUMBLE, tightQuery));
        simulation.getNetwork().setExtraDelay(Topology.getSourceName(1), 700 * MILLISECOND);
        simulation.runFor(20 * SECOND);
        assertThat(simulation.getSubscriber(TUMBLE, "r1").countEvents(QueryEvent.Tentative.class, 0))
                .isZero();
        simulation.verify();
    }

    @Test
    void slowIngestMemberIsNotReadWhileAnotherIsCurrent() {
        Simulation simulation = new Simulation(12, Scenarios.THREE_REGIONS, List.of(EVENTS.withMaxDelay(SECOND)));
        simulation
                .getNetwork()
                .setExtraDelay(
                        simulation
                                .getCluster()
                                .listMembers(InputData.EVENTS, "r2")
                                .getFirst(),
                        1500 * MILLISECOND);
        simulation.runFor(40 * SECOND);
        simulation.verify();
    }

    @Test
    void shortBoundOnLongLinksBecomesStableAgain() {
        SimulatedWorld world = new SimulatedWorld(13);
        world.getNetwork().setDefaultRoundTrips(MILLISECOND, 140 * MILLISECOND);
        Simulation simulation = new Simulation(world, new Topology(2, 2, 1), List.of(EVENTS.withMaxDelay(SECOND)));
        simulation.getNetwork().isolate("r2");
        simulation.runFor(5 * SECOND);
        simulation.getNetwork().heal();
        simulation.runFor(5 * SECOND);
        Scenarios.assertStableAndCurrent(simulation);
        simulation.verify();
    }

    @Test
    void firstStreamOfARegionIsCreatedWhileOneReplicaIsCutOff() {
        QuerySpec query = QuerySpec.of(QueryTemplate.HOP, "regions = 'r1,r2'");
        Simulation simulation = new Simulation(new SimulatedWorld(14), new Topology(3, 3, 1), List.of(query), 2);
        simulation
                .getNetwork()
                .isolate(simulation.getCluster().listReplicas(query.name(), -1).getLast());
        simulation.addRemainingSites();
        simulation.runFor(20 * SECOND);
        long healTime = simulation.getEventTime();
        assertThat(simulation.verify().isSending(2, InputData.getTick(healTime)))
                .isTrue();
    }

    @Test
    void linkFlapsEverySecond() {
        Simulation simulation = Scenarios.startMixedLoad(10);
        for (int round = 0; round < 15; round++) {
            simulation.getNetwork().isolate("r2");
            simulation.runFor(SECOND);
            simulation.getNetwork().heal();
            simulation.runFor(SECOND);
        }
        simulation.verify();
    }

    @Test
    void queryIsCreatedWhileAnUpstreamRegionIsCutOff() {
        Simulation simulation = new Simulation(11, Scenarios.THREE_REGIONS, List.of(FIRST_SITE, PIPELINE));
        simulation.getNetwork().isolate("r2");
        simulation.runFor(15 * SECOND);
        simulation.createQuery(QuerySpec.of(QueryTemplate.HOP, "start = 'earliest'"));
        simulation.runFor(10 * SECOND);
        simulation.verify();
    }
}
