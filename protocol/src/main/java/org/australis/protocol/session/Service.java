package org.australis.protocol.session;

/** What a session is for. The ordinals are part of the wire format. */
public enum Service {
    RPC,
    FEED,
    SOURCE,
    INGEST_REPLICATION,
    RAFT,
    CATALOG_WATCH,
    REPLICA_RECOVERY,
    /** Carries a connection to a third node. The session layer uses it itself. */
    RELAY
}
