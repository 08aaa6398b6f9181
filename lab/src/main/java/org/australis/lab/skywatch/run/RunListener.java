package org.australis.lab.skywatch.run;

import org.australis.client.subscriber.QueryEvent;
import org.australis.lab.skywatch.check.SubscriptionHistory;

/** Observes a run. The methods are called on several threads. */
public interface RunListener {
    /** A step of a run, in order. */
    enum Phase {
        STARTING_CLUSTER,
        CREATING_QUERIES,
        LOADING,
        FAULT,
        RECOVERING,
        CLOSING_STREAMS,
        VERIFYING
    }

    void onPhase(Phase phase);

    /** Reports a fault action or a periodic summary as one line. */
    void onProgress(String message);

    /** Called on a subscriber's event loop after the event has been recorded. It must not block. */
    default void onEvent(SubscriptionHistory subscription, QueryEvent event) {}
}
