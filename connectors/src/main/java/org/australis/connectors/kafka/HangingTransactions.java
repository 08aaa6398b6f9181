package org.australis.connectors.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.jspecify.annotations.Nullable;

/**
 * Finds and aborts a transaction that its coordinator has completed, but whose marker a partition lacks, as after a broker's
 * pause and crash. The producer's next marker there would decide both transactions.
 */
final class HangingTransactions implements AutoCloseable {
    /** After this time, another producer's open transaction is a likely cause of a low last stable offset. */
    private static final Duration MARKER_DELAY = Duration.ofSeconds(1);

    private static final Duration MARKER_TIMEOUT = Duration.ofSeconds(5);
    private static final long MAX_POLL_DELAY_MILLIS = 200;

    private final Admin admin;
    private final String transactionalId;

    HangingTransactions(KafkaOutput output) {
        admin = output.settings().createAdmin();
        transactionalId = output.transactionalId();
    }

    /** Returns the last transaction if it has committed. Call it before {@code initTransactions}, at which the coordinator forgets it. */
    @Nullable
    TransactionDescription findLastCommit() throws InterruptedException {
        try {
            TransactionDescription last = describeTransaction();
            return last.state() == TransactionState.COMPLETE_COMMIT ? last : null;
        } catch (KafkaException exception) {
            if (exception.getCause() instanceof TimeoutException timeout) {
                throw timeout;
            }
            // The id is new, or initTransactions reports the same error.
            return null;
        }
    }

    /** Returns the transaction of {@code lastCommit} if {@code partition} lacks its marker. Since Kafka 4.0, each commit raises the epoch. */
    @Nullable
    ProducerState findOpenCommit(TopicPartition partition, TransactionDescription lastCommit)
            throws InterruptedException {
        return findOpenTransactions(
                        List.of(partition),
                        state -> state.producerId() == lastCommit.producerId()
                                && state.producerEpoch() + 1 == lastCommit.producerEpoch())
                .get(partition);
    }

    /**
     * Returns the hanging transactions of earlier producers. Each had its outcome before this call, so a state that is read
     * afterwards reflects it. Call it after {@code initTransactions}, and before any transaction.
     */
    Map<TopicPartition, ProducerState> findTransactions(List<TopicPartition> partitions) throws InterruptedException {
        try {
            TransactionDescription current = describeTransaction();
            Map<TopicPartition, ProducerState> open =
                    findOpenTransactions(partitions, state -> state.producerId() == current.producerId());
            if (current.state() != TransactionState.EMPTY
                    || open.values().stream().anyMatch(state -> state.producerEpoch() >= current.producerEpoch())) {
                throw new KafkaException("another publisher has taken over transactional id '" + transactionalId + "'");
            }
            return open;
        } catch (KafkaException exception) {
            if (exception.getCause() instanceof UnsupportedVersionException) {
                return Map.of();
            }
            throw exception;
        }
    }

    /** Waits until the transactions with these offsets have their markers. Throws a retriable exception if one hangs. */
    void waitForMarkers(Map<TopicPartition, List<OffsetRange>> rangesByPartition) throws InterruptedException {
        long startNanos = System.nanoTime();
        Collection<TopicPartition> pending = rangesByPartition.keySet();
        for (long delayMillis = 1; !pending.isEmpty(); delayMillis = Math.min(2 * delayMillis, MAX_POLL_DELAY_MILLIS)) {
            Duration waitTime = Duration.ofNanos(System.nanoTime() - startNanos);
            pending = fetchEndOffsets(pending, IsolationLevel.READ_COMMITTED).entrySet().stream()
                    .filter(end -> rangesByPartition.getOrDefault(end.getKey(), List.of()).stream()
                            .anyMatch(range -> range.lastOffset() >= end.getValue()))
                    .map(Map.Entry::getKey)
                    .toList();
            if (waitTime.compareTo(MARKER_DELAY) > 0) {
                pending = fetchOpenTransactions(
                                pending,
                                (partition, state) -> rangesByPartition.getOrDefault(partition, List.of()).stream()
                                        .anyMatch(range -> range.containsOffset(getStartOffset(state))))
                        .keySet();
            }
            if (!pending.isEmpty() && waitTime.compareTo(MARKER_TIMEOUT) > 0) {
                throw new TimeoutException("a committed transaction has no marker in " + pending);
            }
            Thread.sleep(pending.isEmpty() ? 0 : delayMillis);
        }
    }

