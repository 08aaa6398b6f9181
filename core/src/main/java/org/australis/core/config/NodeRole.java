package org.australis.core.config;

/** A kind of work that a node is meant for. A node without the role gets that work only where fault tolerance needs it. */
public enum NodeRole {
    /** A member of ingest partitions. */
    INGEST,
    /** A host of the replicas of queries. */
    QUERY,
    /** A worker of replay jobs. */
    WORKER
}
