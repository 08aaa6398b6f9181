package org.australis.protocol.feed;

import java.util.List;

/**
 * A reason why output is not stable.
 *
 * @param region the region of the streams, or empty if a fragment is missing
 * @param sites the affected sites, or stream names for streams without a site
 * @param fragment the name of the missing fragment, or empty
 * @param since the event time from which the input is missing
 */
public record MissingInput(Cause cause, String table, String region, List<String> sites, String fragment, long since) {
    /** The ordinals are part of the wire format. */
    public enum Cause {
        /** The input has not arrived, so rows may be absent or wrong. */
        ABSENT,
        /** The input has arrived but is not yet durable on every ingest member. */
        UNCOMMITTED,
        /** Earlier input is still being transferred or processed. */
        BACKLOG
    }
}
