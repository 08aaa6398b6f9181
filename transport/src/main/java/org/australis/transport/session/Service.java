package org.australis.transport.session;

import org.australis.protocol.security.Permission;

/** What a session is for, and who may open one. The ordinals are part of the wire format. */
public enum Service {
    /** Each method also has its own permission. */
    RPC(Permission.STATUS),
    /** A client may read only the output of a query's last stage. */
    FEED(Permission.READ),
    SOURCE(Permission.INGEST),
    INGEST_REPLICATION,
    RAFT,
    CATALOG_WATCH,
    REPLICA_RECOVERY,
    /** Carries a connection to a third node. The session layer uses it itself. */
    RELAY(Permission.STATUS),
    /** Selected rows of an ingest partition, for the node that scans them. */
    INPUT,

    /** One replay job, which any node runs for the node of a head. */
    REPLAY,
    /** The tentative lanes of a head or stage, for the stage that consumes them. */
    LANES,
    /** One SELECT that runs once. The node checks the role for each table that it reads. */
    SELECT(Permission.READ),
    /** The tentative output of a fallback head, with the messages of {@link #FEED}. A subscription requests the head. */
    FALLBACK(Permission.READ),
    /** Ranges of immutable files. */
    FILE_TRANSFER,
    /** Live copies and heartbeats of a source that reaches no member, with the messages of {@link #SOURCE}. */
    FALLBACK_SOURCE(Permission.INGEST);

    private final Permission permission;

    /** A service that declares no permission is for nodes only. */
    Service() {
        this(Permission.INTERNAL);
    }

    Service(Permission permission) {
        this.permission = permission;
    }

    Permission getPermission() {
        return permission;
    }

    /** Returns whether a {@linkplain Session#isForeign foreign} node may open it. The catalog's services compare its id themselves. */
    boolean acceptsForeignNodes() {
        return this == RPC || this == RAFT || this == CATALOG_WATCH || this == RELAY;
    }

    /** Returns whether a node's answer can hold all rows of one timestamp, which only a memory quota bounds. */
    boolean carriesSegments() {
        return this == FEED
                || this == REPLICA_RECOVERY
                || this == INPUT
                || this == LANES
                || this == REPLAY
                || this == SELECT
                || this == FALLBACK;
    }
}
