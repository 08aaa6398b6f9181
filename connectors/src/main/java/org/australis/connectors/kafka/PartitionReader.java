package org.australis.connectors.kafka;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.australis.connectors.input.MessageConverter;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RowChunk;
import org.australis.connectors.kafka.PartitionCheckpoint.ClockBoundary;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;

/** Cuts the fetched records of one partition into chunks, and converts them in the background. */
final class PartitionReader {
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

    /** Records from {@code endOffset} on are not read. */
    PartitionReader(PartitionCursor cursor, MessageConverter converter, long endOffset, Queue<PendingChunk> chunks) {
        this.cursor = cursor;
        this.converter = converter;
        this.endOffset = endOffset;
        this.chunks = chunks;
        submittedOffset = cursor.getOffset();
        recordsEndOffset = submittedOffset;
        clockBoundaries = new ArrayDeque<>(cursor.listPendingClockBoundaries());
        truncationOffsets = new ArrayDeque<>(cursor.getStart().losses().truncationOffsets());
        compactedEnd = cursor.getStart().losses().compactedEnd();
        if (cursor.isResumed()) {
            converter.markResumed();
        }
    }

    boolean hasEnded() {
        return cursor.getOffset() >= endOffset && !cursor.awaitsLoss();
    }

    /**
     * Throws if an offset before one of the next {@code records} may have had a row, in a topic whose cleanup policy is unknown.
     * Transactions skip offsets too, but a compacted topic accepts no record without a key.
     */
    void requireNoCompactedOffset(List<ConsumerRecord<byte[], byte[]>> records) {
        long expectedOffset = recordsEndOffset;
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
            boolean beginsBatch = !offsets.isEmpty()
                    && offsets.topLong() / PartitionCursor.BATCH_OFFSET_COUNT
                            < record.offset() / PartitionCursor.BATCH_OFFSET_COUNT;
            if (isMarker
                    || beginsBatch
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
        ClockBoundary boundary = new ClockBoundary(Math.max(offset, submittedOffset), time);
        return cursor.tryAddClockBoundary(boundary) && clockBoundaries.add(boundary);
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
        return records.stream()
                .filter(record -> record.offset() == offset)
                .mapToLong(record -> Math.clamp(record.timestamp(), 0, Timestamps.END / Timestamps.MILLISECOND)
                        * Timestamps.MILLISECOND)
                .findFirst()
                .orElse(Timestamps.END);
    }

    private void submitValues(List<byte[]> values, LongArrayList offsets, LongUnaryOperator recordTimes) {
        if (!values.isEmpty()) {
            submittedOffset = offsets.topLong() + 1;
            recordsEndOffset = submittedOffset;
            Supplier<RowChunk> task = converter.prepareConversion(List.copyOf(values), offsets.toLongArray());
            chunks.add(
                    new PendingChunk(cursor, CompletableFuture.supplyAsync(task), recordTimes, submittedOffset, false));
            values.clear();
            offsets.clear();
        }
    }
}
