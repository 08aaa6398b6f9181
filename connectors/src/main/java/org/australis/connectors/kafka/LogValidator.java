package org.australis.connectors.kafka;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Finds whether a partition still has the records that were fetched. It has its own consumer, since a consumer ignores all metadata
 * before an epoch that it has been given, and a restored broker has only earlier ones.
 */
final class LogValidator implements AutoCloseable {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final long UNKNOWN_OFFSET = -1;

    /** The first lost record had an offset from {@code minOffset} to {@code maxOffset}. */
    record Divergence(long minOffset, long maxOffset) {}

    private final KafkaSettings settings;
    private final KafkaConsumer<byte[], byte[]> epochConsumer;
    private @Nullable KafkaConsumer<byte[], byte[]> recordConsumer;

    LogValidator(KafkaSettings settings) {
        this.settings = settings;
        epochConsumer = settings.createConsumer(null);
    }

    /** Returns from where the log lacks the records that were fetched up to {@code end}, or null. The log begins at {@code firstOffset}, and the group resumes at {@code resumeOffset}. */
    @Nullable
    Divergence findDivergence(
            TopicPartition partition, PartitionCheckpoint.LogEnd end, long firstOffset, long resumeOffset) {
        RecordFingerprint last = end.lastRecord();
        OptionalLong replacedOffset = last == null || last.offset() < firstOffset
                ? OptionalLong.empty()
                : findReplacement(partition, last, resumeOffset);
        OptionalLong epochEnd = findEpochDivergence(partition, end);
        if (replacedOffset.isPresent() && epochEnd.orElse(UNKNOWN_OFFSET) == UNKNOWN_OFFSET) {
            long offset = replacedOffset.getAsLong();
            // Unless a later timestamp shows an earlier offset, the last record is only the latest possible one.
            return new Divergence(
                    last != null && offset == last.offset() ? Math.min(resumeOffset, offset) : offset, offset);
        }
        return LongStream.concat(replacedOffset.stream(), epochEnd.stream())
                .map(offset -> Math.max(firstOffset, offset))
                .sorted()
                .mapToObj(offset -> new Divergence(offset, offset))
                .findFirst()
                .orElse(null);
    }

    /** Learns the brokers of {@code topic}, so that {@link #hasRecord} does not depend on those of {@code bootstrap.servers}. */
    void discoverBrokers(String topic) {
        List<TopicPartition> _ = TopicConsumer.listPartitions(openRecordConsumer(), topic);
    }

    /** Returns false if the record {@code last} is replaced or cut off. */
    boolean hasRecord(TopicPartition partition, RecordFingerprint last) {
        long firstOffset = Objects.requireNonNull(
                openRecordConsumer().beginningOffsets(List.of(partition)).get(partition));
        return last.offset() < firstOffset
                || findReplacement(partition, last, last.offset()).isEmpty();
    }

    @Override
    public void close() {
        Stream.concat(Stream.of(epochConsumer), Stream.ofNullable(recordConsumer))
                .forEach(consumer -> consumer.close(CloseOptions.timeout(TopicProbe.TIMEOUT)));
    }

    private KafkaConsumer<byte[], byte[]> openRecordConsumer() {
        recordConsumer = recordConsumer == null ? settings.createUncommittedConsumer() : recordConsumer;
        return recordConsumer;
    }

    /** The result is {@link #UNKNOWN_OFFSET} if the broker has never had the epoch of {@code end}. */
    private OptionalLong findEpochDivergence(TopicPartition partition, PartitionCheckpoint.LogEnd end) {
        epochConsumer.assign(List.of(partition));
        // A seek is validated only if the consumer knows the leader.
        Map<TopicPartition, Long> _ = epochConsumer.beginningOffsets(List.of(partition));
        try {
            epochConsumer.seek(partition, new OffsetAndMetadata(end.offset(), Optional.of(end.leaderEpoch()), ""));
            epochConsumer.position(partition);
            return OptionalLong.empty();
        } catch (LogTruncationException exception) {
            OffsetAndMetadata divergence = exception.divergentOffsets().get(partition);
            return OptionalLong.of(divergence == null ? UNKNOWN_OFFSET : divergence.offset());
        }
    }

    /** If the record {@code last} is replaced or cut off, returns the first offset from {@code resumeOffset} on whose record is provably another. */
    private OptionalLong findReplacement(TopicPartition partition, RecordFingerprint last, long resumeOffset) {
        KafkaConsumer<byte[], byte[]> consumer = openRecordConsumer();
        // This drops the records that an earlier call has prefetched.
        consumer.unsubscribe();
        consumer.assign(List.of(partition));
        long endOffset =
                Objects.requireNonNull(consumer.endOffsets(List.of(partition)).get(partition));
        if (endOffset > last.offset()
                && findRecord(
                                consumer,
                                partition,
                                last.offset(),
                                last.offset() + 1,
                                record -> !last.matchesRecord(record))
                        .isEmpty()) {
            return OptionalLong.empty();
        }
        long limit = Math.min(endOffset, last.offset());
        return OptionalLong.of(
                findRecord(consumer, partition, resumeOffset, limit, record -> record.timestamp() > last.maxTimestamp())
                        .orElse(limit));
    }

    /** Returns the first offset in {@code [fromOffset, toOffset)} whose record meets {@code condition}. */
    private static OptionalLong findRecord(
            KafkaConsumer<byte[], byte[]> consumer,
            TopicPartition partition,
            long fromOffset,
            long toOffset,
            Predicate<ConsumerRecord<byte[], byte[]>> condition) {
        consumer.seek(partition, fromOffset);
        OptionalLong offset = OptionalLong.empty();
        while (offset.isEmpty() && consumer.position(partition) < toOffset) {
            offset = consumer.poll(POLL_TIMEOUT).records(partition).stream()
                    .filter(record -> record.offset() < toOffset && condition.test(record))
                    .mapToLong(ConsumerRecord::offset)
                    .findFirst();
        }
        return offset;
    }
}
