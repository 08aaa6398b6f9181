package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Capacities;
import org.australis.dataflow.step.WorkMeter;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Corrections through replay jobs. {@link Simulation#verify} compares each record with that of a run without faults. */
class ReplayJobTest {
    private static final List<QuerySpec> QUERIES = Stream.of(
                    QueryTemplate.TUMBLE, QueryTemplate.LONG_HOP, QueryTemplate.SELF_JOIN, QueryTemplate.SESSION)
            .map(template -> QuerySpec.of(template, "regions = 'r1,r3', parallelism = 1"))
            .toList();

    private final SimulatedWorld world = new SimulatedWorld(1);
    private final Simulation simulation;

    ReplayJobTest() {
        world.setCapacities(new Capacities(64, 4 << 20, 256, 32 << 20, 96 << 20, 1L << 30));
        simulation = new Simulation(world, new Topology(3, 3, 1), QUERIES);
        simulation.getNetwork().isolate("r2");
        simulation.runFor(60 * SECOND);
    }

    @Test
    void jobsComputeTheBacklogOnceForBothChains() {
        Map<String, Long> durationsByQuery = new TreeMap<>();
        observeJobSteps(
                (_, step) -> durationsByQuery.merge(step.program(), step.outputTo() - step.outputFrom(), Long::sum));
        simulation.getNetwork().heal();
        world.runUntil(this::isCorrected, 20 * SECOND);

        assertThat(durationsByQuery)
                .hasSameSizeAs(QUERIES)
                .allSatisfy((query, duration) -> assertThat(duration).as(query).isBetween(50 * SECOND, 75 * SECOND));
        simulation.verify();
    }

    @Test
    void jobsDoNotWaitForBusyPrimaries() {
        for (PartitionEntry partition : simulation.getCluster().getCatalog().list(PartitionEntry.KIND)) {
            world.getProcess(partition.members().getFirst()).setWorkerSlowdown(10_000);
        }
        simulation.getNetwork().heal();

        assertThat(world.tryRunUntil(this::isCorrected, 2 * SECOND)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void jobOfAFailedWorkerIsRepeated(boolean isPaused) {
        List<String> workers = new ArrayList<>();
        observeJobSteps((node, _) -> workers.add(node));
        simulation.getNetwork().heal();
        world.runUntil(() -> workers.size() > 20, 20 * SECOND);
        SimulatedProcess worker = world.getProcess(workers.getLast());
        if (isPaused) {
            worker.pause();
        } else {
            worker.kill();
        }

        assertThat(world.tryRunUntil(this::isCorrected, 20 * SECOND)).isTrue();
        simulation.verify();
    }

    @Test
    void peerCompletesTheCorrectionOfAKilledOwner() {
        List<WorkMeter.Step> jobSteps = new ArrayList<>();
        List<String> owners = new ArrayList<>();
        for (ClusterConfig.Node node : simulation.getCluster().getConfig().nodes()) {
            simulation.getCluster().getNode(node.name()).setStepListener(step -> {
                if (step.purpose() == WorkMeter.Purpose.RECOMPUTATION) {
                    jobSteps.add(step);
                } else if (jobSteps.stream().anyMatch(jobStep -> consumesJobOutput(step, jobStep))) {
                    owners.add(node.name());
                }
            });
        }
        simulation.getNetwork().heal();
        world.runUntil(() -> owners.size() > 3, 20 * SECOND);
        assertThat(isCorrected()).isFalse();

        world.getProcess(owners.getLast()).kill();

        assertThat(world.tryRunUntil(this::isCorrected, 20 * SECOND)).isTrue();
        simulation.verify();
    }

    private static boolean consumesJobOutput(WorkMeter.Step step, WorkMeter.Step jobStep) {
        return step.purpose() == WorkMeter.Purpose.STABLE
                && jobStep.program().equals(step.program() + "/job")
                && step.outputFrom() < jobStep.outputTo()
                && jobStep.outputFrom() < step.outputTo();
    }

    private boolean isCorrected() {
        return simulation.getSubscribers().stream().allMatch(SubscriberHistory::isStableAndCurrent);
    }

    private void observeJobSteps(BiConsumer<String, WorkMeter.Step> observer) {
        for (ClusterConfig.Node node : simulation.getCluster().getConfig().nodes()) {
            simulation.getCluster().getNode(node.name()).setStepListener(step -> {
                if (step.purpose() == WorkMeter.Purpose.RECOMPUTATION) {
                    observer.accept(node.name(), step);
                }
            });
        }
    }
}
