package org.australis.engine.store;

import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.australis.core.io.Capacities;
import org.australis.core.io.Environment;
import org.australis.core.storage.ImmutableFile;
import org.australis.core.time.Timestamps;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;

/** The files of one replica on a simulated disk. The test decides when merges run. */
final class TestFiles {
    static final String DIRECTORY = "state";

    final SimulatedWorld world = new SimulatedWorld(1);
    final SimulatedProcess process = world.addProcess("a", "region");
    private final Environment environment = process.start();
    final StoreFiles files;
    int mergeCount;

    TestFiles(long quotaBytes) {
        this(quotaBytes, quotaBytes / 4);
    }

    TestFiles(long quotaBytes, long maxHeapStateBytes) {
        files = new StoreFiles(
                environment.storage().getBlobStorage(),
                new Capacities(1, 1, 1, 1, 1, 8 * quotaBytes, maxHeapStateBytes));
    }

    void runMerges(Random random) {
        for (PendingMerge merge; random.nextInt(3) > 0 && (merge = files.pollMerge()) != null; ) {
            if (random.nextInt(10) == 0) {
                merge.abandon();
            } else {
                merge.mergeFiles();
                mergeCount++;
            }
        }
    }

    /** Saves {@code listedFiles}, and opens them again for {@code restorer}. */
    <T> T restoreState(List<ImmutableFile> listedFiles, Supplier<T> restorer) {
        world.await(ImmutableFile.saveFiles(environment, DIRECTORY, listedFiles), Timestamps.SECOND);
        return files.restoreWithFiles(
                listedFiles.stream()
                        .map(file -> ImmutableFile.open(environment.storage(), DIRECTORY, file.getId()))
                        .toList(),
                restorer);
    }
}
