package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One replica redoes a long backlog, and its peer copies the result. */
class CorrectionTest {
    private static final QuerySpec QUERY = QuerySpec.of(QueryTemplate.HOP, "regions = 'r1,r3'");

    @ParameterizedTest
    @ValueSource(longs = {0, 600, 1200, 1800})
    void standbyReplicaCorrectsAloneIfItsPeerIsCutOffAfterHealing(long delayMillis) {
        Simulation simulation = new Simulation(delayMillis, new Topology(3, 3, 1), List.of(QUERY));
        simulation.getNetwork().isolate("r2");
        simulation.runFor(50 * SECOND);
        simulation.getNetwork().heal();
        simulation.runFor(delayMillis * MILLISECOND);
        simulation
                .getNetwork()
                .isolate(simulation.getCluster().listReplicas(QUERY.name(), 0).getFirst());
        simulation.runFor(12 * SECOND);
        Scenarios.assertStableAndCurrent(simulation);
        simulation.verify();
    }

    @Test
    void copiedStateContinuesTheRecordAfterThePeerHasFailed() {
        Simulation simulation = new Simulation(1, new Topology(3, 3, 1), List.of(QUERY));
        simulation.getNetwork().isolate("r3");
        simulation.runFor(50 * SECOND);
        simulation.getNetwork().heal();
        simulation.runFor(8 * SECOND);
        Scenarios.getNode(
                        simulation,
                        simulation.getCluster().listReplicas(QUERY.name(), 0).getFirst())
                .crash();
        simulation.runFor(8 * SECOND);
        assertThat(simulation.getSubscribers()).allMatch(SubscriberHistory::isStableAndCurrent);
        simulation.verify();
    }
}
