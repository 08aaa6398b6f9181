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
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.Metric;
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
    private final KafkaConsumer<byte[], byte[]> consumer;
    /** Counts the connections that the consumer has ever opened. */
    private final Metric connectionCount;

    private final LogValidator verifier;
    private @Nullable Object verifiedConnectionCount;

    TopicConsumer(KafkaInput input) {
        this.input = input;
        consumer = input.settings().createConsumer(input.group());
        verifier = new LogValidator(input.settings());
        connectionCount = consumer.metrics().values().stream()
                .filter(metric -> metric.metricName().name().equals("connection-creation-total"))
                .findFirst()
                .orElseThrow();
    }

    int fetchPartitionCount() {
        return listPartitions(consumer, input.topic()).size();
    }

    /** Assigns those of the topic's {@code partitionCount} partitions that are not assigned yet, and returns where each resumes. {@code localEnds} has what this machine has fetched, oldest first. */
    Map<TopicPartition, PartitionCheckpoint> assignNewPartitions(
            int partitionCount, Uuid topicId, Map<Integer, List<PartitionCheckpoint.LogEnd>> localEnds) {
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
                (partition, start) -> consumer.seek(partition, start.position().offset()));
        try (LogValidator validator = new LogValidator(input.settings())) {
            checkpoints.replaceAll((partition, start) -> validateCheckpoint(
                    validator,
                    partition,
                    start,
                    localEnds.getOrDefault(partition.partition(), List.of()),
                    Objects.requireNonNull(firstOffsets.get(partition))));
        }
        return checkpoints;
    }

    /** Seeks to where a partition resumes. After an unclean election or a power loss, its log may have other records at the fetched offsets. */
    private PartitionCheckpoint validateCheckpoint(
            LogValidator validator,
            TopicPartition partition,
            PartitionCheckpoint start,
            List<PartitionCheckpoint.LogEnd> localEnds,
            long firstOffset) {
        PartitionCheckpoint.LogEnd groupEnd = start.fetchEnd();
        long resumeOffset = start.position().offset();
        List<PartitionCheckpoint.LogEnd> ends = new ArrayList<>(localEnds);
        ends.removeIf(end -> end.offset() < resumeOffset || (groupEnd != null && groupEnd.isAfter(end)));
        if (groupEnd != null && ends.stream().allMatch(end -> end.isAfter(groupEnd))) {
            ends.addFirst(groupEnd);
        }
        PartitionCheckpoint checkpoint = start;
        for (PartitionCheckpoint.LogEnd end : ends) {
            LogValidator.Divergence loss = validator.findDivergence(partition, end, firstOffset, resumeOffset);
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
        consumer.seek(partition, new OffsetAndMetadata(checkpoint.position().offset(), epoch, ""));
        return checkpoint;
    }

    static List<TopicPartition> listPartitions(KafkaConsumer<?, ?> consumer, String topic) {
        List<PartitionInfo> partitions = consumer.partitionsFor(topic);
        if (partitions.isEmpty()) {
            throw new AustralisException(
                    AustralisException.Code.NOT_FOUND, "Kafka topic '" + topic + "' does not exist");
        }
        return partitions.stream()
                .map(info -> new TopicPartition(topic, info.partition()))
                .toList();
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
            return consumer.poll(Duration.ofMillis(Math.ceilDiv(timeoutNanos, Timestamps.MILLISECOND)));
        } catch (OffsetOutOfRangeException exception) {
            throw createLossError(exception);
        }
    }

    /**
     * Throws if a broker has lost one of {@code lastRecords}. Call it after each poll, before its records count. A broker that is restored
     * from a copy keeps its leader epoch, so only a new connection shows that it may have changed. It waits while Kafka does not answer.
     */
    void verifyRecords(Supplier<Map<TopicPartition, RecordFingerprint>> lastRecords) {
        Object count = connectionCount.metricValue();
        while (!count.equals(verifiedConnectionCount)) {
            try {
                lastRecords.get().forEach((partition, last) -> {
                    if (!verifier.hasRecord(partition, last)) {
                        throw new AustralisException(
                                AustralisException.Code.NOT_FOUND, describeLoss(Map.of(partition, last.offset())));
                    }
                });
                verifiedConnectionCount = count;
            } catch (TimeoutException | OffsetOutOfRangeException exception) {
                input.messages().accept("cannot verify the fetched records: " + exception.getMessage() + "; retrying");
            }
        }
    }

    void seekToOffset(TopicPartition partition, long offset) {
        consumer.seek(partition, offset);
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
        try (verifier) {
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
