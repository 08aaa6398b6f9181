package org.australis.lab.wan;

import java.io.IOException;
import java.nio.file.Path;
import org.australis.runtime.ClusterDirectory;

/** The emulator's process: {@code WanEmulatorMain CLUSTER_DIRECTORY}. It runs until it is killed. */
public final class WanEmulatorMain {
    private static final int CORES_PER_THREAD = 8;

    private WanEmulatorMain() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        ClusterDirectory directory = new ClusterDirectory(Path.of(arguments[0]));
        int threadCount = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_THREAD);
        WanSettings settings = WanSettings.read(directory.path());
        try (var _ = new WanEmulator(directory.readConfig(), settings, directory.readToken(), threadCount)) {
            Thread.currentThread().join();
        }
    }
}
