package org.australis.connectors.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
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
    record Divergence(long minOffset, long maxOffset) {
        static Divergence createAt(long offset) {
            return new Divergence(offset, offset);
        }
    }

    /** See {@link TopicProbe#hasTransactionalProducer}. */
    interface ProducerProbe {
        boolean hasTransactionalProducer(Set<TopicPartition> partitions) throws InterruptedException;
    }

    private final Supplier<Consumer<byte[], byte[]>> recordConsumerFactory;
    private final Supplier<Consumer<byte[], byte[]>> committedConsumerFactory;
    private final ProducerProbe probe;
    /** Whether the topic is known to have been compacted. */
    private final BooleanSupplier wasCompacted;

    private final Consumer<byte[], byte[]> epochConsumer;
    private @Nullable Consumer<byte[], byte[]> recordConsumer;

    LogValidator(KafkaSettings settings, TopicProbe probe, BooleanSupplier wasCompacted) {
        this(
                () -> settings.createConsumer(null),
                settings::createUncommittedConsumer,
                probe::hasTransactionalProducer,
                wasCompacted);
    }

    LogValidator(
            Supplier<Consumer<byte[], byte[]>> committedConsumerFactory,
            Supplier<Consumer<byte[], byte[]>> recordConsumerFactory,
            ProducerProbe probe,
            BooleanSupplier wasCompacted) {
        epochConsumer = committedConsumerFactory.get();
        this.committedConsumerFactory = committedConsumerFactory;
        this.wasCompacted = wasCompacted;
        this.recordConsumerFactory = recordConsumerFactory;
        this.probe = probe;
    }

    /** Returns from where the log lacks the records that were fetched up to {@code end}, or null. The log begins at {@code firstOffset}, and the group resumes at {@code resumeOffset}. */
    @Nullable
    Divergence findDivergence(
            TopicPartition partition, PartitionCheckpoint.LogEnd end, long firstOffset, long resumeOffset)
            throws InterruptedException {
        Divergence truncation = findTruncation(partition, end, firstOffset, resumeOffset);
        if (truncation == null) {
            return hasReplacedMarker(partition, end)
                    ? new Divergence(Math.min(resumeOffset, end.offset()), end.offset())
                    : null;
        }
        // A transaction whose commit marker is truncated may be aborted, which also removes its earlier records.
        // The broker forgets an idle producer, but the log keeps the offsets of its transactions.
        long startOffset = Math.clamp(resumeOffset, firstOffset, Math.max(firstOffset, truncation.minOffset()));
        return probe.hasTransactionalProducer(Set.of(partition))
                        || !hasCommittedRecords(
                                partition, startOffset, truncation.minOffset(), truncation.minOffset() - startOffset)
                ? new Divergence(Math.min(resumeOffset, truncation.minOffset()), truncation.maxOffset())
                : truncation;
    }

    /** Returns whether a transaction before {@code end} has another outcome than at its fetch, although no record after it shows that. */
    boolean hasReplacedMarker(TopicPartition partition, PartitionCheckpoint.LogEnd end) {
        PartitionCheckpoint.RecordCount expected = end.recordCount();
        return expected != null
                && expected.firstOffset()
                        >= Objects.requireNonNull(openRecordConsumer()
                                .beginningOffsets(List.of(partition))
                                .get(partition))
                && !hasCommittedRecords(partition, expected.firstOffset(), end.offset(), expected.count());
    }

    private @Nullable Divergence findTruncation(
            TopicPartition partition, PartitionCheckpoint.LogEnd end, long firstOffset, long resumeOffset)
            throws InterruptedException {
        RecordFingerprint last = end.lastRecord();
        if (last == null || hasRecord(partition, last)) {
            OptionalLong epochEnd = findEpochDivergence(partition, end.offset(), end.leaderEpoch());
            return epochEnd.isEmpty() ? null : Divergence.createAt(Math.max(firstOffset, epochEnd.getAsLong()));
        }
        long maxOffset = Math.min(
                last.offset(),
                Objects.requireNonNull(
                        openRecordConsumer().endOffsets(List.of(partition)).get(partition)));
        // A broker begins a new epoch when it starts. So an epoch that it uses again begins with another record, and
        // the loss begins at the end of the last epoch whose first record is intact.
        for (PartitionCheckpoint.EpochStart start : end.epochStarts().reversed()) {
            if (hasRecord(partition, start.firstRecord())) {
                long epochEnd = findEpochDivergence(partition, maxOffset + 1, start.leaderEpoch())
                        .orElse(UNKNOWN_OFFSET);
                if (epochEnd != UNKNOWN_OFFSET) {
                    return Divergence.createAt(Math.max(firstOffset, epochEnd));
                }
                break;
            }
            maxOffset = Math.min(maxOffset, start.firstRecord().offset());
        }
        long epochEnd =
                findEpochDivergence(partition, end.offset(), end.leaderEpoch()).orElse(UNKNOWN_OFFSET);
        maxOffset = epochEnd == UNKNOWN_OFFSET ? maxOffset : Math.clamp(epochEnd, firstOffset, maxOffset);
        return new Divergence(Math.min(resumeOffset, maxOffset), maxOffset);
    }

    /** Returns whether the offsets from {@code startOffset} to before {@code endOffset} have {@code expectedCount} committed records, and no open transaction. */
    private boolean hasCommittedRecords(
            TopicPartition partition, long startOffset, long endOffset, long expectedCount) {
        if (startOffset >= endOffset) {
            return true;
        }
        // The epoch consumer may have been given an epoch that the leader has never had.
        try (Consumer<byte[], byte[]> consumer = committedConsumerFactory.get()) {
            consumer.assign(List.of(partition));
            consumer.seek(partition, startOffset);
            long recordCount = 0;
            while (consumer.position(partition) < endOffset) {
                List<ConsumerRecord<byte[], byte[]>> records =
                        consumer.poll(POLL_TIMEOUT).records(partition);
                recordCount += records.stream()
                        .filter(record -> record.offset() < endOffset)
                        .count();
                // The request for the last stable offset also ends the wait with a timeout if the leader does not
                // answer.
                if (records.isEmpty()
                        && Objects.requireNonNull(
                                        consumer.endOffsets(List.of(partition)).get(partition))
                                < endOffset) {
                    return false;
                }
            }
            return recordCount == expectedCount;
        }
    }

    /** Learns the brokers of {@code topic}, so that {@link #findLostRecords} does not depend on those of {@code bootstrap.servers}. */
    void discoverBrokers(String topic) {
        List<TopicPartition> _ = TopicConsumer.listPartitions(openRecordConsumer(), topic);
    }

    /** Returns the offsets of those {@code records} that are replaced or cut off. Each request covers all partitions of a broker. */
    Map<TopicPartition, Long> findLostRecords(Map<TopicPartition, RecordFingerprint> records)
            throws InterruptedException {
        Consumer<byte[], byte[]> consumer = openRecordConsumer();
        Map<TopicPartition, Long> pendingOffsets = new HashMap<>();
        consumer.beginningOffsets(records.keySet()).forEach((partition, firstOffset) -> {
            long offset = Objects.requireNonNull(records.get(partition)).offset();
            if (offset >= firstOffset) {
                pendingOffsets.put(partition, offset);
            }
        });
        // This drops the records that an earlier call has prefetched.
        consumer.unsubscribe();
        consumer.assign(pendingOffsets.keySet());
        pendingOffsets.forEach(consumer::seek);
        Map<TopicPartition, Long> lostOffsets = new HashMap<>();
        ConsumerRecords<byte[], byte[]> fetched = ConsumerRecords.empty();
        while (true) {
            // This request also ends the wait with a timeout if a leader does not answer.
            Map<TopicPartition, Long> endOffsets =
                    fetched.isEmpty() ? consumer.endOffsets(pendingOffsets.keySet()) : Map.of();
            for (TopicPartition partition : List.copyOf(pendingOffsets.keySet())) {
                long offset = Objects.requireNonNull(pendingOffsets.get(partition));
                boolean isCutOff = endOffsets.getOrDefault(partition, Long.MAX_VALUE) <= offset;
                if (isCutOff || consumer.position(partition) > offset) {
                    pendingOffsets.remove(partition);
                    if (isCutOff || isReplaced(partition, Objects.requireNonNull(records.get(partition)), fetched)) {
                        lostOffsets.put(partition, offset);
                    }
                }
            }
            if (pendingOffsets.isEmpty()) {
                return lostOffsets;
            }
            consumer.assign(pendingOffsets.keySet());
            fetched = consumer.poll(POLL_TIMEOUT);
        }
    }

    @Override
    public void close() {
        Stream.concat(Stream.of(epochConsumer), Stream.ofNullable(recordConsumer))
                .forEach(consumer -> consumer.close(CloseOptions.timeout(TopicProbe.TIMEOUT)));
    }

    private Consumer<byte[], byte[]> openRecordConsumer() {
        recordConsumer = recordConsumer == null ? recordConsumerFactory.get() : recordConsumer;
        return recordConsumer;
    }

    /** Returns the end of {@code leaderEpoch} if it is before {@code offset}, or {@link #UNKNOWN_OFFSET} if the broker has never had that epoch. */
    private OptionalLong findEpochDivergence(TopicPartition partition, long offset, int leaderEpoch) {
        epochConsumer.assign(List.of(partition));
        // A seek is validated only if the consumer knows the leader.
        Map<TopicPartition, Long> _ = epochConsumer.beginningOffsets(List.of(partition));
        try {
            epochConsumer.seek(partition, new OffsetAndMetadata(offset, Optional.of(leaderEpoch), ""));
            epochConsumer.position(partition);
            return OptionalLong.empty();
        } catch (LogTruncationException exception) {
            OffsetAndMetadata divergence = exception.divergentOffsets().get(partition);
            return OptionalLong.of(divergence == null ? UNKNOWN_OFFSET : divergence.offset());
        }
    }

    /** {@code fetched} begins at the offset of {@code expected}. If that has no record, it is compacted or has the marker of a transaction. */
    private boolean isReplaced(
            TopicPartition partition, RecordFingerprint expected, ConsumerRecords<byte[], byte[]> fetched)
            throws InterruptedException {
        List<ConsumerRecord<byte[], byte[]>> records = fetched.records(partition);
        return (records.isEmpty() || records.getFirst().offset() > expected.offset())
                ? !wasCompacted.getAsBoolean() || probe.hasTransactionalProducer(Set.of(partition))
                : !RecordFingerprint.fromRecord(records.getFirst()).equals(expected);
    }

    private boolean hasRecord(TopicPartition partition, RecordFingerprint record) throws InterruptedException {
        return findLostRecords(Map.of(partition, record)).isEmpty();
    }
}
