package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.Scenarios.EVENTS;
import static org.australis.simulation.Scenarios.FIRST_SITE;
import static org.australis.simulation.Scenarios.PIPELINE;
import static org.australis.simulation.Scenarios.TUMBLE;
import static org.australis.simulation.Scenarios.getNode;

import java.util.List;
import java.util.function.Consumer;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.config.ClusterConfig;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.FeedState;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.junit.jupiter.api.Test;

class NodeFaultTest {
    @Test
    void everyNodeCrashesAndRestartsInTurn() {
        stopEachNodeInTurn(1, SimulatedProcess::crash, 6 * SECOND);
    }

    @Test
    void everyNodeLosesPowerInTurn() {
        stopEachNodeInTurn(2, SimulatedProcess::powerOff, 6 * SECOND);
    }

    @Test
    void everyNodeReturnsWithAnEmptyDiskInTurn() {
        stopEachNodeInTurn(3, SimulatedProcess::eraseDisk, 15 * SECOND);
    }

    @Test
    void allNodesLosePowerAtOnce() {
        Simulation simulation = Scenarios.startMixedLoad(4);
        simulation.runFor(20 * SECOND);
        simulation
                .getCluster()
                .getConfig()
                .nodes()
                .forEach(node -> getNode(simulation, node.name()).powerOff());
        simulation.runFor(10 * SECOND);
        assertThat(simulation.getSubscribers()).allMatch(subscriber -> subscriber.getState() == FeedState.STALLED);
        simulation.verify();
    }

    @Test
    void homeMembersWithEmptyAndOldDisksDoNotVouchForEachOther() {
        Simulation simulation = new Simulation(
                5, Scenarios.THREE_REGIONS, List.of(QuerySpec.of(QueryTemplate.ALL_EVENTS, "regions = 'r1,r3'")));
        List<SimulatedProcess> members = simulation.getCluster().listMembers(InputData.EVENTS, "r2").stream()
                .map(name -> getNode(simulation, name))
                .toList();
        SimulatedDisk backup = members.get(1).getDisk().copy();
        simulation.runFor(10 * SECOND);
        members.get(2).pause();
        members.get(0).eraseDisk();
        members.get(1).restoreDisk(backup);
        members.get(0).restart();
        members.get(1).restart();
        simulation.runFor(20 * SECOND);
        simulation.verify();
    }

    @Test
    void lastStageReplicasAreWipedOneAfterTheOther() {
        Simulation simulation = new Simulation(6, Scenarios.THREE_REGIONS, List.of(PIPELINE));
        simulation.runFor(40 * SECOND);
        for (String replica : simulation.getCluster().listReplicas(PIPELINE.name(), -1)) {
            getNode(simulation, replica).eraseDisk();
            getNode(simulation, replica).restart();
            simulation.runFor(25 * SECOND);
        }
        simulation.verify();
    }

    @Test
    void remoteMemberSeedsANewSetAfterARegionIsDestroyed() {
        Simulation simulation = new Simulation(7, new Topology(4, 2, 1), List.of(EVENTS, TUMBLE));
        simulation.runFor(10 * SECOND);
        List<String> nodeNames = simulation.getCluster().getConfig().listNodeNames("r2");
        nodeNames.forEach(name -> getNode(simulation, name).eraseDisk());
        simulation.runFor(30 * SECOND);
        assertThat(simulation.getCluster().listMembers(InputData.EVENTS, "r2")).doesNotContainAnyElementsOf(nodeNames);
        Scenarios.assertStableAndCurrent(simulation);
        simulation.verify();
    }

    @Test
    void pausedIngestPrimaryKeepsATightBoundAndIsReplaced() {
        Simulation simulation = new Simulation(8, Scenarios.THREE_REGIONS, List.of(FIRST_SITE));
        getNode(
                        simulation,
                        simulation
                                .getCluster()
                                .listMembers(InputData.EVENTS, "r1")
                                .getFirst())
                .pause();
        simulation.runFor(15 * SECOND);
        Scenarios.assertStableAndCurrent(simulation);
        simulation.verify();
    }

    @Test
    void queryStallsWhileEveryReplicaOfAMiddleStageIsUnreachable() {
        Simulation simulation = new Simulation(9, new Topology(3, 6, 1), List.of(PIPELINE));
        List<String> replicas = simulation.getCluster().listReplicas(PIPELINE.name(), 1);
        assertThat(replicas).doesNotContainAnyElementsOf(simulation.getCluster().listReplicas(PIPELINE.name(), -1));
        simulation.getNetwork().isolate(replicas.toArray(String[]::new));
        simulation.runFor(PIPELINE.maxDelayNanos());
        long stallTime = simulation.getEventTime();
        simulation.runFor(60 * SECOND);
        for (SubscriberHistory subscriber : simulation.getSubscribers()) {
            assertThat(subscriber.getState()).isEqualTo(FeedState.STALLED);
            assertThat(subscriber.getReceipts())
                    .noneMatch(receipt ->
                            receipt.time() > stallTime && !receipt.rows().isEmpty());
            // A subscriber also detects a stall by itself, but then cannot name the absent stage.
            assertThat(subscriber.getReceipts().stream()
                            .map(SubscriberHistory.Receipt::event)
                            .filter(QueryEvent.Status.class::isInstance))
                    .last()
                    .isInstanceOfSatisfying(
                            QueryEvent.Status.class,
                            status -> assertThat(status.missing())
                                    .anyMatch(input -> input.fragment().contains("/stage-2")));
        }
        simulation.verify();
    }

