package org.australis.simulation.membership;

import java.util.List;

/** The acknowledged rows of one stream. */
public interface StreamRows {
    String getTable();

    int getId();

    /** Returns the event time of each row, in seconds. */
    List<Long> getAcknowledgedSeconds();
}
