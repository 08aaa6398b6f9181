package org.australis.ingest;

import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.InputProgress;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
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

        /** Returns the first time in {@code (from, limit]} at which a gap in the received spans begins or ends. */
        long findCoverageChange(long from, long limit);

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

    /** Receives changes. Callbacks must be cheap and must not call {@link #read}. */
    interface Listener {
        /**
         * Rows or an empty span became readable for the first time.
         *
         * @param streamIndexes indexes into {@link #getStreams}
         * @param originNanos when the source first sent them, on the local monotonic clock, or {@link #NO_ORIGIN}. A
         *     segment that closes a stream is reported as its rows' span with an origin, and the rest without.
         */
        void onReceive(int[] streamIndexes, long from, long to, long originNanos);

        /** Committed frontiers have advanced. */
        void onCommit();

        /**
         * The list of streams or the fences have changed, readable uncommitted rows were discarded, or this node no longer
         * holds the partition. The listener has been removed, and its owner must start again.
         */
        void onReset();
    }

    /**
     * A span that has become readable for the first time, and that starts a deadline.
     *
     * @param originNanos when the source first sent it, on the local monotonic clock
     * @param arrivalNanos when it became readable, on the same clock
     * @param maxRowCount the rows of the segment that it is part of
     */
    record LiveArrival(StreamSpan span, long originNanos, long arrivalNanos, int maxRowCount) {}

    /** Some rows of a segment of {@code streams}. In a table without a stream column, that is one stream. */
    record StreamRows(BitSet streams, Batch rows) {}

    /**
     * Receives changes for as long as every row that was readable stays readable, and equal to what commits. Callbacks must be
     * cheap and must not read rows.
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

    /**
     * Returns each readable row of {@code span} once, committed or not. Throws UNAVAILABLE if the span is trimmed or must be read
     * in shorter steps, and LIMIT_EXCEEDED if one timestamp exceeds the memory quota.
     */
    List<StreamRows> readStreams(StreamSpan span);

    /**
     * Like {@link #readStreams}, without caches and without waiting for the log's disk. Call the supplier on a worker: it reads and decodes.
     *
     * @param isCommitted whether all of {@code span} is committed
     * @param isColumnNeeded the other columns keep their indexes, but have undefined types and values
     */
    CompletableFuture<Supplier<List<StreamRows>>> readStreamsAsynchronously(
            StreamSpan span, boolean isCommitted, IntPredicate isColumnNeeded);

    /** Returns the streams whose creation is committed, in log order. */
    List<? extends StreamView> getStreams();

    /**
     * Returns the time up to which output may be stable for a consumer that knows the table at {@code membershipVersion}:
     * the smallest time of the committed fences of later versions, or {@code Timestamps.END}.
     */
    long getFenceTime(long membershipVersion);

    /** Returns the time from which this member has all rows. Earlier ones may be trimmed, lost, or not yet copied to it. */
    long getRetainedFrom();

    /** Returns the first time at or after {@code from} at which a step of {@link #findStepEnd} can be read. */
    long findReadableTime(long from);

    /**
     * Returns a time in {@code (from, limit]} up to which there are about {@code maxRowCount} rows or fewer. It prefers
     * segment edges, and returns the same values to readers that start at different times, so that they share reads.
     */
    long findStepEnd(long from, long limit, int maxRowCount);

    /**
     * Returns each readable row of all streams in {@code [from, to)} once, in any order. Recent rows come from memory,
     * and older ones through a bounded cache of decoded batches.
     */
    default Batch read(long from, long to) {
        return read(from, to, new BitSet());
    }

    /** Like {@link #read(long, long)}, without the rows of {@code excludedStreams}, which are indexes into {@link #getStreams}. */
    Batch read(long from, long to, BitSet excludedStreams);

    /**
     * Reads the committed rows of all but {@code excludedStreams} in {@code [from, to)}, without the caches of live input and without
     * waiting for the disk. The supplier decodes them, and may be called on another thread.
     */
    CompletableFuture<Supplier<Batch>> readBacklog(long from, long to, BitSet excludedStreams);

    /** Completes when {@link #findStepEnd} and {@link #readBacklog} find the first rows of a span without waiting for the disk. */
    CompletableFuture<Void> prefetchIndexes(long from, long to, int rowCount);

    /** Keeps rows at or after {@code time} from being trimmed, whatever the retention. The initial value keeps all. */
    void setConsumerFloor(long time);

    /** Pauses the admission of sources' backlog while the scans of live input are late. */
    void setBacklogPostponed(boolean isPostponed);

    /** Adds a listener, and replays to it the {@code onReceive} calls with an origin in the last 5 s. */
    void addListener(Listener listener);

    void removeListener(Listener listener);

    /** Returns the distinct pairs of committed and live frontier among some streams. The argument must not change. */
    List<? extends InputProgress> listFrontiers(BitSet streamIndexes);
}
