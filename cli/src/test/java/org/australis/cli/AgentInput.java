package org.australis.cli;

import java.io.Closeable;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;

/** The producer's side of one kind of live input. */
interface AgentInput extends Closeable {
    String MARKER = "#end";

    /** Returns the arguments that make {@code ingest} read this input. */
    List<String> listArguments();

    /** Returns whether a restarted agent can read the lines since the last {@link #interruptProducer} that returned true. */
    boolean isReplayable();

    void writeLines(List<String> lines) throws Exception;

    /** Injects the fault that is particular to this input. Returns whether the earlier lines are no longer readable. */
    boolean interruptProducer() throws Exception;

    /** Destroys lines that an agent may not have read. Returns false if this input has no such fault. */
    default boolean removeLines() throws Exception {
        return false;
    }

    /** Returns whether a late first row of a new input counts as a repetition that stops the agent, unless the user says otherwise. */
    default boolean comparesEarlyRows() {
        return false;
    }

    /** Returns whether {@link #interruptProducer} resets a connection, which may stop the agent. */
    default boolean resetsConnections() {
        return false;
    }

    /** Returns whether {@code line} goes to one of {@code count} connections or partitions. */
    private static boolean isSentTo(String line, int index, int count) {
        return line.startsWith(MARKER) || Math.floorMod(line.hashCode(), count) == index;
    }

    /** A file, which is rotated, removed and truncated. */
    final class FollowedFile implements AgentInput {
        private final Path path;
        private int rotationCount;
        private int removalCount;

        FollowedFile(Path path) throws IOException {
            this.path = Files.createFile(path);
        }

        @Override
        public List<String> listArguments() {
            return List.of(path.toString(), "--follow");
        }

        @Override
        public boolean isReplayable() {
            return true;
        }

        @Override
        public void writeLines(List<String> lines) throws IOException {
            Files.write(path, lines, StandardOpenOption.APPEND);
        }

        @Override
        public boolean interruptProducer() throws IOException {
            Files.createLink(Path.of(path + "." + ++rotationCount), path);
            replaceFile();
            return true;
        }

        @Override
        public boolean removeLines() throws IOException {
            for (int number = 1; number <= rotationCount; number++) {
                Files.deleteIfExists(Path.of(path + "." + number));
            }
            if (++removalCount % 2 == 1) {
                replaceFile();
            } else {
                Files.write(path, new byte[0]);
            }
            return true;
        }

        void replaceWithCopy() throws IOException {
            Files.move(Files.copy(path, Path.of(path + ".new")), path, StandardCopyOption.ATOMIC_MOVE);
        }

        private void replaceFile() throws IOException {
            Files.move(Files.createFile(Path.of(path + ".new")), path, StandardCopyOption.ATOMIC_MOVE);
        }

        @Override
        public void close() {}
    }

    /** A named pipe, whose producer outlives the agents and stops within a line. */
    final class NamedPipe implements AgentInput {
        private static final int WITHHELD_CHARACTER_COUNT = 9;

        private final Path path;
        private FileChannel channel;
        private boolean splitsLines;
        private String withheldText = "";

        NamedPipe(Path path) throws IOException, InterruptedException {
            this.path = path;
            channel = createPipe(path);
        }

        /** The old pipe keeps its unread lines only while an agent has it open. */
        void recreatePipe() throws IOException, InterruptedException {
            channel.write(StandardCharsets.UTF_8.encode(withheldText));
            withheldText = "";
            channel.close();
            Files.delete(path);
            channel = createPipe(path);
        }

        private static FileChannel createPipe(Path path) throws IOException, InterruptedException {
            new ProcessBuilder("mkfifo", path.toString()).start().waitFor();
            return FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
        }

        @Override
        public List<String> listArguments() {
            return List.of(path.toString(), "--follow");
        }

        @Override
        public boolean isReplayable() {
            return false;
        }

        @Override
        public void writeLines(List<String> lines) throws IOException {
            String text = withheldText + String.join("\n", lines) + "\n";
            int length = text.length() - (splitsLines ? WITHHELD_CHARACTER_COUNT : 0);
            withheldText = text.substring(length);
            channel.write(StandardCharsets.UTF_8.encode(text.substring(0, length)));
        }

        @Override
        public boolean interruptProducer() {
            splitsLines = true;
            return false;
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }

    /** The senders of a Unix socket, which share the rows and each send every marker. They drop their lines while no agent listens. */
    final class SocketSender implements AgentInput {
        private final Path path;
        private final int senderCount;
        private final List<SocketChannel> channels = new ArrayList<>();

        SocketSender(Path path, int senderCount) {
            this.path = path;
            this.senderCount = senderCount;
        }

        @Override
        public List<String> listArguments() {
            return List.of("--listen=unix:" + path, "--senders=" + senderCount);
        }

        @Override
        public boolean isReplayable() {
            return false;
        }

