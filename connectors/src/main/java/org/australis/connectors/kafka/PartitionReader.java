package org.australis.connectors.kafka;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.australis.connectors.input.MessageConverter;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RowChunk;
import org.australis.connectors.kafka.PartitionCheckpoint.ClockBoundary;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** Cuts the fetched records of one partition into chunks, and converts them in the background. */
final class PartitionReader {
    /** The offsets that are read without an advance of the boundary before the reader waits for the clock, and again before it scans ahead. */
    static final long MAX_UNBOUNDED_OFFSET_COUNT = 100_000;

    private static final long UNKNOWN_OFFSET = Long.MAX_VALUE;
    private static final byte[] TOMBSTONE = {};

    final PartitionCursor cursor;
    private final MessageConverter converter;
    private final long endOffset;
    private final Queue<PendingChunk> chunks;
    private long submittedOffset;
    /** The offset after the last record, or that of the start. */
    private long recordsEndOffset;

    /** Those of the cursor's pending clock boundaries that no chunk applies yet. */
    private final Deque<ClockBoundary> clockBoundaries;

    /** The truncations that no chunk reports yet. */
    private final Deque<Long> truncationOffsets;

    private final long compactedEnd;

    /** Not null while the fetched records are only scanned. */
    private @Nullable BacklogScan scan;
    /** Like {@link #recordsEndOffset}, within {@link #scan}. */
    private long scannedRecordsEndOffset;
    /** The end offset of the last scan, or {@link #UNKNOWN_OFFSET} while it waits for a boundary of the clock. */
    private long scanEndOffset;

    /** The boundaries that the clock would have set without its current suspension, from the last one whose offset is reached. */
    private final Deque<ClockBoundary> suspendedBoundaries = new ArrayDeque<>();

    private final LongConsumer backlogListener;
    /** Those that may still pass {@link #backlogListener} a row from before the offset of the last suspended boundary. */
    private final List<CompletableFuture<?>> backlogChecks = new ArrayList<>();
    /** That of the consumer after the last fetch, or -1. */
    private long fetchPosition = -1;

    /** The records of a partition before {@code nextOffset}, after which a clock boundary may hold. */
    record PendingChunk(
            PartitionCursor cursor,
            CompletableFuture<RowChunk> conversion,
            LongUnaryOperator recordTimes,
            long nextOffset,
            boolean appliesClockBoundary) {
        Batch takeRows(Consumer<Rejection> rejections) {
            Batch rows = cursor.acceptChunk(conversion.join(), nextOffset, recordTimes, rejections);
            if (appliesClockBoundary) {
                cursor.applyClockBoundary();
            }
            return rows;
        }
    }

    /** Records from {@code endOffset} on are not read. {@code backlogListener} gets, in any thread, the earliest time of the rows that a suspended boundary would have rejected. */
    PartitionReader(
            PartitionCursor cursor,
            MessageConverter converter,
            long endOffset,
            Queue<PendingChunk> chunks,
            LongConsumer backlogListener) {
        this.backlogListener = backlogListener;
        this.cursor = cursor;
        this.converter = converter;
        this.endOffset = endOffset;
        this.chunks = chunks;
        submittedOffset = cursor.getOffset();
        recordsEndOffset = submittedOffset;
        clockBoundaries = new ArrayDeque<>(cursor.listPendingClockBoundaries());
        truncationOffsets = new ArrayDeque<>(cursor.getStart().losses().truncationOffsets());
        compactedEnd = cursor.getStart().losses().compactedEnd();
    }

    boolean hasEnded() {
        return cursor.getOffset() >= endOffset && !cursor.awaitsLoss();
    }

    /** Returns whether further records would only be held, since no boundary of the clock is in sight. */
    boolean awaitsClockBoundary() {
        return clockBoundaries.isEmpty() && hasLongBacklogBefore(endOffset);
    }

