package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.junit.jupiter.api.Test;

/** A query needs a requested tree while one source is silent, and another has sent input that is 28 s ahead of the others. */
class SourceAheadTreeTest {
    private static final QuerySpec QUERY =
            QuerySpec.of(QueryTemplate.ROLLUP, "placement = 'staged'", "parallelism = 2");

    private final Simulation simulation = new Simulation(1, new Topology(3, 3, 1), List.of(QUERY));

    /** N2923. */
    @Test
    void requestedTreeBeginsAtTheLiveInputOfTheOtherSources() {
        simulation.getSource(1).setSilent(true);
        simulation.getSource(2).setClockOffset(280);
        simulation.runFor(8 * SECOND);

        restartLastStage();

        assertLiveRowsArrive();
    }

    /** N2924. */
    @Test
    void treeThatServesTheOtherSourcesDoesNotCountAsLate() {
        simulation.getSource(1).setSilent(true);
        simulation.getSource(2).setClockOffset(280);
        simulation.runFor(SECOND);
        simulation.getSource(2).setClockOffset(0);
        simulation.runFor(8 * SECOND);
        restartLastStage();

        restartLastStage();

        assertLiveRowsArrive();
    }

    /** Output with all but the silent site requires the rows that the punctual source has just sent. */
    private void assertLiveRowsArrive() {
        long now = simulation.getEventTime();
        assertThat(simulation.getSubscribers().getFirst().getReceipts().stream()
                        .filter(receipt -> receipt.time() > now - QUERY.maxDelayNanos())
                        .flatMap(receipt -> receipt.rows().stream()))
                .anyMatch(row -> row.time() > now - QUERY.maxDelayNanos() && row.time() <= now);
        simulation.verify();
    }

    private void restartLastStage() {
        simulation
                .getCluster()
                .listReplicas(QUERY.name(), 1)
                .forEach(node -> Scenarios.getNode(simulation, node).restart());
        simulation.runFor(7 * SECOND);
    }
}
