package org.australis.transport.session;

/** Selects the connection, so that backlog never queues in front of live data. */
public enum TrafficClass {
    /** The accepting side sends a frame at least every 100 ms, so the connecting side can detect a failure quickly. */
    LIVE,
    /** Large transfers that no commit waits for. The receiver reads them as background tasks. */
    BULK,
    /** Requests and responses, which neither delay live data nor queue behind backlog. */
    CONTROL,
    /** Raft, whose heartbeats must not queue behind a large request. */
    CONSENSUS,
    /**
     * Transfers that ingest commits wait for. It has the foreground priority and the failure detection of LIVE, on a
     * connection of its own.
     */
    INGEST;

    /** Returns whether the accepting side sends frequent heartbeats, and the connecting side replaces a stalled link. */
    boolean detectsStalls() {
        return this == LIVE || this == INGEST;
    }

    /**
     * Returns the largest body of a frame. One frame on a slow link must not look like a failure, and a saturated INGEST
     * link has an eighth of the timeout of a BULK link.
     */
    int getMaxBodyBytes() {
        return this == INGEST ? 16 << 10 : 128 << 10;
    }
}
