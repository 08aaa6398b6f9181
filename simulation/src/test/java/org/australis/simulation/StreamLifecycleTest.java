package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.Scenarios.EVENTS;
import static org.australis.simulation.Scenarios.PIPELINE;
import static org.australis.simulation.Scenarios.THREE_REGIONS;
import static org.australis.simulation.Scenarios.TUMBLE;
import static org.australis.simulation.Scenarios.getNode;

import java.util.List;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.config.ClusterConfig;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedNetwork;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

class StreamLifecycleTest {
    @Test
    void queriesStayStableWhileASiteAndAWholeRegionArePaused() {
        Simulation simulation = new Simulation(1, THREE_REGIONS, List.of(EVENTS, TUMBLE, PIPELINE));
        List<Integer> sites = List.of(1, 4, 5);
        sites.forEach(site -> pauseSite(simulation, site));
        simulation.runFor(20 * SECOND);
        assertThat(simulation.getSubscribers())
                .allMatch(subscriber -> subscriber.countEvents(QueryEvent.Tentative.class, 0) == 0);
        Scenarios.assertStableAndCurrent(simulation);

        getNode(
                        simulation,
                        simulation
                                .getCluster()
                                .listMembers(InputData.EVENTS, "r3")
                                .getFirst())
                .powerOff();
        simulation.runFor(10 * SECOND);
        Scenarios.assertStableAndCurrent(simulation);
        for (int site : sites) {
            simulation.getCluster().executeSql("ALTER SITE '" + site + "' RESUME");
            simulation.runFor(2 * InputData.TICK_NANOS);
            simulation.getSource(site).setSuspended(false);
        }
        simulation.verify();
    }

    @Test
    void regionJoinsWhileOneConsumerReplicaIsCutOff() {
        List<QuerySpec> queries = List.of(QuerySpec.of(QueryTemplate.ALL_EVENTS, "regions = 'r1,r2'"), PIPELINE);
        Simulation simulation = new Simulation(new SimulatedWorld(2), THREE_REGIONS, queries, 4);
        simulation.runFor(15 * SECOND);
        simulation
                .getNetwork()
                .isolate(simulation.getCluster().listReplicas(EVENTS.name(), 0).getLast());
        simulation.addRemainingSites();
        simulation.runFor(30 * SECOND);
        assertThat(simulation.getSource(5).isStarted()).isTrue();
        simulation.healAll();
        simulation.runFor(15 * SECOND);
        // Only the replica that was cut off has the record from here on.
        getNode(
                        simulation,
                        simulation.getCluster().listReplicas(EVENTS.name(), 0).getFirst())
                .eraseDisk();
        simulation.verify();
    }

    @Test
    void restartedSourceResendsAcknowledgedAndUnacknowledgedInput() {
        Simulation simulation = Scenarios.startMixedLoad(3);
        for (int site : List.of(0, 3, 0)) {
            simulation.runFor(8 * SECOND);
            SimulatedProcess process = simulation.getWorld().getProcess(Topology.getSourceName(site));
            int resendFromTick = InputData.getTick(simulation.getEventTime() - 3 * SECOND);
            // Its last segments are committed, but their acknowledgements are lost.
            SimulatedNetwork.Split split = simulation
                    .getNetwork()
                    .splitOneWay(
                            simulation.getCluster().getConfig().nodes().stream()
                                    .map(ClusterConfig.Node::name)
                                    .toList(),
                            List.of(process.getName()));
            simulation.runFor(SECOND);
            process.powerOff();
            simulation.getSource(site).recordCrash();
            simulation.getNetwork().heal(split);
            simulation.runFor(6 * SECOND);
            simulation.getSource(site).restart(simulation.getCluster().startClient(process), resendFromTick);
        }
        simulation.verify();
    }

    @Test
    void backlogIsAcceptedOnADiskThatRefusesLiveDataBeyondAHole() {
        Simulation simulation = new Simulation(4, THREE_REGIONS, List.of(EVENTS, TUMBLE));
        simulation.getNetwork().isolate(Topology.getSourceName(2));
        simulation.runFor(60 * SECOND);
        simulation
                .getCluster()
                .getConfig()
                .nodes()
                .forEach(node -> getNode(simulation, node.name()).getDisk().setCapacity(128 << 20));
        simulation.getNetwork().heal();
        simulation.runFor(15 * SECOND);
        assertThat(simulation.getSource(2).getOutstandingCount()).isLessThan(10);
        Scenarios.assertStableAndCurrent(simulation);
        simulation.verify();
    }

    private static void pauseSite(Simulation simulation, int site) {
        simulation.getSource(site).setSuspended(true);
        simulation.getWorld().runUntil(() -> simulation.getSource(site).getOutstandingCount() == 0, SECOND);
        simulation.getCluster().executeSql("ALTER SITE '" + site + "' PAUSE");
    }
}
