package org.australis.connectors.ingest;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.australis.core.time.Timestamps;

/** Follows the boundaries of the streams that other runs of this machine have locked. */
final class ForeignStreams {
    /** After this time without progress, the wait is left to the kernel, which detects two runs that wait for each other. */
    private static final long PROGRESS_TIMEOUT_NANOS = 10 * Timestamps.SECOND;

    private final StreamLocks locks;
    private final BoundaryFile boundaryFile;
    private final Set<String> contendedStreams = new HashSet<>();
    private Map<String, StreamHistory> histories = Map.of();

    ForeignStreams(StreamLocks locks, BoundaryFile boundaryFile) {
        this.locks = locks;
        this.boundaryFile = boundaryFile;
    }

    /** Waits until this run has locked {@code stream}. Returns false once its owner has passed {@code time}, where no row can then be added. */
    boolean tryLockBefore(String stream, long time) throws InterruptedException {
        long progressNanos = System.nanoTime();
        while (!locks.tryLockStream(stream)) {
            contendedStreams.add(stream);
            long boundary = getBoundary(stream);
            if (boundary > time) {
                return false;
            }
            histories = boundaryFile.readStoredHistories();
            if (getBoundary(stream) > boundary) {
                progressNanos = System.nanoTime();
            } else if (System.nanoTime() - progressNanos > PROGRESS_TIMEOUT_NANOS) {
                locks.waitForLock(stream);
            } else {
                Thread.sleep(StreamLocks.POLL_INTERVAL);
            }
        }
        return true;
    }

    /** Returns whether {@link #tryLockBefore} has found {@code stream} locked. */
    boolean wasContended(String stream) {
        return contendedStreams.contains(stream);
    }

    private long getBoundary(String stream) {
        return histories.getOrDefault(stream, StreamHistory.EMPTY).boundary();
    }
}
