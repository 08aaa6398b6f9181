package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeProducersResult.PartitionProducerState;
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
import org.apache.kafka.common.metrics.KafkaMetric;
import org.apache.kafka.common.metrics.MetricsReporter;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** {@code publish} that is stopped before its first record, or suspended until Kafka has aborted its transaction. */
@Timeout(300)
class PublishTimeoutTest extends SingleNodeFixture {

    private static final int ALL_BUT_LAST_BATCH = Integer.MAX_VALUE;
    private static final AtomicReference<Callable<?>> SUSPENSION = new AtomicReference<>();
    private static final AtomicReference<Callable<?>> CONSUMER_CREATION_ACTION = new AtomicReference<>();
    private static final AtomicReference<Runnable> UNRESOLVED_BROKER_ACTION = new AtomicReference<>();
    private static final AtomicReference<Callable<?>> COPY_SUSPENSION = new AtomicReference<>();
    /** The transaction timeout of each producer that has loaded the interceptor, by transactional id. */
    private static final Map<String, List<Integer>> TIMEOUTS_MILLIS = new ConcurrentHashMap<>();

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
        public void onAcknowledgement(RecordMetadata metadata, Exception exception) {
            Callable<?> suspension =
                    isRepairProducer && metadata.topic().endsWith("-state") ? COPY_SUSPENSION.getAndSet(null) : null;
            if (suspension != null) {
                assertThatCode(suspension::call).doesNotThrowAnyException();
            }
        }

