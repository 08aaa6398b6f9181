package org.australis.connectors.ingest;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.australis.core.time.Timestamps;

/** Waits for the streams that other runs of this machine have locked. */
final class ForeignStreams {
    /** Two runs that have a row of each other's stream would otherwise both stop. */
    private static final long PROGRESS_TIMEOUT_NANOS = 10 * Timestamps.SECOND;

    /** When the owner of a stream was first seen at {@code boundary}. */
    private record Progress(long boundary, long nanos) {}

    private final StreamLocks locks;
    private final BoundaryFile boundaryFile;
    private final Consumer<String> messages;
    private final Map<String, Progress> progressByStream = new HashMap<>();
    private Map<String, StreamHistory> histories = Map.of();
    private boolean hasReportedWait;

    ForeignStreams(StreamLocks locks, BoundaryFile boundaryFile, Consumer<String> messages) {
        this.locks = locks;
        this.boundaryFile = boundaryFile;
        this.messages = messages;
    }

    /**
     * Waits until this run has locked {@code stream}. Returns false once its owner's boundary is after {@code time} or, with
     * {@code hasTimeout}, does not advance.
     */
    boolean tryLockBefore(String stream, long time, boolean hasTimeout) throws InterruptedException {
        while (!locks.tryLock(stream)) {
            if (getBoundary(stream) <= time) {
                histories = boundaryFile.readStoredHistories();
            }
            Progress progress = progressByStream.merge(
                    stream,
                    new Progress(getBoundary(stream), System.nanoTime()),
                    (earlier, current) -> current.boundary() > earlier.boundary() ? current : earlier);
            if (progress.boundary() > time
                    || (hasTimeout && System.nanoTime() - progress.nanos() > PROGRESS_TIMEOUT_NANOS)) {
                return false;
            }
            if (!hasReportedWait && !hasTimeout) {
                hasReportedWait = true;
                messages.accept(describeOwner(stream) + "; waiting until it ends"
                        + (time == Timestamps.END ? "" : " or passes " + Timestamps.format(time)));
            }
            Thread.sleep(StreamLocks.POLL_INTERVAL);
        }
        return true;
    }

    static String describeOwner(String stream) {
        return "another ingest on this machine is sending to stream '" + stream + "'";
    }

    private long getBoundary(String stream) {
        return histories.getOrDefault(stream, StreamHistory.EMPTY).boundary();
    }
}
