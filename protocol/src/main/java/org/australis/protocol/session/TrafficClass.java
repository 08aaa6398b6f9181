package org.australis.protocol.session;

/** Selects the connection, so that backlog never queues in front of live data. */
public enum TrafficClass {
    /** The accepting side sends a frame at least every 100 ms, so the connecting side can detect a failure quickly. */
    LIVE,
    /** Backlog and other large transfers. */
    BULK,
    /** Requests and responses, which neither delay live data nor queue behind backlog. */
    CONTROL,
    /** Raft, whose heartbeats must not queue behind a large request. */
    CONSENSUS
}
