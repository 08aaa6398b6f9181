package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.io.Capacities;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

/** N2921: a head has paused its tree in a short overload, and the correction is slower than real time, as it is over a burst. */
class PausedTreeTest {
    @Test
    void liveOutputResumesBeforeTheCorrectionEnds() {
        SimulatedWorld world = new SimulatedWorld(1);
        world.setCapacities(new Capacities(4, 4 << 20, 64 << 10, 32 << 20, 96 << 20, 256 << 20));
        QuerySpec query =
                QuerySpec.of(QueryTemplate.LAG_AND_ROWS, "placement = 'staged', parallelism = 2, regions = 'r1,r3'");
        Simulation simulation = new Simulation(world, new Topology(3, 3, 2), List.of(query));
        SubscriberHistory subscriber = simulation.getSubscriber(query, "r1");
        List<SimulatedProcess> nodes = simulation.getCluster().getConfig().nodes().stream()
                .map(node -> world.getProcess(node.name()))
                .toList();
        simulation.getNetwork().isolate("r2");
        simulation.runFor(20 * SECOND);
        nodes.forEach(node -> node.setWorkerSlowdown(20));
        simulation.getNetwork().heal();
        simulation.runFor(3 * SECOND);

        nodes.forEach(node -> node.setStepNanos(SECOND / 2, SECOND / 2));
        simulation.runFor(8 * SECOND);
        nodes.forEach(node -> node.setMaxStepNanos(0));
        simulation.runFor(18 * SECOND);

        assertThat(simulation.getEventTime() - subscriber.getStableFrontier()).isGreaterThan(20 * SECOND);
        assertThat(simulation.getEventTime() - findOutputEnd(subscriber)).isLessThan(query.maxDelayNanos());
    }

    private static long findOutputEnd(SubscriberHistory subscriber) {
        return subscriber.getReceipts().stream()
                .mapToLong(receipt -> receipt.event() instanceof QueryEvent.Tentative event ? event.to() : 0)
                .reduce(subscriber.getStableFrontier(), Math::max);
    }
}
