package org.australis.connectors.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** A consumer that is assigned all partitions of one topic. It joins no group, so blocking causes no rebalance. */
final class TopicConsumer implements AutoCloseable {

    private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(3);

    private final KafkaInput input;
    private final TopicProbe probe;
    private final BooleanSupplier wasCompacted;
    /** Where a replacement of {@link #consumer} continues. */
    private final Map<TopicPartition, OffsetAndMetadata> positions = new HashMap<>();

    private KafkaConsumer<byte[], byte[]> consumer;
    /** Counts the connections that the consumer has ever opened. */
    private Metric connectionCount;

    private LogValidator verifier;
    private @Nullable Object verifiedConnectionCount;

    /** {@code wasCompacted} returns whether the topic is known to have been compacted. */
    TopicConsumer(KafkaInput input, TopicProbe probe, BooleanSupplier wasCompacted) {
        this.wasCompacted = wasCompacted;
        this.probe = probe;
        this.input = input;
        consumer = input.settings().createConsumer(input.group());
        verifier = new LogValidator(input.settings(), probe, wasCompacted);
        connectionCount = findConnectionCount(consumer);
    }

    int fetchPartitionCount() {
        return listPartitions(consumer, input.topic()).size();
    }

    /** Assigns those of the topic's {@code partitionCount} partitions that are not assigned yet, and returns where each resumes. {@code localEnds} has what this machine has fetched, oldest first. */
    Map<TopicPartition, PartitionCheckpoint> assignNewPartitions(
            int partitionCount, Uuid topicId, Map<Integer, List<PartitionCheckpoint.LogEnd>> localEnds)
            throws InterruptedException {
        List<TopicPartition> partitions = IntStream.range(0, partitionCount)
                .mapToObj(index -> new TopicPartition(input.topic(), index))
                .toList();
        Set<TopicPartition> newPartitions = new HashSet<>(partitions);
        newPartitions.removeAll(consumer.assignment());
        if (newPartitions.isEmpty()) {
            return Map.of();
        }
        Map<TopicPartition, OffsetAndMetadata> committedOffsets = consumer.committed(newPartitions);
        Map<TopicPartition, PartitionCheckpoint> checkpoints = new HashMap<>();
        Map<TopicPartition, Long> firstOffsets = consumer.beginningOffsets(newPartitions);
        firstOffsets.forEach((partition, firstOffset) -> {
            OffsetAndMetadata committed = committedOffsets.get(partition);
            if (committed != null && PartitionCheckpoint.isOfOtherTopic(committed, topicId)) {
                committed = null;
            }
            if (committed != null && committed.offset() < firstOffset) {
                input.messages()
                        .accept("Kafka no longer has the records of " + partition + " from offset " + committed.offset()
                                + " to " + firstOffset);
                checkpoints.put(
                        partition, PartitionCheckpoint.decodeOffset(committed).skipTo(firstOffset));
                return;
            }
            checkpoints.put(
                    partition,
                    committed == null
                            ? PartitionCheckpoint.createAt(firstOffset)
                            : PartitionCheckpoint.decodeOffset(committed));
        });
        verifier.discoverBrokers(input.topic());
        consumer.assign(partitions);
        checkpoints.forEach(
                (partition, start) -> seekToOffset(partition, start.position().offset()));
        Map<TopicPartition, PartitionCheckpoint.LogEnd> latestEnds = new HashMap<>();
        for (TopicPartition partition : newPartitions) {
            localEnds.getOrDefault(partition.partition(), List.of()).forEach(end -> latestEnds.put(partition, end));
        }
        Map<TopicPartition, PartitionCheckpoint.LogEnd> intactEnds = verifier.selectIntactEnds(
                latestEnds,
                firstOffsets,
                partition -> Objects.requireNonNull(checkpoints.get(partition))
                        .position()
                        .offset());
        try (LogValidator validator = new LogValidator(input.settings(), probe, wasCompacted)) {
            for (Map.Entry<TopicPartition, PartitionCheckpoint> entry : checkpoints.entrySet()) {
                TopicPartition partition = entry.getKey();
                entry.setValue(validateCheckpoint(
                        validator,
                        partition,
                        entry.getValue(),
                        localEnds.getOrDefault(partition.partition(), List.of()),
                        intactEnds.get(partition),
                        Objects.requireNonNull(firstOffsets.get(partition))));
            }
        }
        return checkpoints;
    }

