package org.australis.connectors.kafka;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.australis.core.AustralisException;
import org.australis.core.wire.Json;
import org.jspecify.annotations.Nullable;

/** The compacted topic that holds each publisher's state by transactional id. Unlike a group's offsets, it never expires. */
final class StateTopic {
    /** The encoders read all versions. Version 2 added tolerances, version 3 a state that is only a start time and entries of several records, version 4 the id retention, and version 5 the offset ranges. */
    private static final int VERSION = 5;

    /** In Base64, a part fits Kafka's default limit of 1 MiB per record. */
    private static final int PART_BYTES = 512 << 10;

    private final KafkaOutput output;
    private final TopicPartition partition;
    private final Consumer<String> messages;
    private final List<StoredState> lastEntry = new ArrayList<>();
    private final List<ByteArrayOutputStream> entries = new ArrayList<>();
    private OffsetRange lastEntryRange = new OffsetRange(0, 0, 0);
    private long firstId;

    /**
     * One part of an entry.
     *
     * @param firstId 0 before version 3
     * @param isInitial whether the state is only the start time, and nothing is published
     * @param outputRanges the offsets of the output in this entry's transaction; null before version 5
     * @param earlierRanges for other output partitions, those of the last transaction there; null before version 5
     */
    @JsonIgnoreProperties("output_offsets") // Version 4 has this property.
    record StoredState(
            int version,
            String query,
            String topic,
            boolean changes,
            int index,
            byte[] state,
            long firstId,
            boolean isInitial,
            int part,
            @Nullable List<OffsetRange> outputRanges,
            @Nullable List<OffsetRange> earlierRanges) {
        /** Keeps those of {@code previousRanges} whose partition has none of {@code newRanges}. */
        StoredState withRanges(List<OffsetRange> newRanges, List<OffsetRange> previousRanges) {
            Set<Integer> partitions =
                    newRanges.stream().map(OffsetRange::partition).collect(Collectors.toSet());
            List<OffsetRange> keptRanges = previousRanges.stream()
                    .filter(range -> !partitions.contains(range.partition()))
                    .toList();
            return new StoredState(
                    version, query, topic, changes, index, state, firstId, isInitial, part, newRanges, keptRanges);
        }

        @Nullable
        List<OffsetRange> listAllRanges() {
            return outputRanges == null || earlierRanges == null
                    ? null
                    : Stream.concat(outputRanges.stream(), earlierRanges.stream())
                            .toList();
        }
    }

    StateTopic(KafkaOutput output, long firstId, Consumer<String> messages) {
        this.firstId = firstId;
        this.messages = messages;
        this.output = output;
        partition = new TopicPartition(output.stateTopic(), 0);
    }

    void resetState() {
        entries.clear();
        lastEntry.clear();
    }

    /** Applies the next committed record of the topic. */
    void loadRecord(ConsumerRecord<byte[], byte[]> record) {
        if (isOwnRecord(record)) {
            StoredState stored = decodePart(record);
            addPart(stored);
            lastEntryRange = new OffsetRange(
                    record.partition(),
                    stored.part() == 0 ? record.offset() : lastEntryRange.firstOffset(),
                    record.offset());
        }
    }

    /** Returns the loaded entries from the last snapshot on. An empty initial entry stands for no state. */
    List<byte[]> listEntries() {
        return entries.stream()
                .filter(entry -> entry.size() > 0 || !isInitial())
                .map(ByteArrayOutputStream::toByteArray)
                .toList();
    }

    OffsetRange getLastEntryRange() {
        return lastEntryRange;
    }

    TopicPartition getPartition() {
        return partition;
    }

    /** Returns the first id of the query to which the loaded state belongs. */
    long getFirstId() {
        return firstId;
    }

    /** Returns whether the loaded state is only the start time. */
    boolean isInitial() {
        return !lastEntry.isEmpty() && lastEntry.getFirst().isInitial();
    }

    /** Returns the parts of the last entry that was loaded. */
    List<StoredState> getLastEntry() {
        return lastEntry;
    }