    /**
     * Begins a {@link BacklogScan} if the next boundary of the clock is far ahead. That boundary must be committed. While the clock is
     * suspended, the scan begins without one, since only the rows show whether a backlog is still arriving.
     */
    void beginScanIfNeeded() {
        ClockBoundary next = clockBoundaries.peekFirst();
        long limit = Math.min(next == null ? UNKNOWN_OFFSET : next.offset(), endOffset);
        if (scan != null) {
            scanEndOffset = limit;
        } else if ((next != null || (endOffset == UNKNOWN_OFFSET && !suspendedBoundaries.isEmpty()))
                && hasLongBacklogBefore(limit)) {
            scanEndOffset = limit;
            scannedRecordsEndOffset = recordsEndOffset;
            scan = new BacklogScan(cursor.getBoundary());
        }
    }

    /** Takes the result of a fetch, after which the consumer has {@code position}. Returns the offset to seek to, if any. */
    OptionalLong submitFetch(List<ConsumerRecord<byte[], byte[]>> records, long position) {
        fetchPosition = position;
        BacklogScan currentScan = scan;
        if (currentScan == null) {
            submitRecords(records);
            submitPosition(position);
            return OptionalLong.empty();
        }
        scanRecords(currentScan, records);
        if (position < scanEndOffset) {
            return OptionalLong.empty();
        }
        cursor.addScannedBoundaries(currentScan.computeBoundaries(
                new ClockBoundary(scanEndOffset, clockBoundaries.getFirst().time()),
                truncationOffsets.stream()
                        .filter(offset -> offset <= scanEndOffset)
                        .reduce(compactedEnd, Math::max)));
        scan = null;
        return OptionalLong.of(submittedOffset);
    }

    /** Throws if {@code records} have replaced some that were fetched before. The consumer notices that only for those before its position. */
    void requireNoReplacedRecord(List<ConsumerRecord<byte[], byte[]>> records) {
        PartitionCheckpoint.LogEnd fetchEnd = cursor.getFetchEnd();
        for (ConsumerRecord<byte[], byte[]> record : records) {
            if (fetchEnd == null || record.offset() >= fetchEnd.offset()) {
                return;
            } else if (record.leaderEpoch().orElse(-1) > fetchEnd.leaderEpoch()) {
                throw new AustralisException(
                        AustralisException.Code.NOT_FOUND,
                        TopicConsumer.describeLoss(
                                Map.of(new TopicPartition(record.topic(), record.partition()), record.offset())));
            }
        }
    }

    /**
     * Throws if an offset before one of the next {@code records} may have had a row, in a topic whose cleanup policy is unknown.
     * Transactions skip offsets too, but a compacted topic accepts no record without a key.
     */
    void requireNoCompactedOffset(List<ConsumerRecord<byte[], byte[]>> records) {
        long expectedOffset = scan == null ? recordsEndOffset : scannedRecordsEndOffset;
        for (ConsumerRecord<byte[], byte[]> record : records) {
            if (record.offset() > expectedOffset && record.key() != null && expectedOffset < endOffset) {
                throw AustralisException.invalid(
                        "partition " + record.partition() + " of Kafka topic '" + record.topic()
                                + "' has no record at offset " + expectedOffset
                                + ", so compaction may have deleted unread rows."
                                + " Grant the operation DescribeConfigs on the topic, which shows whether it is compacted");
            }
            expectedOffset = record.offset() + 1;
        }
    }

    void submitRecords(List<ConsumerRecord<byte[], byte[]>> records) {
        LongUnaryOperator recordTimes = offset -> findRecordTime(records, offset);
        List<byte[]> values = new ArrayList<>(records.size());
        LongArrayList offsets = new LongArrayList(records.size());
        for (ConsumerRecord<byte[], byte[]> record : records) {
            if (record.offset() >= endOffset) {
                break;
            }
            byte[] value = Objects.requireNonNullElse(record.value(), TOMBSTONE);
            boolean isMarker = converter.isMarker(value);
            if (isMarker
                    || isClockBoundaryDue(record.offset())
                    || hasLossBetween(offsets.isEmpty() ? submittedOffset : offsets.topLong() + 1, record.offset())
                    || (submittedOffset < cursor.getReplayEnd() && record.offset() >= cursor.getReplayEnd())) {
                submitValues(values, offsets, recordTimes);
                submitPosition(record.offset());
            }
            values.add(value);
            offsets.add(record.offset());
            if (isMarker) {
                submitValues(values, offsets, recordTimes);
            }
        }
        submitValues(values, offsets, recordTimes);
    }

