package org.australis.connectors.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.DescribeFeaturesOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;

/** Asks the brokers for what a consumer of committed records, with its cached metadata, cannot see. */
final class TopicProbe implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** What the brokers say of the topic's {@code cleanup.policy}. */
    enum CleanupPolicy {
        UNANSWERED,
        HIDDEN,
        DELETE,
        COMPACT
    }

    private final KafkaInput input;
    private final Admin admin;
    private final AtomicBoolean isReachable;

    TopicProbe(KafkaInput input) {
        this(input, new AtomicBoolean(true));
    }

    private TopicProbe(KafkaInput input, AtomicBoolean isReachable) {
        this.isReachable = isReachable;
        this.input = input;
        admin = input.settings().createAdmin();
    }

    /** Returns a probe with its own connections. Each change of reachability is still reported once. */
    TopicProbe openSeparateClient() {
        return new TopicProbe(input, isReachable);
    }

    /** Returns the end offsets, including the records in and behind open transactions. */
    Map<TopicPartition, Long> fetchHighWatermarks(Set<TopicPartition> partitions) throws InterruptedException {
        return extractOffsets(waitForResult(
                        requestHighWatermarks(partitions, new ListOffsetsOptions(IsolationLevel.READ_UNCOMMITTED)))
                .orElseThrow(() -> new KafkaException("cannot list the end offsets of topic '" + input.topic() + "'")));
    }

    /** Like {@link #fetchHighWatermarks}, but returns none if the brokers do not answer soon. */
    Map<TopicPartition, Long> probeHighWatermarks(Set<TopicPartition> partitions) throws InterruptedException {
        return extractOffsets(probeHighWatermarksAndEpochs(partitions));
    }

    /** Like {@link #probeHighWatermarks}, with the current leader epochs. */
    Map<TopicPartition, ListOffsetsResultInfo> probeHighWatermarksAndEpochs(Set<TopicPartition> partitions)
            throws InterruptedException {
        ListOffsetsOptions options =
                new ListOffsetsOptions(IsolationLevel.READ_UNCOMMITTED).timeoutMs((int) TIMEOUT.toMillis());
        Map<TopicPartition, ListOffsetsResultInfo> watermarks =
                waitForResult(requestHighWatermarks(partitions, options)).orElse(Map.of());
        reportReachability(!watermarks.isEmpty());
        return watermarks;
    }

    static Map<TopicPartition, Long> extractOffsets(Map<TopicPartition, ListOffsetsResultInfo> results) {
        return results.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, result -> result.getValue().offset()));
    }

    /** Returns the topic's leaders, or none unless those of all {@code partitions} answer soon. */
    List<Node> listAnsweringLeaders(Set<TopicPartition> partitions) throws InterruptedException {
        return probeHighWatermarks(partitions).isEmpty()
                ? List.of()
                : waitForResult(requestDescription())
                        .map(TopicProbe::listLeaders)
                        .orElse(List.of());
    }

    static List<Node> listLeaders(TopicDescription topic) {
        return topic.partitions().stream()
                .map(TopicPartitionInfo::leader)
                .filter(leader -> leader != null && !leader.isEmpty())
                .toList();
    }

    /** Returns nothing if the brokers do not answer soon. */
    Optional<TopicDescription> probeDescription() throws InterruptedException {
        DescribeTopicsOptions options = new DescribeTopicsOptions().timeoutMs((int) TIMEOUT.toMillis());
        return waitForResult(
                        admin.describeTopics(List.of(input.topic()), options).allTopicNames())
                .map(topics -> topics.get(input.topic()));
    }

    /**
     * Returns whether new records can reach the high watermarks. Those stand still while an in-sync replica is down, or a
     * partition has fewer than {@code min.insync.replicas}, although its leader answers.
     */
    boolean canReplicateRecords(TopicDescription topic) throws InterruptedException {
        int timeoutMillis = (int) TIMEOUT.toMillis();
        Map<Integer, KafkaFuture<?>> requestsByFollower = new HashMap<>();
        int minInSyncCount = Integer.MAX_VALUE;
        for (TopicPartitionInfo partition : topic.partitions()) {
            if (partition.isr().size() < partition.replicas().size()) {
                minInSyncCount = Math.min(minInSyncCount, partition.isr().size());
            }
            for (Node broker : partition.isr()) {
                if (!broker.equals(partition.leader()) && !requestsByFollower.containsKey(broker.id())) {
                    // This request can name a broker, and needs no permission.
                    requestsByFollower.put(
                            broker.id(),
                            admin.describeFeatures(new DescribeFeaturesOptions()
                                            .nodeId(broker.id())
                                            .timeoutMs(timeoutMillis))
                                    .featureMetadata());
                }
            }
        }
        for (KafkaFuture<?> request : requestsByFollower.values()) {
            if (!isAnswered(request)) {
                return false;
            }
        }
        return minInSyncCount == Integer.MAX_VALUE || hasEnoughReplicas(minInSyncCount);
    }

    CleanupPolicy probeCleanupPolicy(Duration timeout) throws InterruptedException {
        KafkaFuture<String> request = requestSetting(TopicConfig.CLEANUP_POLICY_CONFIG, timeout);
        if (!isAnswered(request)) {
            return CleanupPolicy.UNANSWERED;
        } else if (request.isCompletedExceptionally()) {
            return CleanupPolicy.HIDDEN;
        }
        return waitForResult(request).orElseThrow().contains(TopicConfig.CLEANUP_POLICY_COMPACT)
                ? CleanupPolicy.COMPACT
                : CleanupPolicy.DELETE;
    }

    /** Returns whether the brokers know a producer that has written a transaction to one of {@code partitions}. */
    boolean hasTransactionalProducer(Set<TopicPartition> partitions) throws InterruptedException {
        return waitForResult(admin.describeProducers(partitions).all()).orElse(Map.of()).values().stream()
                .flatMap(partition -> partition.activeProducers().stream())
                .anyMatch(producer -> producer.coordinatorEpoch().isPresent()
                        || producer.currentTransactionStartOffset().isPresent());
    }

    /** Returns true if the brokers do not disclose {@code min.insync.replicas}. */
    private boolean hasEnoughReplicas(int inSyncCount) throws InterruptedException {
        KafkaFuture<Boolean> request = requestSetting(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, TIMEOUT)
                .thenApply(value -> inSyncCount >= Integer.parseInt(value));
        return isAnswered(request)
                && (request.isCompletedExceptionally() || waitForResult(request).orElseThrow());
    }

    private KafkaFuture<String> requestSetting(String name, Duration timeout) {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, input.topic());
        return admin.describeConfigs(
                        List.of(resource), new DescribeConfigsOptions().timeoutMs((int) timeout.toMillis()))
                .all()
                .thenApply(configs ->
                        Objects.requireNonNull(configs.get(resource)).get(name).value());
    }

    /** A refusal is an answer too. */
    private static boolean isAnswered(KafkaFuture<?> request) throws InterruptedException {
        try {
            request.get();
            return true;
        } catch (ExecutionException exception) {
            return !(exception.getCause() instanceof TimeoutException
                    || exception.getCause() instanceof DisconnectException);
        }
    }

    /** Prints a message if it has changed. */
    void reportReachability(boolean hasAnswered) {
        if (isReachable.getAndSet(hasAnswered) != hasAnswered) {
            input.messages().accept(hasAnswered ? "Kafka answers again" : "Kafka does not answer; retrying");
        }
    }

    KafkaFuture<TopicDescription> requestDescription() {
        return admin.describeTopics(List.of(input.topic()))
                .allTopicNames()
                .thenApply(topics -> Objects.requireNonNull(topics.get(input.topic())));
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

    private KafkaFuture<Map<TopicPartition, ListOffsetsResultInfo>> requestHighWatermarks(
            Set<TopicPartition> partitions, ListOffsetsOptions options) {
        return admin.listOffsets(
                        partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> OffsetSpec.latest())),
                        options)
                .all();
    }
}
