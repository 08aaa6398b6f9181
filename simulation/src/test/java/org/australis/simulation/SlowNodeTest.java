package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.time.SpanSet;
import org.australis.simulation.history.SubscriberHistory;
import org.junit.jupiter.api.Test;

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

    private static Simulation startSimulation() {
        return new Simulation(1, Scenarios.THREE_REGIONS, List.of(Scenarios.EVENTS));
    }

    private static void setMaxStepNanos(Simulation simulation, List<String> nodes, long nanos) {
        nodes.forEach(node -> Scenarios.getNode(simulation, node).setMaxStepNanos(nanos));
    }
}
