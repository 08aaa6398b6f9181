package org.australis.connectors.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;

/** Writes the transactions of one transactional id, and remembers their offsets. */
final class TransactionWriter implements AutoCloseable {
    private final KafkaProducer<byte[], byte[]> producer;

    /** The offsets of the last transaction in each partition, also in that of the state. */
    private final Map<TopicPartition, List<OffsetRange>> lastRanges = new HashMap<>();

    /** Stops every earlier producer of {@code transactionalId}, and ends its transaction. */
    TransactionWriter(KafkaSettings settings, String transactionalId, int timeoutMillis) {
        producer = settings.createProducer(transactionalId, timeoutMillis);
        try {
            producer.initTransactions();
        } catch (RuntimeException exception) {
            close();
            throw exception;
        }
    }

    /** Takes over the offsets of an earlier producer's transactions, whose markers a broker can still lose. */
    void adoptRanges(Map<TopicPartition, List<OffsetRange>> ranges) {
        lastRanges.putAll(ranges);
    }

    void beginTransaction() {
        producer.beginTransaction();
    }

    /** Waits until Kafka has the records, and returns their offsets. Call it once per topic and transaction. */
    @SuppressWarnings("FutureReturnValueIgnored") // commitTransaction throws if any send has failed.
    List<OffsetRange> sendRecords(List<ProducerRecord<byte[], byte[]>> records) {
        Map<TopicPartition, List<OffsetRange>> ranges = new ConcurrentHashMap<>();
        for (ProducerRecord<byte[], byte[]> record : records) {
            producer.send(record, (metadata, error) -> {
                if (error == null) {
                    addOffset(ranges, metadata);
                }
            });
        }
        producer.flush();
        lastRanges.putAll(ranges);
        return ranges.values().stream().flatMap(List::stream).toList();
    }

    void commitTransaction() {
        producer.commitTransaction();
    }

    void abortTransaction() {
        producer.abortTransaction();
    }

    Map<TopicPartition, List<OffsetRange>> getLastRanges() {
        return lastRanges;
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
    }

    private static void addOffset(Map<TopicPartition, List<OffsetRange>> rangesByPartition, RecordMetadata record) {
        List<OffsetRange> ranges = rangesByPartition.computeIfAbsent(
                new TopicPartition(record.topic(), record.partition()), _ -> new ArrayList<>());
        long firstOffset = !ranges.isEmpty() && ranges.getLast().lastOffset() == record.offset() - 1
                ? ranges.removeLast().firstOffset()
                : record.offset();
        ranges.add(new OffsetRange(record.partition(), firstOffset, record.offset()));
    }
}