    /** Seeks to where a partition resumes. After an unclean election or a power loss, its log may have other records at the fetched offsets. It is known to have the records of {@code intactEnd}. */
    private PartitionCheckpoint validateCheckpoint(
            LogValidator validator,
            TopicPartition partition,
            PartitionCheckpoint start,
            List<PartitionCheckpoint.LogEnd> localEnds,
            PartitionCheckpoint.@Nullable LogEnd intactEnd,
            long firstOffset)
            throws InterruptedException {
        PartitionCheckpoint.LogEnd groupEnd = start.fetchEnd();
        long resumeOffset = start.position().offset();
        List<PartitionCheckpoint.LogEnd> ends = new ArrayList<>(localEnds);
        ends.removeIf(end -> end.offset() < resumeOffset || (groupEnd != null && groupEnd.isAfter(end)));
        if (groupEnd != null && ends.stream().allMatch(end -> end.isAfter(groupEnd))) {
            ends.addFirst(groupEnd);
        }
        PartitionCheckpoint checkpoint = start;
        for (PartitionCheckpoint.LogEnd end : ends) {
            LogValidator.Divergence loss = validator.findDivergence(
                    partition, end.equals(intactEnd) ? end.removeFingerprints() : end, firstOffset, resumeOffset);
            if (loss == null) {
                checkpoint = checkpoint.withFetchEnd(end);
                continue;
            }
            input.messages()
                    .accept("Kafka has lost the records of " + partition + " from offset " + loss.minOffset() + " to "
                            + end.offset());
            checkpoint = checkpoint.truncateAt(loss.maxOffset());
            if (loss.minOffset() < loss.maxOffset()) {
                checkpoint = checkpoint.withLosses(
                        checkpoint.losses().addUncertainTruncation(loss.minOffset(), loss.maxOffset()));
            }
        }
        Optional<Integer> epoch =
                Optional.ofNullable(checkpoint.fetchEnd()).map(PartitionCheckpoint.LogEnd::leaderEpoch);
        seekToPosition(partition, new OffsetAndMetadata(checkpoint.position().offset(), epoch, ""));
        return checkpoint;
    }

    static List<TopicPartition> listPartitions(Consumer<?, ?> consumer, String topic) {
        List<PartitionInfo> partitions = consumer.partitionsFor(topic);
        if (partitions.isEmpty()) {
            throw createAbsentTopicError(topic);
        }
        return partitions.stream()
                .map(info -> new TopicPartition(topic, info.partition()))
                .toList();
    }

    static AustralisException createAbsentTopicError(String topic) {
        return new AustralisException(AustralisException.Code.NOT_FOUND, "Kafka topic '" + topic + "' does not exist");
    }

    /** Returns the next offset to fetch, or -1 while it is being validated after a change of leader. */
    long findPosition(TopicPartition partition) {
        try {
            return consumer.position(partition, Duration.ZERO);
        } catch (TimeoutException exception) {
            return -1;
        } catch (OffsetOutOfRangeException exception) {
            throw createLossError(exception);
        }
    }

    ConsumerRecords<byte[], byte[]> pollRecords(long timeoutNanos) {
        try {
            ConsumerRecords<byte[], byte[]> records =
                    consumer.poll(Duration.ofMillis(Math.ceilDiv(timeoutNanos, Timestamps.MILLISECOND)));
            positions.putAll(records.nextOffsets());
            return records;
        } catch (OffsetOutOfRangeException exception) {
            throw createLossError(exception);
        }
    }

