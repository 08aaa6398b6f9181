package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Stream;
import kafka.Kafka;
import kafka.tools.StorageTool;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.australis.runtime.Directories;
import org.australis.testkit.LoopbackPorts;
import org.junit.jupiter.api.function.Executable;

/** A real broker on loopback, in a process of its own. It requires SASL, with the credentials of {@link #getConfigFile}. */
final class KafkaBroker implements AutoCloseable {
    private static final String LOGIN_MODULE =
            "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"test\" password=\"test\"";

    private final Path directory;
    private final Path serverFile;
    private final Uuid clusterId;
    private final Properties clientProperties = new Properties();
    private CommandProcess process;

    KafkaBroker(Path directory) throws Exception {
        this(directory, Uuid.randomUuid(), "");
    }

    /** Continues from the data in {@code directory}, if it has any of {@code clusterId}. {@code settings} are further lines of the properties. */
    KafkaBroker(Path directory, Uuid clusterId, String settings) throws Exception {
        this.clusterId = clusterId;
        this.directory = Files.createDirectories(directory);
        List<Integer> ports = LoopbackPorts.findFreePorts(2);
        serverFile = Files.writeString(directory.resolve("server.properties"), """
process.roles=broker,controller
node.id=1
listeners=SASL_PLAINTEXT://127.0.0.1:%1$d,CONTROLLER://127.0.0.1:%2$d
controller.quorum.voters=1@127.0.0.1:%2$d
controller.listener.names=CONTROLLER
listener.security.protocol.map=SASL_PLAINTEXT:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT
inter.broker.listener.name=SASL_PLAINTEXT
sasl.enabled.mechanisms=PLAIN
sasl.mechanism.inter.broker.protocol=PLAIN
listener.name.sasl_plaintext.plain.sasl.jaas.config=%4$s user_test="test";
log.dirs=%3$s
auto.create.topics.enable=false
authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
allow.everyone.if.no.acl.found=true
broker.heartbeat.interval.ms=200
broker.session.timeout.ms=3000
log.cleaner.backoff.ms=500
log.cleaner.dedupe.buffer.size=2097152
offsets.topic.num.partitions=1
offsets.topic.replication.factor=1
transaction.state.log.num.partitions=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
%5$s
""".formatted(
                        ports.get(0), ports.get(1), directory.resolve("data"), LOGIN_MODULE, settings));
        formatStorage(serverFile);
        clientProperties.putAll(Map.of(
                "bootstrap.servers",
                "127.0.0.1:" + ports.getFirst(),
                "security.protocol",
                "SASL_PLAINTEXT",
                "sasl.mechanism",
                "PLAIN",
                "sasl.jaas.config",
                LOGIN_MODULE + ";"));
        try (Writer writer = Files.newBufferedWriter(getConfigFile())) {
            clientProperties.store(writer, null);
        }
        startProcess();
    }

    Path getConfigFile() {
        return directory.resolve("client.properties");
    }

    void crashAndRestart() throws Exception {
        process.close();
        startProcess();
    }

    /** Ends the broker in order, so that its files are complete and no longer preallocated. */
    void shutDown() throws IOException, InterruptedException {
        process.sendSignal("TERM");
        process.waitForExit();
    }

    void sendSignal(String name) throws IOException, InterruptedException {
        process.sendSignal(name);
    }

