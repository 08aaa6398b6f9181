package org.australis.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Storage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LockedStorageTest {
    private static final ClusterConfig CONFIG = new ClusterConfig(
            List.of(new ClusterConfig.Node("node", "r01", "localhost", 0, "")), List.of("node"), Map.of());

    @Test
    void callbackOfASyncDoesNotRunAfterClose(@TempDir Path directory) {
        AtomicBoolean hasCallbackRun = new AtomicBoolean();
        try (ProcessEnvironment process = ProcessEnvironment.startClient(CONFIG, "source", "r01")) {
            process.compute(() -> {
                        try (LockedStorage spool = process.openStorage(directory)) {
                            Storage.File file = spool.getStorage().open("file");
                            file.append(new byte[1], 0, 1);
                            file.sync(() -> hasCallbackRun.set(true));
                        }
                        return true;
                    })
                    .join();
            // The completion of the fsync is queued by now, and queues the callback in turn.
            process.compute(() -> true).join();
            process.compute(() -> true).join();
        }

        assertThat(hasCallbackRun).isFalse();
        assertThat(directory.resolve("file")).hasSize(1);
    }
}
