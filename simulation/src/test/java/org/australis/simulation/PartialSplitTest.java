package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.protocol.feed.FeedState;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

class PartialSplitTest {
    private static final Topology FIVE_REGIONS = new Topology(5, 2, 1);

    @Test
    void aggregatesStayCompleteAndFreshWhenTheReplicasLoseEachOthersInput() {
        QuerySpec query = QuerySpec.of(QueryTemplate.TUMBLE, "regions = 'r2,r4'");
        Simulation simulation = startWithRemoteMembersOnEachSide(List.of(query, query.withMaxDelay(SECOND)));
        simulation.getNetwork().split(List.of("r2", "r3"), List.of("r4", "r5"));
        simulation.runFor(10 * SECOND);
        simulation.verify();
    }

    @Test
    void subscriberGetsTheRowsOfReplicasThatNoNodeJoins() {
        QuerySpec query = QuerySpec.of(QueryTemplate.UNION, "regions = 'r2,r4'");
        QuerySpec aggregate = QuerySpec.of(QueryTemplate.TUMBLE, "regions = 'r2,r4'", "parallelism = 2");
        Simulation simulation = startWithRemoteMembersOnEachSide(List.of(query, aggregate));
        List.of("r1-n1", "r1-n2")
                .forEach(name -> simulation.getWorld().getProcess(name).powerOff());
        simulation.getNetwork().split(List.of("r2", "r3"), List.of("r4", "r5"));
        simulation.runFor(10 * SECOND);
        simulation.verify();
    }

    @Test
    void queryIsStalledIfItsOnlyReachableSiteIsPaused() {
        Simulation simulation =
                new Simulation(2, new Topology(2, 2, 1), List.of(QuerySpec.of(QueryTemplate.ALL_EVENTS)));
        long resumeTime = simulation.getEventTime() + 10 * SECOND;
        simulation.getAdministrator().pauseSite(1, false, () -> simulation.getEventTime() > resumeTime);
        simulation.runFor(3 * SECOND);
        simulation.getNetwork().isolate(Topology.getSourceName(0));
        simulation.runFor(3 * SECOND);
        assertThat(simulation.getSubscribers()).allMatch(subscriber -> subscriber.getState() == FeedState.STALLED);
        simulation.verify();
    }

    private static Simulation startWithRemoteMembersOnEachSide(List<QuerySpec> queries) {
        SimulatedWorld world = new SimulatedWorld(1);
        world.getNetwork().setRoundTrip("r2", "r3", SECOND / 100);
        world.getNetwork().setRoundTrip("r4", "r5", SECOND / 100);
        return new Simulation(world, FIVE_REGIONS, queries);
    }
}
