package org.australis.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.RetriableException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The mock of Kafka accepts a reassignment but keeps the replicas, as when an administrator has cancelled it. */
class TopicDurabilityTest {
    private static final Config CONFIG = new Config(List.of());

    @Test
    @Timeout(30)
    void aCancelledReassignmentEndsTheWait() throws InterruptedException {
        Admin admin = (Admin) Proxy.newProxyInstance(
                Admin.class.getClassLoader(), new Class<?>[] {Admin.class}, (_, method, _) -> answerCall(method));
        TopicDurability durability = new TopicDurability(admin, "output");

        assertThatThrownBy(() -> durability.upgradePartition(new TopicPartition("state", 0), CONFIG, _ -> {}))
                .isInstanceOf(RetriableException.class)
                .hasMessageContaining("reassignment");
    }

    private static Object answerCall(Method method) throws ReflectiveOperationException {
        return switch (method.getName()) {
            case "describeConfigs" ->
                createResult(
                        method,
                        Map.of(
                                new ConfigResource(ConfigResource.Type.TOPIC, "output"),
                                KafkaFuture.completedFuture(CONFIG)));
            case "describeTopics" ->
                createResult(
                        method, null, Map.of("output", describeTopic("output", 2), "state", describeTopic("state", 1)));
            default -> createResult(method, Map.of());
        };
    }

    private static KafkaFuture<TopicDescription> describeTopic(String name, int replicaCount) {
        List<Node> brokers = IntStream.rangeClosed(1, replicaCount)
                .mapToObj(id -> new Node(id, "broker", 0))
                .toList();
        return KafkaFuture.completedFuture(new TopicDescription(
                name, false, List.of(new TopicPartitionInfo(0, brokers.getFirst(), brokers, brokers))));
    }

    /** The constructors of the results are not public. */
    private static Object createResult(Method method, Object... arguments) throws ReflectiveOperationException {
        Constructor<?> constructor = method.getReturnType()
                .getDeclaredConstructor(
                        Arrays.stream(arguments).map(_ -> Map.class).toArray(Class<?>[]::new));
        constructor.setAccessible(true);
        return constructor.newInstance(arguments);
    }
}
