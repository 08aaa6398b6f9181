package org.australis.connectors.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Gives a hanging transaction the outcome that it has in its other partitions. A client can write only an abort marker, so
 * committed records are first copied. The copies have a transactional id of their own, whose abort leaves the originals open.
 * Each step can be repeated after a crash.
 */
final class TransactionRepairer implements AutoCloseable {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    /** Exceeds Kafka's default timeout of another producer's transaction, which can delay a read. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(90);

    private final KafkaOutput output;
    private final StateTopic stateTopic;
    private final HangingTransactions transactions;
    private final Consumer<String> messages;

    private List<TopicPartition> outputPartitions = List.of();
    private @Nullable TransactionWriter copyWriter;

    TransactionRepairer(
            KafkaOutput output, StateTopic stateTopic, HangingTransactions transactions, Consumer<String> messages) {
        this.output = output;
        this.stateTopic = stateTopic;
        this.transactions = transactions;
        this.messages = messages;
    }

    /**
     * Replaces the state of {@code lastCommit} if it hangs. Call it before {@code initTransactions}, at which the coordinator forgets the
     * outcome. After that only a read of the output shows it, which can wait for another publisher's repair.
     */
    void repairLastCommit(TransactionDescription lastCommit) throws InterruptedException {
        stateTopic.prepareTopic();
        ProducerState hanging = transactions.findOpenCommit(stateTopic.getPartition(), lastCommit);
        if (hanging != null) {
            List<StateTopic.StoredState> entry = readHangingEntry(hanging);
            if (entry.getFirst().outputRanges() != null) {
                copyState(entry, hanging);
            }
        }
    }

