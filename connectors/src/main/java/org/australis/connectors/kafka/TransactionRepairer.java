package org.australis.connectors.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.australis.connectors.kafka.HangingTransactions.OpenTransaction;
import org.australis.core.AustralisException;
import org.jspecify.annotations.Nullable;

/**
 * Gives a hanging transaction the outcome that it has in its other partitions. A client can write only an abort marker, so
 * committed records are first copied. A copy has a transactional id without a hanging transaction, so its abort leaves the
 * original open, and it can hang and be repaired in turn. Each step can be repeated after a crash.
 */
final class TransactionRepairer {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    /** Exceeds Kafka's default timeout of another producer's transaction, which can delay a read. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(90);

    private final KafkaOutput output;
    private final StateTopic stateTopic;
    private final HangingTransactions transactions;
    private final Consumer<String> messages;

    /** The producer ids of hanging states. They identify a transaction in the output whose coordinator has forgotten them. */
    private final Set<Long> ownProducerIds = new HashSet<>();

    private List<TopicPartition> outputPartitions = List.of();

    TransactionRepairer(
            KafkaOutput output, StateTopic stateTopic, HangingTransactions transactions, Consumer<String> messages) {
        this.output = output;
        this.stateTopic = stateTopic;
        this.transactions = transactions;
        this.messages = messages;
    }

    /**
     * Replaces the state of the last commit if it hangs. Call it before {@code initTransactions}, at which the coordinator forgets the
     * outcome. After that only a read of the output shows it, which can wait for another publisher's repair.
     */
    void repairLastCommit() throws InterruptedException {
        stateTopic.prepareTopic();
        for (OpenTransaction hanging : transactions.findTransactions(List.of(stateTopic.getPartition()))) {
            if (hanging.isKnownToHaveEndedAs(TransactionState.COMPLETE_COMMIT)) {
                List<StateTopic.StoredState> entry = readHangingEntry(hanging);
                if (entry.getFirst().outputRanges() != null) {
                    copyState(entry, hanging);
                }
            }
        }
    }

    /**
     * Throws CONFLICT if the output may have records of this publisher although the state topic has none, as after its deletion.
     * Call it before {@code initTransactions}, which makes the id known to the coordinator.
     *
     * @param hasUsedId whether the transactional id may have committed a transaction
     */
    void requireStateOfEarlierOutput(boolean hasUsedId) throws InterruptedException {
        try {
            outputPartitions = transactions.listPartitions(output.topic());
        } catch (KafkaException exception) {
            throw exception.getCause() instanceof UnknownTopicOrPartitionException
                    ? TopicConsumer.createAbsentTopicError(output.topic())
                    : exception;
        }
        // Each state precedes its output, so the output's end is read first.
        if (transactions.fetchEndOffsets(outputPartitions, IsolationLevel.READ_UNCOMMITTED).values().stream()
                .allMatch(offset -> offset == 0)) {
            return;
        }
        stateTopic.prepareTopic();
        long stateEndOffset = transactions.fetchHighWatermark(stateTopic.getPartition());
        String cause = "topic '" + output.topic() + "' has had records, but the state topic '" + output.stateTopic()
                + "' has no position of transactional id '" + output.transactionalId() + "'";
        if (hasUsedId && !hasOwnState(0, stateEndOffset)) {
            throw new AustralisException(
                    AustralisException.Code.CONFLICT,
                    cause
                            + ", which has been used. Pass a new --transactional-id, and --from with the first unpublished result time");
        }
        // The coordinator forgets an id after transactional.id.expiration.ms.
        if (stateEndOffset == 0 && output.declaredFrom() == null) {
            throw new AustralisException(
                    AustralisException.Code.CONFLICT,
                    cause
                            + ", so it may have been lost. Pass --from with the first unpublished result time, or --from beginning");
        }
    }