    /**
     * Returns whether it takes {@code time}, which holds from {@code offset} on. The caller must then commit a checkpoint before
     * it submits anything, so that a restart on any machine rejects the same records.
     */
    boolean offerClockBoundary(long offset, long time) {
        suspendedBoundaries.clear();
        ClockBoundary boundary = new ClockBoundary(Math.max(offset, submittedOffset), time);
        return cursor.tryAddClockBoundary(boundary) && clockBoundaries.add(boundary);
    }

    /** Records a boundary that the clock does not set, since it is suspended. */
    void addSuspendedBoundary(long offset, long time) {
        if (!suspendedBoundaries.isEmpty() && suspendedBoundaries.getLast().offset() >= offset) {
            suspendedBoundaries.removeLast();
        }
        suspendedBoundaries.add(new ClockBoundary(offset, time));
    }

    /** Returns whether the rows that have arrived during the suspension, before {@code highWatermark}, have been checked for a backlog. */
    boolean hasCheckedSuspendedRows(long highWatermark) {
        return suspendedBoundaries.isEmpty()
                || (fetchPosition >= Math.min(suspendedBoundaries.getLast().offset(), highWatermark)
                        && backlogChecks.stream().allMatch(CompletableFuture::isDone));
    }

    /** Like {@link #offerClockBoundary}, for the knowledge that the records from {@code offset} on arrive after {@code time}. */
    boolean offerArrivalBound(long offset, long time) {
        return cursor.offerArrivalBound(
                new ArrivalBounds.Bound(Math.max(offset, Math.max(submittedOffset, cursor.getReplayEnd())), time));
    }

    /** Passes the offsets before {@code position} that have no record, such as those of aborted transactions. */
    void submitPosition(long position) {
        long nextOffset = Math.max(submittedOffset, Math.min(position, endOffset));
        boolean hasLoss = hasLossBetween(submittedOffset, nextOffset);
        truncationOffsets.removeIf(offset -> offset <= nextOffset);
        // A clock boundary of these offsets may be older than the lost records, so it must neither precede the loss nor
        // end it.
        if (hasLoss) {
            submitChunk(RowChunk.createLoss(List.of()), false);
        }
        while (nextOffset > submittedOffset || isClockBoundaryDue(nextOffset)) {
            boolean isDue = isClockBoundaryDue(nextOffset);
            if (isDue) {
                clockBoundaries.removeFirst();
            }
            submittedOffset = nextOffset;
            submitChunk(RowChunk.EMPTY, isDue);
        }
        if (hasLoss) {
            submitChunk(RowChunk.createLoss(List.of()), false);
        }
    }

    private boolean hasLongBacklogBefore(long offset) {
        return submittedOffset >= scanEndOffset
                && cursor.countUnboundedOffsets() > MAX_UNBOUNDED_OFFSET_COUNT
                && offset - submittedOffset > MAX_UNBOUNDED_OFFSET_COUNT;
    }

    /** The empty chunk makes the feed wait for the conversion. */
    private void scanRecords(BacklogScan target, List<ConsumerRecord<byte[], byte[]>> records) {
        List<ConsumerRecord<byte[], byte[]>> rowRecords = records.stream()
                .filter(record -> record.offset() < scanEndOffset
                        && record.value() != null
                        && !converter.isMarker(record.value()))
                .toList();
        if (!records.isEmpty()) {
            scannedRecordsEndOffset = records.getLast().offset() + 1;
        }
        if (!rowRecords.isEmpty()) {
            CompletableFuture<RowChunk> conversion = convertValues(
                    rowRecords.stream().map(ConsumerRecord::value).toList(),
                    rowRecords.stream().mapToLong(ConsumerRecord::offset).toArray(),
                    offset -> findRecordTime(records, offset));
            CompletableFuture<RowChunk> completion = target.addRecords(
                            rowRecords.getFirst().offset(), conversion)
                    .thenApply(_ -> RowChunk.EMPTY);
            chunks.add(new PendingChunk(cursor, completion, _ -> Timestamps.END, submittedOffset, false));
        }
    }

