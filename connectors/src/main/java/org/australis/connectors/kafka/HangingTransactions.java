package org.australis.connectors.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.errors.TransactionalIdNotFoundException;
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

    private static final String REPAIR_SUFFIX = ".repair";
    private static final Set<TransactionState> ACTIVE_STATES = Set.of(
            TransactionState.ONGOING,
            TransactionState.PREPARE_COMMIT,
            TransactionState.PREPARE_ABORT,
            TransactionState.PREPARE_EPOCH_FENCE);

    /**
     * A transaction without a marker in {@code partition}.
     *
     * @param description that of its transactional id, or null if no coordinator knows its producer id
     */
    record OpenTransaction(
            TopicPartition partition,
            ProducerState producer,
            @Nullable TransactionDescription description) {
        long getStartOffset() {
            return producer.currentTransactionStartOffset().orElseThrow();
        }

        boolean startsIn(List<OffsetRange> ranges) {
            return ranges.stream()
                    .anyMatch(range ->
                            range.partition() == partition.partition() && range.containsOffset(getStartOffset()));
        }

        /** A new producer raises the epoch and forgets the outcome. A timeout raises it too, and since Kafka 4.0 every end of a transaction. */
        boolean isKnownToHaveEndedAs(TransactionState outcome) {
            return description != null
                    && description.state() == outcome
                    && description.producerEpoch() >= producer.producerEpoch()
                    && description.producerEpoch() - producer.producerEpoch() <= 1;
        }
    }

    private final Admin admin;
    private final String transactionalId;
    private final List<String> topics;

    HangingTransactions(KafkaOutput output) {
        admin = output.settings().createAdmin();
        transactionalId = output.transactionalId();
        topics = List.of(output.topic(), output.stateTopic());
    }

    List<TopicPartition> listPartitions(String topic) throws InterruptedException {
        return await(admin.describeTopics(List.of(topic)).allTopicNames()).values().stream()
                .flatMap(description -> description.partitions().stream())
                .map(info -> new TopicPartition(topic, info.partition()))
                .toList();
    }

    /** Returns the last transaction, or null. Call it before {@code initTransactions}, at which the coordinator forgets it. */
    @Nullable
    TransactionDescription findLastTransaction() throws InterruptedException {
        try {
            return describeTransaction(transactionalId);
        } catch (KafkaException exception) {
            if (exception.getCause() instanceof TimeoutException timeout) {
                throw timeout;
            }
            // The id is new, or initTransactions reports the same error.
            return null;
        }
    }

    /**
     * Returns how many epochs the coordinator is behind the latest of its producer id in a partition, as after it has lost the end of its log.
     * That partition refuses the earlier ones. A successor is never the cause, since it has its epoch from the coordinator.
     */
    int countLostEpochs() throws InterruptedException {
        List<ProducerState> producers = new ArrayList<>();
        for (String topic : topics) {
            try {
                List<TopicPartition> partitions = listPartitions(topic);
                await(admin.describeProducers(partitions).all())
                        .values()
                        .forEach(state -> producers.addAll(state.activeProducers()));
            } catch (KafkaException _) {
                // The topic is absent or unavailable, or reading it is not permitted. A refused epoch leads here again.
            }
        }
        TransactionDescription last = findLastTransaction();
        return last == null
                ? 0
                : producers.stream()
                        .filter(producer -> producer.producerId() == last.producerId())
                        .mapToInt(producer -> producer.producerEpoch() - last.producerEpoch())
                        .reduce(0, Math::max);
    }

    /**
     * Returns the hanging transactions of this id and its repairs, and those of producer ids that no coordinator knows: Kafka
     * replaces a producer id at its last epoch, and when its transactional id expires. Each was open before and after its
     * coordinator had no active transaction. So it had its outcome before this call, and a state that is read afterwards reflects it.
     */
    List<OpenTransaction> findTransactions(List<TopicPartition> partitions) throws InterruptedException {
        List<OpenTransaction> open = findOpenTransactions(partitions);
        if (open.isEmpty()) {
            return open;
        }
        Map<Long, TransactionDescription> descriptions = new HashMap<>();
        TransactionDescription current = describeTransaction(transactionalId);
        descriptions.put(current.producerId(), current);
        describeRepairs().forEach(repair -> descriptions.put(repair.producerId(), repair));
        Set<Long> knownProducerIds = listKnownProducerIds(open);
        List<OpenTransaction> hanging = new ArrayList<>();
        for (OpenTransaction transaction : open) {
            long producerId = transaction.producer().producerId();
            TransactionDescription description = descriptions.get(producerId);
            boolean isInactive = description == null
                    ? !knownProducerIds.contains(producerId)
                    : !ACTIVE_STATES.contains(description.state());
            if (isInactive && isOpen(transaction)) {
                hanging.add(new OpenTransaction(transaction.partition(), transaction.producer(), description));
            }
        }
        return hanging;
    }

    /** Call it after {@code initTransactions}, and before any transaction. */
    void requireNoSuccessor() throws InterruptedException {
        if (describeTransaction(transactionalId).state() != TransactionState.EMPTY) {
            throw TakeoverDetector.createTakeoverError(transactionalId);
        }
    }

    /** Returns the first id for a repair that has no open transaction in {@code partitions}, which its next marker would decide too. */
    String findFreeRepairId(List<TopicPartition> partitions) throws InterruptedException {
        List<OpenTransaction> open = findOpenTransactions(partitions);
        String id = transactionalId + REPAIR_SUFFIX;
        for (TransactionDescription repair : describeRepairs()) {
            if (open.stream().noneMatch(transaction -> transaction.producer().producerId() == repair.producerId())) {
                break;
            }
            id += REPAIR_SUFFIX;
        }
        return id;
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
                pending = fetchOpenTransactions(pending).stream()
                        .filter(open -> open.startsIn(rangesByPartition.getOrDefault(open.partition(), List.of())))
                        .map(OpenTransaction::partition)
                        .collect(Collectors.toSet());
            }
            if (!pending.isEmpty() && waitTime.compareTo(MARKER_TIMEOUT) > 0) {
                throw new TimeoutException("a committed transaction has no marker in " + pending);
            }
            Thread.sleep(pending.isEmpty() ? 0 : delayMillis);
        }
    }

    /** The broker refuses it if a later epoch has written to the partition. */
    void abortTransaction(OpenTransaction hanging) throws InterruptedException {
        ProducerState producer = hanging.producer();
        await(admin.abortTransaction(new AbortTransactionSpec(
                        hanging.partition(),
                        producer.producerId(),
                        (short) producer.producerEpoch(),
                        producer.coordinatorEpoch().orElse(0)))
                .all());
    }

    boolean isOpen(OpenTransaction transaction) throws InterruptedException {
        return fetchOpenTransactions(List.of(transaction.partition())).stream()
                .anyMatch(open -> open.getStartOffset() == transaction.getStartOffset());
    }

    /** A consumer's end offset would not do: another producer's open transaction can hold it below a committed record. */
    long fetchHighWatermark(TopicPartition partition) throws InterruptedException {
        return Objects.requireNonNull(fetchEndOffsets(List.of(partition), IsolationLevel.READ_UNCOMMITTED)
                .get(partition));
    }

    @Override
    public void close() {
        admin.close(Duration.ZERO);
    }

    /** Describing producers needs a further permission, so it is left for a partition with an open transaction. */
    private List<OpenTransaction> findOpenTransactions(List<TopicPartition> partitions) throws InterruptedException {
        Map<TopicPartition, Long> stableEnds = fetchEndOffsets(partitions, IsolationLevel.READ_COMMITTED);
        Map<TopicPartition, Long> ends = fetchEndOffsets(partitions, IsolationLevel.READ_UNCOMMITTED);
        return fetchOpenTransactions(partitions.stream()
                .filter(partition -> !Objects.equals(stableEnds.get(partition), ends.get(partition)))
                .toList());
    }

    private TransactionDescription describeTransaction(String id) throws InterruptedException {
        return await(admin.describeTransactions(List.of(id)).description(id));
    }

    /** Describes the ids of repairs in their order of use, up to the first that is unused or not permitted. */
    private List<TransactionDescription> describeRepairs() throws InterruptedException {
        List<TransactionDescription> repairs = new ArrayList<>();
        try {
            for (String id = transactionalId + REPAIR_SUFFIX; ; id += REPAIR_SUFFIX) {
                repairs.add(describeTransaction(id));
            }
        } catch (KafkaException exception) {
            if (exception.getCause() instanceof TransactionalIdNotFoundException
                    || exception.getCause() instanceof TransactionalIdAuthorizationException) {
                return repairs;
            }
            throw exception;
        }
    }

    private Set<Long> listKnownProducerIds(List<OpenTransaction> open) throws InterruptedException {
        ListTransactionsOptions options = new ListTransactionsOptions()
                .filterProducerIds(open.stream()
                        .map(transaction -> transaction.producer().producerId())
                        .toList());
        return await(admin.listTransactions(options).all()).stream()
                .map(TransactionListing::producerId)
                .collect(Collectors.toSet());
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

    private List<OpenTransaction> fetchOpenTransactions(Collection<TopicPartition> partitions)
            throws InterruptedException {
        List<OpenTransaction> open = new ArrayList<>();
        if (!partitions.isEmpty()) {
            await(admin.describeProducers(partitions).all())
                    .forEach((partition, producers) -> producers.activeProducers().stream()
                            .filter(producer ->
                                    producer.currentTransactionStartOffset().isPresent())
                            .forEach(producer -> open.add(new OpenTransaction(partition, producer, null))));
        }
        return open;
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
