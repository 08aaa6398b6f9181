package org.australis.dataflow.exchange;

import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.transport.session.Session;
import org.jspecify.annotations.Nullable;

/** Sends the answer to one fetch, in background steps and only while its connection has credit. */
public final class BacklogSender {

    /** Produces the messages of the answer. */
    public interface Cursor {
        /** Does about 1 ms of work and sends what is ready. Returns false after the last message. */
        boolean sendNext(Session session);

        /** Calls back, possibly at once, when {@link #sendNext} will not wait for the disk. */
        default void prefetch(Runnable callback) {
            callback.run();
        }
    }

    private final Scheduler scheduler;
    private final Session session;
    private @Nullable Cursor cursor;
    private boolean scheduled;

    public BacklogSender(Scheduler scheduler, Session session, Cursor cursor) {
        this.cursor = cursor;
        this.scheduler = scheduler;
        this.session = session;
    }

    /** Starts or continues sending. */
    public void onWritable() {
        if (cursor != null && !scheduled && session.isWritable()) {
            scheduled = true;
            // Sending is cheap and other nodes wait for it, so it precedes the redo of any lane.
            Cursor current = cursor;
            scheduler.executeInBackground(Timestamps.BEGINNING, () -> current.prefetch(this::sendNext));
        }
    }

    private void sendNext() {
        scheduled = false;
        if (cursor != null && session.isWritable() && !cursor.sendNext(session)) {
            cursor = null;
        }
        onWritable();
    }
}
