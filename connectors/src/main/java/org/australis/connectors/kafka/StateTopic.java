package org.australis.connectors.kafka;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.australis.core.AustralisException;
import org.australis.core.wire.Json;
import org.jspecify.annotations.Nullable;

/** The compacted topic that holds each publisher's state by transactional id. Unlike a group's offsets, it never expires. */
final class StateTopic {
    /** The encoders read all versions. Version 2 added tolerances, version 3 a state that is only a start time and entries of several records, and version 4 the id retention and the output offsets. */
    private static final int VERSION = 4;

    /** In Base64, a part fits Kafka's default limit of 1 MiB per record. */
    private static final int PART_BYTES = 512 << 10;

    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(3);

    private final KafkaOutput output;
    private final TopicPartition partition;
    private final Consumer<String> messages;

    /** The offset of the last record in each output partition that may lack a marker. The producer's thread updates it. */
    private final Map<Integer, Long> outputOffsets = new ConcurrentHashMap<>();

    /** The {@link #outputOffsets} of the last entry that was read. */
    private @Nullable Map<Integer, Long> committedOffsets;

    private long firstId;
    private boolean isInitial;

    /** {@code firstId} is 0 before version 3, and {@code outputOffsets} is null before version 4. {@code isInitial} tells that the state is only the start time, and nothing is published. */
    private record StoredState(
            int version,
            String query,
            String topic,
            boolean changes,
            int index,
            byte[] state,
            long firstId,
            boolean isInitial,
            int part,
            @Nullable Map<Integer, Long> outputOffsets) {}

    StateTopic(KafkaOutput output, long firstId, Consumer<String> messages) {
        this.firstId = firstId;
        this.messages = messages;
        this.output = output;
        partition = new TopicPartition(output.stateTopic(), 0);
    }

