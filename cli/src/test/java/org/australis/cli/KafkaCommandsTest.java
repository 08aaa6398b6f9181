package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.australis.core.wire.Json;
import org.australis.runtime.ClusterDirectory;
import org.australis.server.NodeServer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** {@code ingest --topic} and {@code publish} against a real broker, with crashes of the commands, the broker and the node. */
@Timeout(300)
@SuppressWarnings("FutureReturnValueIgnored") // Each test checks that its records arrive.
class KafkaCommandsTest extends SingleNodeFixture {
    private static final int PARTITION_COUNT = 3;
    private static final int ROUND_ROW_COUNT = 3000;

    private static KafkaBroker broker;
    private static String config;

    @BeforeAll
    static void startBroker() throws Exception {
        broker = new KafkaBroker(directory.resolve("kafka"));
        config = "--kafka-config=" + broker.getConfigFile();
    }

    @AfterAll
    static void stopBroker() {
        broker.close();
    }

    @Test
    void crashesOfIngestNeitherLoseNorRepeatARow() throws Exception {
        createTable("crashed", 1, 2);
        broker.createTopic("crashed", PARTITION_COUNT);
        Object[] command = {"ingest", "crashed", "--topic=crashed", "--group=crashed", "--max-disorder=4s", config};
        produceRound("crashed", 0);
        try (CommandProcess ingest = startCommand(command)) {
            readRecordUntil("crashed", 25);
            node.close();
            produceRound("crashed", 1);
            ingest.waitForOutput("rows read " + 4 * ROUND_ROW_COUNT + ".*no acknowledgement");
            assertThat(sumCommittedOffsets("crashed")).isLessThan(2L * ROUND_ROW_COUNT);
        } finally {
            node.close();
            node = NodeServer.start(new ClusterDirectory(directory), "r01-n01");
        }
        try (CommandProcess _ = startCommand(command)) {
            readRecordUntil("crashed", 55);
            broker.crashAndRestart();
            produceRound("crashed", 2);
            while (sumCommittedOffsets("crashed") < 4L * ROUND_ROW_COUNT) {
                Thread.sleep(50);
            }
            produceRound("crashed", 3);
            readRecordUntil("crashed", 100);
        }
        runCommand(
                        "ingest",
                        "crashed",
                        "--topic=crashed",
                        "--group=crashed",
                        "--max-disorder=4s",
                        config,
                        "--exit-at-end",
                        "--close")
                .assertSuccess();
        assertThat(readRecord("crashed"))
                .isEqualTo(IntStream.range(0, 8 * ROUND_ROW_COUNT)
                        .map(index -> index / 2)
                        .mapToObj(n -> (1 + n % 2) + "," + (11 + n % 2) + "," + n)
                        .collect(Collectors.joining(" ")));
        assertThat(sumCommittedOffsets("crashed")).isEqualTo(8L * ROUND_ROW_COUNT);
    }

    @Test
    void markersAdvanceQuietPartitionsAndNoRecordIsDroppedSilently() throws Exception {
        createTable("marked", 1, 2);
        broker.createTopic("marked", 2);
        Object[] command = {
            "ingest",
            "marked",
            "--topic=marked",
            "--group=marked",
            "--marker={\"boundary\"",
            "--all-streams",
            "--exit-at-end",
            config
        };
        try (KafkaProducer<String, String> producer = broker.createProducer(Map.of("transactional.id", "marked"));
                Admin admin = broker.createAdmin()) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>("marked", 0, null, formatJson(2)))
                    .get();
            producer.abortTransaction();
            producer.beginTransaction();
            producer.send(
                    new ProducerRecord<>("marked", 0, null, formatJson(100).replace(",", ",\n")));
            producer.send(new ProducerRecord<>("marked", 0, "tombstone", null));
            for (int partition = 0; partition < 2; partition++) {
                producer.send(
                        new ProducerRecord<>("marked", partition, null, "{\"boundary\": \"" + formatTime(8) + "\"}"));
            }
            producer.commitTransaction();
            waitForTransactions(admin, "marked", 2);
            runCommand(command).assertSuccess();
            assertThat(readRecordUntil("marked", 8)).isEqualTo("1,11,100");