    /** Restarts the broker with an empty log for partition 0, as an unclean election or a power loss can leave it. */
    void crashAndLoseRecords(String topic) throws Exception {
        process.close();
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(directory.resolve("data/" + topic + "-0"), "{0*,leader-epoch*}")) {
            files.forEach(Directories::deleteRecursively);
        }
        startProcess();
    }

    /** Runs {@code action}, and restarts the broker without what that has added to partition 0 of {@code topics}, as after a power loss. */
    void crashAndLoseWrites(List<String> topics, Executable action) throws Throwable {
        Map<Path, Long> sizes = new HashMap<>();
        for (String topic : topics) {
            Path log = directory.resolve("data/" + topic + "-0/00000000000000000000.log");
            sizes.put(log, Files.size(log));
        }
        action.execute();
        process.close();
        for (Map.Entry<Path, Long> entry : sizes.entrySet()) {
            try (FileChannel log = FileChannel.open(entry.getKey(), StandardOpenOption.WRITE)) {
                log.truncate(entry.getValue());
            }
        }
        startProcess();
    }

    /** Runs {@code action}, and restarts the broker from a copy of the files that it had before. It then uses its leader epochs again. */
    void restoreCopyAfter(Executable action) throws Throwable {
        Path data = directory.resolve("data");
        Path copy = directory.resolve("data-copy");
        process.close();
        assertThat(new ProcessBuilder("cp", "-a", data.toString(), copy.toString())
                        .start()
                        .waitFor())
                .isZero();
        startProcess();
        action.execute();
        process.close();
        Directories.deleteRecursively(data);
        Files.move(copy, data);
        startProcess();
    }

    /** Starts or restarts broker 2 of the same cluster. This broker, number 1, remains the only controller. Each of {@code settings} is a line of its properties. */
    CommandProcess startSecondBroker(String... settings) throws Exception {
        Path file = Files.writeString(
                directory.resolve("second.properties"),
                Files.readString(serverFile)
                        + """
                process.roles=broker
                node.id=2
                listeners=SASL_PLAINTEXT://127.0.0.1:%d
                log.dirs=%s
                """.formatted(LoopbackPorts.findFreePorts(1).getFirst(), directory.resolve("second-data"))
                        + String.join("\n", settings));
        formatStorage(file);
        CommandProcess secondProcess = new CommandProcess(directory, Kafka.class, file);
        secondProcess.waitForOutput("Kafka Server started");
        return secondProcess;
    }

    /** Returns the arguments for the table, the topic and the group {@code name}. */
    Object[] createIngestCommand(String name, String... options) {
        return Stream.concat(
                        Stream.of(
                                "ingest",
                                name,
                                "--topic=" + name,
                                "--group=" + name,
                                "--kafka-config=" + getConfigFile()),
                        Arrays.stream(options))
                .toArray();
    }

    void sendValues(String topic, int partition, String... values) throws Exception {
        try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
            for (String value : values) {
                producer.send(new ProducerRecord<>(topic, partition, null, value))
                        .get();
            }
        }
    }

    Admin createAdmin() {
        return Admin.create(clientProperties);
    }

    /** Returns once the topic is in the broker's metadata. */
    void createTopic(String name, int partitionCount) throws Exception {
        createTopic(new NewTopic(name, partitionCount, (short) 1));
    }

    void createTopic(NewTopic topic) throws Exception {
        try (Admin admin = createAdmin()) {
            admin.createTopics(List.of(topic)).all().get();
            while (!admin.listTopics(new ListTopicsOptions().listInternal(true))
                    .names()
                    .get()
                    .contains(topic.name())) {
                Thread.sleep(20);
            }
        }
    }

    KafkaProducer<String, String> createProducer(Map<String, String> settings) {
        return new KafkaProducer<>(addSettings(settings), new StringSerializer(), new StringSerializer());
    }

    /** Returns a consumer of the committed records of a topic that has one partition. */
    KafkaConsumer<String, String> createConsumer(String topic) {
        KafkaConsumer<String, String> consumer = new KafkaConsumer<>(
                addSettings(Map.of(
                        "isolation.level",
                        "read_committed",
                        "auto.offset.reset",
                        "earliest",
                        "fetch.max.wait.ms",
                        "50")),
                new StringDeserializer(),
                new StringDeserializer());
        consumer.assign(List.of(new TopicPartition(topic, 0)));
        return consumer;
    }

    @Override
    public void close() {
        process.close();
    }

    private Properties addSettings(Map<String, String> settings) {
        Properties properties = new Properties();
        properties.putAll(clientProperties);
        properties.putAll(settings);
        return properties;
    }

    private void formatStorage(Path configFile) {
        String[] arguments = {"format", "--cluster-id=" + clusterId, "--config=" + configFile, "--ignore-formatted"};
        assertThat(StorageTool.execute(arguments, new PrintStream(OutputStream.nullOutputStream())))
                .isZero();
    }

    private void startProcess() throws Exception {
        process = new CommandProcess(directory, Kafka.class, serverFile);
        process.waitForOutput("Kafka Server started");
    }
}
