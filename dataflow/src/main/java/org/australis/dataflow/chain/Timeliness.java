package org.australis.dataflow.chain;

/** The state of stable output, from best to worst. The ordinals are part of the wire format. */
public enum Timeliness {
    /** It meets its deadline. */
    CURRENT,
    /** It is late only for lack of processing time, of which a further tree would take more. */
    DELAYED,
    /** It is late and waits for input, or has a long backlog. */
    BLOCKED
}
