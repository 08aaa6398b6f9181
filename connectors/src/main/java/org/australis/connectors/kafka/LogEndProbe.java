package org.australis.connectors.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Finds the log end offsets of leaders, which include the records beyond the high watermarks. A leader reports one only as the end of its
 * current epoch. A consumer requests that to validate a seek, and with a reset policy it then moves back to that offset.
 */
final class LogEndProbe implements AutoCloseable {
    private static final long UNREACHABLE_OFFSET = Long.MAX_VALUE;

    /** It includes the connection to a new leader. */
    private static final Duration VALIDATION_TIMEOUT = Duration.ofSeconds(5);

    /** It includes two successive connections: for the metadata, and to a leader. */
    private static final Duration BOOTSTRAP_TIMEOUT = VALIDATION_TIMEOUT.multipliedBy(2);

    private final Function<List<Node>, Consumer<byte[], byte[]>> consumerFactory;
    private volatile @Nullable Consumer<byte[], byte[]> consumer;
    private volatile boolean isClosed;

    /** {@code consumerFactory} returns a consumer with a reset policy that starts only from the given leaders, since another broker may hang. */
    LogEndProbe(Function<List<Node>, Consumer<byte[], byte[]>> consumerFactory) {
        this.consumerFactory = consumerFactory;
    }

    /**
     * Returns the log end offsets for the current {@code leaderEpochs}, without those that a broker does not support.
     *
     * @throws TimeoutException if a leader does not answer
     */
    synchronized Map<TopicPartition, Long> fetchLogEnds(
            TopicDescription topic, Map<TopicPartition, Integer> leaderEpochs) {
        Map<TopicPartition, Long> logEnds = new HashMap<>();
        if (leaderEpochs.isEmpty() || isClosed) {
            return logEnds;
        }
        try {
            Consumer<byte[], byte[]> openConsumer = openConsumer(topic);
            if (!openConsumer.assignment().containsAll(leaderEpochs.keySet())) {
                List<TopicPartition> partitions = topic.partitions().stream()
                        .map(info -> new TopicPartition(topic.name(), info.partition()))
                        .toList();
                openConsumer.assign(partitions);
                partitions.forEach(partition -> openConsumer.seek(partition, UNREACHABLE_OFFSET));
                // A seek is validated only if the consumer knows the leader.
                Map<TopicPartition, Long> _ = openConsumer.beginningOffsets(partitions, BOOTSTRAP_TIMEOUT);
            }
            leaderEpochs.forEach((partition, epoch) ->
                    openConsumer.seek(partition, new OffsetAndMetadata(UNREACHABLE_OFFSET, Optional.of(epoch), "")));
            // The first call requests all partitions.
            leaderEpochs
                    .keySet()
                    .forEach(partition -> logEnds.put(partition, openConsumer.position(partition, VALIDATION_TIMEOUT)));
        } catch (TimeoutException exception) {
            // A consumer ignores a leader whose epoch is before one that it has seen, as after a restore.
            closeConsumer();
            throw exception;
        }
        logEnds.values().removeIf(offset -> offset == UNREACHABLE_OFFSET);
        return logEnds;
    }

    /** Aborts a {@link #fetchLogEnds} of another thread. */
    @Override
    public void close() {
        isClosed = true;
        Optional.ofNullable(consumer).ifPresent(Consumer::wakeup);
        closeConsumer();
    }

    private Consumer<byte[], byte[]> openConsumer(TopicDescription topic) {
        Consumer<byte[], byte[]> current = consumer;
        if (current == null) {
            current = consumerFactory.apply(TopicProbe.listLeaders(topic));
            consumer = current;
            if (isClosed) {
                current.wakeup();
            }
        }
        return current;
    }

    private synchronized void closeConsumer() {
        Consumer<byte[], byte[]> current = consumer;
        consumer = null;
        if (current != null) {
            current.close(CloseOptions.timeout(TopicProbe.TIMEOUT));
        }
    }
}
