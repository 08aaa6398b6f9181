package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerInterceptor;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code publish} that is stopped before its first record, or suspended until Kafka has aborted its transaction. */
@Timeout(120)
class PublishTimeoutTest extends SingleNodeFixture {

    private static final int ALL_BUT_LAST_BATCH = Integer.MAX_VALUE;
    private static final AtomicReference<Callable<?>> SUSPENSION = new AtomicReference<>();
    private static final AtomicReference<Callable<?>> CONSUMER_CREATION_ACTION = new AtomicReference<>();
    private static final AtomicBoolean HAS_UNRESOLVED_BROKER = new AtomicBoolean();
    private static KafkaBroker broker;

    /** Runs {@link #SUSPENSION} once, before the last record of a transaction. The state topic's consumer loads it too. */
    public static final class SuspendingInterceptor
            implements ProducerInterceptor<byte[], byte[]>, ConsumerInterceptor<byte[], byte[]> {
        private boolean isRepairProducer;
        private boolean hasOutput;

        @Override
        public ConsumerRecords<byte[], byte[]> onConsume(ConsumerRecords<byte[], byte[]> records) {
            return records;
        }

        @Override
        public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {}

        @Override
        public ProducerRecord<byte[], byte[]> onSend(ProducerRecord<byte[], byte[]> record) {
            boolean isState = record.topic().endsWith("-state");
            Callable<?> suspension = hasOutput && isState && !isRepairProducer ? SUSPENSION.getAndSet(null) : null;
            hasOutput = !isState;
            if (suspension != null) {
                assertThatCode(suspension::call).doesNotThrowAnyException();
            }
            return record;
        }

        @Override
        public void onAcknowledgement(RecordMetadata metadata, Exception exception) {}

        @Override
        public void configure(Map<String, ?> settings) {
            isRepairProducer = String.valueOf(settings.get("transactional.id")).endsWith(".repair");
            if (HAS_UNRESOLVED_BROKER.getAndSet(false)) {
                throw new ConfigException("No resolvable bootstrap urls given in bootstrap.servers");
            }
            Callable<?> action =
                    settings.containsKey("isolation.level") ? CONSUMER_CREATION_ACTION.getAndSet(null) : null;
            if (action != null) {
                assertThatCode(action::call).doesNotThrowAnyException();
            }
        }

        @Override
        public void close() {}
    }

    @BeforeAll
    static void startBroker() throws Exception {
        broker = new KafkaBroker(directory.resolve("kafka"));
    }

    @AfterAll
    static void stopBroker() {
        broker.close();
    }

    @Test
    void anExpiredTransactionIsRepeated() throws Exception {
        SUSPENSION.set(() -> waitForAbort("expired"));
        assertThat(publishRow("expired").assertSuccess().errors()).contains("retrying", "published 1 records");
    }

    @Test
    void aBrokerNameThatDoesNotResolveInAnOutageIsRetried() throws Exception {
        SUSPENSION.set(() -> {
            HAS_UNRESOLVED_BROKER.set(true);
            return waitForAbort("unresolved");
        });
        assertThat(publishRow("unresolved").assertSuccess().errors())
                .contains("Failed to construct kafka producer; retrying", "published 1 records");
    }

    @Test
    void aPublisherThatIsReplacedWhileItLoadsItsStateAbortsNothing() throws Exception {
        try (KafkaProducer<String, String> successor = broker.createProducer(Map.of("transactional.id", "fenced"))) {
            CONSUMER_CREATION_ACTION.set(() -> {
                successor.initTransactions();
                successor.beginTransaction();
                return successor
                        .send(new ProducerRecord<>("fenced", "record of the successor"))
                        .get();
            });
            publishRow("fenced").assertFailure("another publisher has taken over");
            successor.commitTransaction();
        }
        assertThat(readFirstValues("fenced")).containsExactly("record of the successor");
    }