    /** Returns the parts of the entry with which {@code records} begin. */
    List<StoredState> decodeFirstEntry(List<ConsumerRecord<byte[], byte[]>> records) {
        List<StoredState> parts =
                records.stream().filter(this::isOwnRecord).map(this::decodePart).toList();
        return IntStream.range(0, parts.size())
                .takeWhile(index -> parts.get(index).part() == index)
                .mapToObj(parts::get)
                .toList();
    }

    /** Returns the parts of {@code entry}, without ranges. */
    List<StoredState> divideEntry(EventEncoder.StateEntry entry, boolean isInitialEntry) {
        byte[] bytes = entry.bytes();
        return IntStream.range(0, Math.max(1, Math.ceilDiv(bytes.length, PART_BYTES)))
                .mapToObj(part -> new StoredState(
                        VERSION,
                        output.query(),
                        output.topic(),
                        output.publishesChanges(),
                        entry.index(),
                        Arrays.copyOfRange(bytes, part * PART_BYTES, Math.min(bytes.length, (part + 1) * PART_BYTES)),
                        firstId,
                        isInitialEntry,
                        part,
                        List.of(),
                        List.of()))
                .toList();
    }

    /** Returns the records of an entry's parts, which must be in one transaction. */
    List<ProducerRecord<byte[], byte[]>> encodeEntry(List<StoredState> parts) {
        return parts.stream()
                .map(stored -> {
                    String key = stored.index() + (stored.part() == 0 ? "" : "." + stored.part()) + " "
                            + output.transactionalId();
                    return new ProducerRecord<>(
                            partition.topic(),
                            partition.partition(),
                            key.getBytes(StandardCharsets.UTF_8),
                            Json.encode(stored));
                })
                .toList();
    }

    boolean isOwnRecord(ConsumerRecord<byte[], byte[]> record) {
        String key = record.key() == null ? "" : new String(record.key(), StandardCharsets.UTF_8);
        return key.substring(key.indexOf(' ') + 1).equals(output.transactionalId());
    }

    /**
     * An entry replaces those from its index on: all of them if it is a snapshot, and its original if it is a copy. Parts and
     * updates of earlier snapshots remain in the topic until their key is reused, but they all precede the last snapshot.
     */
    private void addPart(StoredState stored) {
        if (stored.part() == 0) {
            entries.subList(Math.min(stored.index(), entries.size()), entries.size())
                    .clear();
            lastEntry.clear();
        }
        if (stored.part() == 0 || entries.isEmpty()) {
            entries.add(new ByteArrayOutputStream());
        }
        entries.getLast().writeBytes(stored.state());
        lastEntry.add(stored);
        firstId = stored.firstId() == 0 ? firstId : stored.firstId();
    }

    private StoredState decodePart(ConsumerRecord<byte[], byte[]> record) {
        StoredState stored = Json.decode(record.value(), StoredState.class);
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
        return stored;
    }

    /** Creates the topic if it is absent, and makes it as durable as the output topic. */
    void prepareTopic() throws InterruptedException {
        try (Admin admin = output.settings().createAdmin()) {
            TopicDurability durability = new TopicDurability(admin, output.topic());
            if (!admin.listTopics().names().get().contains(partition.topic())) {
                durability.createTopic(
                        partition.topic(),
                        Map.of(
                                TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_COMPACT,
                                TopicConfig.SEGMENT_BYTES_CONFIG, String.valueOf(2 * KafkaSettings.MAX_RECORD_BYTES),
                                TopicConfig.MAX_MESSAGE_BYTES_CONFIG, String.valueOf(KafkaSettings.MAX_RECORD_BYTES)));
                return;
            }
            Config config = TopicDurability.fetchConfig(admin, partition.topic());
            String policy = config.get(TopicConfig.CLEANUP_POLICY_CONFIG).value();
            if (!TopicConfig.CLEANUP_POLICY_COMPACT.equals(policy)) {
                throw AustralisException.invalid("topic '" + partition.topic() + "' has cleanup.policy=" + policy
                        + ", so the state would expire and rows would repeat; expected compact");
            }
            durability.upgradePartition(partition, config, messages);
        } catch (ExecutionException exception) {
            throw new KafkaException(
                    "cannot prepare the state topic '" + partition.topic() + "'", exception.getCause());
        }
    }
}
