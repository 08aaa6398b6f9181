package org.australis.simulation.random;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.australis.testkit.SimulatedDisk;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;
import org.jspecify.annotations.Nullable;

/** A backup that copies the files of a running node one by one, in a random order and at random times. */
final class FileBackup {
    private static final int MAX_STEP_COUNT = 6;

    private final SimulatedProcess node;
    private final RandomGenerator random;
    private final SimulatedDisk backup;
    private final Set<String> copiedPaths = new HashSet<>();

    /** Null if the backup also finds the files that are created while it runs. */
    private final @Nullable List<String> initialListing;

    /** Schedules the copying, whose last step runs after {@code durationNanos}. */
    FileBackup(SimulatedWorld world, SimulatedProcess node, long seed, long durationNanos) {
        this.node = node;
        // The number of files depends on the code under test, and must not shift the draws of the faults.
        random = new SplittableRandom(seed);
        backup = node.getDisk().createEmptyBackup();
        initialListing = random.nextBoolean() ? node.getDisk().listFiles() : null;
        long[] stepDelays = LongStream.concat(
                        random.longs(random.nextInt(1, MAX_STEP_COUNT), 0, durationNanos), LongStream.of(durationNanos))
                .sorted()
                .toArray();
        for (int step = 0; step < stepDelays.length; step++) {
            int remainingStepCount = stepDelays.length - step;
            world.schedule(stepDelays[step], () -> copyFiles(remainingStepCount));
        }
    }

    /** Restarts the node with the files of the completed backup, and returns a description of the restore. */
    String restoreNode() {
        boolean reboots = random.nextBoolean();
        boolean keepsOtherFiles = random.nextInt(3) == 0;
        if (reboots) {
            node.powerOff();
        }
        SimulatedDisk target = keepsOtherFiles ? node.getDisk().copy() : backup.createEmptyBackup();
        backup.listFiles().forEach(path -> backup.copyFile(path, target));
        node.restoreDisk(target);
        node.restart();
        return node.getName() + " is restored from its backup" + (keepsOtherFiles ? " over its files" : "")
                + (reboots ? " after a reboot" : "");
    }

    /** Copies each remaining file with the probability {@code 1 / remainingStepCount}. */
    void copyFiles(int remainingStepCount) {
        for (String path : Objects.requireNonNullElseGet(initialListing, node.getDisk()::listFiles)) {
            if (random.nextInt(remainingStepCount) == 0 && copiedPaths.add(path)) {
                node.getDisk().copyFile(path, backup);
            }
        }
    }
}
