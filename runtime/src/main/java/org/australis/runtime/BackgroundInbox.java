package org.australis.runtime;

import io.netty.channel.Channel;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;

/** The events of one connection that wait for spare capacity. The socket is not read while they exceed a small limit. */
final class BackgroundInbox {
    private static final int MAX_QUEUED_BYTES = 512 << 10;

    private final Scheduler scheduler;
    private final Channel channel;
    private int queuedCount;
    private long queuedBytes;

    BackgroundInbox(Scheduler scheduler, Channel channel) {
        this.scheduler = scheduler;
        this.channel = channel;
    }

    boolean isEmpty() {
        return queuedCount == 0;
    }

    void queueEvent(Runnable event, int byteCount) {
        updateSize(1, byteCount);
        // Receiving is cheap and other nodes wait for the credit, so it precedes the redo of any lane.
        scheduler.executeInBackground(Timestamps.BEGINNING, () -> {
            updateSize(-1, -byteCount);
            event.run();
        });
    }

    private void updateSize(int countChange, int byteChange) {
        queuedCount += countChange;
        queuedBytes += byteChange;
        channel.config().setAutoRead(queuedBytes < MAX_QUEUED_BYTES);
    }
}
