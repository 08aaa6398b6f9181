package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.client.admin.AdminClient;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A region is cut off after the restart of all its nodes, before its ingest set has returned. */
class RestartedRegionTest {
    private static final QuerySpec QUERY = QuerySpec.of(QueryTemplate.ALL_EVENTS, "regions = 'r1,r3'");

    private final Simulation simulation = new Simulation(1, new Topology(3, 2, 1), List.of(QUERY));
    private final SimulatedCluster cluster = simulation.getCluster();
    private final List<String> homeNodes = cluster.getConfig().listNodeNames("r3");

    /** An agent sends nothing before it has this status. */
    @Test
    void restartedAgentGetsTheStatusOfItsStreams() {
        restartIntoSplit(true);
        AdminClient agent = new AdminClient(cluster.createClient("agent", "r3"));
        simulation.runFor(5 * SECOND);

        assertThat(cluster.await(agent.getStatus("")).streams())
                .filteredOn(stream -> stream.region().equals("r3"))
                .isNotEmpty()
                .allMatch(stream -> stream.state().equals("active"));
    }

    private void restartIntoSplit(boolean knowsEviction) {
        homeNodes.forEach(node -> Scenarios.getNode(simulation, node).kill());
        simulation.runFor(12 * SECOND);
        homeNodes.forEach(node -> Scenarios.getNode(simulation, node).restart());
        if (knowsEviction) {
            simulation
                    .getWorld()
                    .runUntil(() -> homeNodes.stream().allMatch(node -> isReleased(cluster, node)), 10 * SECOND);
        }
        simulation.getNetwork().isolate("r3");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsInputGivesTentativeOutput(boolean knowsEviction) {
        restartIntoSplit(knowsEviction);
        long splitTime = simulation.getEventTime();
        simulation.runFor(20 * SECOND);

        assertThat(cluster.listMembers("events", "r3")).doesNotContainAnyElementsOf(homeNodes);
        assertThat(Scenarios.listTentativeSites(
                        simulation.getSubscriber(QUERY, "r3"), splitTime + 15 * SECOND, splitTime + 20 * SECOND))
                .hasSize(1);
        simulation.verify();
    }

    private static boolean isReleased(SimulatedCluster cluster, String node) {
        return !cluster.getNode(node)
                .getCatalog()
                .getSnapshot()
                .get(PartitionEntry.KIND, "events/r3")
                .listHolders()
                .contains(node);
    }
}
