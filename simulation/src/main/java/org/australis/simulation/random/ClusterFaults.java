package org.australis.simulation.random;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.core.config.ClusterConfig;
import org.australis.core.time.Timestamps;
import org.australis.simulation.SimulatedCluster;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedNetwork;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;

/** Starts the faults of nodes, disks and links, which do not depend on the workload. */
public final class ClusterFaults {
    /** The candidates of one fault, of which each kind uses some. {@code regions} has all regions. */
    public record Target(SimulatedProcess node, int site, List<String> regions) {}

    private static final List<FaultKind> FLAPPING_KINDS = List.of(
            FaultKind.NODE_SPLIT,
            FaultKind.REGION_SPLIT,
            FaultKind.UPLINK_SPLIT,
            FaultKind.PARTIAL_SPLIT,
            FaultKind.ONE_WAY_SPLIT);

    private final SimulatedWorld world;
    private final SimulatedCluster cluster;
    private final SimulatedNetwork network;
    private final Topology topology;
    private final ClusterConfig config;
    private final RandomGenerator random;
    private final Consumer<String> scriptListener;

    /** {@code scriptListener} gets a line for each later step of a fault. */
    public ClusterFaults(
            SimulatedWorld world,
            SimulatedCluster cluster,
            Topology topology,
            RandomGenerator random,
            Consumer<String> scriptListener) {
        this.world = world;
        this.cluster = cluster;
        this.topology = topology;
        this.random = random;
        this.scriptListener = scriptListener;
        network = world.getNetwork();
        config = topology.createConfig();
    }

    public Target drawTarget() {
        SimulatedProcess node = world.getProcess(
                config.nodes().get(random.nextInt(config.nodes().size())).name());
        int site = random.nextInt(topology.getSiteCount());
        List<String> regions = new ArrayList<>(topology.listRegions());
        Collections.shuffle(regions, random);
        return new Target(node, site, regions);
    }

    public Fault startFault(FaultKind kind) {
        return startFault(kind, drawTarget());
    }

    public Fault startFault(FaultKind kind, Target target) {
        SimulatedProcess node = target.node();
        String source = Topology.getSourceName(target.site());
        List<String> regions = target.regions();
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
            case DAMAGE_IN_TWO_REPLICAS -> createDiskFaults().damageTwoRecords(cluster);
            case VOTER_CHURN, VOTER_ROLLBACK, VOTER_DAMAGE -> startVoterFault(kind);
            case BUSY_LOOP -> {
                int delayMillis = random.nextInt(200, 8000);
                if (node.isRunning()) {
                    node.delayBackground(delayMillis * Timestamps.MILLISECOND);
                }
                yield new Fault(node.getName() + " for " + delayMillis + " ms", () -> {});
            }
            case SLOW_WORKERS -> slowWorkers();
            case CORRUPT_DISK -> corruptDisk(node);
            case FULL_DISK -> {
                SimulatedDisk disk = node.getDisk();
                disk.setCapacity(disk.getUsedBytes() + random.nextInt(2000));
                yield new Fault(node.getName(), () -> disk.setCapacity(SimulatedDisk.DEFAULT_CAPACITY_BYTES));
            }
            case SLOW_DISK -> {
                node.getDisk().setSyncLatency(random.nextInt(400, 2000) * Timestamps.MILLISECOND);
                yield new Fault(node.getName(), () -> node.getDisk().setSyncLatency(SimulatedDisk.DEFAULT_SYNC_NANOS));
            }
            case LOW_DISKS -> limitDisks();
            case MEMBERS_LOST_IN_SPLIT -> crashMembersInSplit(regions.getFirst());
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
            default -> throw new IllegalArgumentException("fault kind " + kind + " depends on the workload");
        };
    }

    public static void restartIfDown(SimulatedProcess node) {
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
        VoterFaults faults = new VoterFaults(world, cluster, random.nextLong(), scriptListener);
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

    Fault slowWorkers() {
        int factor = random.nextInt(2, 31);
        List<SimulatedProcess> nodes = config.nodes().stream()
                .map(node -> world.getProcess(node.name()))
                .toList();
        nodes.forEach(node -> node.setWorkerSlowdown(factor));
        return new Fault(
                "workers slower by a factor of " + factor, () -> nodes.forEach(node -> node.setWorkerSlowdown(1)));
    }

    public Fault startCrashes() {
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

    private Fault limitDisks() {
        boolean limitsAllDisks = random.nextBoolean();
        long usableBytes = RandomQueries.pickElement(random, List.of(64L << 20, 256L << 20)) + random.nextInt(50_000);
        List<String> nodes = config.nodes().stream()
                .map(ClusterConfig.Node::name)
                .filter(_ -> limitsAllDisks || random.nextBoolean())
                .toList();
        List<SimulatedDisk> disks =
                nodes.stream().map(node -> world.getProcess(node).getDisk()).toList();
        disks.forEach(disk -> disk.setCapacity(disk.getUsedBytes() + usableBytes));
        return new Fault(
                nodes + " with " + usableBytes + " bytes",
                () -> disks.forEach(disk -> disk.setCapacity(SimulatedDisk.DEFAULT_CAPACITY_BYTES)));
    }

    private Fault crashMembersInSplit(String region) {
        Fault split = isolate(List.of(region));
        Fault crashes = stopNodes(
                cluster.getCatalog().list(PartitionEntry.KIND).stream()
                        .filter(entry -> entry.id().region().equals(region))
                        .limit(1)
                        .flatMap(entry -> entry.members().stream())
                        .map(world::getProcess)
                        .filter(member -> member.getRegion().equals(region))
                        .toList(),
                SimulatedProcess::kill);
        return new Fault(crashes.description(), () -> {
            split.repair().run();
            crashes.repair().run();
        });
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
        Supplier<Fault> splitStarter =
                () -> new ClusterFaults(world, cluster, topology, new SplittableRandom(targetSeed), scriptListener)
                        .startFault(kind);
        FlappingFault flapping = new FlappingFault(
                world, splitStarter, splitMillis * Timestamps.MILLISECOND, healedMillis * Timestamps.MILLISECOND);
        return new Fault(
                kind + " " + flapping.startCycle() + " for " + splitMillis + " ms, healed for " + healedMillis + " ms",
                flapping::stopCycles);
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
                () -> nodes.forEach(ClusterFaults::restartIfDown));
    }
}