    /** The broker refuses it if a later epoch has written to the partition. */
    void abortTransaction(TopicPartition partition, ProducerState state) throws InterruptedException {
        await(admin.abortTransaction(new AbortTransactionSpec(
                        partition,
                        state.producerId(),
                        (short) state.producerEpoch(),
                        state.coordinatorEpoch().orElse(0)))
                .all());
    }

    /** Returns whether a transaction that {@link #findTransactions} has returned is still open. */
    boolean isOpen(TopicPartition partition, ProducerState hanging) throws InterruptedException {
        return !fetchOpenTransactions(
                        List.of(partition), (_, state) -> getStartOffset(state) == getStartOffset(hanging))
                .isEmpty();
    }

    /** A consumer's end offset would not do: another producer's open transaction can hold it below a committed record. */
    long fetchHighWatermark(TopicPartition partition) throws InterruptedException {
        return Objects.requireNonNull(fetchEndOffsets(List.of(partition), IsolationLevel.READ_UNCOMMITTED)
                .get(partition));
    }

    static long getStartOffset(ProducerState state) {
        return state.currentTransactionStartOffset().orElseThrow();
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }

    /** Describing producers needs a further permission, so it is left for a partition with an open transaction. */
    private Map<TopicPartition, ProducerState> findOpenTransactions(
            List<TopicPartition> partitions, Predicate<ProducerState> filter) throws InterruptedException {
        Map<TopicPartition, Long> stableEnds = fetchEndOffsets(partitions, IsolationLevel.READ_COMMITTED);
        Map<TopicPartition, Long> ends = fetchEndOffsets(partitions, IsolationLevel.READ_UNCOMMITTED);
        return fetchOpenTransactions(
                partitions.stream()
                        .filter(partition -> !Objects.equals(stableEnds.get(partition), ends.get(partition)))
                        .toList(),
                (_, state) -> filter.test(state));
    }

    private TransactionDescription describeTransaction() throws InterruptedException {
        return await(admin.describeTransactions(List.of(transactionalId)).description(transactionalId));
    }

    Map<TopicPartition, Long> fetchEndOffsets(Collection<TopicPartition> partitions, IsolationLevel isolationLevel)
            throws InterruptedException {
        Map<TopicPartition, OffsetSpec> request =
                partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> OffsetSpec.latest()));
        return await(admin.listOffsets(request, new ListOffsetsOptions(isolationLevel))
                        .all())
                .entrySet()
                .stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().offset()));
    }

    private Map<TopicPartition, ProducerState> fetchOpenTransactions(
            Collection<TopicPartition> partitions, BiPredicate<TopicPartition, ProducerState> filter)
            throws InterruptedException {
        Map<TopicPartition, ProducerState> states = new HashMap<>();
        if (!partitions.isEmpty()) {
            await(admin.describeProducers(partitions).all())
                    .forEach((partition, producers) -> producers.activeProducers().stream()
                            .filter(state ->
                                    state.currentTransactionStartOffset().isPresent() && filter.test(partition, state))
                            .forEach(state -> states.put(partition, state)));
        }
        return states;
    }

    private <T> T await(KafkaFuture<T> future) throws InterruptedException {
        try {
            return future.get();
        } catch (ExecutionException exception) {
            throw new KafkaException(
                    "cannot check the transactions of transactional id '" + transactionalId + "'",
                    exception.getCause());
        }
    }
}
