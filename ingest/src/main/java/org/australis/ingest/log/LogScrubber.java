package org.australis.ingest.log;

import org.australis.core.io.Environment;
import org.australis.core.time.Timestamps;

/** Verifies the sealed chunks of a log in turn. Its rate rises with the size of the log, so that a pass takes at most about a day. */
public final class LogScrubber {
    /** Half a day, since a step that is due waits for the next poll. */
    private static final long PASS_NANOS = 12 * 3600 * Timestamps.SECOND;

    private static final long MAX_STEP_INTERVAL_NANOS = 2 * Timestamps.SECOND;

    private final Environment environment;
    private final EntryLog log;
    private long nextIndex;
    private long nextStepNanos;
    private boolean isReading;

    public LogScrubber(Environment environment, EntryLog log) {
        this.environment = environment;
        this.log = log;
        nextStepNanos = environment.clock().monotonicNanos();
    }

    /** Verifies the next records if that is due, without waiting for the disk. Call it once per heartbeat interval. */
    public void poll() {
        long now = environment.clock().monotonicNanos();
        if (isReading || now < nextStepNanos) {
            return;
        }
        long chunkNanos = PASS_NANOS / log.getChunkCount();
        long intervalNanos = Math.min(MAX_STEP_INTERVAL_NANOS, chunkNanos);
        Chunk chunk = log.findOlderChunk(nextIndex);
        if (chunk == null) {
            nextIndex = 0;
            nextStepNanos = now + intervalNanos;
            return;
        }
        double bytesPerNano = (double) chunk.getSealedEntryBytes() / chunkNanos;
        int stepBytes = (int) Math.max(
                environment.capacities().blockBytes(),
                bytesPerNano * environment.timeouts().heartbeatIntervalNanos());
        nextStepNanos = now + Math.min(intervalNanos, (long) (stepBytes / bytesPerNano));
        isReading = true;
        chunk.prefetchUnverifiedRecords(stepBytes, () -> {
            isReading = false;
            if (log.holdsSealedChunk(chunk)) {
                nextIndex = chunk.verifyNextRecords(stepBytes) ? chunk.getEndIndex() : chunk.getFirstIndex();
            }
        });
    }
}
