package org.australis.ingest;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.PartitionState;
import org.australis.ingest.state.StreamSpan;

/** What scans read from the local member of an ingest partition: its committed and uncommitted rows. */
public interface PartitionView {
    /** The origin of input that starts no deadline: backlog, and empty spans of a closed or paused stream. */
    long NO_ORIGIN = Long.MIN_VALUE;

    /** For how long an arrival is remembered. */
    long ARRIVAL_HISTORY_NANOS = 5 * Timestamps.SECOND;

    /** One stream. The getters return its current state in constant time. */
    interface StreamView {
        TableEntry.Stream getDefinition();

        /** Returns the end of the contiguous committed prefix, which is at least the stream's start. It never decreases. */
        long getCommittedFrontier();

        /** Returns the largest boundary received, committed or not. */
        long getLiveFrontier();

        /** Returns whether this member holds all of the stream's rows in the span, committed or not. */
        boolean isReceived(long from, long to);

        /** Returns the received spans beyond the committed frontier, in time order and without the abandoned ones. */
        List<Span> listUncommittedSpans();

        /** Returns a time after every committed row. */
        long getRowsEnd();

        boolean isPaused();

        /**
         * Returns whether the stream is paused or closed, or its source has shown a sign of life in the last 500 ms of
         * network input that this process has handled. So a busy or paused member does not report a source as absent.
         */
        boolean isSourceResponsive();
    }

    /**
     * A span that has become readable for the first time, and that starts a deadline.
     *
     * @param originNanos when the source first sent it, on the local monotonic clock
     * @param arrivalNanos when it became readable, on the same clock
     * @param maxRowCount the rows of the segment that it is part of
     * @param maxByteCount the encoded size of that segment
     * @param rowsEnd a time after all of its rows
     */
    record LiveArrival(
            StreamSpan span, long originNanos, long arrivalNanos, int maxRowCount, long maxByteCount, long rowsEnd) {
        public LiveArrival withSpan(StreamSpan newSpan) {
            return new LiveArrival(newSpan, originNanos, arrivalNanos, maxRowCount, maxByteCount, rowsEnd);
        }

        /** Returns an arrival of {@code joinedSpan}, which has no other rows than this arrival and {@code other}. */
        public LiveArrival joinArrival(LiveArrival other, StreamSpan joinedSpan) {
            return new LiveArrival(
                    joinedSpan,
                    Math.min(originNanos, other.originNanos),
                    Math.max(arrivalNanos, other.arrivalNanos),
                    Math.clamp((long) maxRowCount + other.maxRowCount, 0, Integer.MAX_VALUE),
                    maxByteCount + other.maxByteCount,
                    Math.max(rowsEnd, other.rowsEnd));
        }
    }

    /** Some rows of a segment of {@code streams}. In a table without a stream column, that is one stream. */
    record StreamRows(StreamSet streams, Batch rows) {}

    /**
     * Receives changes for as long as every row that was readable equals what commits. An offer may expire meanwhile; see
     * {@link #isReceived}. Callbacks must be cheap and must not read rows.
     */
    interface Observer {
        void onArrival(LiveArrival arrival);

        /** Committed frontiers, streams or fences have changed. */
        void onCommit();

        /** Readable uncommitted rows were discarded, or this node no longer serves the partition. The observer has been removed. */
        void onDiscard();
    }

    /** Adds an observer, and replays to it the arrivals that were sent in the last {@link #ARRIVAL_HISTORY_NANOS}. */
    void addObserver(Observer observer);

    void removeObserver(Observer observer);

    TableDefinition getTable();

    /** Returns the committed fences in ascending order of version. The list only grows. */
    List<PartitionState.Fence> getFences();

    /** Returns whether all rows of some streams in {@code [from, to)} are readable. An empty span is. */
    boolean isReceived(StreamSet streamIndexes, long from, long to);

    /**
     * Returns a reader of each row of {@code span} that is readable now, committed or not. The reader holds only immutable values, and any
     * thread may call it once. Either throws UNAVAILABLE if the span is trimmed or must be read in shorter steps, and LIMIT_EXCEEDED if one
     * timestamp exceeds the memory quota.
     */
    Supplier<List<StreamRows>> prepareRead(StreamSpan span);

    /**
     * Like {@link #prepareRead}, without caches and without waiting for the log's disk. Call the supplier on a worker: it reads and decodes.
     *
     * @param isCommitted whether all of {@code span} is committed
     * @param isColumnNeeded the other columns keep their indexes, but have undefined types and values
     * @param consumer is offered the logged segments that have only streams of {@code span}, on a worker
     */
    CompletableFuture<Supplier<List<StreamRows>>> readStreamsAsynchronously(
            StreamSpan span, boolean isCommitted, IntPredicate isColumnNeeded, SegmentConsumer consumer);

    /** Takes segments in their stored form. */
    interface SegmentConsumer {
        SegmentConsumer NONE = (_, _) -> false;

        /**
         * Returns true if the read must omit the segment, whose rows can extend beyond the read's span.
         *
         * @param encodedRows in the form of {@code BatchCodec}. Its array is reused after the call.
         */
        boolean tryConsumeSegment(LogEntry.Segment segment, WireReader encodedRows);
    }

    /** Returns the streams whose creation is committed, in log order. */
    List<? extends StreamView> getStreams();

    /** Returns an index up to which the streams from {@code streamIndex} on differ only in their definitions. */
    int findEqualStreamsEnd(int streamIndex);

    /** Returns the time from which this member has all rows. Earlier ones may be trimmed, lost, or not yet copied to it. */
    long getRetainedFrom();

    /** Returns the first time at or after {@code from} at which a step of {@link #findStepEnd} can be read. */
    long findReadableTime(long from);

    /**
     * Returns a time in {@code (from, limit]} up to which there are about {@code maxRowCount} rows or fewer. It prefers
     * segment edges, and returns the same values to readers that start at different times, so that they share reads.
     * Within a segment that stays encoded, a step has up to 8 times as many rows if they are narrow.
     */
    long findStepEnd(long from, long limit, int maxRowCount);

    /** Completes when {@link #findStepEnd} and {@link #readStreamsAsynchronously} find the first rows of a span without waiting for the disk. */
    CompletableFuture<Void> prefetchIndexes(long from, long to, int rowCount);

    /** Keeps rows at or after {@code time} from being trimmed, whatever the retention. The initial value keeps all. */
    void setConsumerFloor(long time);

    /** Names the query that needs the rows at the consumer floor. */
    void setFloorHolder(String query);
}
