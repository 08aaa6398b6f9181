package org.australis.dataflow.chain;

import org.australis.core.time.Timestamps;

/** The state of stable output, from best to worst. The ordinals are part of the wire format. */
public enum Timeliness {
    /** It meets its deadline. */
    CURRENT,
    /** It is late only for lack of processing time, of which a further tree would take more. */
    DELAYED,
    /** It is late and waits for input, or has a long backlog. */
    BLOCKED;

    /** The correction of a longer backlog takes so long that late tentative output is better than none. */
    public static final long MAX_AWAITED_BACKLOG = 60 * Timestamps.SECOND;
}
