package org.australis.dataflow.head;

import org.australis.core.time.Span;
import org.australis.ingest.log.StreamSet;
import org.jspecify.annotations.Nullable;

/** What the lane rule knows about the streams of a query. */
interface LaneInput {
    /**
     * The state of the streams from a requested time until {@code to}.
     *
     * @param unbuffered the streams whose rows this node does not hold
     * @param unavailable those of them that it cannot fetch either
     */
    record Coverage(long to, StreamSet unbuffered, StreamSet unavailable) {}

    StreamSet getStreams();

    /** Returns the time before which all input is committed. */
    long getStableFrontier();

    /** Returns the largest boundary that has started a deadline. No tentative lane passes it. */
    long getLiveFrontier();

    /** Returns the time from which a later version of the query has the output, or {@code Timestamps.END}. No lane passes it. */
    long getVersionEnd();

    /** Returns whether the stable lane is the root of a tree, which reads no input. */
    default boolean hasFixedRoot() {
        return false;
    }

    /** See {@link LaneHooks#getColdSpan}. */
    default @Nullable Span getColdSpan() {
        return null;
    }

    /** Returns the coverage from {@code from} until it changes, or until {@code limit}. */
    Coverage findCoverage(long from, long limit);
}
