package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.Scenarios.EVENTS;
import static org.australis.simulation.Scenarios.PIPELINE;
import static org.australis.simulation.Scenarios.THREE_REGIONS;
import static org.australis.simulation.Scenarios.getNode;

import java.util.List;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.time.Timestamps;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

/** Drops a query while one replica of its record is ahead of the other. */
class DroppedRecordTest {
    @Test
    void replicaThatIsBehindComputesWhatOnlyALostDiskHeld() {
        verifyRecordAfterDiskLoss(new Simulation(2, THREE_REGIONS, List.of(EVENTS)), 0);
    }

    /** A recomputation cannot replace the drain, since the input expires before the replicas return. */
    @Test
    void drainKeepsTheInputThatOnlyALostDiskHadProcessed() {
        verifyRecordAfterDiskLoss(
                new Simulation(
                        new SimulatedWorld(2),
                        THREE_REGIONS,
                        List.of(EVENTS),
                        THREE_REGIONS.getSiteCount(),
                        5 * SECOND),
                20 * SECOND);
    }

    private static void verifyRecordAfterDiskLoss(Simulation simulation, long outageNanos) {
        simulation
                .getCluster()
                .executeSql(PIPELINE.formatStatement().replace("WITH (max", "WITH (start = 'earliest', max"));
        RecordReader live = new RecordReader(simulation, PIPELINE.name(), Timestamps.BEGINNING);
        simulation.runFor(25 * SECOND);
        List<String> replicas = simulation.getCluster().listReplicas(PIPELINE.name(), -1);
        getNode(simulation, replicas.getLast()).crash();
        simulation.runFor(4 * SECOND);
        simulation.getCluster().executeSql("DROP QUERY " + PIPELINE.name());
        simulation.runFor(4 * SECOND);

        getNode(simulation, replicas.getFirst()).eraseDisk();
        simulation.runFor(outageNanos);
        simulation.healAll();
        simulation.runFor(40 * SECOND);
        RecordReader replay = new RecordReader(simulation, PIPELINE.name(), Timestamps.BEGINNING);
        simulation.runFor(20 * SECOND);

        assertThat(replay.getFailure()).contains("was dropped");
        assertThat(replay.getFrontier()).isEqualTo(live.getFrontier());
        replay.assertExactRows(simulation, QueryTemplate.PIPELINE);
        assertThat(simulation.getCluster().getCatalog().list(QueryEntry.KIND))
                .noneMatch(query -> query.findDrain() != null);
        simulation.verify();
    }
}