    /** Returns the result of {@link StateTopic#listEntries} once no transaction hangs. */
    List<byte[]> loadRepairedState() throws InterruptedException {
        try (KafkaConsumer<byte[], byte[]> consumer = output.settings().createConsumer(null)) {
            outputPartitions = TopicConsumer.listPartitions(consumer, output.topic());
            stateTopic.prepareTopic();
            TopicPartition statePartition = stateTopic.getPartition();
            while (true) {
                List<OpenTransaction> hanging = findTransactionsAsOwner();
                OpenTransaction hangingState = findOwnState(hanging);
                if (hangingState != null) {
                    repairState(consumer, hangingState, hanging);
                    continue;
                }
                consumer.assign(List.of(statePartition));
                consumer.seekToBeginning(List.of(statePartition));
                stateTopic.resetState();
                long stateEndOffset = transactions.fetchHighWatermark(statePartition);
                visitRecords(consumer, statePartition, findOwnStateEnd(stateEndOffset), stateTopic::loadRecord);
                OpenTransaction hangingOutput =
                        hanging.stream().filter(this::isOwnOutput).findFirst().orElse(null);
                if (hangingOutput == null) {
                    return stateTopic.listEntries();
                }
                repairOutput(hangingOutput, stateEndOffset);
            }
        }
    }

    /** Returns the offsets of the loaded state and its output, without those that a recreated output topic lacks. */
    Map<TopicPartition, List<OffsetRange>> fetchStoredRanges() throws InterruptedException {
        Map<TopicPartition, List<OffsetRange>> ranges = new HashMap<>();
        if (stateTopic.getLastEntry().isEmpty()) {
            return ranges;
        }
        ranges.put(stateTopic.getPartition(), List.of(stateTopic.getLastEntryRange()));
        Map<TopicPartition, Long> ends =
                transactions.fetchEndOffsets(outputPartitions, IsolationLevel.READ_UNCOMMITTED);
        for (OffsetRange range : listStoredRanges()) {
            TopicPartition partition = new TopicPartition(output.topic(), range.partition());
            if (range.lastOffset() < ends.getOrDefault(partition, 0L)) {
                ranges.computeIfAbsent(partition, _ -> new ArrayList<>()).add(range);
            }
        }
        return ranges;
    }

    private List<OffsetRange> listStoredRanges() {
        List<StateTopic.StoredState> entry = stateTopic.getLastEntry();
        return entry.isEmpty()
                ? List.of()
                : Objects.requireNonNullElse(entry.getFirst().listAllRanges(), List.of());
    }

    /** Kafka before 3.0 cannot describe transactions. */
    private List<OpenTransaction> findTransactionsAsOwner() throws InterruptedException {
        try {
            List<OpenTransaction> hanging = transactions.findTransactions(listPartitions());
            transactions.requireNoSuccessor();
            return hanging;
        } catch (KafkaException exception) {
            if (exception.getCause() instanceof UnsupportedVersionException) {
                return List.of();
            }
            throw exception;
        }
    }

    private List<TopicPartition> listPartitions() {
        List<TopicPartition> partitions = new ArrayList<>(outputPartitions);
        partitions.add(stateTopic.getPartition());
        return partitions;
    }

    private @Nullable OpenTransaction findOwnState(List<OpenTransaction> hanging) {
        for (OpenTransaction transaction : hanging) {
            long offset = transaction.getStartOffset();
            if (transaction.partition().equals(stateTopic.getPartition())
                    && (transaction.description() != null || hasOwnState(offset, offset + 1))) {
                ownProducerIds.add(transaction.producer().producerId());
                return transaction;
            }
        }
        return null;
    }

    private boolean isOwnOutput(OpenTransaction hanging) {
        return !hanging.partition().equals(stateTopic.getPartition())
                && (hanging.description() != null
                        || ownProducerIds.contains(hanging.producer().producerId())
                        || hanging.startsIn(listStoredRanges()));
    }

    /** Another publisher's hanging transaction may wait for this one's repair. It need not be passed unless an own record follows it. */
    private long findOwnStateEnd(long endOffset) throws InterruptedException {
        TopicPartition partition = stateTopic.getPartition();
        long stableOffset = Objects.requireNonNull(transactions
                .fetchEndOffsets(List.of(partition), IsolationLevel.READ_COMMITTED)
                .get(partition));
        return stableOffset >= endOffset || hasOwnState(stableOffset, endOffset) ? endOffset : stableOffset;
    }

