package org.australis.cluster.ingest.replication;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.core.io.Environment;
import org.australis.core.io.Storage;

/** Tests the disk of a node before it joins a replica set, by syncing an empty file. At most one sync is pending. */
public final class DiskProbe {
    private static final String PATH = "ingest-disk-probe";
    /** Leaves the other half of the probe's timeout to the network. */
    private static final long TIMEOUT_NANOS = Probes.TIMEOUT_NANOS / 2;

    private final Environment environment;
    private final List<CompletableFuture<Boolean>> waiters = new ArrayList<>();
    private boolean syncing;
    private long syncStartNanos;
    private long lastSyncNanos;

    public DiskProbe(Environment environment) {
        this.environment = environment;
    }

    /**
     * Completes with whether the disk works: the sync ends within the timeout, or the previous one was about as slow. So
     * a slow disk passes from its second test on, and a hung one does not.
     */
    public CompletableFuture<Boolean> testDisk() {
        if (!syncing) {
            try {
                startSync();
            } catch (UncheckedIOException exception) {
                return CompletableFuture.completedFuture(false);
            }
        }
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        waiters.removeIf(CompletableFuture::isDone);
        waiters.add(result);
        environment.scheduler().schedule(TIMEOUT_NANOS, () -> {
            result.complete(
                    getPendingNanos() <= SyncMonitor.LAG_FACTOR * Math.min(lastSyncNanos, SyncMonitor.STALL_NANOS));
        });
        return result;
    }

    private void startSync() {
        Storage.File file = environment.storage().open(PATH);
        try {
            file.sync(this::finishSync);
            syncing = true;
            syncStartNanos = environment.clock().monotonicNanos();
        } finally {
            file.close();
        }
    }

    private void finishSync() {
        lastSyncNanos = getPendingNanos();
        syncing = false;
        environment.storage().delete(PATH);
        List<CompletableFuture<Boolean>> results = List.copyOf(waiters);
        waiters.clear();
        results.forEach(result -> result.complete(true));
    }

    private long getPendingNanos() {
        return environment.clock().monotonicNanos() - syncStartNanos;
    }
}
