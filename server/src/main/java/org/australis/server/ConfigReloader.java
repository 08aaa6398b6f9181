package org.australis.server;

import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.runtime.ClusterDirectory;
import org.australis.runtime.ProcessEnvironment;
import org.australis.transport.Endpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the nodes from {@code cluster.yaml} periodically, so that a new one takes work without a restart of the others. While one voter of three is dead, neither of the others
 * can be restarted to learn its new host.
 */
record ConfigReloader(ClusterDirectory directory, ProcessEnvironment process, Endpoint endpoint) {
    private static final Logger LOG = LoggerFactory.getLogger(ConfigReloader.class);
    private static final long PERIOD_NANOS = 5 * Timestamps.SECOND;

    void start() {
        process.execute(() -> scheduleCheck(0));
    }

    private void scheduleCheck(long loadedModificationMillis) {
        Scheduler scheduler = process.getEnvironment().scheduler();
        scheduler.schedule(
                PERIOD_NANOS,
                () -> Futures.addCallbacks(
                        scheduler.offload(() -> reloadIfModified(loadedModificationMillis)),
                        this::scheduleCheck,
                        error -> {
                            LOG.warn("Keeping the known nodes: {}", error.getMessage());
                            scheduleCheck(loadedModificationMillis);
                        }));
    }

    /** Returns the file's modification time. */
    private long reloadIfModified(long loadedModificationMillis) {
        long modificationMillis = directory.getConfigFile().toFile().lastModified();
        if (modificationMillis != loadedModificationMillis) {
            ClusterConfig config = directory.readConfig();
            process.execute(() -> {
                process.updateAddresses(config);
                endpoint.messenger().adoptNodes(config);
            });
        }
        return modificationMillis;
    }
}
