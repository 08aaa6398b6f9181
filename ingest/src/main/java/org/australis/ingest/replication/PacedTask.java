package org.australis.ingest.replication;

import java.util.function.BooleanSupplier;
import org.australis.core.time.Timestamps;
import org.australis.transport.Endpoint;

/**
 * Repeats a short step on the event loop, for a quarter of a saturated loop's time. With one step per task, its throughput
 * would fall with the length of the loop's turns.
 */
final class PacedTask {
    /** A task runs for at most this fraction of the time for which it was queued. */
    private static final int WAIT_TO_RUN_RATIO = 3;

    private static final long MAX_RUN_NANOS = 20 * Timestamps.MILLISECOND;

    private final Endpoint endpoint;
    private final BooleanSupplier step;
    private boolean isScheduled;

    /** {@code step} returns false if it has found no work. */
    PacedTask(Endpoint endpoint, BooleanSupplier step) {
        this.endpoint = endpoint;
        this.step = step;
    }

    /** Call it when there may be work. */
    void scheduleSteps() {
        if (!isScheduled) {
            isScheduled = true;
            long queueTime = endpoint.monotonicNanos();
            endpoint.scheduler().execute(() -> runSteps(queueTime));
        }
    }

    private void runSteps(long queueTime) {
        long startTime = endpoint.monotonicNanos();
        long endTime = startTime + Math.min(MAX_RUN_NANOS, (startTime - queueTime) / WAIT_TO_RUN_RATIO);
        boolean hasWorked;
        do {
            hasWorked = step.getAsBoolean();
        } while (hasWorked && endpoint.monotonicNanos() < endTime);
        isScheduled = false;
        if (hasWorked) {
            scheduleSteps();
        }
    }
}
