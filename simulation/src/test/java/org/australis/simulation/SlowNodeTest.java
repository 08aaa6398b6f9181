package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.io.Capacities;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that lacks processing time, or whose disk has stalled, delays no output for longer than another takes to replace it. */
class SlowNodeTest {
    @Test
    void spanThatIsSkippedInASplitGetsTentativeOutput() {
        Simulation simulation = startSimulation();
        simulation.getNetwork().isolate("r3");
        simulation.runFor(10 * SECOND);
        List<String> replicas = simulation.getCluster().listReplicas(Scenarios.EVENTS.name(), -1);
        long from = simulation.getEventTime();
        setMaxStepNanos(simulation, replicas, 5 * SECOND);
        simulation.runFor(40 * SECOND);
        setMaxStepNanos(simulation, replicas, 0);
        long to = simulation.getEventTime();
        simulation.runFor(30 * SECOND);

        SpanSet deliveredSpans = new SpanSet();
        for (SubscriberHistory.Receipt receipt :
                simulation.getSubscribers().getFirst().getReceipts()) {
            if (receipt.event() instanceof QueryEvent.Tentative event) {
                deliveredSpans.add(event.from(), event.to());
            }
        }
        assertThat(deliveredSpans.findGaps(from, to)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void anotherIngestMemberReplacesASlowOne(int memberIndex) {
        Simulation simulation = new Simulation(
                1, Scenarios.THREE_REGIONS, List.of(QuerySpec.of(QueryTemplate.ALL_EVENTS, "regions = 'r1,r2'")));
        setMaxStepNanos(
                simulation,
                List.of(simulation.getCluster().listMembers("events", "r3").get(memberIndex)),
                30 * SECOND);
        simulation.runFor(5 * SECOND);
        for (int second = 0; second < 30; second++) {
            simulation.runFor(SECOND);
            assertThat(simulation.getSubscribers().getFirst().getStableFrontier())
                    .isGreaterThan(simulation.getEventTime() - 3 * SECOND);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void recordIsReadFromTheReplicaWhoseDiskWorks(int replicaIndex) {
        Simulation simulation = startSimulation();
        simulation.runFor(30 * SECOND);
        long stallTime = simulation.getEventTime();
        SimulatedProcess node = Scenarios.getNode(
                simulation,
                simulation
                        .getCluster()
                        .listReplicas(Scenarios.EVENTS.name(), -1)
                        .get(replicaIndex));
        node.getDisk().evictCachedBytes();
        node.getDisk().hangSyncs();
        RecordReader reader = new RecordReader(
                simulation.getCluster().createClient("reader", node.getRegion()),
                Scenarios.EVENTS.name(),
                Timestamps.BEGINNING);
        simulation.runFor(10 * SECOND);
        assertThat(reader.getFrontier()).isGreaterThan(stallTime - SECOND);
        reader.assertExactRows(simulation, QueryTemplate.ALL_EVENTS);
    }

    @Test
    void backfillDoesNotStarveACorrection() {
        SimulatedWorld world = new SimulatedWorld(1);
        world.setCapacities(new Capacities(16, 4 << 20, 64 << 10, 32 << 20, 96 << 20, 1L << 30));
        Simulation simulation = new Simulation(world, Scenarios.THREE_REGIONS, List.of(Scenarios.EVENTS));
        simulation.runFor(200 * SECOND);
        world.listProcesses().forEach(process -> process.setWorkerSlowdown(20));
        for (int index = 0; index < 2; index++) {
            simulation
                    .getCluster()
                    .executeSql("CREATE QUERY backfill" + index
                            + " WITH (start = 'earliest') AS SELECT id FROM events WHERE amount > 20");
        }
        simulation.getNetwork().isolate("r3");
        simulation.runFor(10 * SECOND);
        simulation.getNetwork().heal();
        long healingTime = world.getTime();
        world.runUntil(simulation.getSubscribers().getFirst()::isStableAndCurrent, 120 * SECOND);
        assertThat(world.getTime() - healingTime).isLessThan(15 * SECOND);
    }

    private static Simulation startSimulation() {
        return new Simulation(1, Scenarios.THREE_REGIONS, List.of(Scenarios.EVENTS));
    }

    private static void setMaxStepNanos(Simulation simulation, List<String> nodes, long nanos) {
        nodes.forEach(node -> Scenarios.getNode(simulation, node).setMaxStepNanos(nanos));
    }
}
