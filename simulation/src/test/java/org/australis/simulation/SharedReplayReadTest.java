package org.australis.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Capacities;
import org.australis.dataflow.step.WorkMeter;
import org.australis.simulation.history.SubscriberHistory;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Corrections of a long split in which the jobs of three owners share their reads. Each case draws its own queries, and
 * {@link Simulation#verify} compares their records with those of a run without faults.
 */
class SharedReplayReadTest {
    private static final List<String> REGION_PAIRS = List.of("r1,r3", "r3,r4", "r1,r4");
    private static final List<QueryTemplate> TEMPLATES = List.of(
            QueryTemplate.PROJECTION,
            QueryTemplate.UNION,
            QueryTemplate.REFERENCE_JOIN,
            QueryTemplate.SELF_JOIN,
            QueryTemplate.TUMBLE,
            QueryTemplate.HOP,
            QueryTemplate.FIRST_SITE,
            QueryTemplate.LONG_HOP,
            QueryTemplate.SESSION,
            QueryTemplate.TOP_N,
            QueryTemplate.OVER,
            QueryTemplate.ANTI_JOIN,
            QueryTemplate.SEMI_JOIN,
            QueryTemplate.CUMULATE,
            QueryTemplate.RANK);

    /** It happens at the first step that has the tasks of several owners. */
    enum Fault {
        NONE,
        KILLED_WORKER,
        SLOW_WORKER,
        KILLED_OWNER,
        PAUSED_OWNER,
        KILLED_PRIMARY,
        SECOND_SPLIT
    }

    /** The tasks of one step of a job are recorded at the same instant. */
    private record JobStep(String worker, long timeNanos) {}

    private final Map<JobStep, Set<List<String>>> replicaSetsByStep = new HashMap<>();
    private final List<JobStep> sharedSteps = new ArrayList<>();

    @ParameterizedTest
    @EnumSource
    void sharedReadsGiveTheFailureFreeRecord(Fault fault) {
        SimulatedWorld world = new SimulatedWorld(fault.ordinal());
        world.setCapacities(new Capacities(64, 4 << 20, 256, 32 << 20, 96 << 20, 1L << 30));
        Simulation simulation = new Simulation(world, new Topology(4, 3, 1), drawQueries(fault.ordinal()));
        simulation.getNetwork().isolate("r2");
        simulation.runFor(100 * SECOND);
        observeJobSteps(simulation);
        simulation.getNetwork().heal();
        world.runUntil(() -> !sharedSteps.isEmpty(), 10 * SECOND);

        injectFault(simulation, fault, sharedSteps.getFirst());

        assertThat(world.tryRunUntil(
                        () -> simulation.getSubscribers().stream().allMatch(SubscriberHistory::isStableAndCurrent),
                        12 * SECOND))
                .isTrue();
        if (fault == Fault.NONE) {
            assertThat(sharedSteps.size()).isGreaterThan(replicaSetsByStep.size() / 2);
        }
        simulation.verify();
    }

    private static List<QuerySpec> drawQueries(long seed) {
        List<QueryTemplate> templates = new ArrayList<>(TEMPLATES);
        Collections.shuffle(templates, new SplittableRandom(seed));
        return IntStream.range(0, 2 * REGION_PAIRS.size())
                .mapToObj(index -> QuerySpec.of(
                        templates.get(index), "regions = '" + REGION_PAIRS.get(index / 2) + "', parallelism = 1"))
                .toList();
    }

    private void injectFault(Simulation simulation, Fault fault, JobStep step) {
        SimulatedWorld world = simulation.getWorld();
        List<String> owners = replicaSetsByStep.get(step).stream()
                .flatMap(List::stream)
                .sorted()
                .toList();
        switch (fault) {
            case NONE -> {}
            case KILLED_WORKER -> world.getProcess(step.worker()).kill();
            case SLOW_WORKER -> world.getProcess(step.worker()).setWorkerSlowdown(1000);
            case KILLED_OWNER -> world.getProcess(owners.getFirst()).kill();
            case PAUSED_OWNER -> world.getProcess(owners.getFirst()).pause();
            case KILLED_PRIMARY ->
                simulation.getCluster().getCatalog().list(PartitionEntry.KIND).stream()
                        .filter(partition -> partition.id().region().equals("r2"))
                        .forEach(partition ->
                                world.getProcess(partition.members().getFirst()).kill());
            case SECOND_SPLIT -> {
                simulation.getNetwork().isolate("r2");
                simulation.runFor(8 * SECOND);
                simulation.getNetwork().heal();
            }
        }
    }

    private void observeJobSteps(Simulation simulation) {
        for (ClusterConfig.Node node : simulation.getCluster().getConfig().nodes()) {
            simulation.getCluster().getNode(node.name()).setStepListener(step -> {
                QueryEntry query = simulation
                        .getCluster()
                        .getCatalog()
                        .find(QueryEntry.KIND, step.program().split("/", 2)[0]);
                if (step.purpose() == WorkMeter.Purpose.RECOMPUTATION && query != null) {
                    JobStep jobStep =
                            new JobStep(node.name(), simulation.getWorld().getTime());
                    Set<List<String>> replicaSets = replicaSetsByStep.computeIfAbsent(jobStep, _ -> new HashSet<>());
                    if (replicaSets.add(query.stages()
                                    .getFirst()
                                    .replicasByPartition()
                                    .getFirst())
                            && replicaSets.size() == 2) {
                        sharedSteps.add(jobStep);
                    }
                }
            });
        }
    }
}
