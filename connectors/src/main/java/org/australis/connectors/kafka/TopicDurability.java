package org.australis.connectors.kafka;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.TimeoutException;

/** Gives another topic at least the replica count and the durability settings of a reference topic. */
final class TopicDurability {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** How long the metadata may lack a requested replica before the reassignment counts as cancelled. */
    private static final Duration ASSIGNMENT_TIMEOUT = Duration.ofSeconds(3);

    /** For each setting, whether its first value is less durable than its second. */
    private static final Map<String, BiPredicate<String, String>> IS_WEAKER_BY_SETTING = Map.of(
            TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, (first, second) -> Long.parseLong(first) < Long.parseLong(second),
            TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG,
                    (first, second) -> Long.parseLong(first) > Long.parseLong(second),
            TopicConfig.FLUSH_MS_CONFIG, (first, second) -> Long.parseLong(first) > Long.parseLong(second),
            TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG,
                    (first, second) -> Boolean.parseBoolean(first) && !Boolean.parseBoolean(second));

    private final Admin admin;
    private final String referenceTopic;
    private final List<ConfigEntry> referenceSettings;

    TopicDurability(Admin admin, String referenceTopic) throws InterruptedException {
        this.admin = admin;
        this.referenceTopic = referenceTopic;
        try {
            referenceSettings = fetchConfig(admin, referenceTopic).entries().stream()
                    .filter(entry -> IS_WEAKER_BY_SETTING.containsKey(entry.name()))
                    .toList();
        } catch (ExecutionException exception) {
            throw new KafkaException(
                    "cannot read the settings of topic '" + referenceTopic + "' (operation DescribeConfigs)",
                    exception.getCause());
        }
    }

    static Config fetchConfig(Admin admin, String topic) throws ExecutionException, InterruptedException {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        return Objects.requireNonNull(
                admin.describeConfigs(List.of(resource)).all().get().get(resource));
    }

    /** Creates a topic of one partition. It inherits the same broker defaults, so only overrides are copied. */
    void createTopic(String topic, Map<String, String> otherSettings) throws ExecutionException, InterruptedException {
        Map<String, String> settings = new HashMap<>(otherSettings);
        referenceSettings.stream()
                .filter(entry -> entry.source() == ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG)
                .forEach(entry -> settings.put(entry.name(), entry.value()));
        short replicaCount = (short) fetchReferencePartition().replicas().size();
        admin.createTopics(List.of(new NewTopic(topic, 1, replicaCount).configs(settings)))
                .all()
                .get();
    }

    /** Raises whatever is less durable in {@code partition}, whose topic has {@code config}. It lowers nothing. */
    void upgradePartition(TopicPartition partition, Config config, Consumer<String> messages)
            throws ExecutionException, InterruptedException {
        TopicPartitionInfo reference = fetchReferencePartition();
        List<Node> replicas = fetchPartition(partition).replicas();
        if (replicas.size() < reference.replicas().size()) {
            List<Integer> brokerIds = Stream.of(replicas, reference.isr(), reference.replicas())
                    .flatMap(List::stream)
                    .map(Node::id)
                    .distinct()
                    .limit(reference.replicas().size())
                    .toList();
            applyChange(
                    partition,
                    "replication factor " + brokerIds.size(),
                    messages,
                    () -> admin.alterPartitionReassignments(
                                    Map.of(partition, Optional.of(new NewPartitionReassignment(brokerIds))))
                            .all());
            waitForReplicas(partition, brokerIds);
        }
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, partition.topic());
        for (ConfigEntry entry : referenceSettings) {
            if (Objects.requireNonNull(IS_WEAKER_BY_SETTING.get(entry.name()))
                    .test(config.get(entry.name()).value(), entry.value())) {
                AlterConfigOp operation =
                        new AlterConfigOp(new ConfigEntry(entry.name(), entry.value()), AlterConfigOp.OpType.SET);
                applyChange(
                        partition,
                        entry.name() + "=" + entry.value(),
                        messages,
                        () -> admin.incrementalAlterConfigs(Map.of(resource, List.of(operation)))
                                .all());
            }
        }
    }

    private void applyChange(
            TopicPartition partition, String change, Consumer<String> messages, Supplier<KafkaFuture<Void>> request)
            throws InterruptedException {
        String description = "topic '" + partition.topic() + "' needs " + change + " to be as durable as topic '"
                + referenceTopic + "'";
        messages.accept(description + "; changing it");
        try {
            request.get().get();
        } catch (ExecutionException exception) {
            throw new KafkaException(
                    description + ", but the change failed; have an administrator of Kafka make it",
                    exception.getCause());
        }
    }

    /** A broker that is not in sync with the reference topic either, as when it is down, is not waited for. */
    private void waitForReplicas(TopicPartition partition, List<Integer> brokerIds)
            throws ExecutionException, InterruptedException {
        long assignmentDeadlineNanos = System.nanoTime() + ASSIGNMENT_TIMEOUT.toNanos();
        while (!listIds(fetchPartition(partition).isr())
                .containsAll(listIds(fetchReferencePartition().isr()).stream()
                        .filter(brokerIds::contains)
                        .toList())) {
            if (listIds(fetchPartition(partition).replicas()).containsAll(brokerIds)) {
                assignmentDeadlineNanos = System.nanoTime() + ASSIGNMENT_TIMEOUT.toNanos();
            } else if (System.nanoTime() - assignmentDeadlineNanos > 0) {
                throw new TimeoutException(
                        "the reassignment of " + partition + " to the brokers " + brokerIds + " is not in progress");
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private static List<Integer> listIds(List<Node> brokers) {
        return brokers.stream().map(Node::id).toList();
    }

    /** Returns the partition with the most replicas. */
    private TopicPartitionInfo fetchReferencePartition() throws ExecutionException, InterruptedException {
        return Collections.max(
                fetchPartitions(referenceTopic),
                Comparator.comparingInt(info -> info.replicas().size()));
    }

    private TopicPartitionInfo fetchPartition(TopicPartition partition)
            throws ExecutionException, InterruptedException {
        return fetchPartitions(partition.topic()).get(partition.partition());
    }

    private List<TopicPartitionInfo> fetchPartitions(String topic) throws ExecutionException, InterruptedException {
        return Objects.requireNonNull(admin.describeTopics(List.of(topic))
                        .allTopicNames()
                        .get()
                        .get(topic))
                .partitions();
    }
}
