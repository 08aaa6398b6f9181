package org.australis.connectors.kafka;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.australis.connectors.ingest.DisorderFilter;
import org.australis.connectors.ingest.RowFeed;
import org.australis.connectors.input.MessageConverter;
import org.australis.connectors.input.Rejection;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;

/** Merges the partitions of a topic. Its boundary is that of the slowest, and it commits offsets behind acknowledgements. */
final class KafkaFeed implements RowFeed {
    private static final int MAX_PENDING_CHUNK_COUNT = 16;

    /** A partition that is this many records ahead of the slowest is paused, which bounds the rows held for sorting. */
    private static final long MAX_LEADING_RECORD_COUNT = 100_000;

    private static final long CLOCK_INTERVAL_NANOS = 200 * Timestamps.MILLISECOND;
    private static final long COMMIT_INTERVAL_NANOS = Timestamps.SECOND;
    private static final long TOPIC_CHECK_INTERVAL_NANOS = 5 * Timestamps.SECOND;

    private final KafkaInput input;
    private final IntFunction<MessageConverter> converters;
    private final Supplier<DisorderFilter> filters;
    private final TopicConsumer consumer;
    private final Map<TopicPartition, PartitionReader> readers = new HashMap<>();
    private final Deque<PartitionReader.PendingChunk> chunks = new ArrayDeque<>();
    private long boundary = Timestamps.BEGINNING;
    private long acknowledgedBoundary = Timestamps.BEGINNING;
    private long boundaryAtTopicCheck = Timestamps.BEGINNING;
    private long reportedBoundary = Timestamps.END;
    private long clockNanos = System.nanoTime();
    private long commitNanos = System.nanoTime();
    private long topicCheckNanos = System.nanoTime();

    KafkaFeed(KafkaInput input, IntFunction<MessageConverter> converters, Supplier<DisorderFilter> filters) {
        this.input = input;
        this.converters = converters;
        this.filters = filters;
        consumer = new TopicConsumer(input);
    }

    @Override
    public Batch pollRows(long timeoutNanos, Consumer<Rejection> rejections) {
        if (readers.isEmpty()) {
            addNewPartitions();
            topicCheckNanos = System.nanoTime();
        } else if (chunks.size() < MAX_PENDING_CHUNK_COUNT) {
            fetchRecords(chunks.isEmpty() ? timeoutNanos : 0);
        }
        Batch rows = chunks.isEmpty() ? Batch.EMPTY : chunks.removeFirst().takeRows(rejections);
        boolean hasEnded = hasEnded();
        readers.values().stream()
                .filter(reader -> hasEnded || !reader.hasEnded())
                .mapToLong(reader -> reader.cursor.getBoundary())
                .min()
                .ifPresent(slowest -> boundary = Math.max(boundary, slowest));
        return rows;
    }

    @Override
    public long getBoundary() {
        return boundary;
    }

    @Override
    public boolean hasEnded() {
        return !readers.isEmpty() && readers.values().stream().allMatch(PartitionReader::hasEnded);
    }

    /** Unchanged offsets are committed too, since Kafka expires them by the time of their last commit. */
    @Override
    public void recordAcknowledgement(long time) {
        acknowledgedBoundary = time;
        if (System.nanoTime() - commitNanos >= COMMIT_INTERVAL_NANOS) {
            commitNanos = System.nanoTime();
            consumer.commitInBackground(collectOffsets());
        }
    }

    @Override
    public void finishInput() {
        consumer.commitOffsets(collectOffsets());
    }

    @Override
    public void close() {
        consumer.close();
    }

    private void addNewPartitions() {
        Map<TopicPartition, PartitionCheckpoint> checkpoints = consumer.assignNewPartitions();
        Map<TopicPartition, Long> endOffsets = input.exitsAtEnd() ? consumer.fetchEndOffsets() : Map.of();
        checkpoints.forEach((partition, start) -> {
            PartitionCursor cursor = new PartitionCursor(filters.get(), start);
            cursor.advanceBoundary(boundary, "the rest of the topic");
            long endOffset = endOffsets.getOrDefault(partition, Long.MAX_VALUE);
            readers.put(
                    partition, new PartitionReader(cursor, converters.apply(partition.partition()), endOffset, chunks));
        });
    }

    private void fetchRecords(long timeoutNanos) {
        readers.forEach((partition, reader) -> consumer.setPaused(
                partition,
                reader.hasEnded() || reader.cursor.countLeadingRecords(boundary) > MAX_LEADING_RECORD_COUNT));
        ConsumerRecords<byte[], byte[]> records = consumer.pollRecords(timeoutNanos);
        readers.forEach((partition, reader) -> {
            reader.submitRecords(records.records(partition));
            reader.submitPosition(consumer.findPosition(partition));
        });
        if (input.boundaries().maxLag() != null && System.nanoTime() - clockNanos >= CLOCK_INTERVAL_NANOS) {
            long clockBoundary = input.boundaries().computeClockBoundary();
            consumer.probeEndOffsets()
                    .forEach((partition, offset) ->
                            Objects.requireNonNull(readers.get(partition)).offerClockBoundary(offset, clockBoundary));
            clockNanos = System.nanoTime();
        }
        if (!input.exitsAtEnd() && System.nanoTime() - topicCheckNanos >= TOPIC_CHECK_INTERVAL_NANOS) {
            checkTopic();
            boundaryAtTopicCheck = boundary;
            topicCheckNanos = System.nanoTime();
        }
    }

    private void checkTopic() {
        if (consumer.probeEndOffsets().isEmpty()) {
            return;
        }
        List<String> slowest = readers.entrySet().stream()
                .filter(entry -> entry.getValue().cursor.getBoundary() <= boundary)
                .map(entry -> entry.getKey().toString())
                .sorted()
                .toList();
        if (chunks.isEmpty()
                && boundary == boundaryAtTopicCheck
                && boundary != reportedBoundary
                && slowest.size() < readers.size()) {
            reportedBoundary = boundary;
            input.messages()
                    .accept("the boundary waits for the partitions " + slowest
                            + "; a quiet partition needs --marker or --max-lag");
        }
        try {
            addNewPartitions();
        } catch (TimeoutException exception) {
            input.messages().accept("cannot list the partitions: " + exception.getMessage() + "; retrying");
        }
    }

    private Map<TopicPartition, OffsetAndMetadata> collectOffsets() {
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        readers.forEach((partition, reader) -> offsets.put(
                partition, reader.cursor.createCheckpoint(acknowledgedBoundary).encodeOffset()));
        return offsets;
    }
}
