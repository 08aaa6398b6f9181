package org.australis.protocol.exchange;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.australis.core.io.Environment;
import org.australis.core.time.Timestamps;
import org.australis.protocol.feed.FeedMessage;

/**
 * Applies the confirmations of one feed in slices, behind more urgent computations. Each one reads and hashes rows, and after
 * a long stall of the commits, one frame can hold minutes of them.
 */
final class ConfirmationQueue {
    private static final long SLICE_NANOS = Timestamps.MILLISECOND;

    private final Environment environment;
    private final Consumer<FeedMessage.Confirm> handler;
    private final Runnable emptyListener;
    private final ArrayDeque<FeedMessage.Confirm> confirmations = new ArrayDeque<>();
    private boolean isScheduled;

    ConfirmationQueue(Environment environment, Consumer<FeedMessage.Confirm> handler, Runnable emptyListener) {
        this.environment = environment;
        this.handler = handler;
        this.emptyListener = emptyListener;
    }

    void add(FeedMessage.Confirm confirmation) {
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
            environment.scheduler().executeComputation(FeedReceiver.LONG_OUTAGE_NANOS, this::runSlice);
        }
    }

    private void runSlice() {
        isScheduled = false;
        long endNanos = environment.clock().monotonicNanos() + SLICE_NANOS;
        while (!confirmations.isEmpty()) {
            handler.accept(confirmations.remove());
            if (confirmations.isEmpty()) {
                emptyListener.run();
            } else if (environment.clock().monotonicNanos() >= endNanos) {
                scheduleSlice();
                return;
            }
        }
    }
}
