package org.australis.simulation.lifecycle;

import java.util.List;
import java.util.StringJoiner;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.FailureEntry;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.ReplacementEntry;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.core.io.Capacities;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Durations;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.simulation.SimulatedCluster;
import org.australis.simulation.membership.StatementRunner;
import org.australis.simulation.random.RandomCapacities;
import org.australis.simulation.random.RandomQueries;
import org.australis.simulation.random.SeededSimulation;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;

/** One seed of {@code australis soak --lifecycle}: a {@link Workload} during a {@link FaultSchedule}. */
public final class LifecycleSimulation implements SeededSimulation {
    /** With one node per region, an ingest partition has only two members. */
    private static final List<Topology> TOPOLOGIES =
            List.of(new Topology(3, 2, 1), new Topology(3, 2, 1), new Topology(3, 3, 1), new Topology(5, 1, 1));

    private final SimulatedWorld world;
    private final boolean changesSchema;

    public LifecycleSimulation(long seed) {
        this(seed, false);
    }

    public LifecycleSimulation(long seed, boolean changesSchema) {
        this.changesSchema = changesSchema;
        world = new SimulatedWorld(seed);
    }

    @Override
    public SimulatedWorld getWorld() {
        return world;
    }

    /** Returns the statements, their replies and the faults. */
    @Override
    public String run() {
        RunContext context = startCluster();
        try {
            Workload workload = new Workload(context);
            NodeOperator operator = new NodeOperator(context);
            workload.startActions();
            new FaultSchedule(context, operator).runEpisodes();
            workload.stopActions();
            if (workload.canQueriesFail()) {
                operator.setHeapSize(context.listNodes(), NodeOperator.LARGE_HEAP_BYTES);
                context.waitUntil(
                        () -> context.listNodes().stream()
                                .allMatch(node -> context.cluster()
                                        .getNode(node.getName())
                                        .isReady()),
                        () -> "a node is not ready");
            }
            workload.checkProgress();
            operator.waitForDrains();
            workload.checkRecords();
        } catch (AssertionError | RuntimeException failure) {
            throw new AssertionError(
                    "seed " + world.getSeed() + ": " + failure.getMessage() + "\n"
                            + context.statements().formatEvents() + "\n" + describeCluster(context)
                            + "\nReproduce: australis soak " + world.getSeed()
                            + " 1 --lifecycle" + (changesSchema ? " --schema-changes" : ""),
                    failure);
        }
        return context.statements().formatEvents();
    }

    /** Lists the final state of the partitions, versions and replicas, for the diagnosis of a failure. */
    private static String describeCluster(RunContext context) {
        CatalogSnapshot catalog = context.cluster().getCatalog();
        StringJoiner lines = new StringJoiner("\n");
        Stream.of(PartitionEntry.KIND, TrimLimitEntry.KIND, FailureEntry.KIND, ReplacementEntry.KIND)
                .forEach(kind -> catalog.list(kind).forEach(entry -> lines.add(entry.toString())));
        List<ClusterStatus.FragmentStatus> statuses = context.listNodes().stream()
                .filter(SimulatedProcess::isRunning)
                .flatMap(node -> context.cluster().getNode(node.getName()).listFragmentStatuses().stream())
                .toList();
        for (QueryEntry version : catalog.list(QueryEntry.KIND)) {
            lines.add(version.name() + ", queryId=" + version.id() + ", " + version.span() + ", " + version.state());
            statuses.stream()
                    .filter(status -> status.queryId() == version.id())
                    .forEach(status -> lines.add("  " + version.name() + " " + status));
        }
        return lines.toString();
    }

    private RunContext startCluster() {
        RandomGenerator random = world.createRandom();
        Topology topology = RandomQueries.pickElement(random, TOPOLOGIES);
        Capacities capacities = RandomCapacities.drawCapacities(random);
        world.setCapacities(NodeOperator.replaceHeapSize(
                capacities.withDiskSizes(random.nextInt(512, 2048), capacities.spoolQuotaBytes()),
                random.nextInt(3) == 0 ? NodeOperator.LARGE_HEAP_BYTES : NodeOperator.SMALL_HEAP_BYTES));
        long roundTripNanos = random.nextLong(10, 200) * Timestamps.MILLISECOND;
        world.getNetwork().setDefaultRoundTrips(Timestamps.MILLISECOND, roundTripNanos);
        SimulatedCluster cluster = new SimulatedCluster(world, topology.createConfig());
        RunContext context = new RunContext(
                world,
                Profile.selectProfile(world.getSeed()),
                topology,
                cluster,
                new StatementRunner(world, cluster),
                random,
                random.nextBoolean() ? 0 : SimulatedWorld.WALL_CLOCK_ORIGIN,
                random.nextInt(4) == 0 ? 20 * Timestamps.SECOND : 0,
                changesSchema);
        context.logEvent(context.profile() + ", " + topology + ", " + world.getCapacities() + ", round trip "
                + Durations.formatDuration(roundTripNanos));
        return context;
    }
}