    /** Returns the committed entries from the last snapshot on. Call it after {@code initTransactions} has ended the earlier run's transaction. An empty initial entry stands for no state. */
    List<byte[]> loadState() throws InterruptedException {
        isInitial = false;
        committedOffsets = Map.of();
        List<ByteArrayOutputStream> entries = new ArrayList<>();
        try (KafkaConsumer<byte[], byte[]> consumer = output.settings().createConsumer(null)) {
            List<TopicPartition> outputPartitions = TopicConsumer.listPartitions(consumer, output.topic());
            long endOffset = prepareTopic();
            consumer.assign(List.of(partition));
            consumer.seekToBeginning(List.of(partition));
            long checkNanos = System.nanoTime();
            while (consumer.position(partition) < endOffset) {
                if (System.nanoTime() - checkNanos >= CHECK_INTERVAL.toNanos()) {
                    if (HangingTransactions.tryAbortTransaction(output, partition, outputPartitions)) {
                        messages.accept(
                                "aborted a transaction that Kafka had left open; its records are published again");
                    }
                    checkNanos = System.nanoTime();
                }
                for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
                    addEntry(record, entries);
                }
            }
            outputOffsets.clear();
            outputOffsets.putAll(
                    HangingTransactions.abortUncommittedOutput(output, outputPartitions, committedOffsets, messages));
        }
        entries.removeIf(entry -> entry.size() == 0 && isInitial);
        return entries.stream().map(ByteArrayOutputStream::toByteArray).toList();
    }

    /** Returns the first id of the query to which the loaded state belongs. */
    long getFirstId() {
        return firstId;
    }

    /** Returns whether the loaded state is only the start time. */
    boolean isInitial() {
        return isInitial;
    }

    void recordOutputOffset(RecordMetadata record) {
        outputOffsets.put(record.partition(), record.offset());
    }

    /** Returns the consecutive parts of {@code entry}, which must be in one transaction, after the offsets of its output are recorded. */
    Stream<ProducerRecord<byte[], byte[]>> createRecords(EventEncoder.StateEntry entry, boolean isInitialEntry) {
        byte[] bytes = entry.bytes();
        return IntStream.range(0, Math.max(1, Math.ceilDiv(bytes.length, PART_BYTES)))
                .mapToObj(part -> {
                    StoredState stored = new StoredState(
                            VERSION,
                            output.query(),
                            output.topic(),
                            output.publishesChanges(),
                            entry.index(),
                            Arrays.copyOfRange(
                                    bytes, part * PART_BYTES, Math.min(bytes.length, (part + 1) * PART_BYTES)),
                            firstId,
                            isInitialEntry,
                            part,
                            outputOffsets);
                    String key = entry.index() + (part == 0 ? "" : "." + part) + " " + output.transactionalId();
                    return new ProducerRecord<>(
                            partition.topic(),
                            partition.partition(),
                            key.getBytes(StandardCharsets.UTF_8),
                            Json.encode(stored));
                });
    }

    /** Parts and updates of earlier snapshots remain until their key is reused, but they all precede the last snapshot. */
    private void addEntry(ConsumerRecord<byte[], byte[]> record, List<ByteArrayOutputStream> entries) {
        String key = record.key() == null ? "" : new String(record.key(), StandardCharsets.UTF_8);
        if (key.substring(key.indexOf(' ') + 1).equals(output.transactionalId())) {
            StoredState stored = Json.decode(record.value(), StoredState.class);
            if (stored.index() == 0 && stored.part() == 0) {
                entries.clear();
            }
            if (stored.part() == 0 || entries.isEmpty()) {
                entries.add(new ByteArrayOutputStream());
            }
            entries.getLast().writeBytes(validateState(stored));
            isInitial = stored.isInitial();
            committedOffsets = stored.outputOffsets();
            firstId = stored.firstId() == 0 ? firstId : stored.firstId();
        }
    }

    private byte[] validateState(StoredState stored) {
        if (stored.version() < 1 || stored.version() > VERSION) {
            throw AustralisException.corrupt("topic '" + partition.topic() + "' has a state of version "
                    + stored.version() + "; expected 1 to " + VERSION);
        }
        if (!stored.query().equals(output.query())
                || !stored.topic().equals(output.topic())
                || stored.changes() != output.publishesChanges()) {
            throw new AustralisException(
                    AustralisException.Code.CONFLICT,
                    "transactional id '" + output.transactionalId() + "' publishes the "
                            + (stored.changes() ? "changes" : "stable rows") + " of query " + stored.query()
                            + " to topic '" + stored.topic() + "'; pass another with --transactional-id");
        }
        return stored.state();
    }

    /**
     * Creates the topic if it is absent, makes it as durable as the output topic, and returns its high watermark. A
     * consumer's end offset would not do: another publisher's open transaction can hold it below this one's last state.
     */
    private long prepareTopic() throws InterruptedException {
        try (Admin admin = output.settings().createAdmin()) {
            TopicDurability durability = new TopicDurability(admin, output.topic());
            if (!admin.listTopics().names().get().contains(partition.topic())) {
                durability.createTopic(
                        partition.topic(),
                        Map.of(
                                TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_COMPACT,
                                TopicConfig.SEGMENT_BYTES_CONFIG, String.valueOf(2 * KafkaSettings.MAX_RECORD_BYTES),
                                TopicConfig.MAX_MESSAGE_BYTES_CONFIG, String.valueOf(KafkaSettings.MAX_RECORD_BYTES)));
                return 0;
            }
            Config config = TopicDurability.fetchConfig(admin, partition.topic());
            String policy = config.get(TopicConfig.CLEANUP_POLICY_CONFIG).value();
            if (!TopicConfig.CLEANUP_POLICY_COMPACT.equals(policy)) {
                throw AustralisException.invalid("topic '" + partition.topic() + "' has cleanup.policy=" + policy
                        + ", so the state would expire and rows would repeat; expected compact");
            }
            durability.upgradePartition(partition, config, messages);
            return admin.listOffsets(Map.of(partition, OffsetSpec.latest()))
                    .partitionResult(partition)
                    .get()
                    .offset();
        } catch (ExecutionException exception) {
            throw new KafkaException(
                    "cannot prepare the state topic '" + partition.topic() + "'", exception.getCause());
        }
    }
}
