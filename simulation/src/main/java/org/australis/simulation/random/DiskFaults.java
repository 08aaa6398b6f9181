package org.australis.simulation.random;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.simulation.SimulatedCluster;
import org.australis.simulation.workload.InputData;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;

/** Starts one fault of fsync or of synced data. It has its own random source, since its draws depend on the files. */
final class DiskFaults {
    private static final List<String> PATH_PREFIXES = List.of("", "", "ingest/", "catalog/", "fragments/");
    private static final int TAIL_BYTES = 64;

    private final SimulatedWorld world;
    private final SplittableRandom random;
    private Scheduler.Timer pollTimer = () -> {};

    DiskFaults(SimulatedWorld world, long seed) {
        this.world = world;
        random = new SplittableRandom(seed);
    }

    /** Fails one fsync and restarts the process within a second, as a supervisor does. The fault ends with a power loss. */
    Fault failSync(SimulatedProcess node) {
        SimulatedDisk disk = node.getDisk();
        String prefix = RandomQueries.pickElement(random, PATH_PREFIXES);
        int failureCount = disk.getFailedSyncCount();
        disk.failNextSync(path -> path.startsWith(prefix));
        runWhen(() -> disk.getFailedSyncCount() > failureCount, () -> scheduleRestart(node));
        return new Fault(node.getName() + " in '" + prefix + "'", () -> {
            pollTimer.cancel();
            disk.cancelSyncFailure();
            node.powerOff();
            scheduleRestart(node);
        });
    }

    /** Cuts the power and flips a bit in some of the files below {@code prefix}. Returns their paths and positions. */
    List<String> damageAfterPowerLoss(SimulatedProcess node, String prefix) {
        node.powerOff();
        return damageFiles(node.getDisk(), prefix);
    }

    String drawPathPrefix() {
        return RandomQueries.pickElement(random, PATH_PREFIXES);
    }

    /** Flips a bit in at least one file below {@code prefix}, if there is any. Half of the bits are in a file's last record. */
    List<String> damageFiles(SimulatedDisk disk, String prefix) {
        List<String> paths = listFiles(disk, prefix);
        Collections.shuffle(paths, random);
        List<String> damages = new ArrayList<>();
        for (String path : paths) {
            if (damages.isEmpty() || random.nextInt(4) == 0) {
                long size = disk.getFileSize(path);
                long position = random.nextLong(random.nextBoolean() ? 0 : Math.max(0, size - TAIL_BYTES), size);
                disk.corruptFile(path, position);
                damages.add(path + " at " + position + " of " + size);
            }
        }
        return damages;
    }

    /**
     * Flips a bit in the record of one running replica of a query's last stage, and later one in the other replica's. The
     * second is in a block that begins after the first has ended, so every row keeps an intact copy.
     */
    Fault damageTwoRecords(SimulatedCluster cluster) {
        QueryEntry query =
                RandomQueries.pickElement(random, cluster.getCatalog().list(QueryEntry.KIND));
        List<String> replicas =
                new ArrayList<>(query.stages().getLast().replicasByPartition().getFirst());
        Collections.shuffle(replicas, random);
        String prefix = SimulatedCluster.getRecordDirectory(query);
        SimulatedDisk firstDisk = world.getProcess(replicas.getFirst()).getDisk();
        SimulatedDisk secondDisk = world.getProcess(replicas.getLast()).getDisk();
        long firstDamageTime = SimulatedWorld.WALL_CLOCK_ORIGIN + world.getTime();
        List<String> damages = damageFiles(firstDisk, prefix);
        runWhen(
                () -> cluster.getCheckpointTime(replicas.getLast(), query) > firstDamageTime,
                () -> damageNextBlock(secondDisk, prefix));
        return new Fault(replicas + " " + damages, () -> pollTimer.cancel());
    }

    private void damageNextBlock(SimulatedDisk disk, String prefix) {
        List<String> paths = listFiles(disk, prefix);
        if (!paths.isEmpty()) {
            String path = paths.getLast();
            long oldSize = disk.getFileSize(path);
            runWhen(
                    () -> disk.listFiles().contains(path) && disk.getFileSize(path) > oldSize,
                    () -> disk.corruptFile(path, random.nextLong(oldSize, disk.getFileSize(path))));
        }
    }

    private static List<String> listFiles(SimulatedDisk disk, String prefix) {
        List<String> paths = new ArrayList<>(disk.listFiles());
        paths.removeIf(path -> !path.startsWith(prefix) || disk.getFileSize(path) == 0);
        return paths;
    }

    private void scheduleRestart(SimulatedProcess node) {
        world.schedule(random.nextLong(Timestamps.SECOND), () -> ClusterFaults.restartIfDown(node));
    }

    private void runWhen(BooleanSupplier condition, Runnable action) {
        if (condition.getAsBoolean()) {
            action.run();
        } else {
            pollTimer = world.schedule(InputData.TICK_NANOS, () -> runWhen(condition, action));
        }
    }
}
