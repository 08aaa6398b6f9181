package org.australis.protocol.security;

/** What a service, RPC method or HTTP endpoint requires of its caller. */
public enum Permission {
    /** No credential. */
    PUBLIC,
    /** Reading the status of the cluster, which holds no rows. */
    STATUS,
    READ,
    /** Selecting from tables and reference tables. */
    READ_TABLES,
    INGEST,
    ADMIN,
    /** As {@link #INTERNAL}, but also for a node whose catalog has another origin, or that has none yet. */
    ANY_NODE,
    /** The traffic between nodes, which no token permits. */
    INTERNAL
}