    @Test
    void replicaIsEvictedWhileItServesACutOffRegion() {
        QuerySpec query = QuerySpec.of(QueryTemplate.PIPELINE, "placement = 'staged'");
        Simulation simulation = new Simulation(10, new Topology(3, 2, 1), List.of(query));
        List<String> replicas = simulation.getCluster().listReplicas(query.name(), -1);
        simulation.getNetwork().isolate(getNode(simulation, replicas.getFirst()).getRegion());
        simulation.runFor(1200 * SECOND);
        simulation.verify();
    }

    @Test
    void crashedReplicaIsReplaced() {
        Simulation simulation = new Simulation(11, Scenarios.THREE_REGIONS, List.of(PIPELINE));
        String replica =
                simulation.getCluster().listReplicas(PIPELINE.name(), 1).getFirst();
        getNode(simulation, replica).crash();
        simulation.runFor(120 * SECOND);
        assertThat(simulation.getCluster().listReplicas(PIPELINE.name(), 1))
                .hasSize(2)
                .doesNotContain(replica);
        Scenarios.assertStableAndCurrent(simulation);
        simulation.verify();
    }

    @Test
    void pausedSubscriberDoesNotAffectOthers() {
        Simulation simulation = Scenarios.startMixedLoad(12);
        getNode(simulation, "subscriber-r3").pause();
        simulation.runFor(60 * SECOND);
        assertThat(simulation.getSubscriber(EVENTS, "r1").countEvents(QueryEvent.Tentative.class, 0))
                .isZero();
        simulation.verify();
    }

    @Test
    void fullDiskLosesNothingAndDrains() {
        Simulation simulation = Scenarios.startMixedLoad(13);
        SimulatedDisk disk = getNode(
                        simulation,
                        simulation
                                .getCluster()
                                .listMembers(InputData.EVENTS, "r1")
                                .getFirst())
                .getDisk();
        disk.setCapacity(disk.getUsedBytes() + 1000);
        simulation.runFor(30 * SECOND);
        simulation.verify();
    }

    @Test
    void everyDiskIsFullUntilSpaceIsFreed() {
        Simulation simulation = Scenarios.startMixedLoad(14);
        simulation.runFor(15 * SECOND);
        for (ClusterConfig.Node node : simulation.getCluster().getConfig().nodes()) {
            SimulatedDisk disk = getNode(simulation, node.name()).getDisk();
            disk.setCapacity(disk.getUsedBytes());
        }
        simulation.runFor(30 * SECOND);
        assertThat(simulation.getSource(0).getOutstandingCount()).isGreaterThan(100);
        simulation.verify();
    }

    /** The member that takes over starts its scan later, and so cuts the pane into other segments. */
    @Test
    void switchOfTheScanReplicaInsideAPaneCountsNothingTwice() {
        Simulation simulation = new Simulation(
                15,
                Scenarios.THREE_REGIONS,
                List.of(TUMBLE, QuerySpec.of(QueryTemplate.HOP), QuerySpec.of(QueryTemplate.LONG_HOP)));
        for (long offsetMillis = 30; offsetMillis < 1000; offsetMillis += 190) {
            simulation.runFor(SECOND - simulation.getEventTime() % SECOND + offsetMillis * Timestamps.MILLISECOND);
            SimulatedProcess primary = getNode(
                    simulation,
                    simulation.getCluster().listMembers(InputData.EVENTS, "r2").getFirst());
            primary.pause();
            simulation.runFor(1300 * Timestamps.MILLISECOND);
            primary.resume();
            simulation.runFor(5 * SECOND);
        }
        simulation.verify();
    }

    private static void stopEachNodeInTurn(long seed, Consumer<SimulatedProcess> stop, long gapNanos) {
        Simulation simulation = Scenarios.startMixedLoad(seed);
        for (ClusterConfig.Node node : simulation.getCluster().getConfig().nodes()) {
            stop.accept(getNode(simulation, node.name()));
            simulation.runFor(4 * SECOND);
            getNode(simulation, node.name()).restart();
            simulation.runFor(gapNanos);
        }
        simulation.verify();
    }
}