    /** The two cases share one restart of the broker. Each publisher keeps running, and its next transaction would time out. */
    @Test
    void anAbortDoesNotCoverTheCommittedTransactionWhoseMarkerIsLost() throws Exception {
        Map<String, Future<CommandResult>> publishers = new TreeMap<>();
        for (String name : List.of("lost_output", "lost_state")) {
            createTable(name, 1);
            broker.createTopic(name, 1);
            runCommand("ingest", name, writeFile("1,1,10"), "--until", formatTime(2))
                    .assertSuccess();
            Object[] command = createSuspendableCommand(name);
            publishers.put(name, CompletableFuture.supplyAsync(() -> runCommand(command), Thread::startVirtualThread));
            assertThat(readFirstValues(name)).hasSize(1);
            waitForState(name, TransactionState.COMPLETE_COMMIT);
        }
        truncateLogs(Map.of("lost_output", ALL_BUT_LAST_BATCH, "lost_state.australis-state", ALL_BUT_LAST_BATCH));

        for (Map.Entry<String, Future<CommandResult>> publisher : publishers.entrySet()) {
            String name = publisher.getKey();
            SUSPENSION.set(() -> waitForAbort(name));
            runCommand("ingest", name, writeFile("3,1,30"), "--close").assertSuccess();
            publisher.getValue().get().assertSuccess();
            assertThat(readFirstValues(name)).hasSize(2).doesNotHaveDuplicates();
        }
    }