    /** Returns the result of {@link StateTopic#listEntries} once no transaction hangs. */
    List<byte[]> loadRepairedState() throws InterruptedException {
        try (KafkaConsumer<byte[], byte[]> consumer = output.settings().createConsumer(null)) {
            outputPartitions = TopicConsumer.listPartitions(consumer, output.topic());
            List<TopicPartition> partitions = new ArrayList<>(outputPartitions);
            partitions.add(stateTopic.getPartition());
            stateTopic.prepareTopic();
            while (true) {
                Map<TopicPartition, ProducerState> hanging = transactions.findTransactions(partitions);
                ProducerState hangingState = hanging.get(stateTopic.getPartition());
                if (hangingState != null) {
                    repairState(consumer, hangingState, hanging);
                    continue;
                }
                TopicPartition statePartition = stateTopic.getPartition();
                consumer.assign(List.of(statePartition));
                consumer.seekToBeginning(List.of(statePartition));
                stateTopic.resetState();
                visitRecords(
                        consumer,
                        statePartition,
                        transactions.fetchHighWatermark(statePartition),
                        stateTopic::loadRecord);
                if (hanging.isEmpty()) {
                    return stateTopic.listEntries();
                }
                Map.Entry<TopicPartition, ProducerState> first =
                        hanging.entrySet().iterator().next();
                repairOutput(first.getKey(), first.getValue());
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
        for (OffsetRange range : Objects.requireNonNullElse(
                stateTopic.getLastEntry().getFirst().listAllRanges(), List.<OffsetRange>of())) {
            TopicPartition partition = new TopicPartition(output.topic(), range.partition());
            if (range.lastOffset() < ends.getOrDefault(partition, 0L)) {
                ranges.computeIfAbsent(partition, _ -> new ArrayList<>()).add(range);
            }
        }
        return ranges;
    }

    @Override
    public void close() {
        if (copyWriter != null) {
            copyWriter.close();
        }
    }

    /** If no output partition has a commit marker, an abort is right whatever the outcome was: records and state vanish together. */
    private void repairState(
            KafkaConsumer<byte[], byte[]> consumer,
            ProducerState hangingState,
            Map<TopicPartition, ProducerState> hanging)
            throws InterruptedException {
        TopicPartition partition = stateTopic.getPartition();
        List<StateTopic.StoredState> entry = readHangingEntry(hangingState);
        for (OffsetRange range : requireRanges(entry.getFirst().outputRanges(), partition, hangingState)) {
            TopicPartition outputPartition = new TopicPartition(output.topic(), range.partition());
            if (!hanging.containsKey(outputPartition)) {
                long offset = range.lastOffset();
                if (readRecords(consumer, outputPartition, offset, offset + 1).isEmpty()) {
                    break;
                }
                copyState(entry, hangingState);
                return;
            }
        }
        abortTransaction(partition, hangingState);
    }

    private List<StateTopic.StoredState> readHangingEntry(ProducerState hanging) throws InterruptedException {
        TopicPartition partition = stateTopic.getPartition();
        return stateTopic.decodeFirstEntry(readUncommitted(
                partition, HangingTransactions.getStartOffset(hanging), transactions.fetchHighWatermark(partition)));
    }

    /** A repeated copy is harmless, since it replaces the first. */
    private void copyState(List<StateTopic.StoredState> entry, ProducerState hanging) throws InterruptedException {
        TransactionWriter writer = copyWriter != null ? copyWriter : openCopyWriter();
        writer.beginTransaction();
        writer.sendRecords(stateTopic.encodeEntry(entry));
        commitCopy(writer, stateTopic.getPartition(), hanging);
    }

    private void repairOutput(TopicPartition partition, ProducerState hanging) throws InterruptedException {
        List<StateTopic.StoredState> entry = stateTopic.getLastEntry();
        List<OffsetRange> allRanges =
                entry.isEmpty() ? List.of() : requireRanges(entry.getFirst().listAllRanges(), partition, hanging);
        List<OffsetRange> ranges = allRanges.stream()
                .filter(range -> range.partition() == partition.partition())
                .toList();
        long startOffset = HangingTransactions.getStartOffset(hanging);
        if (ranges.stream().noneMatch(range -> range.containsOffset(startOffset))) {
            abortTransaction(partition, hanging);
            return;
        }
        TransactionWriter writer = copyWriter;
        if (writer == null) {
            // The state is read again, since an earlier publisher can have committed a copy until now.
            openCopyWriter();
            return;
        }
        List<ProducerRecord<byte[], byte[]>> copies =
                readUncommitted(partition, startOffset, ranges.getLast().lastOffset() + 1).stream()
                        .filter(record -> ranges.stream().anyMatch(range -> range.containsOffset(record.offset())))
                        .map(record -> new ProducerRecord<>(
                                partition.topic(), partition.partition(), record.key(), record.value()))
                        .toList();
        writer.beginTransaction();
        List<OffsetRange> copiedRanges = writer.sendRecords(copies);
        writer.sendRecords(stateTopic.encodeEntry(entry.stream()
                .map(part -> part.withRanges(copiedRanges, allRanges))
                .toList()));
        commitCopy(writer, partition, hanging);
    }

    private TransactionWriter openCopyWriter() {
        copyWriter = new TransactionWriter(output.settings(), output.transactionalId() + ".repair");
        return copyWriter;
    }

    /** A publisher that has ended the hanging transaction may have a later state. One that ends it after the check reads the copy first. */
    private void commitCopy(TransactionWriter writer, TopicPartition partition, ProducerState hanging)
            throws InterruptedException {
        if (!transactions.isOpen(partition, hanging)) {
            throw new KafkaException("another publisher has ended the hanging transaction in " + partition);
        }
        writer.commitTransaction();
        transactions.waitForMarkers(writer.getLastRanges());
        transactions.abortTransaction(partition, hanging);
        messages.accept(describeTransaction(partition, hanging) + ", which had committed; replaced it with a copy");
    }

    private void abortTransaction(TopicPartition partition, ProducerState hanging) throws InterruptedException {
        transactions.abortTransaction(partition, hanging);
        messages.accept(describeTransaction(partition, hanging) + ", which had not committed; aborted it");
    }

    private static List<OffsetRange> requireRanges(
            @Nullable List<OffsetRange> ranges, TopicPartition partition, ProducerState hanging) {
        if (ranges == null) {
            throw new KafkaException(describeTransaction(partition, hanging)
                    + ", which an earlier release wrote and which may be partly committed."
                    + " Read it with isolation.level=read_uncommitted, and abort it with kafka-transactions.sh");
        }
        return ranges;
    }

    private static String describeTransaction(TopicPartition partition, ProducerState hanging) {
        return partition + " has a hanging transaction at offset " + HangingTransactions.getStartOffset(hanging);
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
