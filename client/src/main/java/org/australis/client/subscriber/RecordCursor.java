package org.australis.client.subscriber;

import org.australis.core.time.Timestamps;

/**
 * The part of a record that a reader still needs.
 *
 * @param firstId the {@code firstId} in the description of the query that was read so far, or {@link #ANY_QUERY}. No other
 *     query of that name is read.
 * @param from the {@code to} of the last stable event, or {@code Timestamps.BEGINNING} for the start of the retained record
 * @param until the time at which the reader will stop. The subscription fails if the record before it has expired. Events
 *     are not clipped.
 */
public record RecordCursor(long firstId, long from, long until) {
    public static final long ANY_QUERY = 0;

    /** Creates a cursor without an end, for whichever query has the name. */
    public RecordCursor(long from) {
        this(ANY_QUERY, from, Timestamps.END);
    }
}
