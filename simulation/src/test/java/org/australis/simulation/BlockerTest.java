package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.Scenarios.EVENTS;
import static org.australis.simulation.Scenarios.THREE_REGIONS;
import static org.australis.simulation.Scenarios.getNode;

import java.util.List;
import org.australis.protocol.admin.Blocker;
import org.junit.jupiter.api.Test;

/** The status of a query names what it waits for, since when and why. */
class BlockerTest {
    private final Simulation simulation = new Simulation(1, THREE_REGIONS, List.of(EVENTS));

    @Test
    void separatesSourceThatIsDownFromSilentPipeline() {
        simulation.runFor(3 * SECOND);
        assertThat(listBlockers()).isEmpty();
        long faultTime = simulation.getEventTime();
        simulation.getSource(2).stopSending();
        simulation.getSource(3).setSuspended(true);
        simulation.runFor(8 * SECOND);
        assertThat(listBlockers())
                .allSatisfy(blocker -> assertThat(blocker.input().since()).isBetween(faultTime - SECOND, faultTime))
                .extracting(blocker -> blocker.cause() + " " + blocker.input().sites())
                .containsExactlyInAnyOrder("SOURCE_DOWN [2]", "PIPELINE_SILENT [3]");
    }

    @Test
    void namesTheLinkOfAnIsolatedRegion() {
        simulation.getNetwork().isolate("r2");
        simulation.runFor(10 * SECOND);
        assertThat(listBlockers())
                .extracting(blocker -> blocker.cause() + " " + blocker.input().region())
                .containsOnly("LINK r2");
    }

    @Test
    void namesTheNodesOfALostFragment() {
        List<String> replicas = simulation.getCluster().listReplicas(EVENTS.name(), 0);
        replicas.forEach(node -> getNode(simulation, node).crash());
        simulation.runFor(8 * SECOND);
        assertThat(listBlockers()).singleElement().satisfies(blocker -> {
            assertThat(blocker.cause()).isEqualTo(Blocker.Cause.NODE_DOWN);
            assertThat(blocker.input().fragment()).isEqualTo(EVENTS.name() + "/stage-1");
            assertThat(blocker.detail()).contains(replicas);
        });
    }

    @Test
    void namesFullDisks() {
        simulation
                .getCluster()
                .getConfig()
                .nodes()
                .forEach(node -> getNode(simulation, node.name()).getDisk().setCapacity(32 << 20));
        simulation.runFor(8 * SECOND);
        assertThat(listBlockers()).extracting(Blocker::cause).containsOnly(Blocker.Cause.DISK);
    }

    @Test
    void namesSlowSyncs() {
        simulation
                .getCluster()
                .getConfig()
                .nodes()
                .forEach(node -> getNode(simulation, node.name()).getDisk().hangSyncs());
        simulation.runFor(8 * SECOND);
        assertThat(listBlockers()).isNotEmpty().allSatisfy(blocker -> {
            assertThat(blocker.cause()).isEqualTo(Blocker.Cause.DISK);
            assertThat(blocker.detail()).startsWith("a sync takes");
        });
    }

    private List<Blocker> listBlockers() {
        SimulatedCluster cluster = simulation.getCluster();
        return cluster.await(cluster.getAdmin().getStatus(EVENTS.name()))
                .queries()
                .getFirst()
                .blockers();
    }
}