        @Override
        public void configure(Map<String, ?> settings) {
            isRepairProducer = String.valueOf(settings.get("transactional.id")).endsWith(".repair");
            if (settings.get("transaction.timeout.ms") instanceof Integer timeoutMillis) {
                TIMEOUTS_MILLIS
                        .computeIfAbsent(
                                String.valueOf(settings.get("transactional.id")), _ -> new CopyOnWriteArrayList<>())
                        .add(timeoutMillis);
            }
            Runnable outageAction =
                    settings.containsKey("transactional.id") ? UNRESOLVED_BROKER_ACTION.getAndSet(null) : null;
            if (outageAction != null) {
                outageAction.run();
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

    /** The transaction needs 8 s at each attempt, and the configured timeout is 3 s. */
    @Test
    void aTransactionThatNeedsLongerThanItsTimeoutIsCommitted() throws Exception {
        String name = "slow";
        SUSPENSION.set(new Callable<TransactionState>() {
            @Override
            public TransactionState call() throws Exception {
                if (fetchTimeoutMillis(name) >= 8000
                        || listTimeoutsMillis(name).stream().distinct().count() > 2) {
                    return TransactionState.ONGOING;
                }
                SUSPENSION.set(this);
                return waitForAbort(name);
            }
        });

        assertThat(publishRow(name).assertSuccess().errors()).contains("exceeded its timeout", "published 1 records");

        // On a slow machine, other transactions can time out too.
        int firstMillis = listTimeoutsMillis(name).getFirst();
        assertThat(listTimeoutsMillis(name).stream().distinct())
                .startsWith(firstMillis, 2 * firstMillis, 4 * firstMillis);
        assertPublishedOnce(name);
    }

    /** The producer with the doubled timeout fails, as it does above {@code transaction.max.timeout.ms}. */
    @Test
    void aRefusedTimeoutIsLoweredAgain() throws Exception {
        String name = "refused";
        CompletableFuture<Integer> acceptedMillis = new CompletableFuture<>();
        SUSPENSION.set(() -> {
            acceptedMillis.complete(listTimeoutsMillis(name).getLast());
            UNRESOLVED_BROKER_ACTION.set(() -> {
                throw new IllegalStateException("the transaction timeout is refused");
            });
            return waitForAbort(name);
        });

        assertThat(publishRow(name).assertSuccess().errors()).contains("published 1 records");

        int timeoutMillis = acceptedMillis.get();
        assertThat(listTimeoutsMillis(name)).containsSequence(timeoutMillis, 2 * timeoutMillis, timeoutMillis);
    }

    @Test
    void aBrokerNameThatDoesNotResolveInAnOutageIsRetried() throws Exception {
        SUSPENSION.set(() -> {
            UNRESOLVED_BROKER_ACTION.set(() -> {});
            return waitForAbort("unresolved");
        });
        assertThat(publishRow("unresolved").assertSuccess().errors())
                .contains("Failed to construct kafka producer; retrying", "published 1 records");
    }

    @Test
    void aPublisherThatIsReplacedInAnOutageDoesNotFenceItsSuccessor() throws Exception {
        try (KafkaProducer<String, String> successor = broker.createProducer(Map.of("transactional.id", "retrying"))) {
            SUSPENSION.set(() -> {
                UNRESOLVED_BROKER_ACTION.set(successor::initTransactions);
                return waitForAbort("retrying");
            });
            publishRow("retrying").assertFailure("; retrying", "another publisher has taken over");
            successor.beginTransaction();
            successor
                    .send(new ProducerRecord<>("retrying", "record of the successor"))
                    .get();
            successor.commitTransaction();
        }
        assertThat(readFirstValues("retrying")).containsExactly("record of the successor");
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
        try (CommandProcess _ = startCommand(createPublishCommand("aborted"));
                Admin admin = broker.createAdmin()) {
            while (admin.listTransactions().all().get().stream()
                    .noneMatch(listing -> listing.transactionalId().equals("aborted"))) {
                Thread.sleep(100);
            }
            waitForState("aborted", TransactionState.COMPLETE_COMMIT);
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

    /** The two cases share one restart of the broker. The first repair of the second fails, and the coordinator must still know the outcome. */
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
            runCommand(Stream.concat(Stream.of(createPublishCommand("blocked")), Stream.of("--from=beginning"))
                            .toArray())
                    .assertSuccess();
            waitForState("blocked", TransactionState.COMPLETE_COMMIT);
            truncateLogs(Map.of("restarted", ALL_BUT_LAST_BATCH, "blocked.australis-state", ALL_BUT_LAST_BATCH));

            Object[] failingCommand = createPublishCommand("blocked");
            failingCommand[failingCommand.length - 1] = Files.writeString(
                    directory.resolve("failing.properties"),
                    Files.readString(broker.getConfigFile()) + "metric.reporters=" + RepairFailure.class.getName()
                            + "\n");
            runCommand(failingCommand).assertFailure("producer");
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

    /** The cases share two restarts of the broker. The second removes a marker of the copy, and what follows it. */
    @Test
    void aCopyWhoseMarkerIsLostIsRepairedInTurn() throws Exception {
        List<String> names = List.of("copy_output", "copy_state", "copy_both", "state_copy");
        for (String name : names) {
            publishClosedTable(name);
        }
        truncateLogs(Map.of(
                "copy_output", 1, "copy_state", 1, "copy_both", 1, "state_copy.australis-state", ALL_BUT_LAST_BATCH));
        for (String name : names) {
            assertThat(runCommand(createPublishCommand(name)).assertSuccess().errors())
                    .contains("replaced it with a copy");
            waitForState(name + ".repair", TransactionState.COMPLETE_COMMIT);
        }
        truncateLogs(Map.of(
                "copy_output",
                2,
                "copy_state",
                3,
                "copy_state.australis-state",
                ALL_BUT_LAST_BATCH,
                "copy_both",
                2,
                "copy_both.australis-state",
                ALL_BUT_LAST_BATCH,
                "state_copy.australis-state",
                readBatches("state_copy.australis-state").size() - 2));

        for (String name : names) {
            assertPublishedOnce(name);
        }
    }

    @Test
    void anAbortedCopyWhoseMarkerIsLostDoesNotWaitForItsOriginal() throws Exception {
        String name = "aborted_copy";
        publishClosedTable(name);
        truncateLogs(Map.of(name, 1));
        COPY_SUSPENSION.set(() -> waitForAbort(name + ".repair"));
        runCommand(createSuspendableCommand(name)).assertFailure("error: Kafka: ");
        truncateLogs(Map.of(name + ".australis-state", ALL_BUT_LAST_BATCH));

        assertPublishedOnce(name);
    }

    /** Kafka replaces a producer id at its last epoch, and when its transactional id expires. The cases share one restart of the broker. */
    @Test
    void aTransactionOfAReplacedProducerIdIsRepaired() throws Exception {
        List<String> names = List.of("old_output", "old_state", "old_both");
        for (String name : names) {
            publishClosedTable(name);
        }
        broker.close();
        keepOpenBatchOfUnknownProducer("old_output", 0);
        keepOpenBatchOfUnknownProducer("old_state.australis-state", 2);
        keepOpenBatchOfUnknownProducer("old_both", 0);
        keepOpenBatchOfUnknownProducer("old_both.australis-state", 2);
        broker.crashAndRestart();

        for (String name : names) {
            assertPublishedOnce(name);
        }
    }

    @Test
    void twoPublishersRepairCommitsThatTheCoordinatorHasForgotten() throws Exception {
        assertRepairOfTwoPublishers("shared", false);
    }

    @Test
    @ExpectedToFail(value = "N2364", withExceptions = AssertionError.class)
    void twoPublishersRepairOverlappingCommitsThatTheCoordinatorHasForgotten() throws Exception {
        assertRepairOfTwoPublishers("overlapping", true);
    }

    /** The first publisher lacks its marker in the output topic, and the second in the state topic. With {@code hasOverlap}, the state of the first follows that of the second. */
    private static void assertRepairOfTwoPublishers(String name, boolean hasOverlap) throws Exception {
        createTable(name, 1);
        broker.createTopic(name, 1);
        runCommand("ingest", name, writeFile("1,1,10"), "--close").assertSuccess();
        Path configFile = Files.writeString(
                directory.resolve(name + ".properties"),
                Files.readString(broker.getConfigFile()) + "fetch.max.wait.ms=10\nmetric.reporters="
                        + FetchCountReporter.class.getName() + "\n");
        List<String> ids = List.of(name + "_first", name + "_second");
        List<Callable<CommandResult>> publishers = new ArrayList<>();
        for (String id : ids) {
            publishers.add(() -> runCommand(
                    "publish",
                    name + "_rows",
                    "--topic=" + name,
                    "--transactional-id",
                    id,
                    "--kafka-config",
                    configFile));
            publishers.getLast().call().assertSuccess();
            waitForState(id, TransactionState.COMPLETE_COMMIT);
        }
        broker.close();
        List<ByteBuffer> outputBatches = readBatches(name);
        outputBatches.remove(1);
        writeBatches(name, outputBatches);
        List<ByteBuffer> stateBatches = readBatches(name + ".australis-state");
        while (!getProducerIdAndEpoch(stateBatches.getLast()).equals(getProducerIdAndEpoch(outputBatches.get(1)))) {
            stateBatches.removeLast();
        }
        if (hasOverlap) {
            ByteBuffer firstProducerId =
                    getProducerIdAndEpoch(outputBatches.getFirst()).limit(Long.BYTES);
            stateBatches.sort(Comparator.comparing(
                    batch -> getProducerIdAndEpoch(batch).limit(Long.BYTES).equals(firstProducerId)));
            int lastOffsetDeltaIndex = 23;
            long offset = 0;
            for (ByteBuffer batch : stateBatches) {
                batch.putLong(0, offset);
                offset += batch.getInt(lastOffsetDeltaIndex) + 1;
            }
        }
        writeBatches(name + ".australis-state", stateBatches);
        broker.crashAndRestart();
        for (String id : ids) {
            // The coordinator then shows no more than one before Kafka 4.0 does, or one of an aborted transaction.
            try (KafkaProducer<String, String> producer = broker.createProducer(Map.of("transactional.id", id))) {
                producer.initTransactions();
            }
        }

        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<CommandResult>> results =
                    publishers.stream().map(executor::submit).toList();
            try {
                // Each waits for the other in turn. Unless both wait at once, one of two fetches returns records.
                int concurrentFetchCount = 0;
                Map<KafkaMetric, Object> fetchCounts = new HashMap<>();
                while (!results.stream().allMatch(Future::isDone)) {
                    concurrentFetchCount += FetchCountReporter.countFetchingConsumers(fetchCounts) > 1 ? 1 : 0;
                    assertThat(concurrentFetchCount)
                            .as("samples in which both publishers have fetched")
                            .isLessThan(200);
                    Thread.sleep(20);
                }
                for (Future<CommandResult> result : results) {
                    result.get().assertSuccess();
                }
            } finally {
                executor.shutdownNow();
            }
        }
        try (KafkaConsumer<String, String> consumer = broker.createConsumer(name)) {
            long endOffset = readBatches(name).getLast().getLong(0);
            int recordCount = 0;
            while (consumer.position(new TopicPartition(name, 0)) <= endOffset) {
                recordCount += consumer.poll(Duration.ofMillis(100)).count();
            }
            assertThat(recordCount).isEqualTo(ids.size());
        }
    }

    /** Detects blocked reads by their fetches. The number of those that return records does not depend on the machine's speed. */
    public static class FetchCountReporter implements MetricsReporter {
        private static final List<KafkaMetric> FETCH_COUNTS = new CopyOnWriteArrayList<>();

        /** Returns the number of consumers that have fetched since {@code previousCounts}, and updates those. */
        static int countFetchingConsumers(Map<KafkaMetric, Object> previousCounts) {
            int consumerCount = 0;
            for (KafkaMetric metric : FETCH_COUNTS) {
                Object fetchCount = metric.metricValue();
                Object previousCount = previousCounts.put(metric, fetchCount);
                consumerCount += previousCount == null || previousCount.equals(fetchCount) ? 0 : 1;
            }
            return consumerCount;
        }

        @Override
        public void init(List<KafkaMetric> metrics) {}

        @Override
        public void metricChange(KafkaMetric metric) {
            if (metric.metricName().name().equals("fetch-total")) {
                FETCH_COUNTS.add(metric);
            }
        }

        @Override
        public void metricRemoval(KafkaMetric metric) {
            FETCH_COUNTS.remove(metric);
        }

        @Override
        public void configure(Map<String, ?> settings) {}

        @Override
        public void close() {}
    }

    private static ByteBuffer getProducerIdAndEpoch(ByteBuffer batch) {
        int producerIdOffset = 43;
        return batch.slice(producerIdOffset, Long.BYTES + Short.BYTES);
    }

    /** Truncates the log after batch {@code index}, and gives that a producer id that no coordinator knows. */
    private static void keepOpenBatchOfUnknownProducer(String topic, int index) throws IOException {
        List<ByteBuffer> batches = readBatches(topic).subList(0, index + 1);
        ByteBuffer batch = batches.getLast();
        getProducerIdAndEpoch(batch).putLong(0, 1L << 40);
        int checksumOffset = 17;
        CRC32C checksum = new CRC32C();
        checksum.update(batch.duplicate().position(checksumOffset + Integer.BYTES));
        batch.putInt(checksumOffset, (int) checksum.getValue());
        writeBatches(topic, batches);
    }

    private static void publishClosedTable(String name) throws Exception {
        createTable(name, 1);
        broker.createTopic(name, 1);
        runCommand("ingest", name, writeFile("1,1,10"), "--close").assertSuccess();
        runCommand(createPublishCommand(name)).assertSuccess();
        waitForState(name, TransactionState.COMPLETE_COMMIT);
    }

    /** Runs the publisher, and requires that no transaction stays open and that a consumer reads the row once. */
    private static void assertPublishedOnce(String name) throws Exception {
        runCommand(createPublishCommand(name)).assertSuccess();
        TopicPartition partition = new TopicPartition(name, 0);
        try (Admin admin = broker.createAdmin();
                KafkaConsumer<String, String> consumer = broker.createConsumer(name)) {
            assertThat(admin.describeProducers(List.of(partition, new TopicPartition(name + ".australis-state", 0)))
                            .all()
                            .get()
                            .values())
                    .flatMap(PartitionProducerState::activeProducers)
                    .as(name)
                    .allMatch(
                            producer -> producer.currentTransactionStartOffset().isEmpty());
            long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
            int recordCount = 0;
            while (consumer.position(partition) < endOffset) {
                recordCount += consumer.poll(Duration.ofMillis(100)).count();
            }
            assertThat(recordCount).as(name).isEqualTo(1);
        }
    }

    private static Path getLogFile(String topic) {
        return directory.resolve("kafka/data/" + topic + "-0/" + "0".repeat(20) + ".log");
    }

    private static List<ByteBuffer> readBatches(String topic) throws IOException {
        byte[] bytes = Files.readAllBytes(getLogFile(topic));
        List<ByteBuffer> batches = new ArrayList<>();
        for (int start = 0, end; start < bytes.length; start = end) {
            end = start + Long.BYTES + Integer.BYTES + ByteBuffer.wrap(bytes).getInt(start + Long.BYTES);
            batches.add(ByteBuffer.wrap(bytes).slice(start, end - start));
        }
        return batches;
    }

    private static void writeBatches(String topic, List<ByteBuffer> batches) throws IOException {
        try (FileChannel file =
                FileChannel.open(getLogFile(topic), StandardOpenOption.WRITE, StandardOpenOption.TRUNCATE_EXISTING)) {
            for (ByteBuffer batch : batches) {
                file.write(batch.duplicate());
            }
        }
    }

    /** Stops a publisher before it copies a record. */
    public static final class RepairFailure extends FetchCountReporter {
        @Override
        public void metricChange(KafkaMetric metric) {}

        @Override
        public void configure(Map<String, ?> settings) {
            if (String.valueOf(settings.get("transactional.id")).endsWith(".repair")) {
                throw new IllegalStateException("the producer of the repair is disabled");
            }
        }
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
        publishClosedTable(name);
        truncateLogs(batchCountsByTopic);
        assertPublishedOnce(name);
    }

    private static void truncateLogs(Map<String, Integer> batchCountsByTopic) throws Exception {
        broker.close();
        for (Map.Entry<String, Integer> entry : batchCountsByTopic.entrySet()) {
            List<ByteBuffer> batches = readBatches(entry.getKey());
            int batchCount = entry.getValue() == ALL_BUT_LAST_BATCH ? batches.size() - 1 : entry.getValue();
            writeBatches(entry.getKey(), batches.subList(0, batchCount));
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

    private static List<Integer> listTimeoutsMillis(String transactionalId) {
        return TIMEOUTS_MILLIS.getOrDefault(transactionalId, List.of());
    }

    private static long fetchTimeoutMillis(String transactionalId) throws Exception {
        try (Admin admin = broker.createAdmin()) {
            return admin.describeTransactions(List.of(transactionalId))
                    .description(transactionalId)
                    .get()
                    .transactionTimeoutMs();
        }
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
