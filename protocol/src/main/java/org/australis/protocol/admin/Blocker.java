package org.australis.protocol.admin;

import org.australis.protocol.feed.MissingInput;

/**
 * Input that a query waits for, with the diagnosed cause.
 *
 * @param detail the observation behind {@code cause}, for an operator
 */
public record Blocker(MissingInput input, Cause cause, String detail) {
    /** Why the input has not become stable. */
    public enum Cause {
        SOURCE_DOWN,
        PIPELINE_SILENT,
        LINK,
        NODE_DOWN,
        OVERLOAD,
        DISK,
        /** Every replica of a fragment has stopped with an error. */
        QUERY_FAILED,
        /** The ingest log lacks a span before later ones, and no source is sending it. */
        HOLE,
        /** No fault remains: a backlog is being processed, or a replica set is changing. */
        RECOVERY,
        /** The site's time is ahead of the cluster's clock. */
        CLOCK_AHEAD
    }
}
