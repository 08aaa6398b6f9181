package org.australis.cluster.fragment;

import org.australis.core.time.Span;
import org.australis.protocol.exchange.LiveBroadcaster;
import org.australis.protocol.session.Session;

/** A running scan or stage replica, as its consumers' sessions see it. Output i goes to consumer partition i. */
interface FeedProvider {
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