    private boolean hasOwnState(long startOffset, long endOffset) {
        AtomicBoolean hasOwnRecord = new AtomicBoolean();
        TopicPartition partition = stateTopic.getPartition();
        try (KafkaConsumer<byte[], byte[]> consumer = output.settings().createUncommittedConsumer()) {
            consumer.assign(List.of(partition));
            consumer.seek(
                    partition,
                    Math.max(
                            startOffset,
                            Objects.requireNonNull(consumer.beginningOffsets(List.of(partition))
                                    .get(partition))));
            visitRecords(
                    consumer,
                    partition,
                    endOffset,
                    record -> hasOwnRecord.compareAndSet(false, stateTopic.isOwnRecord(record)));
        }
        return hasOwnRecord.get();
    }

    /** If no output partition has a commit marker, an abort is right whatever the outcome was: records and state vanish together. */
    private void repairState(
            KafkaConsumer<byte[], byte[]> consumer, OpenTransaction hangingState, List<OpenTransaction> hanging)
            throws InterruptedException {
        List<StateTopic.StoredState> entry = readHangingEntry(hangingState);
        List<OffsetRange> ranges = requireRanges(entry.getFirst().outputRanges(), hangingState);
        Set<TopicPartition> partitionsWithoutMarker = hanging.stream()
                .filter(transaction -> transaction.producer().producerId()
                                == hangingState.producer().producerId()
                        || transaction.startsIn(ranges))
                .map(OpenTransaction::partition)
                .collect(Collectors.toSet());
        // The output of a copy cannot be read while its original hangs, but its coordinator still has the outcome.
        if (hangingState.isKnownToHaveEndedAs(TransactionState.COMPLETE_COMMIT)
                || (!hangingState.isKnownToHaveEndedAs(TransactionState.COMPLETE_ABORT)
                        && isCommitted(consumer, ranges, partitionsWithoutMarker))) {
            copyState(entry, hangingState);
        } else {
            abortTransaction(hangingState);
        }
    }

    private boolean isCommitted(
            KafkaConsumer<byte[], byte[]> consumer,
            List<OffsetRange> ranges,
            Set<TopicPartition> partitionsWithoutMarker) {
        for (OffsetRange range : ranges) {
            TopicPartition partition = new TopicPartition(output.topic(), range.partition());
            if (!partitionsWithoutMarker.contains(partition)) {
                return !readRecords(consumer, partition, range.lastOffset(), range.lastOffset() + 1)
                        .isEmpty();
            }
        }
        return false;
    }

    private List<StateTopic.StoredState> readHangingEntry(OpenTransaction hanging) throws InterruptedException {
        TopicPartition partition = stateTopic.getPartition();
        return stateTopic.decodeFirstEntry(
                readUncommitted(partition, hanging.getStartOffset(), transactions.fetchHighWatermark(partition)));
    }

    /** A repeated copy is harmless, since it replaces the first. */
    private void copyState(List<StateTopic.StoredState> entry, OpenTransaction hanging) throws InterruptedException {
        try (TransactionWriter writer = beginCopy()) {
            writer.sendRecords(stateTopic.encodeEntry(entry));
            commitCopy(writer, hanging);
        }
    }

    /** Of two publishers that copy at once, the later in the state topic yields, and loads the state again. */
    private void repairOutput(OpenTransaction hanging, long stateEndOffset) throws InterruptedException {
        TopicPartition partition = hanging.partition();
        List<StateTopic.StoredState> entry = stateTopic.getLastEntry();
        List<OffsetRange> allRanges =
                entry.isEmpty() ? List.of() : requireRanges(entry.getFirst().listAllRanges(), hanging);
        if (!hanging.startsIn(allRanges)) {
            abortTransaction(hanging);
            return;
        }
        List<OffsetRange> ranges = allRanges.stream()
                .filter(range -> range.partition() == partition.partition())
                .toList();
        List<ProducerRecord<byte[], byte[]>> copies =
                readUncommitted(
                                partition,
                                hanging.getStartOffset(),
                                ranges.getLast().lastOffset() + 1)
                        .stream()
                        .filter(record -> ranges.stream().anyMatch(range -> range.containsOffset(record.offset())))
                        .map(record -> new ProducerRecord<>(
                                partition.topic(), partition.partition(), record.key(), record.value()))
                        .toList();
        try (TransactionWriter writer = beginCopy()) {
            List<OffsetRange> copiedRanges = writer.sendRecords(copies);
            List<OffsetRange> stateRanges = writer.sendRecords(stateTopic.encodeEntry(entry.stream()
                    .map(part -> part.withRanges(copiedRanges, allRanges))
                    .toList()));
            if (!stateRanges.isEmpty()
                    && hasOwnState(stateEndOffset, stateRanges.getFirst().firstOffset())) {
                writer.abortTransaction();
            } else {
                commitCopy(writer, hanging);
            }
        }
    }

