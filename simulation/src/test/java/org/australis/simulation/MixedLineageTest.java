package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.io.Capacities;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Row;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No stage combines rows that were computed over different input, and a chain's output continues after a change of replica. */
class MixedLineageTest {
    @ParameterizedTest
    @EnumSource(names = {"FRAME_CHAIN", "LONG_FRAME_CHAIN", "CUMULATE_CHAIN"})
    void rowsAreTrueThroughMovingSplits(QueryTemplate template) {
        Simulation simulation = new Simulation(
                1, new Topology(4, 2, 1), List.of(QuerySpec.of(template, "placement = 'staged'", "regions = 'r1,r3'")));
        for (List<String> regions : List.of(
                List.of("r1", "r2", "r3", "r4"), List.of("r1", "r4", "r2", "r3"), List.of("r1", "r2", "r3", "r4"))) {
            simulation.getNetwork().heal();
            simulation.getNetwork().split(regions.subList(0, 2), regions.subList(2, 4));
            simulation.runFor(8 * SECOND);
            assertRecentRows(simulation, simulation.getSubscribers().getFirst());
        }
        simulation.verify();
    }

    @ParameterizedTest
    @EnumSource(names = {"FRAME_CHAIN", "LONG_FRAME_CHAIN", "CUMULATE_CHAIN"})
    void rowsOfAChainAcrossRegionsAreTrueThroughMovingSplits(QueryTemplate template) {
        Simulation simulation =
                new Simulation(1, new Topology(4, 2, 1), List.of(QuerySpec.of(template, "placement = 'scattered'")));
        for (String partner : List.of("r2", "r4", "r3")) {
            simulation.getNetwork().heal();
            simulation
                    .getNetwork()
                    .split(
                            List.of("r1", partner),
                            Stream.of("r2", "r3", "r4")
                                    .filter(region -> !region.equals(partner))
                                    .toList());
            simulation.runFor(8 * SECOND);
        }
        simulation.verify();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void longFrameContinuesAfterItsProducerIsKilledInAnOutage(int replicaIndex) {
        QuerySpec query = QuerySpec.of(QueryTemplate.LONG_FRAME_CHAIN, "placement = 'scattered'");
        Simulation simulation = new Simulation(1, Scenarios.THREE_REGIONS, List.of(query));
        simulation.getSource(1).setSilent(true);
        simulation.runFor(8 * SECOND);
        Scenarios.getNode(
                        simulation,
                        simulation.getCluster().listReplicas(query.name(), 3).get(replicaIndex))
                .kill();
        simulation.runFor(8 * SECOND);
        simulation.getSubscribers().forEach(subscriber -> assertRecentRows(simulation, subscriber));
        simulation.verify();
    }

    @Test
    void longFrameContinuesDuringASlowCorrection() {
        QuerySpec query = QuerySpec.of(QueryTemplate.LONG_FRAME_CHAIN, "placement = 'staged'", "regions = 'r1,r2'");
        SimulatedWorld world = new SimulatedWorld(1);
        world.setCapacities(new Capacities(16, 4 << 20, 64 << 10, 32 << 20, 96 << 20, 1L << 30));
        Simulation simulation = new Simulation(world, Scenarios.THREE_REGIONS, List.of(query));
        simulation.getNetwork().isolate("r3");
        simulation.runFor(20 * SECOND);
        world.listProcesses().forEach(process -> process.setWorkerSlowdown(400));
        simulation.getNetwork().heal();
        SubscriberHistory subscriber = simulation.getSubscribers().getFirst();
        for (int second = 0; second < 12; second++) {
            simulation.runFor(SECOND);
            assertRecentRows(simulation, subscriber);
        }
        assertThat(subscriber.isStableAndCurrent())
                .as("whether the correction has ended")
                .isFalse();
    }

    @Test
    void longFrameResumesAfterAStormBeforeTheCorrectionEnds() {
        QuerySpec query = QuerySpec.of(QueryTemplate.LONG_FRAME_CHAIN, "placement = 'staged'");
        SimulatedWorld world = new SimulatedWorld(1);
        world.setCapacities(new Capacities(16, 4 << 20, 64 << 10, 32 << 20, 96 << 20, 1L << 30));
        Simulation simulation = new Simulation(world, new Topology(4, 2, 1), List.of(query));
        // The stages are already tentative when the storm begins.
        simulation.getSource(1).setSilent(true);
        simulation.runFor(5 * SECOND);
        simulation.getSource(1).setSilent(false);
        List.of("r1", "r2", "r3").forEach(simulation.getNetwork()::isolate);
        simulation.runFor(20 * SECOND);
        world.listProcesses().forEach(process -> process.setWorkerSlowdown(400));

        simulation.getNetwork().heal();
        simulation.runFor(2 * SECOND);

        SubscriberHistory subscriber = simulation.getSubscribers().getFirst();
        for (int second = 0; second < 10; second++) {
            simulation.runFor(SECOND);
            assertRecentRows(simulation, subscriber);
        }
        assertThat(subscriber.isStableAndCurrent())
                .as("whether the correction has ended")
                .isFalse();
        assertThat(subscriber.getReceipts().stream().flatMap(receipt -> receipt.rows().stream()))
                .allMatch(row -> Long.valueOf(0).equals(row.values().getLast()));
    }

    @Test
    void longFrameContinuesWhileOneProducerPartitionIsUnreachable() {
        Simulation simulation = isolateProducerPartition();

        simulation.runFor(12 * SECOND);
        assertRecentRows(simulation, simulation.getSubscribers().getFirst());
    }

    @Test
    void longFrameKeepsItsEarlierInputWhenOneProducerPartitionBecomesUnreachable() {
        Simulation simulation = isolateProducerPartition();
        simulation.runFor(5 * SECOND);

        simulation.getNetwork().heal();
        simulation.runFor(20 * SECOND);

        // Only a site is still silent, so an absent fragment stands for input that a reset has discarded.
        QueryEvent.Tentative newest = simulation.getSubscribers().getFirst().getReceipts().stream()
                .flatMap(receipt ->
                        receipt.event() instanceof QueryEvent.Tentative event ? Stream.of(event) : Stream.empty())
                .max(Comparator.comparingLong(QueryEvent.Tentative::to))
                .orElseThrow();
        assertThat(newest.missing()).allMatch(input -> input.fragment().isEmpty());
    }

    @Test
    void longFrameMeetsItsBoundWhenOneProducerPartitionBecomesUnreachable() {
        Simulation simulation = isolateProducerPartition();

        for (int second = 0; second < 8; second++) {
            simulation.runFor(SECOND);
            assertRecentRows(simulation, simulation.getSubscribers().getFirst());
        }
    }

    private static Simulation isolateProducerPartition() {
        QuerySpec query = QuerySpec.of(QueryTemplate.LONG_FRAME_CHAIN, "placement = 'scattered'", "parallelism = 2");
        Simulation simulation = new Simulation(1, new Topology(3, 6, 1), List.of(query));
        simulation.getSource(1).setSilent(true);
        simulation.runFor(8 * SECOND);
        simulation.getCluster().listReplicas(query.name(), -3).forEach(simulation.getNetwork()::isolate);
        return simulation;
    }

    private static void assertRecentRows(Simulation simulation, SubscriberHistory subscriber) {
        assertThat(subscriber.getReceipts().stream()
                        .flatMap(receipt -> receipt.rows().stream())
                        .mapToLong(Row::time)
                        .max()
                        .orElseThrow())
                .as("the time of the newest row of %s", subscriber)
                .isGreaterThan(simulation.getEventTime() - 3 * SECOND);
    }
}
