package org.australis.connectors.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.australis.connectors.kafka.PartitionCheckpoint.RecordCount;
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
            // The marker of a fetched transaction has no fingerprint, and may be after the fetched offsets.
            RecordCount count = selectRecordCount(end, firstOffset, resumeOffset);
            return count == null || hasRecordCount(partition, count)
                    ? null
                    : new Divergence(resumeOffset, end.offset());
        }
        // A transaction whose commit marker is truncated may be aborted, which also removes its earlier records.
        // The broker forgets an idle producer, but the log keeps the offsets of its transactions.
        long startOffset = Math.max(firstOffset, resumeOffset);
        long endOffset = truncation.minOffset();
        return startOffset < endOffset
                        && (probe.hasTransactionalProducer(Set.of(partition))
                                || !hasRecordCount(
                                        partition, new RecordCount(startOffset, endOffset, endOffset - startOffset)))
                ? new Divergence(resumeOffset, truncation.maxOffset())
                : truncation;
    }

    /** Returns those of {@code ends} whose last record and record count are intact. Each request covers all partitions of a broker. */
    Map<TopicPartition, PartitionCheckpoint.LogEnd> selectIntactEnds(
            Map<TopicPartition, PartitionCheckpoint.LogEnd> ends,
            Map<TopicPartition, Long> firstOffsets,
            ToLongFunction<TopicPartition> resumeOffsets)
            throws InterruptedException {
        Map<TopicPartition, PartitionCheckpoint.LogEnd> intactEnds = new HashMap<>(ends);
        Map<TopicPartition, RecordFingerprint> lastRecords = new HashMap<>();
        ends.forEach((partition, end) ->
                Optional.ofNullable(end.lastRecord()).ifPresent(last -> lastRecords.put(partition, last)));
        intactEnds.keySet().removeAll(findLostRecords(lastRecords).keySet());
        Map<TopicPartition, RecordCount> counts = new HashMap<>();
        intactEnds.forEach((partition, end) -> Optional.ofNullable(selectRecordCount(
                        end, Objects.requireNonNull(firstOffsets.get(partition)), resumeOffsets.applyAsLong(partition)))
                .ifPresent(count -> counts.put(partition, count)));
        intactEnds.keySet().removeAll(findChangedCounts(counts));
        return intactEnds;
    }

    /** Returns null if no unacknowledged record is counted, or the retention or a compaction may have changed the count. */
    private @Nullable RecordCount selectRecordCount(
            PartitionCheckpoint.LogEnd end, long firstOffset, long resumeOffset) {
        RecordCount count = end.recordCount();
        return count == null
                        || end.offset() <= resumeOffset
                        || count.firstOffset() < firstOffset
                        || wasCompacted.getAsBoolean()
                ? null
                : count;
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

    private boolean hasRecordCount(TopicPartition partition, RecordCount count) {
        return findChangedCounts(Map.of(partition, count)).isEmpty();
    }

    /** Returns the partitions that have another number of committed records than {@code expectedCounts}, or an open transaction among them. */
    private Set<TopicPartition> findChangedCounts(Map<TopicPartition, RecordCount> expectedCounts) {
        Set<TopicPartition> changedPartitions = new HashSet<>();
        if (expectedCounts.isEmpty()) {
            return changedPartitions;
        }
        // The epoch consumer may have been given an epoch that the leader has never had.
        try (Consumer<byte[], byte[]> consumer = committedConsumerFactory.get()) {
            Map<TopicPartition, RecordCount> pendingCounts = new HashMap<>(expectedCounts);
            Map<TopicPartition, Long> foundCounts = new HashMap<>();
            consumer.assign(pendingCounts.keySet());
            pendingCounts.forEach((partition, count) -> consumer.seek(partition, count.firstOffset()));
            ConsumerRecords<byte[], byte[]> fetched = ConsumerRecords.empty();
            while (true) {
                // This request also ends the wait with a timeout if a leader does not answer.
                Map<TopicPartition, Long> stableOffsets =
                        fetched.isEmpty() ? consumer.endOffsets(pendingCounts.keySet()) : Map.of();
                for (TopicPartition partition : List.copyOf(pendingCounts.keySet())) {
                    RecordCount expected = Objects.requireNonNull(pendingCounts.get(partition));
                    long newCount = fetched.records(partition).stream()
                            .filter(record -> record.offset() < expected.endOffset())
                            .count();
                    long foundCount = foundCounts.merge(partition, newCount, Long::sum);
                    boolean isUnstable = stableOffsets.getOrDefault(partition, Long.MAX_VALUE) < expected.endOffset();
                    if (isUnstable || consumer.position(partition) >= expected.endOffset()) {
                        pendingCounts.remove(partition);
                        if (isUnstable || foundCount != expected.count()) {
                            changedPartitions.add(partition);
                        }
                    }
                }
                if (pendingCounts.isEmpty()) {
                    return changedPartitions;
                }
                consumer.assign(pendingCounts.keySet());
                fetched = consumer.poll(POLL_TIMEOUT);
            }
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