    /** A new producer aborts a transaction that another publisher has begun meanwhile, and that marker can be lost too. */
    private TransactionWriter beginCopy() throws InterruptedException {
        String id = transactions.findFreeRepairId(listPartitions());
        TransactionWriter writer =
                new TransactionWriter(output.settings(), id, output.settings().getTransactionTimeoutMillis());
        try {
            if (transactions.findFreeRepairId(listPartitions()).length() > id.length()) {
                throw new TimeoutException("transactional id '" + id + "' has an open transaction");
            }
            writer.beginTransaction();
            return writer;
        } catch (InterruptedException | RuntimeException exception) {
            writer.close();
            throw exception;
        }
    }

    /** A publisher that has ended the hanging transaction may have a later state. One that ends it after the check reads the copy first. */
    private void commitCopy(TransactionWriter writer, OpenTransaction hanging) throws InterruptedException {
        if (!transactions.isOpen(hanging)) {
            throw new KafkaException("another publisher has ended the hanging transaction in " + hanging.partition());
        }
        writer.commitTransaction();
        transactions.waitForMarkers(writer.getLastRanges());
        transactions.abortTransaction(hanging);
        messages.accept(describeTransaction(hanging) + ", which had committed; replaced it with a copy");
    }

    private void abortTransaction(OpenTransaction hanging) throws InterruptedException {
        transactions.abortTransaction(hanging);
        messages.accept(describeTransaction(hanging) + ", which is not part of the committed output; aborted it");
    }

    private static List<OffsetRange> requireRanges(@Nullable List<OffsetRange> ranges, OpenTransaction hanging) {
        if (ranges == null) {
            throw new KafkaException(describeTransaction(hanging)
                    + ", which an earlier release wrote and which may be partly committed."
                    + " Read it with isolation.level=read_uncommitted, and abort it with kafka-transactions.sh");
        }
        return ranges;
    }

    private static String describeTransaction(OpenTransaction hanging) {
        return hanging.partition() + " has a hanging transaction at offset " + hanging.getStartOffset();
    }

    private List<ConsumerRecord<byte[], byte[]>> readUncommitted(
            TopicPartition partition, long startOffset, long endOffset) {
        try (KafkaConsumer<byte[], byte[]> consumer = output.settings().createUncommittedConsumer()) {
            return readRecords(consumer, partition, startOffset, endOffset);
        }
    }

    private static List<ConsumerRecord<byte[], byte[]>> readRecords(
            KafkaConsumer<byte[], byte[]> consumer, TopicPartition partition, long startOffset, long endOffset) {
        consumer.assign(List.of(partition));
        consumer.seek(partition, startOffset);
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        visitRecords(consumer, partition, endOffset, records::add);
        return records;
    }

    private static void visitRecords(
            KafkaConsumer<byte[], byte[]> consumer,
            TopicPartition partition,
            long endOffset,
            Consumer<ConsumerRecord<byte[], byte[]>> visitor) {
        long progressNanos = System.nanoTime();
        for (long position = consumer.position(partition); position < endOffset; ) {
            consumer.poll(POLL_TIMEOUT).records(partition).stream()
                    .filter(record -> record.offset() < endOffset)
                    .forEach(visitor);
            if (consumer.position(partition) > position) {
                position = consumer.position(partition);
                progressNanos = System.nanoTime();
            } else if (System.nanoTime() - progressNanos > READ_TIMEOUT.toNanos()) {
                throw new TimeoutException(
                        "cannot read " + partition + " beyond offset " + position
                                + ", where another producer may have a hanging transaction; see kafka-transactions.sh find-hanging");
            }
        }
    }
}
