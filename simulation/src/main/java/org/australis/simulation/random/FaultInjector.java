package org.australis.simulation.random;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.australis.core.config.ClusterConfig;
import org.australis.core.time.Timestamps;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedNetwork;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;

/** Starts faults on random targets. */
final class FaultInjector {
    /** A fault that has started, and the action that ends it. */
    record Fault(String description, Runnable repair) {}

    private final SimulatedWorld world;
    private final SimulatedNetwork network;
    private final Topology topology;
    private final ClusterConfig config;
    private final RandomGenerator random;

    FaultInjector(SimulatedWorld world, Topology topology, RandomGenerator random) {
        this.world = world;
        this.topology = topology;
        this.random = random;
        network = world.getNetwork();
        config = topology.createConfig();
    }

    Fault startFault(FaultKind kind) {
        SimulatedProcess node = world.getProcess(
                config.nodes().get(random.nextInt(config.nodes().size())).name());
        String source = Topology.getSourceName(random.nextInt(topology.getSiteCount()));
        List<String> regions = new ArrayList<>(topology.listRegions());
        Collections.shuffle(regions, random);
        return switch (kind) {
            case CRASH -> stopNodes(List.of(node), SimulatedProcess::crash);
            case POWER_LOSS -> stopNodes(List.of(node), SimulatedProcess::powerOff);
            case REGION_POWER_LOSS ->
                stopNodes(
                        config.listNodeNames(regions.getFirst()).stream()
                                .map(world::getProcess)
                                .toList(),
                        SimulatedProcess::powerOff);
            case EMPTY_DISK -> stopNodes(List.of(node), SimulatedProcess::eraseDisk);
            case FULL_DISK -> {
                SimulatedDisk disk = node.getDisk();
                disk.setCapacity(disk.getUsedBytes() + random.nextInt(2000));
                yield new Fault(node.getName(), () -> disk.setCapacity(SimulatedDisk.DEFAULT_CAPACITY_BYTES));
            }
            case PAUSE -> {
                if (node.isRunning()) {
                    node.pause();
                }
                yield new Fault(node.getName(), node::resume);
            }
            case NODE_SPLIT -> isolate(List.of(node.getName()));
            case REGION_SPLIT -> isolate(regions.subList(0, 1));
            case HALF_SPLIT -> isolate(regions.subList(0, regions.size() / 2));
            case STORM -> {
                List<Fault> splits =
                        regions.stream().map(region -> isolate(List.of(region))).toList();
                yield new Fault(
                        "all regions",
                        () -> splits.forEach(split -> split.repair().run()));
            }
            case UPLINK_SPLIT -> isolate(List.of(source));
            case PARTIAL_SPLIT ->
                createSplitFault(regions.subList(0, 2), network.split(regions.get(0), regions.get(1)));
            case ONE_WAY_SPLIT ->
                createSplitFault(
                        regions.subList(0, 2), network.splitOneWay(regions.subList(0, 1), regions.subList(1, 2)));
            case SLOW_PROCESS -> {
                String name = random.nextBoolean() ? node.getName() : source;
                int delayMillis = random.nextInt(100, 2000);
                network.setExtraDelay(name, delayMillis * Timestamps.MILLISECOND);
                yield new Fault(name + " by " + delayMillis + " ms", () -> network.setExtraDelay(name, 0));
            }
            case WALL_CLOCK_STEP -> {
                long stepNanos = random.nextInt(-3600, 3600) * Timestamps.SECOND;
                node.stepWallClock(stepNanos);
                yield new Fault(node.getName(), () -> node.stepWallClock(-stepNanos));
            }
        };
    }

    private Fault isolate(List<String> selectors) {
        return createSplitFault(selectors, network.isolate(selectors.toArray(String[]::new)));
    }

    private Fault createSplitFault(List<String> selectors, SimulatedNetwork.Split split) {
        return new Fault(selectors.toString(), () -> network.heal(split));
    }

    private static Fault stopNodes(List<SimulatedProcess> nodes, Consumer<SimulatedProcess> stop) {
        nodes.forEach(stop);
        return new Fault(
                nodes.stream().map(SimulatedProcess::getName).toList().toString(),
                () -> nodes.stream().filter(node -> !node.isRunning()).forEach(SimulatedProcess::restart));
    }
}
