package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.MILLISECOND;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.australis.core.config.ClusterConfig;
import org.australis.dataflow.step.WorkMeter;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

/**
 * Counts the work that a healing adds to the live path of a node, which the simulation does not charge for. The regions return one after
 * another, and no replay can run.
 */
class HealingWorkTest {
    private static final Topology TOPOLOGY = new Topology(8, 2, 1);
    private static final long SPLIT_NANOS = 10 * SECOND;
    private static final long RETURN_INTERVAL_NANOS = 60 * MILLISECOND;

    /** The event time for which the trailing lanes of each replica have computed output. */
    private final Map<String, Long> repeatedDurations = new TreeMap<>();

    @Test
    void returningRegionsRepeatAtMostTwoBoundsOfOutput() {
        List<QuerySpec> queries = Stream.of(QueryTemplate.TUMBLE, QueryTemplate.LONG_HOP, QueryTemplate.SELF_JOIN)
                .map(template -> QuerySpec.of(template, "regions = 'r1,r5'"))
                .toList();
        Simulation simulation = new Simulation(new SimulatedWorld(1), TOPOLOGY, queries);
        List<String> regions = TOPOLOGY.listRegions();
        for (String region : regions.reversed()) {
            simulation.getNetwork().isolate(region);
            simulation.runFor(RETURN_INTERVAL_NANOS);
        }
        simulation.runFor(SPLIT_NANOS);
        for (ClusterConfig.Node node : simulation.getCluster().getConfig().nodes()) {
            simulation.getWorld().getProcess(node.name()).delayBackground(SPLIT_NANOS);
            simulation.getCluster().getNode(node.name()).setStepListener(step -> recordStep(node.name(), step));
        }

        for (int returnedCount = 2; returnedCount <= regions.size(); returnedCount++) {
            simulation.getNetwork().heal();
            regions.subList(returnedCount, regions.size()).forEach(simulation.getNetwork()::isolate);
            simulation.runFor(RETURN_INTERVAL_NANOS);
        }
        simulation.runFor(SPLIT_NANOS / 2);

        long maxDelayNanos = queries.getFirst().maxDelayNanos();

        assertThat(repeatedDurations.values())
                .as("nanoseconds of repeated output: %s", repeatedDurations)
                .hasSize(2 * queries.size())
                .allMatch(duration -> duration <= 2 * maxDelayNanos);
        simulation.verify();
    }

    private void recordStep(String nodeName, WorkMeter.Step step) {
        if (step.purpose() == WorkMeter.Purpose.REVISION) {
            repeatedDurations.merge(nodeName + " " + step.program(), step.outputTo() - step.outputFrom(), Long::sum);
        }
    }
}