    /**
     * Throws if a broker has lost one of {@code lastRecords}. Call it after each poll, before its records count. A broker that is restored
     * from a copy keeps its leader epoch, so only a new connection shows that it may have changed. It waits while Kafka does not answer.
     */
    void verifyRecords(Supplier<Map<TopicPartition, RecordFingerprint>> lastRecords) throws InterruptedException {
        Object count = connectionCount.metricValue();
        if (count.equals(verifiedConnectionCount)) {
            return;
        }
        verifiedConnectionCount = count;
        for (boolean isRetry = false; ; isRetry = true) {
            try {
                if (isRetry) {
                    List<Node> leaders = probe.listAnsweringLeaders(positions.keySet());
                    if (leaders.isEmpty()) {
                        // This fails if the topic is deleted, whereas a request for its offsets only times out.
                        int _ = fetchPartitionCount();
                    } else {
                        replaceConsumers(input.settings().addBrokers(leaders));
                    }
                }
                Map<TopicPartition, Long> lostOffsets = verifier.findLostRecords(lastRecords.get());
                if (!lostOffsets.isEmpty()) {
                    throw new AustralisException(AustralisException.Code.NOT_FOUND, describeLoss(lostOffsets));
                }
                // This times out if only the reading consumer knows a later epoch than a leader's.
                Map<TopicPartition, Long> _ = consumer.beginningOffsets(positions.keySet());
                return;
            } catch (TimeoutException | OffsetOutOfRangeException exception) {
                input.messages().accept("cannot verify the fetched records: " + exception.getMessage() + "; retrying");
            }
        }
    }

    /** A consumer ignores a leader whose epoch is before one that it has seen, as after a restore. An admin client does not. */
    private void replaceConsumers(KafkaSettings settings) {
        KafkaConsumer<byte[], byte[]> unusedConsumer = settings.createConsumer(input.group());
        try {
            KafkaConsumer<byte[], byte[]> newConsumer = unusedConsumer;
            // It must learn the leaders before the epochs of the positions.
            Map<TopicPartition, Long> _ = newConsumer.beginningOffsets(positions.keySet());
            newConsumer.assign(positions.keySet());
            positions.forEach(newConsumer::seek);
            unusedConsumer = consumer;
            consumer = newConsumer;
        } finally {
            unusedConsumer.close(CloseOptions.timeout(TopicProbe.TIMEOUT));
        }
        connectionCount = findConnectionCount(consumer);
        verifiedConnectionCount = null;
        verifier.close();
        verifier = new LogValidator(settings, probe, wasCompacted);
        verifier.discoverBrokers(input.topic());
    }

    private static Metric findConnectionCount(KafkaConsumer<?, ?> consumer) {
        return consumer.metrics().values().stream()
                .filter(metric -> metric.metricName().name().equals("connection-creation-total"))
                .findFirst()
                .orElseThrow();
    }

    void seekToOffset(TopicPartition partition, long offset) {
        seekToPosition(partition, new OffsetAndMetadata(offset));
    }

    private void seekToPosition(TopicPartition partition, OffsetAndMetadata position) {
        consumer.seek(partition, position);
        positions.put(partition, position);
    }

    void setPaused(TopicPartition partition, boolean isPaused) {
        if (isPaused) {
            consumer.pause(List.of(partition));
        } else {
            consumer.resume(List.of(partition));
        }
    }

    /** A commit that fails only lengthens the replay after a crash. */
    void commitInBackground(Map<TopicPartition, OffsetAndMetadata> offsets) {
        consumer.commitAsync(offsets, (_, error) -> {
            if (error != null && !(error instanceof RetriableException)) {
                input.messages()
                        .accept("cannot commit the offsets of group '" + input.group() + "': " + error.getMessage());
            }
        });
    }

    /** Returns false if the commit has timed out. */
    boolean tryCommitOffsets(Map<TopicPartition, OffsetAndMetadata> offsets) {
        try {
            consumer.commitSync(offsets, COMMIT_TIMEOUT);
            return true;
        } catch (RetriableException _) {
            return false;
        }
    }

    void commitOffsets(Map<TopicPartition, OffsetAndMetadata> offsets) {
        consumer.commitSync(offsets);
    }

    @Override
    public void close() {
        try (LogValidator _ = verifier) {
            consumer.close(CloseOptions.timeout(TopicProbe.TIMEOUT));
        }
    }

    private static AustralisException createLossError(OffsetOutOfRangeException cause) {
        return new AustralisException(
                AustralisException.Code.NOT_FOUND, describeLoss(cause.offsetOutOfRangePartitions()), cause);
    }

    static String describeLoss(Map<TopicPartition, Long> offsets) {
        return "Kafka no longer has the records at " + offsets
                + ", so rows may be lost. The next run continues after a gap";
    }
}
