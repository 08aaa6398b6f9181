package org.australis.dataflow.exchange;

import java.util.ArrayDeque;
import org.australis.core.io.Environment;
import org.australis.core.time.Timestamps;

/**
 * Applies the confirmations of one feed in slices, behind more urgent computations. Each one reads and hashes rows, and after
 * a long stall of the commits, one frame can hold minutes of them. Moving early stable segments to the stable prefix counts as one.
 */
final class ConfirmationQueue {
    private static final long SLICE_NANOS = Timestamps.MILLISECOND;

    private final Environment environment;

    private final Runnable emptyListener;
    private final ArrayDeque<Runnable> confirmations = new ArrayDeque<>();
    private boolean isScheduled;

    ConfirmationQueue(Environment environment, Runnable emptyListener) {
        this.environment = environment;

        this.emptyListener = emptyListener;
    }

    void add(Runnable confirmation) {
        confirmations.add(confirmation);
        scheduleSlice();
    }

    boolean isEmpty() {
        return confirmations.isEmpty();
    }

    void clear() {
        confirmations.clear();
    }

    private void scheduleSlice() {
        if (!isScheduled) {
            isScheduled = true;
            environment.scheduler().executeComputation(environment.timeouts().sessionTimeoutNanos(), this::runSlice);
        }
    }

    private void runSlice() {
        isScheduled = false;
        long endNanos = environment.clock().monotonicNanos() + SLICE_NANOS;
        while (!confirmations.isEmpty()) {
            confirmations.remove().run();
            if (confirmations.isEmpty()) {
                emptyListener.run();
            } else if (environment.clock().monotonicNanos() >= endNanos) {
                scheduleSlice();
                return;
            }
        }
    }
}