    @Test
    void aPublisherThatWasReplacedMeanwhileExits() throws Exception {
        SUSPENSION.set(() -> {
            TransactionState state = waitForAbort("replaced");
            try (KafkaProducer<String, String> successor =
                    broker.createProducer(Map.of("transactional.id", "replaced"))) {
                successor.initTransactions();
            }
            return state;
        });
        publishRow("replaced").assertFailure("publishing from", "error: Kafka: ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"rows", "changes"})
    void theFirstStartTimeIsStoredAtOnceAndADropEndsTheOutput(String kind) throws Exception {
        String name = "started_" + kind;
        createTable(name, 1);
        broker.createTopic(name, 1);
        String config = "--kafka-config=" + broker.getConfigFile();
        String changes = "--changes=" + kind.equals("changes");
        try (CommandProcess publisher =
                startCommand("publish", name + "_rows", "--topic", name, config, changes, "--from", formatTime(2))) {
            publisher.waitForOutput("publishing from");
        }
        runCommand("ingest", name, writeFile("1,1,10", "3,1,30"), "--until", formatTime(9))
                .assertSuccess();
        readRecordUntil(name, 9);
        runCommand("sql", "-e", "DROP QUERY " + name + "_rows").assertSuccess();
        assertThat(runCommand("publish", name + "_rows", "--topic", name, config, changes, "--from", formatTime(5))
                        .assertSuccess()
                        .errors())
                .contains("published 1 records");
    }

    @ParameterizedTest
    @ValueSource(strings = {"rows", "changes"})
    void anEarlierStartTimeCorrectsOneFromWhichNothingWasPublished(String kind) throws Exception {
        String name = "future_" + kind;
        createTable(name, 1);
        broker.createTopic(name, 1);
        String config = "--kafka-config=" + broker.getConfigFile();
        String changes = "--changes=" + kind.equals("changes");
        try (CommandProcess publisher = startCommand(
                "publish", name + "_rows", "--topic", name, config, changes, "--from=2072-01-01T00:00:02Z")) {
            publisher.waitForOutput("publishing from");
        }
        runCommand("ingest", name, writeFile("1,1,10", "3,1,30"), "--close").assertSuccess();

        assertThat(runCommand("publish", name + "_rows", "--topic", name, config, changes, "--from", formatTime(2))
                        .assertSuccess()
                        .errors())
                .contains("published 1 records");
    }

    @Test
    void aStartTimeBeforeTheRetainedRecordIsNotKept() throws Exception {
        createTable("early", 1);
        broker.createTopic("early", 1);
        runCommand("sql", "-e", "CREATE QUERY brief WITH (replicas = 1, retention = '1s') AS SELECT n FROM early")
                .assertSuccess();
        int second = 1;
        do {
            second += 60;
            runWithInput("ts,n\n" + formatTime(second) + ",1\n", "ingest", "early", "--from=boundary")
                    .assertSuccess();
            Thread.sleep(500);
        } while (runCommand("subscribe", "brief", "--from", formatTime(0), "--until", formatTime(1))
                        .exitCode()
                == 0);
        String config = "--kafka-config=" + broker.getConfigFile();
        runCommand("publish", "brief", "--topic=early", config, "--from", formatTime(0))
                .assertFailure("is retained from");

        try (CommandProcess publisher =
                startCommand("publish", "brief", "--topic=early", config, "--from", formatTime(second))) {
            assertThat(publisher.waitForOutput("publishing from (\\S+) to").group(1))
                    .isEqualTo(formatTime(second));
        }
    }

    @Test
    void aStateBeyondTheSizeLimitOfARecordIsStoredAndRestored() throws Exception {
        createTable("large", 1, 2);
        broker.createTopic("large", 1);
        runCommand("sql", "-e", "CREATE QUERY keyed WITH (replicas = 1, key = 'n') AS SELECT n FROM large")
                .assertSuccess();
        int rowCount = 120_000;
        String[] rows = IntStream.range(0, rowCount)
                .mapToObj(row -> "1.%06d,1,%d".formatted(row, row))
                .toArray(String[]::new);
        Path configFile = Files.writeString(
                directory.resolve("large.properties"),
                Files.readString(broker.getConfigFile()) + "max.request.size=800000\n");
        Object[] command = {"publish", "keyed", "--topic=large", "--changes", "--kafka-config", configFile};
        runCommand("ingest", "large", writeFile(rows), "--all-streams").assertSuccess();
        try (CommandProcess publisher = startCommand(command);
                KafkaConsumer<String, String> consumer = broker.createConsumer("large")) {
            // A row that overtakes the backlog also has a tentative record.
            int confirmedCount = 0;
            while (confirmedCount < rowCount) {
                for (var record : consumer.poll(Duration.ofMillis(100))) {
                    confirmedCount += record.value().contains("\"confirmed\"") ? 1 : 0;
                }
                publisher.requireNoFailure();
            }
        }
        runCommand("ingest", "large", writeFile("2,2,1"), "--all-streams", "--close")
                .assertSuccess();

        assertThat(runCommand(command).assertSuccess().errors()).contains("published 1 records");
    }

    @Test
    void aTransactionWhoseMarkersKafkaHasLostIsAborted() throws Exception {
        assertPublishedAfterLostMarkers("hanging", Map.of("hanging", 1, "hanging.australis-state", 3));
    }

    @Test
    void aTransactionThatLacksOnlyTheMarkerOfItsStateIsCommitted() throws Exception {
        assertPublishedAfterLostMarkers("partial", Map.of("partial.australis-state", 3));
    }

    /** The two cases share one restart of the broker. */
    @Test
    void aTransactionThatLacksOnlyTheMarkerOfItsOutputKeepsItsOutcome() throws Exception {
        for (String name : List.of("aborted", "committed")) {
            createTable(name, 1);
            broker.createTopic(name, 1);
        }
        try (KafkaProducer<String, String> producer = broker.createProducer(Map.of("transactional.id", "aborted"))) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>("aborted", "aborted record")).get();
            producer.abortTransaction();
        }
        waitForAbort("aborted");
        runCommand("ingest", "committed", writeFile("1,1,10"), "--until", formatTime(2))
                .assertSuccess();
        try (CommandProcess _ = startCommand(createPublishCommand("committed"))) {
            assertThat(readFirstValues("committed")).hasSize(1);
            waitForState("committed", TransactionState.COMPLETE_COMMIT);
        }
        truncateLogs(Map.of("aborted", 1, "committed", 1));

        for (String name : List.of("aborted", "committed")) {
            runCommand("ingest", name, writeFile("3,1,30"), "--close").assertSuccess();
            runCommand(createPublishCommand(name)).assertSuccess();
        }

        assertThat(readFirstValues("aborted")).singleElement().asString().contains(":30");
        assertThat(readFirstValues("committed")).hasSize(2).doesNotHaveDuplicates();
    }