        @Override
        public void writeLines(List<String> lines) throws IOException {
            try {
                while (channels.size() < senderCount) {
                    channels.add(SocketChannel.open(UnixDomainSocketAddress.of(path)));
                }
                // Several senders write each line by itself, so that the rows arrive in their order.
                for (String text : senderCount == 1 ? List.of(String.join("\n", lines)) : lines) {
                    for (int index = 0; index < senderCount; index++) {
                        if (isSentTo(text, index, senderCount)) {
                            channels.get(index).write(StandardCharsets.UTF_8.encode(text + "\n"));
                        }
                    }
                }
            } catch (IOException _) {
                close();
            }
        }

        @Override
        public boolean interruptProducer() throws IOException {
            close();
            return true;
        }

        @Override
        public void close() throws IOException {
            while (!channels.isEmpty()) {
                channels.removeLast().close();
            }
        }
    }

    /** A topic of two partitions, which is deleted and created again, and whose broker is killed and restarted. */
    final class Topic implements AgentInput {
        private static final int PARTITION_COUNT = 2;

        private final KafkaBroker broker;
        private final String name;
        private KafkaProducer<String, String> producer;
        private boolean hasKeys;

        Topic(KafkaBroker broker, String name) throws Exception {
            this.broker = broker;
            this.name = name;
            broker.createTopic(name, PARTITION_COUNT);
            producer = broker.createProducer(Map.of("linger.ms", "0"));
        }

        @Override
        public List<String> listArguments() {
            return List.of("--topic=" + name, "--group=" + name, "--kafka-config=" + broker.getConfigFile());
        }

        @Override
        public boolean isReplayable() {
            return true;
        }

        @Override
        public void writeLines(List<String> lines) throws Exception {
            for (String line : lines) {
                for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                    if (isSentTo(line, partition, PARTITION_COUNT)) {
                        producer.send(new ProducerRecord<>(name, partition, hasKeys ? "key" : null, line))
                                .get();
                    }
                }
            }
        }

        @Override
        public boolean interruptProducer() throws Exception {
            broker.crashAndRestart();
            return false;
        }

        @Override
        public boolean comparesEarlyRows() {
            return true;
        }

        @Override
        public boolean removeLines() throws Exception {
            producer.close();
            try (Admin admin = broker.createAdmin()) {
                admin.deleteTopics(List.of(name)).all().get();
                while (admin.listTopics().names().get().contains(name)) {
                    Thread.sleep(20);
                }
            }
            broker.createTopic(name, PARTITION_COUNT);
            producer = broker.createProducer(Map.of("linger.ms", "0"));
            return true;
        }

        /** Restarts the broker without the records of partition 0, and returns their number. */
        long loseRecords() throws Exception {
            long endOffset = fetchEndOffset();
            producer.close();
            broker.crashAndLoseRecords(name);
            producer = broker.createProducer(Map.of("linger.ms", "0"));
            return endOffset;
        }

        /** Returns whether the group's offset is after a record of partition 0. */
        boolean hasCommittedRecord() throws Exception {
            try (Admin admin = broker.createAdmin()) {
                OffsetAndMetadata committed = admin.listConsumerGroupOffsets(name)
                        .partitionsToOffsetAndMetadata()
                        .get()
                        .get(new TopicPartition(name, 0));
                return committed != null && committed.offset() > 0;
            }
        }

        /** Returns that of partition 0. */
        long fetchEndOffset() throws Exception {
            TopicPartition partition = new TopicPartition(name, 0);
            try (KafkaConsumer<String, String> consumer = broker.createConsumer(name)) {
                return consumer.endOffsets(List.of(partition)).get(partition);
            }
        }

        /** All later records have one key, so compaction keeps only the last. */
        void setCleanupPolicy(String policy) throws Exception {
            hasKeys = true;
            List<AlterConfigOp> operations = Map.of(
                            "cleanup.policy", policy, "segment.ms", "100", "min.cleanable.dirty.ratio", "0")
                    .entrySet()
                    .stream()
                    .map(entry -> new AlterConfigOp(
                            new ConfigEntry(entry.getKey(), entry.getValue()), AlterConfigOp.OpType.SET))
                    .toList();
            try (Admin admin = broker.createAdmin()) {
                admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.TOPIC, name), operations))
                        .all()
                        .get();
            }
        }

        /** Returns whether partition 0 has a record after {@code offset}, but none at it. */
        boolean lacksRecord(long offset) {
            try (KafkaConsumer<String, String> consumer = broker.createConsumer(name)) {
                consumer.seek(new TopicPartition(name, 0), offset);
                return consumer.poll(Duration.ofSeconds(5)).records(new TopicPartition(name, 0)).stream()
                        .limit(1)
                        .anyMatch(record -> record.offset() > offset);
            }
        }

        /** Returns whether partition 0 has no record before {@code offset}. */
        boolean isCompactedUpTo(long offset) {
            try (KafkaConsumer<String, String> consumer = broker.createConsumer(name)) {
                return consumer.poll(Duration.ofSeconds(5)).records(new TopicPartition(name, 0)).stream()
                        .limit(1)
                        .anyMatch(record -> record.offset() >= offset);
            }
        }

        @Override
        public void close() {
            producer.close();
        }
    }
}