            producer.beginTransaction();
            long offset = producer.send(new ProducerRecord<>("marked", 1, null, formatJson(200)))
                    .get()
                    .offset();
            producer.commitTransaction();
            waitForTransactions(admin, "marked", 2);
            runCommand(command).assertFailure("kafka:marked-1, offset " + offset + ", column 'ts': the row is late");
            admin.deleteRecords(Map.of(new TopicPartition("marked", 1), RecordsToDelete.beforeOffset(offset + 1)))
                    .all()
                    .get();
            assertThat(runCommand(command).errors()).contains("Kafka no longer has the records");
            producer.beginTransaction();
            for (int index = 0; index < 4; index++) {
                producer.send(new ProducerRecord<>(
                        "marked", index % 2, null, "{\"boundary\": \"" + formatTime(index < 2 ? 10 : 12) + "\"}"));
            }
            producer.commitTransaction();
            waitForTransactions(admin, "marked", 2);
            assertThat(runCommand(command).errors()).contains("lacks " + GapTest.createSpan(8, 12));
        }
    }

    @Test
    void aQuietPartitionIsNamedAndANewOneIsRead() throws Exception {
        createTable("skewed", 1);
        broker.createTopic("skewed", 2);
        try (KafkaProducer<String, String> producer = broker.createProducer(Map.of());
                Admin admin = broker.createAdmin()) {
            IntStream.range(0, 200_000)
                    .forEach(index -> producer.send(new ProducerRecord<>("skewed", 0, null, formatJson(2 * index))));
            producer.flush();
            try (CommandProcess ingest = startCommand("ingest", "skewed", "--topic=skewed", "--group=skewed", config)) {
                ingest.waitForOutput("waits for the partitions \\[skewed-1]");
                admin.createPartitions(Map.of("skewed", NewPartitions.increaseTo(3)))
                        .all()
                        .get();
                producer.send(new ProducerRecord<>("skewed", 2, null, formatJson(2)));
                while (admin.listConsumerGroupOffsets("skewed")
                                .partitionsToOffsetAndMetadata()
                                .get()
                                .size()
                        < 3) {
                    Thread.sleep(50);
                }
                IntStream.range(0, 3)
                        .forEach(partition ->
                                producer.send(new ProducerRecord<>("skewed", partition, null, formatJson(500_000))));
                assertThat(runCommand("export", "skewed_rows", "--timeout=2m", "--until", formatTime(4500))
                                .assertSuccess()
                                .output())
                        .contains(" of 200001 rows");
            }
        }
    }

    @Test
    void theClockAdvancesEmptyPartitions() throws Exception {
        createTable("idle", 1);
        broker.createTopic("idle", 2);
        try (CommandProcess _ =
                startCommand("ingest", "idle", "--topic=idle", "--group=idle", "--max-lag=100ms", config)) {
            assertThat(runCommand("export", "idle_rows", "--timeout=2m", "--until", Instant.now())
                            .assertSuccess()
                            .output())
                    .contains(" of 0 rows");
        }
    }

    @Test
    void configurationErrorsNameTheirCause() throws Exception {
        createTable("misconfigured", 1);
        runCommand("ingest", "misconfigured", "--topic=absent", "--group=g", config)
                .assertFailure("topic 'absent' does not exist");
        runCommand("publish", "misconfigured_rows", "--topic=absent", config)
                .assertFailure("topic 'absent' does not exist");
        runCommand("ingest", "misconfigured", "--topic=absent", config).assertFailure("needs --group");
        Path file = Files.writeString(
                directory.resolve("wrong.properties"),
                Files.readString(broker.getConfigFile()).replace("\"test\";", "\"wrong\";"));
        runCommand("ingest", "misconfigured", "--topic=absent", "--group=g", "--kafka-config", file)
                .assertFailure("Kafka: Authentication failed");
    }

    @Test
    void crashesOfPublishNeitherLoseNorRepeatARow() throws Exception {
        int rowCount = 30_000;
        createTable("published", 1);
        broker.createTopic("published", 1);
        Object[] command = {"publish", "published_rows", "--topic=published", config};
        List<String> values = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer = broker.createConsumer("published");
                Admin admin = broker.createAdmin()) {
            for (int round = 0; round < 3; round++) {
                try (CommandProcess publisher = startCommand(command)) {
                    publisher.waitForOutput("publishing from");
                    pollValues(consumer, values, round * rowCount);
                    if (round == 1) {
                        broker.crashAndRestart();
                    }
                    long endOffset =
                            fetchEndOffset(admin, new TopicPartition("published", 0), IsolationLevel.READ_UNCOMMITTED);
                    String rows = IntStream.range(round * rowCount, (round + 1) * rowCount)
                            .mapToObj(n -> formatJson(2 * n))
                            .collect(Collectors.joining("\n"));
                    runWithInput(rows, "ingest", "published", "--from=boundary").assertSuccess();
                    // The kill follows the first records of a transaction.
                    while (fetchEndOffset(admin, new TopicPartition("published", 0), IsolationLevel.READ_UNCOMMITTED)
                            <= endOffset + 1) {
                        Thread.sleep(1);
                    }
                }
            }
            runWithInput("", "ingest", "published", "--close").assertSuccess();
            runCommand(command).assertSuccess();
            assertThat(runCommand(command).assertSuccess().errors()).contains("published 0 records");
            pollValues(consumer, values, 3 * rowCount);
        }
        assertThat(values)
                .isEqualTo(IntStream.range(0, 3 * rowCount)
                        .mapToObj(n -> "{\"id\":1,\"site\":11,\"n\":" + 2 * n + "}")
                        .toList());
    }

    /** Each transaction raises the epoch, and the partitions keep those that the coordinator loses. */
    @Test
    void publishContinuesAfterTheCoordinatorHasLostTransactions() throws Throwable {
        String name = "lost_epochs";
        createTable(name, 1);
        broker.createTopic(name, 1);
        Object[] command = {"publish", name + "_rows", "--topic", name, "--transactional-id", name, config};
        try (KafkaProducer<String, String> producer = broker.createProducer(Map.of("transactional.id", name))) {
            producer.initTransactions();
        }
        broker.crashAndLoseWrites(List.of("__transaction_state"), () -> {
            try (CommandProcess _ = startCommand(command);
                    KafkaConsumer<String, String> consumer = broker.createConsumer(name)) {
                for (int second = 1; second <= 3; second++) {
                    runCommand("ingest", name, writeFile(second + ",1," + second), "--until", formatTime(second + 1))
                            .assertSuccess();
                    pollValues(consumer, new ArrayList<>(), 1);
                }
            }
        });
        runCommand("ingest", name, writeFile("4,1,4"), "--close").assertSuccess();

        runCommand(command).assertSuccess();

        List<String> values = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer = broker.createConsumer(name)) {
            pollValues(consumer, values, 4);
        }
        assertThat(values)
                .isEqualTo(IntStream.rangeClosed(1, 4)
                        .mapToObj(n -> "{\"id\":1,\"site\":11,\"n\":" + n + "}")
                        .toList());
    }

    /** The partition refuses the abort marker for its old epoch, so the coordinator never ends the transaction. */
    @Test
    @ExpectedToFail(value = "N3423", withExceptions = AssertionError.class)
    void publishContinuesAfterTheCoordinatorHasReturnedToAnOpenTransaction() throws Throwable {
        String name = "lost_commit";
        createTable(name, 1);
        broker.createTopic(name, 1);
        runCommand("ingest", name, writeFile("1,1,1"), "--close").assertSuccess();
        try (KafkaProducer<String, String> producer =
                broker.createProducer(Map.of("transactional.id", name, "transaction.timeout.ms", "600000"))) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(name, "record")).get();
            broker.crashAndLoseWrites(List.of("__transaction_state"), () -> {
                for (int index = 0; index < 5; index++) {
                    producer.commitTransaction();
                    producer.beginTransaction();
                    producer.send(new ProducerRecord<>(name, "record")).get();
                }
                producer.commitTransaction();
            });
        }
        Path configFile = Files.writeString(
                directory.resolve(name + ".properties"),
                Files.readString(broker.getConfigFile()) + "max.block.ms=3000\n");

        try (CommandProcess publisher = startCommand(
                "publish", name + "_rows", "--topic", name, "--transactional-id", name, "--kafka-config", configFile)) {
            assertThat(publisher.waitForOutput("published 1 records|retrying").group())
                    .startsWith("published");
        }
    }

    /** Stream 2 is silent at first, so the count of stream 1 alone is tentative, and its correction has another key. */
    @Test
    void aTentativeAlertIsRetractedOnceAcrossACrash() throws Exception {
        createTable("vetoed", 1, 2);
        runCommand(
                        "sql",
                        "-e",
                        "CREATE QUERY counts WITH (replicas = 1) AS SELECT n, COUNT(*) AS row_count FROM"
                                + " TABLE(TUMBLE(TABLE vetoed, DESCRIPTOR(ts), INTERVAL '1' SECOND)) GROUP BY window_start, window_end, n")
                .assertSuccess();
        broker.createTopic("notices", 1);
        Object[] command = {"publish", "counts", "--changes", "--topic=notices", config};
        List<String> values = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer = broker.createConsumer("notices")) {
            try (CommandProcess publisher = startCommand(command)) {
                runWithInput("", "ingest", "vetoed", "--all-streams", "--until", formatTime(1))
                        .assertSuccess();
                publisher.waitForOutput("publishing from");
                runWithInput(
                                formatRows("1,1,10", "2,1,20"),
                                "ingest",
                                "vetoed",
                                "--from=boundary",
                                "--until",
                                formatTime(9))
                        .assertSuccess();
                pollValues(consumer, values, 2);
            }
            runWithInput(formatRows("2,2,20"), "ingest", "vetoed", "--from=boundary", "--all-streams", "--close")
                    .assertSuccess();
            runCommand(command).assertSuccess();
            while (!values.getLast().contains("retraction")) {
                pollValues(consumer, values, values.size() + 1);
            }
        }
        Map<String, String> historiesByAlert = values.stream()
                .map(value -> Json.decode(value.getBytes(StandardCharsets.UTF_8), JsonNode.class))
                .collect(Collectors.toMap(
                        notice -> notice.at("/values/n") + " " + notice.at("/values/row_count"),
                        notice -> notice.get("alert_type").asText() + "/"
                                + notice.get("type").asText(),
                        (earlier, later) -> earlier + " " + later));
        assertThat(historiesByAlert)
                .hasSize(3)
                .containsEntry("10 1", "initial/new update/confirmed")
                .containsEntry("20 1", "initial/new retraction/withdrawn");
        // The restarted publisher may get the corrected row as tentative first.
        assertThat(historiesByAlert.get("20 2")).isIn("initial/confirmed", "initial/new update/confirmed");
    }

    private static void pollValues(KafkaConsumer<String, String> consumer, List<String> values, int expectedCount) {
        while (values.size() < expectedCount) {
            consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
        }
    }

    /** Sends 30 s of rows, each twice, shuffled within blocks of 3 s, and to random partitions. */
    private static void produceRound(String topic, int round) {
        Random random = new Random(round);
        try (KafkaProducer<String, String> producer = broker.createProducer(Map.of())) {
            for (int first = round * ROUND_ROW_COUNT; first < (round + 1) * ROUND_ROW_COUNT; first += 300) {
                List<Integer> block = new ArrayList<>(
                        IntStream.range(2 * first, 2 * first + 600).boxed().toList());
                Collections.shuffle(block, random);
                block.forEach(index -> producer.send(
                        new ProducerRecord<>(topic, random.nextInt(PARTITION_COUNT), null, formatJson(index / 2))));
            }
        }
    }

    private static String formatJson(int n) {
        return "{\"ts\":\"" + formatTime(n / 100.0) + "\",\"id\":" + (1 + n % 2) + ",\"n\":" + n + "}";
    }

    private static long sumCommittedOffsets(String group) throws Exception {
        try (Admin admin = broker.createAdmin()) {
            return admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get().values().stream()
                    .mapToLong(OffsetAndMetadata::offset)
                    .sum();
        }
    }

    /** A commit returns before its markers are written to the partitions. */
    private static void waitForTransactions(Admin admin, String topic, int partitionCount) throws Exception {
        for (int index = 0; index < partitionCount; index++) {
            TopicPartition partition = new TopicPartition(topic, index);
            while (fetchEndOffset(admin, partition, IsolationLevel.READ_COMMITTED)
                    < fetchEndOffset(admin, partition, IsolationLevel.READ_UNCOMMITTED)) {
                Thread.sleep(10);
            }
        }
    }

    private static long fetchEndOffset(Admin admin, TopicPartition partition, IsolationLevel level) throws Exception {
        return admin.listOffsets(Map.of(partition, OffsetSpec.latest()), new ListOffsetsOptions(level))
                .partitionResult(partition)
                .get()
                .offset();
    }
}
