package org.australis.connectors.kafka;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.australis.connectors.ingest.DisorderFilter;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RowChunk;
import org.australis.connectors.kafka.PartitionCheckpoint.ClockBoundary;
import org.australis.connectors.kafka.PartitionCheckpoint.Position;
import org.australis.core.batch.Batch;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * The progress of one partition. Each has its own disorder filter, so whether a row is late does not depend on how the
 * partitions interleave, and a restarted ingest builds the same rows for each span.
 */
final class PartitionCursor {

    private static final String RESTORED_ORIGIN = "an earlier run";

    /** With the {@link FutureRecords}, that many fit Kafka's default {@code offset.metadata.max.bytes} of 4096. */
    private static final int MAX_CLOCK_BOUNDARY_COUNT = 70;

    private final DisorderFilter filter;
    private final PartitionCheckpoint start;
    private final Deque<Position> unacknowledgedPositions = new ArrayDeque<>();
    private final Deque<Position> leadingPositions = new ArrayDeque<>();

    /** The last applied one, and those under which a record was rejected. A replay without the others accepts the same rows. */
    private final Deque<ClockBoundary> appliedClockBoundaries = new ArrayDeque<>();

    private final Deque<ClockBoundary> pendingClockBoundaries;
    /** Those of a {@link BacklogScan}. They reject no row, so no checkpoint has them. */
    private final Deque<ClockBoundary> scannedBoundaries = new ArrayDeque<>();

    private final FutureRecords futureRecords;
    private boolean hasNewFutureRecord;
    private boolean hasRejectedSinceClockBoundary;
    private PartitionLosses losses;
    private ArrivalBounds arrivals;
    /** The offsets at the first loss whose gap is not acknowledged, and at the last loss. */
    private long firstLossOffset = Long.MAX_VALUE;

    private long lastLossOffset = -1;
    private Position acknowledgedPosition;
    private long offset;
    /** The offset at which the boundary has last advanced, or a clock boundary has applied. */
    private long boundaryOffset;

    private PartitionCheckpoint.@Nullable LogEnd fetchEnd;
    private final FetchCounter fetchCounter;

    PartitionCursor(DisorderFilter filter, PartitionCheckpoint start) {
        this.filter = filter;
        this.start = start;
        pendingClockBoundaries = new ArrayDeque<>(start.clockBoundaries());
        futureRecords = new FutureRecords(start.futureRanges());
        fetchEnd = start.fetchEnd();
        losses = start.losses();
        arrivals = start.arrivals();
        acknowledgedPosition = start.position();
        offset = acknowledgedPosition.offset();
        boundaryOffset = offset;
        fetchCounter = new FetchCounter(offset);
        filter.restoreTimes(acknowledgedPosition.latestTime(), acknowledgedPosition.boundary());
    }

    /** Returns the offset up to which an earlier run has read. No chunk may span it. */
    long getReplayEnd() {
        return start.readOffset();
    }

    /** Returns whether rows or a marker are suspect, and the last arrival bound has not ended that. */
    boolean needsArrivalBound() {
        return filter.hasSuspects() && arrivals.getLastOffset() < offset;
    }

    /** Returns whether it takes {@code bound}, which only suspects need. The caller must then commit a checkpoint before it reads on. */
    boolean offerArrivalBound(ArrivalBounds.Bound bound) {
        ArrivalBounds earlier = arrivals;
        arrivals = filter.hasSuspects() && earlier.getLastOffset() <= offset ? earlier.addBound(bound) : earlier;
        return !arrivals.equals(earlier);
    }

    /** Call it at the end of the input, when no earlier row can follow. */
    void acceptSuspects(long clockTime) {
        filter.acceptSuspects(clockTime);
    }

    /** Returns the time from which this run has every row of the partition, or END while that is unknown. */
    long getCompleteFrom() {
        return start.acknowledgedTime() != Timestamps.BEGINNING
                ? start.acknowledgedTime()
                : filter.getPrecedingRowsEnd();
    }

    long getStartBoundary() {
        return start.acknowledgedTime() != Timestamps.BEGINNING ? start.acknowledgedTime() : filter.getStartBoundary();
    }

