package org.australis.connectors.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;

/** Asks the brokers for what a consumer of committed records, with its cached metadata, cannot see. */
final class TopicProbe implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final KafkaInput input;
    private final Admin admin;
    private boolean isReachable = true;

    TopicProbe(KafkaInput input) {
        this.input = input;
        admin = input.settings().createAdmin();
    }

    /** Returns the end offsets, including the records in and behind open transactions, or none if the brokers do not answer soon. */
    Map<TopicPartition, Long> probeHighWatermarks(Set<TopicPartition> partitions) throws InterruptedException {
        Map<TopicPartition, Long> offsets = new HashMap<>();
        waitForResult(admin.listOffsets(
                                partitions.stream()
                                        .collect(Collectors.toMap(partition -> partition, _ -> OffsetSpec.latest())),
                                new ListOffsetsOptions(IsolationLevel.READ_UNCOMMITTED)
                                        .timeoutMs((int) TIMEOUT.toMillis()))
                        .all())
                .ifPresent(results -> results.forEach((partition, result) -> offsets.put(partition, result.offset())));
        if (offsets.isEmpty() == isReachable) {
            isReachable = !isReachable;
            input.messages().accept(isReachable ? "Kafka answers again" : "Kafka does not answer; retrying");
        }
        return offsets;
    }

    KafkaFuture<Integer> requestPartitionCount() {
        return admin.describeTopics(List.of(input.topic()))
                .allTopicNames()
                .thenApply(topics -> Objects.requireNonNull(topics.get(input.topic()))
                        .partitions()
                        .size());
    }

    /** Returns nothing if the request has failed and may be repeated. */
    static <T> Optional<T> waitForResult(KafkaFuture<T> request) throws InterruptedException {
        try {
            return Optional.of(request.get());
        } catch (ExecutionException exception) {
            if (exception.getCause() instanceof RetriableException) {
                return Optional.empty();
            }
            throw new KafkaException("cannot describe the topic", exception.getCause());
        }
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }
}
