package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.australis.client.admin.AdminClient;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.Blocker;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.protocol.admin.ClusterStatus.QueryStatus;
import org.australis.protocol.feed.FeedState;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.random.FaultKind;
import org.australis.simulation.random.RandomSimulation;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A query is reported as stable only while its output is complete and current. */
class QueryStatusTest {
    private static final String NAME = Scenarios.EVENTS.name();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void outputThatIsBehindForLackOfProcessingTimeIsNotStable(boolean hasOneFragment) {
        QuerySpec query = hasOneFragment
                ? QuerySpec.of(QueryTemplate.ALL_EVENTS, "regions = 'r1,r2'")
                : new QuerySpec(
                        NAME, QueryTemplate.SELF_JOIN, 3 * SECOND, List.of("regions = 'r1,r2'", "parallelism = 2"));
        Simulation simulation = new Simulation(1, Scenarios.THREE_REGIONS, List.of(query));
        List<String> scanNodes = simulation.getCluster().listReplicas(NAME, 0);
        scanNodes.forEach(node -> Scenarios.getNode(simulation, node).setMaxStepNanos(30 * SECOND));
        simulation.runFor(4 * SECOND);
        assertThat(getLastState(simulation.getSubscribers().getFirst())).isNotEqualTo(FeedState.STABLE);
        assertThat(getStatus(simulation.getCluster()).state()).isNotEqualTo(FeedState.STABLE);
        assertThat(getStatus(simulation.getCluster()).missing()).isNotEmpty();

        scanNodes.forEach(node -> Scenarios.getNode(simulation, node).setMaxStepNanos(0));
        simulation.runFor(45 * SECOND);
        Scenarios.assertStableAndCurrent(simulation);
        assertThat(getStatus(simulation.getCluster()).state()).isEqualTo(FeedState.STABLE);
    }

    @Test
    void lossOfEveryReplicaIsAStallWhileAReplacementWaitsForItsBoundary() {
        Simulation simulation = new Simulation(
                1, new Topology(4, 3, 1), List.of(QuerySpec.of(QueryTemplate.ALL_EVENTS, "regions = 'r3,r4'")));
        List<String> replicas = simulation.getCluster().listReplicas(NAME, -1);
        simulation
                .getCluster()
                .executeSql("CREATE OR REPLACE QUERY " + NAME + " WITH (regions = 'r1,r2', start = '"
                        + Timestamps.format(simulation.getEventTime() / SECOND * SECOND + 3600 * SECOND)
                        + "') AS SELECT * FROM events");
        simulation.runFor(5 * SECOND);
        assertThat(getStatus(simulation.getCluster()).state()).isEqualTo(FeedState.STABLE);
        replicas.forEach(node -> Scenarios.getNode(simulation, node).kill());
        simulation.runFor(3 * SECOND);
        assertThat(getLastState(simulation.getSubscribers().getFirst())).isEqualTo(FeedState.STALLED);
        QueryStatus status = getStatus(simulation.getCluster());
        assertThat(status.state()).isEqualTo(FeedState.STALLED);
        assertThat(status.blockers()).extracting(Blocker::cause).containsExactly(Blocker.Cause.NODE_DOWN);
    }

    @Test
    void replicaThatRestartsInASplitIsNeverStable() {
        Simulation simulation = new Simulation(
                1, new Topology(3, 1, 1), List.of(QuerySpec.of(QueryTemplate.ALL_EVENTS, "regions = 'r1,r3'")));
        simulation.runFor(12 * SECOND);
        simulation.getNetwork().isolate("r3");
        simulation.runFor(10 * SECOND);
        SimulatedProcess node = Scenarios.getNode(
                simulation,
                simulation.getCluster().listReplicas(NAME, -1).stream()
                        .filter(name -> name.startsWith("r3"))
                        .findFirst()
                        .orElseThrow());
        AdminClient admin = new AdminClient(simulation.getCluster().createClient("operator", "r3"));
        node.kill();
        node.restart();
        simulation.runFor(SECOND / 5);
        List<CompletableFuture<ClusterStatus>> statuses = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            statuses.add(admin.getStatus(NAME));
            simulation.runFor(SECOND / 3);
        }
        assertThat(statuses)
                .extracting(status -> simulation
                        .getCluster()
                        .await(status)
                        .queries()
                        .getFirst()
                        .state())
                .doesNotContain(FeedState.STABLE);
    }

    @Test
    void queryWithoutStreamsOrSourcesNamesTheSource() {
        SimulatedWorld world = new SimulatedWorld(1);
        SimulatedCluster cluster = new SimulatedCluster(world, new Topology(3, 2, 1).createConfig());
        cluster.executeSql(
                "CREATE TABLE t (ts TIMESTAMP(6) NOT NULL, n INT); CREATE QUERY " + NAME + " AS SELECT n FROM t");
        world.runFor(5 * SECOND);
        assertThat(getStatus(cluster).blockers()).extracting(Blocker::cause).containsExactly(Blocker.Cause.SOURCE_DOWN);
        cluster.executeSql("CREATE STREAM 's' INTO t WITH (region = 'r1')");
        world.runFor(5 * SECOND);
        assertThat(getStatus(cluster).blockers()).extracting(Blocker::cause).containsExactly(Blocker.Cause.SOURCE_DOWN);
    }

    /** In these seeds, overlapping faults delay every replica's report of the stall beyond {@code max_delay}. */
    @ParameterizedTest
    @ValueSource(longs = {8810784, 8811038, 8810304, 7730077})
    void subscriberReportsAStallByItself(long seed) {
        new RandomSimulation(seed, FaultKind.ALL, true).run();
    }

    @Test
    void subscriptionIsStableWhileADelayedSourceIsBeforeItsStart() {
        assertThat(subscribeToDelayedSource(30).getState()).isEqualTo(FeedState.STABLE);
    }

    @Test
    void subscriptionIsStableAfterADelayedSourceHasPassedItsStart() {
        assertThat(subscribeToDelayedSource(5).getState()).isEqualTo(FeedState.STABLE);
    }

    /** Subscribes at {@code fromSecond}, then sends seconds 0 to 11 in real time, at least 60 s behind the wall clock. */
    private static RecordReader subscribeToDelayedSource(long fromSecond) {
        ScriptedCluster script = ScriptedCluster.startWithStreams(1, 1);
        script.world.runFor(60 * SECOND);
        script.cluster.executeSql("CREATE QUERY q AS SELECT amount FROM readings");
        RecordReader reader = script.subscribe("q", fromSecond * SECOND);
        for (int second = 0; second < 12; second++) {
            script.sendSecond(1, second);
            script.world.runFor(SECOND);
        }
        return reader;
    }

    private static QueryStatus getStatus(SimulatedCluster cluster) {
        return cluster.await(cluster.getAdmin().getStatus(NAME)).queries().getFirst();
    }

    private static FeedState getLastState(SubscriberHistory subscriber) {
        return subscriber.getReceipts().stream()
                .flatMap(receipt -> receipt.event() instanceof QueryEvent.Status status
                        ? Stream.of(status.state())
                        : Stream.empty())
                .reduce(FeedState.STABLE, (_, last) -> last);
    }
}
