package org.australis.dataflow.input;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.io.Timeouts;
import org.australis.ingest.log.StreamSet;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;

/**
 * The input of one scan, in all regions, at one membership version. Only the event loop may call it.
 *
 * <p>A set of streams holds indexes into {@code TableEntry.streams()}, which are equal on all nodes. Neither side may modify a set
 * that has passed this interface.
 */
public interface ScanReader {
    /** Receives changes. No callback runs inside a call of the reader or of {@link InputProvider}, and none may call the reader. */
    interface Listener {
        /**
         * A span that starts a deadline has become buffered or fetchable. Each stream and instant is reported once, and a new
         * listener first gets the spans that were sent in the last 5 s. Backlog, abandoned spans and closed spans are not reported.
         *
         * @param originNanos when the source first sent the span, on the local monotonic clock. It is later if an outage postpones the deadline.
         */
        void onLiveSpan(StreamSet streams, long from, long to, long originNanos);

        /** The stable frontier, the coverage or the result of {@link Provenance#vouchesFor} may have changed. */
        void onChange();
    }

    /** Returns the width of the grid on which steps should end, so that the scans of a node get equal batches. */
    static long computeStepWidth(Timeouts timeouts) {
        return timeouts.heartbeatIntervalNanos() * 5 / 2;
    }

    /** Returns the streams that the scan reads. */
    StreamSet getStreams();

    /**
     * Returns the time before which all streams are committed, and no stream of a later membership version can have rows. It never
     * decreases. It is {@code END} for a scan without streams.
     */
    long getStableFrontier();

    /** Returns {@code END} while a stream is not closed; then the time after their last row, or {@code BEGINNING} if there is none. */
    long findClosedRowsEnd();

    /** Returns, for the regions that have one, the time from which streams that this reader does not know may have rows. */
    Map<String, Long> getStableLimits();

    /** Returns the scan's streams of later membership versions, as far as the members' catalogs list them. */
    List<TableEntry.Stream> listUnreadStreams();

    /** Returns when a source sent the newest live span, whatever its deadline, or {@code Long.MIN_VALUE}. */
    long findNewestOriginNanos();

    /** Returns the streams that no member is known to have committed up to {@code time}. */
    StreamSet findUncommittedStreams(long time);

    /** Returns what can be read at {@code from}, up to the first time in {@code (from, limit]} at which that changes. */
    InputCoverage findCoverage(long from, long limit);

    /**
     * Reads each row of {@code streams} from {@code from} up to some time in {@code (from, limit]} once. Rows of streams that the
     * scan's own condition rejects may be included. The future is already complete if those streams are buffered at {@code from}.
     * Otherwise they are fetched from any member, until the read succeeds or the caller cancels the future. It fails only with
     * LIMIT_EXCEEDED, if the rows of one timestamp exceed a member's memory quota.
     *
     * @param isCommittedOnly whether only vouched rows count. The stable lane sets it, with a {@code limit} of at most
     *     {@link #getStableFrontier}.
     * @param isBacklog whether the fetches yield to those of other reads, and continue ahead of this read towards {@code limit}
     */
    CompletableFuture<InputRows> read(
            long from, long limit, StreamSet streams, boolean isCommittedOnly, boolean isBacklog, int maxRowCount);

    /** Lets the node drop the rows before {@code time}. A later read of them fetches them again. */
    void releaseRowsBefore(long time);

    /**
     * Returns an empty list if some source's input reaches this node or all streams are closed, and otherwise the cause for each
     * region: ABSENT, PAUSED or SILENT. Returns null while the first sessions are opening.
     */
    @Nullable
    List<MissingInput> findStallCause();

    /** Returns whether all responsive members of some region have refused a read at {@code time}, because they lack its rows. */
    default boolean isTrimmed(long time) {
        return findReadableFrom() > time;
    }

    /** Returns the time before which {@link #isTrimmed} holds, or {@code BEGINNING}. */
    long findReadableFrom();

    /** Like {@link #isTrimmed}, but every member of the region has refused, and none can still get the rows from another node. */
    boolean isTrimmedEverywhere(long time);

    /** Returns the time before which {@link #isTrimmedEverywhere} holds, or {@code BEGINNING}. It is a time of the scan's input. */
    long findRetainedFrom();

    /** Tells the members that this node's replica of a fragment of the query has a durable checkpoint at {@code time}. Repeat it periodically. */
    void reportCheckpoint(int stage, int partition, long time);

    /**
     * Asks that the listener's callbacks, and with them {@link #getStableFrontier}, come only once per {@code intervalNanos}, or without
     * delay for 0. Consecutive spans may then be reported as one, with their oldest origin, and a read may have more rows.
     */
    default void setReportInterval(long intervalNanos) {}

    /** Cancels the pending reads. The listener gets no further callback. */
    void close();
}
