package org.australis.cli;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/** The producer's side of one kind of live input. */
interface AgentInput extends Closeable {
    String MARKER = "#end";

    /** Returns the arguments that make {@code ingest} read this input. */
    List<String> listArguments();

    /** Returns whether a restarted agent can read the lines since the last {@link #interruptProducer} that returned true. */
    boolean isReplayable();

    void writeLines(List<String> lines, List<CommandProcess> agents) throws Exception;

    /** Injects the fault that is particular to this input. Returns whether the earlier lines are no longer readable. */
    boolean interruptProducer() throws Exception;

    /** A file, which is rotated. */
    final class FollowedFile implements AgentInput {
        private final Path path;
        private int rotationCount;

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
        public void writeLines(List<String> lines, List<CommandProcess> agents) throws IOException {
            Files.write(path, lines, StandardOpenOption.APPEND);
        }

        @Override
        public boolean interruptProducer() throws IOException {
            Files.createLink(Path.of(path + "." + ++rotationCount), path);
            Files.move(Files.createFile(Path.of(path + ".new")), path, StandardCopyOption.ATOMIC_MOVE);
            return true;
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
        public void writeLines(List<String> lines, List<CommandProcess> agents) throws IOException {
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

    /** A TCP sender, which connects to the newest agent that listens. Lines without a connection are dropped. */
    final class TcpSender implements AgentInput {
        private static final Pattern PORT = Pattern.compile("listening on \\S+:(\\d+)\n");

        private Socket socket = new Socket();

        @Override
        public List<String> listArguments() {
            return List.of("--listen=0");
        }

        @Override
        public boolean isReplayable() {
            return false;
        }

        @Override
        public void writeLines(List<String> lines, List<CommandProcess> agents) throws IOException {
            try {
                for (CommandProcess agent : agents.reversed()) {
                    Matcher port = PORT.matcher(agent.readOutput());
                    if (!socket.isConnected() && port.find() && agent.isAlive()) {
                        socket.connect(new InetSocketAddress(
                                InetAddress.getLoopbackAddress(), Integer.parseInt(port.group(1))));
                    }
                }
                socket.getOutputStream().write((String.join("\n", lines) + "\n").getBytes(StandardCharsets.UTF_8));
            } catch (IOException _) {
                interruptProducer();
            }
        }

        @Override
        public boolean interruptProducer() throws IOException {
            socket.close();
            socket = new Socket();
            return true;
        }

        @Override
        public void close() throws IOException {
            socket.close();
        }
    }

    /** A topic of two partitions, whose broker is killed and restarted. */
    final class Topic implements AgentInput {
        private static final int PARTITION_COUNT = 2;

        private final KafkaBroker broker;
        private final String name;
        private final KafkaProducer<String, String> producer;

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
        public void writeLines(List<String> lines, List<CommandProcess> agents) throws Exception {
            for (String line : lines) {
                for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                    if (line.startsWith(MARKER) || Math.floorMod(line.hashCode(), PARTITION_COUNT) == partition) {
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
        public void close() {
            producer.close();
        }
    }
}
