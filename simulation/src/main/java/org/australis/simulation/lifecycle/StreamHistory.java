package org.australis.simulation.lifecycle;

import java.util.List;
import org.australis.simulation.membership.StreamRows;

/** What the clients of one stream have sent and received. Times are the world's, or {@code Timestamps.END} before the event. */
interface StreamHistory extends StreamRows {
    /** Returns the seconds whose outcome was TRIMMED, so that they have either their rows or an abandoned span. */
    List<Long> getUncertainSeconds();

    /** Returns when CREATE STREAM was first sent. */
    long getRequestTime();

    /** Returns when a reply first showed that the stream exists. */
    long getConfirmationTime();

    /** Returns when CLOSE or the last segment was first sent. */
    long getCloseRequestTime();
}
