package org.australis.client.subscriber;

import org.australis.core.AustralisException;
import org.australis.protocol.admin.AdminMethods;

/** Receives a subscription's events on the endpoint's event loop. */
public interface QueryListener {
    /** Called once, before the first event. */
    default void onStart(AdminMethods.QueryDescription query) {}

    void onEvent(QueryEvent event);

    /** The subscription has ended for a reason that a retry cannot fix, such as an unknown or failed query. */
    void onFailure(AustralisException error);
}
