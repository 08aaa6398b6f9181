package org.australis.ingest.replication;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.core.io.Environment;
import org.australis.core.io.Storage;
import org.australis.ingest.store.DiskSpace;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells whether a node can write. Before it joins a replica set or counts as a survivor, this syncs an empty file. At most one sync is pending. */
public final class DiskProbe {
    private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);
    private static final String PATH = "ingest-disk-probe";

    /** A result of {@link #findProblem}. */
    public static final String STALLED = "stalled";

    private final Environment environment;
    private final MemberTimeouts timeouts;
    private final List<CompletableFuture<Boolean>> waiters = new ArrayList<>();
    private boolean syncing;
    private long syncStartNanos;
    private long lastSyncNanos;
    private long completedCount;
    private String loggedProblem = "";

    public DiskProbe(Environment environment) {
        this.environment = environment;
        timeouts = new MemberTimeouts(environment.timeouts());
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
        // The other half of the probe's timeout is for the network.
        environment.scheduler().schedule(timeouts.getProbeNanos() / 2, () -> {
            result.complete(
                    getPendingNanos() <= SyncMonitor.LAG_FACTOR * Math.min(lastSyncNanos, timeouts.getStallNanos()));
        });
        return result;
    }

    /** Completes with whether the disk is not full, and has completed a sync within the timeout. Unlike a newcomer, a survivor gets no credit for being slow. */
    public CompletableFuture<Boolean> checkWritable() {
        long startCount = completedCount;
        return testDisk()
                .thenApply(_ -> completedCount > startCount && findProblem().isEmpty());
    }

    /** Returns "full" or "stalled" if the node cannot write, and otherwise an empty text. It judges the node's own syncs, and logs each change. */
    public String findProblem() {
        String problem = environment.storage().getSyncStallNanos() > 2 * timeouts.getStallNanos()
                ? STALLED
                : DiskSpace.measure(environment.storage()) == DiskSpace.FULL ? "full" : "";
        if (!problem.equals(loggedProblem)) {
            loggedProblem = problem;
            LOG.warn("The disk {}", problem.isEmpty() ? "works again" : "is " + problem);
        }
        return problem;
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
        completedCount++;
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
