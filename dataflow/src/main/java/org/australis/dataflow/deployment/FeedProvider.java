package org.australis.dataflow.deployment;

import org.australis.core.time.Span;
import org.australis.dataflow.exchange.LiveBroadcaster;
import org.australis.transport.session.Session;

/** A running scan or stage replica, as its consumers' sessions see it. Output i goes to consumer partition i. */
public interface FeedProvider {
    /** The answer to one fetch. */
    interface Transfer {
        /** Starts or continues sending while the session has credit. */
        void onWritable();

        /** Returns whether this finished transfer takes over the session's next fetch. */
        default boolean tryContinue(Span span) {
            return false;
        }
    }

    LiveBroadcaster getBroadcaster(int output);

    Transfer createTransfer(Session session, int output, Span span);
}
