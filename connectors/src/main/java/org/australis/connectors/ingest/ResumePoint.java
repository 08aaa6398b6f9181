package org.australis.connectors.ingest;

import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus.StreamStatus;

/**
 * What exists of a stream when a run begins to send to it. Only the cluster says what is committed: a spool adds its
 * pending segments, and the boundary at which its producer continues.
 *
 * @param boundary the end of the last span that is committed or that an earlier run has recorded
 * @param presentSpans the committed spans and those of spooled segments
 * @param abandonedSpans the spans in which the record can have no row, apart from those of spooled segments
 * @param history what the runs of this machine have sent or spooled
 * @param sentEnd a time after every span that any source has sent. It is after {@code boundary} if a restore has lost
 *     spans that this machine does not know.
 * @param heldEnd the nanosecond after the latest row that the input of {@code boundary} has left in a spool, or BEGINNING
 * @param gapEnd the end of a gap that another input has begun after {@code boundary} and left unfinished, or BEGINNING
 * @param recoveredFrom the time from which the spools hold every row that earlier runs of this run's input have read, or END
 */
record ResumePoint(
        long boundary,
        SpanSet presentSpans,
        SpanSet abandonedSpans,
        StreamHistory history,
        long sentEnd,
        long heldEnd,
        long gapEnd,
        long recoveredFrom,
        StreamStatus status) {
    /** The state in a status that this machine's history has replaced. */
    static final String STORED_STATE = "unknown";

    boolean hasStoredStatus() {
        return status.state().equals(STORED_STATE);
    }

    boolean isPresent(long time) {
        return presentSpans.contains(time, time + 1);
    }

    boolean isAbandoned(long time) {
        return abandonedSpans.contains(time, time + 1);
    }

    /** Returns whether the stream has had no input, so that there is none to continue. */
    boolean isUnused() {
        return abandonedSpans.contains(Timestamps.BEGINNING, boundary)
                && history.boundary() == Timestamps.BEGINNING
                && heldEnd == Timestamps.BEGINNING;
    }
}