    PartitionCheckpoint getStart() {
        return start;
    }

    long getOffset() {
        return offset;
    }

    /** Records the position of the consumer after a fetch of {@code records}. */
    void recordFetch(OffsetAndMetadata next, List<ConsumerRecord<byte[], byte[]>> records) {
        fetchCounter.addFetch(next.offset(), records);
        if (next.leaderEpoch().isPresent() && (fetchEnd == null || next.offset() > fetchEnd.offset())) {
            int epoch = next.leaderEpoch().get();
            fetchEnd = (fetchEnd == null ? PartitionCheckpoint.LogEnd.createAt(0, epoch) : fetchEnd)
                    .addRecords(next.offset(), epoch, records);
        }
    }

    PartitionCheckpoint.@Nullable LogEnd getFetchEnd() {
        PartitionCheckpoint.RecordCount count = fetchCounter.getRecordCount();
        // A replay keeps the count of the earlier run until it has fetched as far.
        return fetchEnd != null && fetchEnd.offset() == count.endOffset() ? fetchEnd.withRecordCount(count) : fetchEnd;
    }

    /** Records that Kafka may delete any of the later records, until the topic is no longer compacted. */
    void recordCompaction() {
        losses = losses.withCompactedEnd(PartitionLosses.UNKNOWN_END);
    }

    /** Returns whether a truncation may still lack its gap in the cluster. Call it after {@link #createCheckpoint}. */
    boolean mayHaveOpenTruncation(long acknowledgedBoundary) {
        return Math.max(acknowledgedBoundary, start.acknowledgedTime()) == Timestamps.BEGINNING
                || !losses.truncationOffsets().isEmpty();
    }

    /** Returns the number of offsets since the last advance of the boundary, or 0 if rows advance it. */
    long countUnboundedOffsets() {
        return filter.defersRows() ? offset - boundaryOffset : 0;
    }

    void addScannedBoundaries(List<ClockBoundary> boundaries) {
        scannedBoundaries.addAll(boundaries);
    }

    /** Returns whether a truncation lies ahead. */
    boolean awaitsLoss() {
        return losses.truncationOffsets().stream().anyMatch(truncation -> truncation > lastLossOffset);
    }

    List<Span> listLostSpans() {
        return filter.listLostSpans();
    }

    /** Returns whether the last chunk needs a committed checkpoint before the boundary advances. */
    boolean hasNewFutureRecord() {
        return hasNewFutureRecord;
    }

    long getLatestTime() {
        return filter.getLatestTime();
    }

    long getBoundary() {
        return filter.getBoundary();
    }

    void advanceBoundary(long boundary, String origin) {
        filter.advanceBoundary(boundary, origin);
    }

    List<ClockBoundary> listPendingClockBoundaries() {
        return List.copyOf(pendingClockBoundaries);
    }

    /** Adds {@code boundary} to the checkpoints, unless an earlier one still waits for its records or there is no room. */
    boolean tryAddClockBoundary(ClockBoundary boundary) {
        return pendingClockBoundaries.isEmpty()
                && appliedClockBoundaries.size() < MAX_CLOCK_BOUNDARY_COUNT
                && (appliedClockBoundaries.isEmpty()
                        || boundary.time() > appliedClockBoundaries.getLast().time())
                && pendingClockBoundaries.add(boundary);
    }

    /** Applies the first pending clock boundary, once its offset is reached. */
    void applyClockBoundary() {
        if (!hasRejectedSinceClockBoundary) {
            appliedClockBoundaries.pollLast();
        }
        hasRejectedSinceClockBoundary = false;
        appliedClockBoundaries.add(pendingClockBoundaries.removeFirst());
        filter.advanceClockBoundary(appliedClockBoundaries.getLast().time());
        boundaryOffset = offset;
    }

