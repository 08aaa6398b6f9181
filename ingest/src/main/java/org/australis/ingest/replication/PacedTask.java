package org.australis.ingest.replication;

import java.util.function.BooleanSupplier;
import org.australis.core.io.Environment;
import org.australis.core.time.Timestamps;

/**
 * Repeats a short step on the event loop, for a quarter of a saturated loop's time. With one step per task, its throughput
 * would fall with the length of the loop's turns.
 */
public final class PacedTask {
    /** A task runs for at most this fraction of the time for which it was queued. */
    private static final int WAIT_TO_RUN_RATIO = 3;

    private static final long MAX_RUN_NANOS = 20 * Timestamps.MILLISECOND;

    private final Environment environment;
    private final BooleanSupplier step;
    private boolean isScheduled;

    /** {@code step} returns false if it has found no work. */
    public PacedTask(Environment environment, BooleanSupplier step) {
        this.environment = environment;
        this.step = step;
    }

    /** Call it when there may be work. */
    public void scheduleSteps() {
        if (!isScheduled) {
            isScheduled = true;
            long queueTime = environment.clock().monotonicNanos();
            environment.scheduler().execute(() -> runSteps(queueTime));
        }
    }

    private void runSteps(long queueTime) {
        long startTime = environment.clock().monotonicNanos();
        long endTime = startTime + Math.min(MAX_RUN_NANOS, (startTime - queueTime) / WAIT_TO_RUN_RATIO);
        boolean hasWorked;
        do {
            hasWorked = step.getAsBoolean();
        } while (hasWorked && environment.clock().monotonicNanos() < endTime);
        isScheduled = false;
        if (hasWorked) {
            scheduleSteps();
        }
    }
}