    /** The two cases share one restart of the broker. */
    @Test
    void aRepairNeedsNeitherTheRunThatCommittedNorAReadableOutput() throws Exception {
        for (String name : List.of("restarted", "blocked")) {
            createTable(name, 1);
            broker.createTopic(name, 1);
        }
        runCommand("ingest", "restarted", writeFile("1,1,10"), "--until", formatTime(2))
                .assertSuccess();
        try (CommandProcess _ = startCommand(createPublishCommand("restarted"))) {
            assertThat(readFirstValues("restarted")).hasSize(1);
            waitForState("restarted", TransactionState.COMPLETE_COMMIT);
        }
        runCommand("ingest", "restarted", writeFile(), "--close").assertSuccess();
        runCommand(createPublishCommand("restarted")).assertSuccess();
        try (KafkaProducer<String, String> blocker =
                broker.createProducer(Map.of("transactional.id", "blocker", "transaction.timeout.ms", "600000"))) {
            blocker.initTransactions();
            blocker.beginTransaction();
            blocker.send(new ProducerRecord<>("blocked", "open record")).get();
            runCommand("ingest", "blocked", writeFile("1,1,10"), "--close").assertSuccess();
            runCommand(createPublishCommand("blocked")).assertSuccess();
            waitForState("blocked", TransactionState.COMPLETE_COMMIT);
            truncateLogs(Map.of("restarted", ALL_BUT_LAST_BATCH, "blocked.australis-state", ALL_BUT_LAST_BATCH));

            for (String name : List.of("restarted", "blocked")) {
                assertThat(runCommand(createPublishCommand(name))
                                .assertSuccess()
                                .errors())
                        .contains("replaced it with a copy", "published 0 records");
            }
            blocker.abortTransaction();
        }

        assertThat(readFirstValues("restarted")).hasSize(1);
        assertThat(readFirstValues("blocked")).hasSize(1);
    }

    private static Object[] createPublishCommand(String name) {
        return new Object[] {
            "publish",
            name + "_rows",
            "--topic",
            name,
            "--transactional-id",
            name,
            "--kafka-config",
            broker.getConfigFile()
        };
    }

    /** Truncates the log of each topic to its first batches, which removes the commit marker of the row's transaction. */
    private static void assertPublishedAfterLostMarkers(String name, Map<String, Integer> batchCountsByTopic)
            throws Exception {
        createTable(name, 1);
        broker.createTopic(name, 1);
        runCommand("ingest", name, writeFile("1,1,10"), "--close").assertSuccess();
        Object[] command = createPublishCommand(name);
        runCommand(command).assertSuccess();
        waitForState(name, TransactionState.COMPLETE_COMMIT);
        truncateLogs(batchCountsByTopic);
        runCommand(command).assertSuccess();
        assertThat(readFirstValues(name)).hasSize(1);
    }

    private static void truncateLogs(Map<String, Integer> batchCountsByTopic) throws Exception {
        broker.close();
        for (Map.Entry<String, Integer> entry : batchCountsByTopic.entrySet()) {
            Path log = directory.resolve("kafka/data/" + entry.getKey() + "-0/" + "0".repeat(20) + ".log");
            ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(log));
            int size = 0;
            for (int batch = 0; batch < entry.getValue(); batch++) {
                int end = size + Long.BYTES + Integer.BYTES + bytes.getInt(size + Long.BYTES);
                if (entry.getValue() == ALL_BUT_LAST_BATCH && end == bytes.limit()) {
                    break;
                }
                size = end;
            }
            Files.write(log, Arrays.copyOf(bytes.array(), size));
        }
        broker.crashAndRestart();
    }

    /** Returns the values of the first poll that has any. */
    private static List<String> readFirstValues(String topic) {
        try (KafkaConsumer<String, String> consumer = broker.createConsumer(topic)) {
            List<String> values = new ArrayList<>();
            while (values.isEmpty()) {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
            }
            return values;
        }
    }

    private static CommandResult publishRow(String name) throws Exception {
        createTable(name, 1);
        broker.createTopic(name, 1);
        runCommand("ingest", name, writeFile("1,1,10"), "--close").assertSuccess();
        return runCommand(createSuspendableCommand(name));
    }

    private static Object[] createSuspendableCommand(String name) throws Exception {
        Path configFile = Files.writeString(
                directory.resolve(name + ".properties"),
                Files.readString(broker.getConfigFile()) + "transaction.timeout.ms=3000\ninterceptor.classes="
                        + SuspendingInterceptor.class.getName() + "\n");
        return new Object[] {
            "publish", name + "_rows", "--topic", name, "--transactional-id", name, "--kafka-config", configFile
        };
    }

    private static TransactionState waitForAbort(String transactionalId) throws Exception {
        return waitForState(transactionalId, TransactionState.COMPLETE_ABORT);
    }

    private static TransactionState waitForState(String transactionalId, TransactionState expectedState)
            throws Exception {
        try (Admin admin = broker.createAdmin()) {
            TransactionState state;
            do {
                Thread.sleep(100);
                state = admin.describeTransactions(List.of(transactionalId))
                        .description(transactionalId)
                        .get()
                        .state();
            } while (state != expectedState);
            return state;
        }
    }
}