    private CompletableFuture<RowChunk> convertValues(
            List<byte[]> values, long[] offsets, LongUnaryOperator recordTimes) {
        CompletableFuture<RowChunk> conversion =
                CompletableFuture.supplyAsync(converter.prepareConversion(values, offsets, recordTimes));
        NavigableMap<Long, Long> timesByOffset = new TreeMap<>();
        while (!suspendedBoundaries.isEmpty()
                && suspendedBoundaries.getFirst().offset() <= offsets[offsets.length - 1]) {
            ClockBoundary reached = suspendedBoundaries.removeFirst();
            timesByOffset.put(reached.offset(), reached.time());
        }
        Map.Entry<Long, Long> last = timesByOffset.lastEntry();
        if (last == null) {
            return conversion;
        }
        suspendedBoundaries.addFirst(new ClockBoundary(last.getKey(), last.getValue()));
        long fromTime = cursor.getBoundary();
        CompletableFuture<RowChunk> checkedConversion = conversion.thenApply(chunk -> {
            IntStream.range(0, chunk.getRows().rowCount())
                    .filter(row -> {
                        Map.Entry<Long, Long> reached = timesByOffset.floorEntry(chunk.getLineNumber(row));
                        return reached != null
                                && fromTime <= chunk.getTime(row)
                                && chunk.getTime(row) < reached.getValue();
                    })
                    .mapToLong(chunk::getTime)
                    .min()
                    .ifPresent(backlogListener);
            return chunk;
        });
        backlogChecks.removeIf(CompletableFuture::isDone);
        if (offsets[0] < suspendedBoundaries.getLast().offset()) {
            backlogChecks.add(checkedConversion);
        }
        return checkedConversion;
    }

    /** Returns whether rows may be missing between the records before {@code fromOffset} and that at {@code toOffset}. */
    private boolean hasLossBetween(long fromOffset, long toOffset) {
        return (!truncationOffsets.isEmpty() && truncationOffsets.getFirst() <= toOffset)
                || fromOffset < Math.min(toOffset, compactedEnd);
    }

    private void submitChunk(RowChunk chunk, boolean appliesClockBoundary) {
        chunks.add(new PendingChunk(
                cursor,
                CompletableFuture.completedFuture(chunk),
                _ -> Timestamps.END,
                submittedOffset,
                appliesClockBoundary));
    }

    private boolean isClockBoundaryDue(long offset) {
        return !clockBoundaries.isEmpty() && clockBoundaries.getFirst().offset() <= offset;
    }

    private static long findRecordTime(List<ConsumerRecord<byte[], byte[]>> records, long offset) {
        int low = 0;
        for (int high = records.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (records.get(middle).offset() < offset) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low < records.size() && records.get(low).offset() == offset
                ? Math.clamp(records.get(low).timestamp(), 0, Timestamps.END / Timestamps.MILLISECOND)
                        * Timestamps.MILLISECOND
                : Timestamps.END;
    }

    private void submitValues(List<byte[]> values, LongArrayList offsets, LongUnaryOperator recordTimes) {
        if (!values.isEmpty()) {
            submittedOffset = offsets.topLong() + 1;
            recordsEndOffset = submittedOffset;
            CompletableFuture<RowChunk> conversion =
                    convertValues(List.copyOf(values), offsets.toLongArray(), recordTimes);
            chunks.add(new PendingChunk(cursor, conversion, recordTimes, submittedOffset, false));
            values.clear();
            offsets.clear();
        }
    }
}