    /** Returns the unacknowledged rows of the chunk that ends before {@code nextOffset}. {@code recordTimes} maps its offsets to their timestamps. */
    Batch acceptChunk(RowChunk chunk, long nextOffset, LongUnaryOperator recordTimes, Consumer<Rejection> rejections) {
        if (offset >= start.readOffset()) {
            filter.advanceBoundary(start.acknowledgedTime(), RESTORED_ORIGIN);
        }
        boolean followsUnreadRecords = start.position().offset() > 0 && getCompleteFrom() == Timestamps.END;
        if (followsUnreadRecords && filter.defersRows() && !chunk.getRows().isEmpty()) {
            filter.recordSendTime(recordTimes.applyAsLong(chunk.getLineNumber(0)));
        }
        long previousBoundary = getBoundary();
        Set<Long> rejectedOffsets = new HashSet<>();
        Batch rows = filter.filterRows(
                offset < start.readOffset() ? futureRecords.rejectEarlierRecords(chunk) : chunk,
                recordOffset -> Math.max(
                        findArrivalTime(recordTimes.applyAsLong(recordOffset)), arrivals.findTime(recordOffset)),
                rejections.andThen(rejection -> rejectedOffsets.add(rejection.line())));
        if (chunk.isLoss()) {
            if (offset >= losses.replacedEnd()) {
                filter.endLoss();
            }
            firstLossOffset = Math.min(firstLossOffset, offset);
            lastLossOffset = offset;
        }
        hasRejectedSinceClockBoundary |= !rejectedOffsets.isEmpty();
        hasNewFutureRecord = futureRecords.addRejections(
                chunk, rejectedOffsets, Math.max(filter.getLatestTime(), filter.getBoundary()));
        if (nextOffset > offset) {
            offset = nextOffset;
            while (!scannedBoundaries.isEmpty() && scannedBoundaries.getFirst().offset() <= offset) {
                filter.advanceBoundary(scannedBoundaries.removeFirst().time(), "--max-lag");
            }
            Position position = new Position(offset, filter.getLatestTime(), filter.getBoundary());
            unacknowledgedPositions.add(position);
            leadingPositions.add(position);
        }
        boundaryOffset = getBoundary() > previousBoundary ? offset : boundaryOffset;
        return rows.slice(start.acknowledgedTime(), Timestamps.END);
    }

    /** Returns how many records were read after this partition had passed {@code topicBoundary}. */
    long countLeadingRecords(long topicBoundary) {
        while (!leadingPositions.isEmpty() && leadingPositions.getFirst().boundary() <= topicBoundary) {
            leadingPositions.removeFirst();
        }
        return leadingPositions.isEmpty()
                ? 0
                : offset - leadingPositions.getFirst().offset();
    }

    PartitionCheckpoint createCheckpoint(long acknowledgedBoundary, Availability availability) {
        long time = Math.max(acknowledgedBoundary, start.acknowledgedTime());
        // A restart must meet each loss again until its gap is acknowledged.
        boolean hasOpenLoss = listLostSpans().stream().anyMatch(span -> span.to() > time);
        firstLossOffset = hasOpenLoss ? firstLossOffset : Long.MAX_VALUE;
        while (!unacknowledgedPositions.isEmpty()
                && unacknowledgedPositions.getFirst().latestTime() < time
                && unacknowledgedPositions.getFirst().offset() <= firstLossOffset) {
            acknowledgedPosition = unacknowledgedPositions.removeFirst();
        }
        losses = hasOpenLoss ? losses : losses.removePassed(lastLossOffset, acknowledgedPosition.offset());
        arrivals = arrivals.removePassed(acknowledgedPosition.offset());
        fetchCounter.removePassed(acknowledgedPosition.offset());
        appliedClockBoundaries.removeIf(boundary -> boundary.time() <= time);
        return new PartitionCheckpoint(
                acknowledgedPosition,
                Math.max(offset, start.readOffset()),
                time,
                Stream.concat(appliedClockBoundaries.stream(), pendingClockBoundaries.stream())
                        .toList(),
                futureRecords.trimRanges(acknowledgedPosition.offset()),
                start.originOffset(),
                fetchEnd,
                availability,
                arrivals,
                losses);
    }

    /** A producer may set any timestamp, so one that is not after the boundary is ignored. */
    private long findArrivalTime(long recordTime) {
        return getBoundary() != Timestamps.BEGINNING && recordTime > getBoundary() ? recordTime : Timestamps.END;
    }
}
