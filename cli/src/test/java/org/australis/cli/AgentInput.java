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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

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
        private final FileChannel channel;
        private boolean splitsLines;
        private String withheldText = "";

        NamedPipe(Path path) throws IOException, InterruptedException {
            this.path = path;
            new ProcessBuilder("mkfifo", path.toString()).start().waitFor();
            channel = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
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
                        producer.send(new ProducerRecord<>(name, partition, null, line))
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

        @Override
        public void close() {
            producer.close();
        }
    }
}
