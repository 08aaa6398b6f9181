package org.australis.protocol.exchange;

import org.australis.core.io.Scheduler;
import org.australis.protocol.session.Session;
import org.jspecify.annotations.Nullable;

/** Sends the answer to one fetch, in background steps and only while its connection has credit. */
public final class BacklogSender {

    /** Produces the messages of the answer. */
    public interface Cursor {
        /** Returns the event time reached. Cursors run oldest first, so those on the same input share its cache. */
        long getPosition();

        /** Does about 1 ms of work and sends what is ready. Returns false after the last message. */
        boolean sendNext(Session session);
    }

    private final Scheduler scheduler;
    private final Session session;
    private @Nullable Cursor cursor;
    private boolean scheduled;

    public BacklogSender(Scheduler scheduler, Session session) {
        this.scheduler = scheduler;
        this.session = session;
    }

    /** Starts an answer, and abandons any earlier one. */
    public void start(Cursor newCursor) {
        cursor = newCursor;
        onWritable();
    }

    public void onWritable() {
        if (cursor != null && !scheduled && session.isWritable()) {
            scheduled = true;
            scheduler.executeInBackground(cursor.getPosition(), this::sendNext);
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
