package org.australis.simulation.random;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
    private final Consumer<String> scriptListener;

    FaultInjector(Simulation simulation, Topology topology, RandomQueries queries, RandomGenerator random) {
        this(simulation, topology, queries, random, _ -> {});
    }

    /** {@code scriptListener} gets a line for each later step of a fault. */
    FaultInjector(
            Simulation simulation,
            Topology topology,
            RandomQueries queries,
            RandomGenerator random,
            Consumer<String> scriptListener) {
        this.scriptListener = scriptListener;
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
            case CRASH -> stopNodes(List.of(node), SimulatedProcess::kill);
            case POWER_LOSS -> stopNodes(List.of(node), SimulatedProcess::powerOff);
            case REGION_POWER_LOSS ->
                stopNodes(
                        config.listNodeNames(regions.getFirst()).stream()
                                .map(world::getProcess)
                                .toList(),
                        SimulatedProcess::powerOff);
            case EMPTY_DISK -> stopNodes(List.of(node), SimulatedProcess::eraseDisk);
            case ROLLED_BACK_DISK, ROLLBACK_WITH_REBOOT ->
                new Fault(node.getName(), prepareRollback(node, kind == FaultKind.ROLLBACK_WITH_REBOOT));
            case HUNG_FSYNC -> {
                node.getDisk().hangSyncs();
                yield new Fault(node.getName(), node.getDisk()::releaseSyncs);
            }
            case FAILED_FSYNC -> createDiskFaults().failSync(node);
            case DAMAGE_AFTER_POWER_LOSS -> {
                DiskFaults faults = createDiskFaults();
                yield new Fault(
                        node.getName() + " " + faults.damageAfterPowerLoss(node, faults.drawPathPrefix()),
                        () -> restartIfDown(node));
            }
            case SILENT_DAMAGE -> {
                DiskFaults faults = createDiskFaults();
                yield new Fault(
                        node.getName() + " " + faults.damageFiles(node.getDisk(), faults.drawPathPrefix()), () -> {});
            }
            case DAMAGE_IN_TWO_REPLICAS -> createDiskFaults().damageTwoRecords(simulation.getCluster());
            case VOTER_CHURN, VOTER_ROLLBACK, VOTER_DAMAGE -> startVoterFault(kind);
            case BUSY_LOOP -> {
                int delayMillis = random.nextInt(200, 8000);
                if (node.isRunning()) {
                    node.delayBackground(delayMillis * Timestamps.MILLISECOND);
                }
                yield new Fault(node.getName() + " for " + delayMillis + " ms", () -> {});
            }
            case SLOW_WORKERS -> slowWorkers();
            case CRASHES_DURING_SILENCE ->
                combineFaults(List.of(
                        silenceSources(IntStream.of(site)),
                        startSilences(),
                        startCrashes(),
                        random.nextBoolean() ? slowWorkers() : NO_TARGET));
            case SILENT_SOURCE -> silenceSources(IntStream.of(site));
            case ALL_SOURCES_SILENT -> silenceSources(IntStream.range(0, topology.getSiteCount()));
            case CLOCK_AHEAD, CLOCK_BEHIND -> skewClock(site, kind == FaultKind.CLOCK_AHEAD ? 1 : -1);
            case FUTURE_SEGMENT -> sendFutureSegment(site);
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

    static void restartIfDown(SimulatedProcess node) {
        if (!node.isRunning()) {
            node.restart();
        }
    }

    private DiskFaults createDiskFaults() {
        return new DiskFaults(world, random.nextLong());
    }

    /** Returns the action that restarts the node with its current disk content. */
    private static Runnable prepareRollback(SimulatedProcess node, boolean reboots) {
        SimulatedDisk backup = node.getDisk().copy();
        return () -> {
            if (reboots) {
                node.powerOff();
            }
            node.restoreDisk(backup);
            node.restart();
        };
    }

    private Fault startVoterFault(FaultKind kind) {
        VoterFaults faults = new VoterFaults(simulation, random.nextLong(), scriptListener);
        SimulatedProcess voter = faults.drawVoter();
        DiskFaults diskFaults = createDiskFaults();
        return switch (kind) {
            case VOTER_ROLLBACK -> faults.startFault(voter.getName(), prepareRollback(voter, true));
            case VOTER_DAMAGE ->
                faults.startFault(voter.getName(), () -> {
                    scriptListener.accept("damage to " + diskFaults.damageAfterPowerLoss(voter, "catalog/"));
                    voter.restart();
                });
            default -> faults.startFault("", () -> {});
        };
    }

    private static Fault combineFaults(List<Fault> faults) {
        return new Fault(
                faults.stream().map(Fault::description).collect(Collectors.joining(", ")),
                () -> faults.forEach(fault -> fault.repair().run()));
    }

    private Fault slowWorkers() {
        int factor = random.nextInt(2, 31);
        List<SimulatedProcess> nodes = config.nodes().stream()
                .map(node -> world.getProcess(node.name()))
                .toList();
        nodes.forEach(node -> node.setWorkerSlowdown(factor));
        return new Fault(
                "workers slower by a factor of " + factor, () -> nodes.forEach(node -> node.setWorkerSlowdown(1)));
    }

    private Fault startSilences() {
        RandomGenerator siteRandom = new SplittableRandom(random.nextLong());
        int silenceMillis = random.nextInt(2000, 8000);
        FlappingFault silences = new FlappingFault(
                world,
                () -> silenceSources(IntStream.of(siteRandom.nextInt(topology.getSiteCount()))),
                silenceMillis * Timestamps.MILLISECOND,
                Timestamps.SECOND);
        return new Fault(silences.startCycle() + " and others for " + silenceMillis + " ms each", silences::stopCycles);
    }

    private Fault startCrashes() {
        RandomGenerator nodeRandom = new SplittableRandom(random.nextLong());
        int periodMillis = random.nextInt(500, 3000);
        FlappingFault crashes = new FlappingFault(
                world,
                () -> {
                    String name = RandomQueries.pickElement(nodeRandom, config.nodes())
                            .name();
                    scriptListener.accept("CRASH of " + name);
                    return stopNodes(List.of(world.getProcess(name)), SimulatedProcess::kill);
                },
                100 * Timestamps.MILLISECOND,
                periodMillis * Timestamps.MILLISECOND);
        crashes.startCycle();
        return new Fault("a crash every " + periodMillis + " ms", crashes::stopCycles);
    }

    private Fault silenceSources(IntStream sites) {
        List<SourceHistory> sources = sites.mapToObj(simulation::getSource)
                .filter(SourceHistory::isActive)
                .toList();
        sources.forEach(source -> source.setSilent(true));
        return new Fault(
                sources.stream().map(SourceHistory::getProcessName).toList().toString(),
                () -> sources.forEach(source -> source.setSilent(false)));
    }

    /** At most one source is ahead, because the product cannot tell a majority of wrong clocks from its own being wrong. */
    private Fault skewClock(int site, int sign) {
        int offsetTicks = sign * random.nextInt(1, RandomQueries.pickElement(random, List.of(10, 50, 300)));
        SourceHistory source = simulation.getSource(site);
        if (!source.isActive()
                || !IntStream.range(0, topology.getSiteCount())
                        .mapToObj(simulation::getSource)
                        .allMatch(SourceHistory::isPunctual)) {
            return NO_TARGET;
        }
        source.setClockOffset(offsetTicks);
        return new Fault(source.getProcessName() + " by " + offsetTicks + " ticks", () -> source.setClockOffset(0));
    }

    /** The segment is at least a day ahead, so that no {@code WALL_CLOCK_STEP} makes it admissible. */
    private Fault sendFutureSegment(int site) {
        int dayCount = RandomQueries.pickElement(random, List.of(1, 30, 5 * 365));
        boolean extendsBoundary = random.nextBoolean();
        SourceHistory source = simulation.getSource(site);
        if (!source.isActive()) {
            return NO_TARGET;
        }
        source.sendFutureSegment(
                InputData.getTick(simulation.getEventTime() + TimeUnit.DAYS.toNanos(dayCount)), extendsBoundary);
        return new Fault(source.getProcessName() + " by " + dayCount + " days", source::cancelFutureSegments);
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
                () -> nodes.forEach(FaultInjector::restartIfDown));
    }
}
