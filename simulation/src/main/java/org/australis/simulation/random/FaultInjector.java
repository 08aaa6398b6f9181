package org.australis.simulation.random;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.australis.core.config.ClusterConfig;
import org.australis.core.time.Timestamps;
import org.australis.simulation.Administrator;
import org.australis.simulation.Simulation;
import org.australis.simulation.history.SourceHistory;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedNetwork;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;

/** Starts faults on random targets. */
final class FaultInjector {
    /** A fault that has started, and the action that ends it. */
    record Fault(String description, Runnable repair) {}

    private static final List<FaultKind> FLAPPING_KINDS = List.of(
            FaultKind.NODE_SPLIT,
            FaultKind.REGION_SPLIT,
            FaultKind.UPLINK_SPLIT,
            FaultKind.PARTIAL_SPLIT,
            FaultKind.ONE_WAY_SPLIT);
    private static final Fault NO_TARGET = new Fault("has no eligible target", () -> {});

    private final Simulation simulation;
    private final RandomQueries queries;
    private final SimulatedWorld world;
    private final SimulatedNetwork network;
    private final Topology topology;
    private final ClusterConfig config;
    private final RandomGenerator random;

    FaultInjector(Simulation simulation, Topology topology, RandomQueries queries, RandomGenerator random) {
        this.simulation = simulation;
        this.queries = queries;
        world = simulation.getWorld();
        this.topology = topology;
        this.random = random;
        network = world.getNetwork();
        config = topology.createConfig();
    }

    Fault startFault(FaultKind kind) {
        SimulatedProcess node = world.getProcess(
                config.nodes().get(random.nextInt(config.nodes().size())).name());
        int site = random.nextInt(topology.getSiteCount());
        String source = Topology.getSourceName(site);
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
            case ROLLED_BACK_DISK -> {
                SimulatedDisk backup = node.getDisk().copy();
                yield new Fault(node.getName(), () -> {
                    node.restoreDisk(backup);
                    node.restart();
                });
            }
            case CORRUPT_DISK -> corruptDisk(node);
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
            case BRIDGED_SPLIT -> {
                int bridgeIndex = regions.size() / 2;
                List<String> first = regions.subList(0, bridgeIndex);
                List<String> second = regions.subList(bridgeIndex + 1, regions.size());
                yield createSplitFault(List.of(first, second), network.split(first, second));
            }
            case NODE_PARTIAL_SPLIT ->
                createSplitFault(
                        List.of(node.getName(), regions.getFirst()), network.split(node.getName(), regions.getFirst()));
            case FLAPPING -> startFlapping();
            case SOURCE_RESTART -> stopSource(site);
            case SITE_PAUSE, SITE_CLOSE -> stopSite(site, kind == FaultKind.SITE_CLOSE);
            case QUERY_CREATION, QUERY_DROP -> createQuery(kind == FaultKind.QUERY_DROP);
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

    private Fault corruptDisk(SimulatedProcess node) {
        SimulatedDisk disk = node.getDisk().copy();
        // The number of files depends on the code under test, and must not shift the draws of later faults.
        RandomGenerator fileRandom = new SplittableRandom(random.nextLong());
        List<String> paths = disk.listFiles().stream()
                .filter(_ -> fileRandom.nextInt(4) == 0)
                .toList();
        paths.forEach(disk::corruptFile);
        return new Fault(
                node.getName() + " " + paths,
                stopNodes(List.of(node), process -> process.restoreDisk(disk)).repair());
    }

    private Fault startFlapping() {
        FaultKind kind = RandomQueries.pickElement(random, FLAPPING_KINDS);
        long targetSeed = random.nextLong();
        int splitMillis = random.nextInt(200, 2000);
        int healedMillis = random.nextInt(200, 2000);
        Supplier<Fault> splitStarter = () ->
                new FaultInjector(simulation, topology, queries, new SplittableRandom(targetSeed)).startFault(kind);
        FlappingFault flapping = new FlappingFault(
                world, splitStarter, splitMillis * Timestamps.MILLISECOND, healedMillis * Timestamps.MILLISECOND);
        return new Fault(
                kind + " " + flapping.startCycle() + " for " + splitMillis + " ms, healed for " + healedMillis + " ms",
                flapping::stopCycles);
    }

    private Fault stopSource(int site) {
        SourceHistory source = simulation.getSource(site);
        if (!source.isActive()) {
            return NO_TARGET;
        }
        SimulatedProcess process = world.getProcess(Topology.getSourceName(site));
        int resendFromTick = InputData.getTick(simulation.getEventTime()) - random.nextInt(30);
        process.powerOff();
        source.recordCrash();
        return new Fault(
                process.getName(), () -> source.restart(simulation.getCluster().startClient(process), resendFromTick));
    }

    /** Site 0 is exempt, so that every query keeps an active stream and its frontier can be checked. */
    private Fault stopSite(int site, boolean closes) {
        boolean byStream = random.nextBoolean();
        if (site == 0 || !simulation.getSource(site).isActive()) {
            return NO_TARGET;
        }
        AtomicBoolean ended = new AtomicBoolean();
        if (closes) {
            simulation.getAdministrator().closeSite(site, byStream);
        } else {
            simulation.getAdministrator().pauseSite(site, byStream, ended::get);
        }
        return new Fault("site " + site, () -> ended.set(true));
    }

    private Fault createQuery(boolean drops) {
        QuerySpec query = queries.drawLateQuery(simulation.getEventTime());
        Administrator administrator = simulation.getAdministrator();
        AtomicBoolean ended = new AtomicBoolean();
        administrator.createQuery(query, drops ? () -> administrator.dropQuery(query, ended::get) : () -> {});
        return new Fault(RandomQueries.describeQuery(query), () -> ended.set(true));
    }

    private Fault isolate(List<String> selectors) {
        return createSplitFault(selectors, network.isolate(selectors.toArray(String[]::new)));
    }

    private Fault createSplitFault(List<?> selectors, SimulatedNetwork.Split split) {
        return new Fault(selectors.toString(), () -> network.heal(split));
    }

    private static Fault stopNodes(List<SimulatedProcess> nodes, Consumer<SimulatedProcess> stop) {
        nodes.forEach(stop);
        return new Fault(
                nodes.stream().map(SimulatedProcess::getName).toList().toString(),
                () -> nodes.stream().filter(node -> !node.isRunning()).forEach(SimulatedProcess::restart));
    }
}
