package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Capacities;
import org.australis.dataflow.step.WorkMeter;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

/** The simulated compilers are busy until {@link #compilationEndNanos}. */
class WorkerWarmUpTest {
    private static final int DENSE_STEP_ROW_COUNT = 8;

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final Map<String, Set<String>> warmProgramsByNode = new TreeMap<>();
    private final Map<String, Set<String>> jobProgramsByNode = new TreeMap<>();
    private final Map<String, Long> warmUpStepCountsByNode = new TreeMap<>();
    private long compilationEndNanos;

    @Test
    void everyJobRunsOnAWorkerThatHasRunItsQueries() {
        Simulation simulation = startSimulation(DENSE_STEP_ROW_COUNT, 0);
        simulation.runFor(60 * SECOND);
        Map<String, Long> stepCounts = new TreeMap<>(warmUpStepCountsByNode);
        simulation.getNetwork().isolate("r2");
        simulation.runFor(30 * SECOND);
        correctOutput(simulation);

        // A worker that becomes an ingest member in the split is replaced, and only its successor warms up.
        assertThat(warmUpStepCountsByNode).containsAllEntriesOf(stepCounts);
        assertThat(jobProgramsByNode)
                .isNotEmpty()
                .allSatisfy((node, programs) ->
                        assertThat(warmProgramsByNode.get(node)).as(node).containsAll(programs));
        assertThat(simulation.getCluster().getCatalog().list(QueryEntry.KIND))
                .flatMap(QueryEntry::listOutputNodes)
                .doesNotContainAnyElementsOf(warmProgramsByNode.keySet());
    }

    @Test
    void warmUpContinuesWhileTheCompilersAreBusyAndChangesNoOutput() {
        Simulation simulation = startSimulation(DENSE_STEP_ROW_COUNT, 80 * SECOND);
        simulation.runFor(45 * SECOND);
        simulation.getNetwork().isolate("r2");
        simulation.runFor(15 * SECOND);
        Map<String, Long> stepCounts = new TreeMap<>(warmUpStepCountsByNode);
        simulation.runFor(2 * SECOND);

        assertThat(stepCounts)
                .anySatisfy((node, count) ->
                        assertThat(warmUpStepCountsByNode.get(node)).isGreaterThan(count));
        correctOutput(simulation);
        simulation.verify();
    }

    @Test
    void sparseInputStartsNoWarmUp() {
        startSimulation(Capacities.DEFAULT.stepRowCount(), 80 * SECOND).runFor(55 * SECOND);

        assertThat(warmUpStepCountsByNode).isEmpty();
    }

    private void correctOutput(Simulation simulation) {
        simulation.getNetwork().heal();
        world.runUntil(
                () -> simulation.getSubscribers().stream().allMatch(SubscriberHistory::isStableAndCurrent),
                20 * SECOND);
    }

    private Simulation startSimulation(int stepRowCount, long compilationNanos) {
        world.setCapacities(new Capacities(stepRowCount, 4 << 20, 256, 32 << 20, 96 << 20, 1L << 30));
        LongSupplier compilationClock = () -> Math.min(world.getTime(), compilationEndNanos);
        world.setCompilationClock(compilationClock);
        Simulation simulation = new Simulation(
                world,
                new Topology(3, 12, 1),
                List.of(
                        QuerySpec.of(QueryTemplate.TUMBLE, "regions = 'r1,r3', parallelism = 1"),
                        QuerySpec.of(QueryTemplate.SELF_JOIN, "regions = 'r1,r3', parallelism = 1")));
        compilationEndNanos = compilationNanos == 0 ? 0 : world.getTime() + compilationNanos;
        for (ClusterConfig.Node node : simulation.getCluster().getConfig().nodes()) {
            simulation.getCluster().getNode(node.name()).setStepListener(step -> recordStep(node.name(), step));
        }
        return simulation;
    }

    private void recordStep(String node, WorkMeter.Step step) {
        if (step.purpose() == WorkMeter.Purpose.WARM_UP) {
            warmUpStepCountsByNode.merge(node, 1L, Long::sum);
            warmProgramsByNode.computeIfAbsent(node, _ -> new TreeSet<>()).add(step.program());
        } else if (step.purpose() == WorkMeter.Purpose.RECOMPUTATION) {
            jobProgramsByNode.computeIfAbsent(node, _ -> new TreeSet<>()).add(step.program());
        }
    }
}
