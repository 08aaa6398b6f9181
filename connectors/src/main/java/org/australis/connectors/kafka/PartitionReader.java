package org.australis.connectors.kafka;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.australis.connectors.ingest.DisorderFilter;
import org.australis.connectors.input.MessageConverter;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.input.RowChunk;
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

    /** The boundary that holds once the records before {@code clockOffset} are read, or BEGINNING. */
    private long clockBoundary = Timestamps.BEGINNING;

    private long clockOffset;

    /** The records of a partition before {@code nextOffset}, after which {@code clockBoundary} holds. */
    record PendingChunk(
            PartitionCursor cursor, CompletableFuture<RowChunk> conversion, long nextOffset, long clockBoundary) {
        Batch takeRows(Consumer<Rejection> rejections) {
            Batch rows = cursor.acceptChunk(conversion.join(), nextOffset, rejections);
            cursor.advanceBoundary(clockBoundary, DisorderFilter.CLOCK_ORIGIN);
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
        if (cursor.isResumed()) {
            converter.markResumed();
        }
    }

    boolean hasEnded() {
        return cursor.getOffset() >= endOffset;
    }

    void submitRecords(List<ConsumerRecord<byte[], byte[]>> records) {
        List<byte[]> values = new ArrayList<>(records.size());
        LongArrayList offsets = new LongArrayList(records.size());
        for (ConsumerRecord<byte[], byte[]> record : records) {
            if (record.offset() >= endOffset) {
                break;
            }
            byte[] value = Objects.requireNonNullElse(record.value(), TOMBSTONE);
            boolean isMarker = converter.isMarker(value);
            if (isMarker || (submittedOffset < cursor.getReplayEnd() && record.offset() >= cursor.getReplayEnd())) {
                submitValues(values, offsets);
                submitPosition(record.offset());
            }
            values.add(value);
            offsets.add(record.offset());
            if (isMarker) {
                submitValues(values, offsets);
            }
        }
        submitValues(values, offsets);
    }

    /** Takes {@code boundary}, which holds from {@code offset} on, unless an earlier one is still waiting for its records. */
    void offerClockBoundary(long offset, long boundary) {
        if (clockBoundary == Timestamps.BEGINNING) {
            clockOffset = offset;
            clockBoundary = boundary;
        }
    }

    /** Passes the offsets before {@code position} that have no record, such as those of aborted transactions. */
    void submitPosition(long position) {
        long nextOffset = Math.max(submittedOffset, Math.min(position, endOffset));
        long dueBoundary = Timestamps.BEGINNING;
        if (nextOffset >= clockOffset) {
            dueBoundary = clockBoundary;
            clockBoundary = Timestamps.BEGINNING;
        }
        if (nextOffset > submittedOffset || dueBoundary != Timestamps.BEGINNING) {
            submittedOffset = nextOffset;
            chunks.add(new PendingChunk(
                    cursor, CompletableFuture.completedFuture(RowChunk.EMPTY), nextOffset, dueBoundary));
        }
    }

    private void submitValues(List<byte[]> values, LongArrayList offsets) {
        if (!values.isEmpty()) {
            submittedOffset = offsets.topLong() + 1;
            Supplier<RowChunk> task = converter.prepareConversion(List.copyOf(values), offsets.toLongArray());
            chunks.add(new PendingChunk(
                    cursor, CompletableFuture.supplyAsync(task), submittedOffset, Timestamps.BEGINNING));
            values.clear();
            offsets.clear();
        }
    }
}
