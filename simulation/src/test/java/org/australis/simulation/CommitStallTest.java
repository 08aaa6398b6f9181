package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.simulation.Scenarios.THREE_REGIONS;

import java.util.List;
import org.australis.client.subscriber.QueryEvent;
import org.australis.dataflow.step.WorkMeter;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Input that is complete but uncommitted is computed once. The commit only confirms its output. */
class CommitStallTest {
    private static final long PHASE_NANOS = 20 * SECOND;

    @ParameterizedTest
    @EnumSource(names = {"ALL_EVENTS", "HOP", "SELF_JOIN", "SESSION", "PIPELINE"})
    void stallOfEveryDiskRepeatsNoWork(QueryTemplate template) {
        Simulation simulation =
                new Simulation(1, THREE_REGIONS, List.of(QuerySpec.of(template, "placement = 'staged'")));
        long healthyRowCount = countProcessedRows(simulation, () -> simulation.runFor(PHASE_NANOS));
        long faultRowCount = countProcessedRows(simulation, () -> {
            simulation
                    .getWorld()
                    .listProcesses()
                    .forEach(process -> process.getDisk().hangSyncs());
            simulation.runFor(PHASE_NANOS - 5 * SECOND);
            simulation
                    .getWorld()
                    .listProcesses()
                    .forEach(process -> process.getDisk().releaseSyncs());
            simulation.runFor(5 * SECOND);
        });
        assertThat(simulation.getSubscribers())
                .allMatch(subscriber ->
                        !subscriber.listRows(QueryEvent.Tentative.class).isEmpty());
        Scenarios.assertStableAndCurrent(simulation);
        assertThat((double) faultRowCount / healthyRowCount).isLessThan(1.3);
        simulation.verify();
    }

    private static long countProcessedRows(Simulation simulation, Runnable phase) {
        long previousRowCount = sumRowCounts(simulation);
        phase.run();
        return sumRowCounts(simulation) - previousRowCount;
    }

    private static long sumRowCounts(Simulation simulation) {
        SimulatedCluster cluster = simulation.getCluster();
        return cluster.getConfig().nodes().stream()
                .flatMap(node -> cluster.getNode(node.name()).listWorkTotals().stream())
                .mapToLong(WorkMeter.Total::rowCount)
                .sum();
    }
}
