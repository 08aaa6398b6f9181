package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.australis.runtime.Directories;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code ingest --topic} passes no record that it has not read, and a restart continues like an uninterrupted run. */
@Timeout(90)
class KafkaInputTest extends RestoreFixture {
    private static KafkaBroker broker;

    @BeforeAll
    static void startBroker() throws Exception {
        broker = new KafkaBroker(directory.resolve("kafka"));
    }

    @AfterAll
    static void stopBroker() {
        broker.close();
    }

    @Test
    void theClockDoesNotPassARecordBehindAnOpenTransaction() throws Exception {
        createTableAndTopic("blocked");
        try (KafkaProducer<String, String> producer = broker.createProducer(Map.of("transactional.id", "blocked"))) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>("blocked", formatJson(1, 1))).get();
            sendValues("blocked", 0, formatJson(2, 1));
            try (CommandProcess agent = startCommand(createCommand("blocked", "--max-lag=100ms"))) {
                waitForCommittedOffsets("blocked");
                agent.waitForOutput("rows read 0");
                producer.abortTransaction();
                assertThat(readRecordUntil("blocked", 9)).isEqualTo("1,11,2");
            }
        }
    }

    @Test
    void theEndOfTheTopicIncludesARecordBehindAnOpenTransaction() throws Exception {
        createTableAndTopic("ending");
        try (KafkaProducer<String, String> producer = broker.createProducer(Map.of("transactional.id", "ending"))) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>("ending", formatJson(1, 1))).get();
            sendValues("ending", 0, formatJson(2, 1));
            try (CommandProcess _ = startCommand(createCommand("ending", "--exit-at-end", "--close"))) {
                waitForCommittedOffsets("ending");
                producer.abortTransaction();
                assertThat(readRecord("ending")).isEqualTo("1,11,2");
            }
        }
    }

    @Test
    void theFirstRecordOfAPartitionMayLackAKeyOfAnExpression() throws Exception {
        createTable("optional", 1);
        broker.createTopic("optional", 2);
        sendValues("optional", 0, "{\"ts\":\"" + formatTime(1) + "\",\"id\":1,\"sigma\":5}");
        sendValues("optional", 1, "{\"ts\":\"" + formatTime(2) + "\",\"id\":1}");
        runCommand(createCommand("optional", "--exit-at-end", "--close", "--set=n = sigma"))
                .assertSuccess();
        assertThat(readRecord("optional")).isEqualTo("1,11,5 1,11,");
    }

    /** The records' timestamps are 90 s slow, and the rows before the pause are 200 s old. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rowsWhoseRecordTimesAreSlowAreSentAfterAPause(boolean exitsAtEnd) throws Exception {
        String name = "slow_" + exitsAtEnd;
        createTableAndTopic(name);
        try (KafkaProducer<String, String> producer = broker.createProducer(Map.of())) {
            sendBlockWithSlowTimestamp(producer, name, Instant.now().minusSeconds(200));
            sendBlockWithSlowTimestamp(producer, name, Instant.now());
            try (CommandProcess agent =
                    startCommand(createCommand(name, "--marker=#end", "--exit-at-end=" + exitsAtEnd))) {
                while (!exitsAtEnd && !agent.readOutput().matches("(?s).*acknowledged ([2-9]|\\d\\d).*")) {
                    sendBlockWithSlowTimestamp(producer, name, Instant.now());
                    Thread.sleep(200);
                }
                agent.waitForOutput("acknowledged ([2-9]|\\d\\d)");
            }
        }
    }

    @Test
    void theBoundaryDoesNotPassAnAddedPartition() throws Exception {
        createTableAndTopic("grown");
        sendValues("grown", 0, formatJson(1, 1), formatJson(3, 1));
        try (CommandProcess _ = startCommand(createCommand("grown", "--on-error=skip"));
                Admin admin = broker.createAdmin()) {
            readRecordUntil("grown", 2);
            admin.createPartitions(Map.of("grown", NewPartitions.increaseTo(2)))
                    .all()
                    .get();
            sendValues("grown", 1, formatJson(4, 1), formatJson(9, 1));
            sendValues("grown", 0, formatJson(9, 1));
            assertThat(readRecordUntil("grown", 8)).isEqualTo("1,11,1 1,11,3 1,11,4");
        }
    }

    /** The records before the statement have the field too, so their repetition would contradict the record. */
    @Test
    void aColumnThatIsAddedDuringTheRunGetsItsField() throws Exception {
        createTableAndTopic("widened");
        IntFunction<String> formatTagged =
                second -> formatJson(second, 1).replace("}", ",\"tag\":\"t" + second + "\"}");
        sendValues("widened", 0, formatTagged.apply(1), formatTagged.apply(3), formatTagged.apply(5));
        try (CommandProcess _ = startCommand(createCommand("widened"))) {
            readRecordUntil("widened", 4);
            runCommand("sql", "-e", "ALTER TABLE widened ADD COLUMN tag VARCHAR")
                    .assertSuccess();
            sendValues("widened", 0, formatTagged.apply(7), formatTagged.apply(9));
            assertThat(readRecordUntil("widened", 8)).isEqualTo("1,11,1 1,11,3 1,11,5 1,11,7");
        }
        assertThat(runCommand("sql", "-e", "SELECT tag FROM widened WHERE n = 7", "--format=csv")
                        .output()
                        .lines())
                .containsExactly("tag", "t7");
    }

    @Test
    void aStreamThatIsCreatedDuringTheRunIsAccepted() throws Exception {
        createTableAndTopic("extended");
        sendValues("extended", 0, formatJson(3, 1));
        try (CommandProcess agent = startCommand(createCommand("extended", "--all-streams"))) {
            readRecordUntil("extended", 2);
            runCommand("sql", "-e", "CREATE STREAM '2' INTO extended WITH (site = '12', start = 'earliest')")
                    .assertSuccess();
            sendValues("extended", 0, formatJson(50, 2), formatJson(90, 1));
            agent.waitForOutput("rows read 3");
            assertThat(readRecordUntil("extended", 80)).isEqualTo("1,11,3 2,12,50");
        }
    }

    @Test
    void aRecreatedTopicIsReadAfterAGap() throws Exception {
        createTableAndTopic("recreated");
        sendValues("recreated", 0, formatJson(1, 1), "#end " + formatTime(2));
        Object[] command = createCommand("recreated", "--marker=#end");
        try (CommandProcess agent = startCommand(command);
                Admin admin = broker.createAdmin()) {
            readRecordUntil("recreated", 2);
            agent.sendSignal("STOP");
            admin.deleteTopics(List.of("recreated")).all().get();
            while (admin.listTopics().names().get().contains("recreated")) {
                Thread.sleep(20);
            }
            broker.createTopic("recreated", 1);
            sendValues("recreated", 0, formatJson(3, 1), formatJson(4, 1), formatJson(5, 1), "#end " + formatTime(9));
            agent.sendSignal("CONT");
            assertThat(agent.waitForOutput("created again|boundary 2027-01-01.00:00:09")
                            .group())
                    .isEqualTo("created again");
        }
        sendValues("recreated", 0, formatJson(10, 1), "#end " + formatTime(12), "#end " + formatTime(14));
        runCommand(createCommand("recreated", "--marker=#end", "--exit-at-end")).assertFailure("4 rows of holes");
        assertThat(listStatuses("recreated").getFirst().listHoles()).containsExactly(GapTest.createSpan(2, 12));
    }

    @Test
    void liveRecordsAreReadWhileNoneIsAcknowledged() throws Exception {
        runCommand("sql", "-e", "CREATE TABLE wide (ts TIMESTAMP(9), s VARCHAR); CREATE STREAM 'a' INTO wide")
                .assertSuccess();
        broker.createTopic("wide", 1);
        String text = "x".repeat(100_000);
        try (CommandProcess agent = startCommand(createCommand("wide"));
                KafkaProducer<String, String> producer = broker.createProducer(Map.of())) {
            waitForCommittedOffsets("wide");
            restartNode(() -> assertTimeoutPreemptively(Duration.ofSeconds(60), () -> {
                for (int index = 0; index < 900; index++) {
                    producer.send(new ProducerRecord<>(
                                    "wide", "{\"ts\":\"" + Instant.now() + "\",\"s\":\"" + index + text + "\"}"))
                            .get();
                }
                agent.waitForOutput("rows read 900");
            }));
        }
    }

    @Test
    void expiredOffsetsWithDeletedRecordsLeaveAGapAlsoWithResume() throws Exception {
        createTableAndTopic("expired");
        sendValues("expired", 0, formatJson(1, 1));
        runCommand(createCommand("expired", "--exit-at-end")).assertSuccess();
        sendValues("expired", 0, formatJson(2, 1), formatJson(3, 1));
        try (Admin admin = broker.createAdmin()) {
            admin.deleteRecords(Map.of(new TopicPartition("expired", 0), RecordsToDelete.beforeOffset(2)))
                    .all()
                    .get();
            admin.deleteConsumerGroups(List.of("expired")).all().get();
        }
        for (int attempt = 0; attempt < 2; attempt++) {
            runCommand(createCommand("expired", "--exit-at-end", "--resume=" + (attempt > 0)))
                    .assertFailure("1 rows of holes");
        }
        runCommand("ingest", "expired", writeFile("1,1,1", "2,1,2", "3,1,3")).assertSuccess();
        runCommand(createCommand("expired", "--exit-at-end", "--resume", "--close"))
                .assertSuccess();
        assertThat(readRecord("expired")).isEqualTo("1,11,1 1,11,2 1,11,3");
    }

    @Test
    void resumeStoresTheRowsThatACommittedSpanLacks() throws Exception {
        createTableAndTopic("skipped");
        runCommand("ingest", "skipped", writeFile("1,1,1", "3,1,3")).assertSuccess();
        sendValues("skipped", 0, formatJson(2, 1), formatJson(5, 1));

        runCommand(createCommand(
                        "skipped",
                        "--exit-at-end",
                        "--resume",
                        "--from=beginning",
                        "--close",
                        "--spool=" + directory.resolve("skipped")))
                .assertSuccess();

        assertThat(readRecord("skipped")).isEqualTo("1,11,1 1,11,3 1,11,5");
        assertThat(Files.readAllLines(directory.resolve("skipped/skipped.rejected.jsonl")))
                .singleElement()
                .asString()
                .contains("\"n\":2");
    }

    /** The posted segment stands for a live segment that a killed run has committed before its backlog. */
    @Test
    void aRestartFillsAHoleWithoutRows() throws Exception {
        createTableAndTopic("quiet");
        Object[] command = createCommand("quiet", "--exit-at-end", "--marker=#end");
        sendValues("quiet", 0, formatJson(1, 1), "#end " + formatTime(2));
        runCommand(command).assertSuccess();
        String segment =
                "{\"stream\":\"1\",\"from\":\"" + formatTime(5) + "\",\"to\":\"" + formatTime(6) + "\",\"rows\":[]}";
        assertThat(postSegments("quiet", segment).statusCode()).isEqualTo(200);
        sendValues("quiet", 0, "#end " + formatTime(8));
        assertThat(runCommand(command).assertSuccess().errors()).doesNotContain("lacks");
        assertThat(readRecordUntil("quiet", 8)).isEqualTo("1,11,1");
    }

    @Test
    void aRestartAcceptsAFirstRecordWithoutTheKeysOfSet() throws Exception {
        createTableAndTopic("nested");
        String set = "--set=n = CAST(candidate.ra AS INT)";
        sendValues("nested", 0, formatCandidate(1, "{\"ra\":1}"));
        runCommand(createCommand("nested", "--exit-at-end", set)).assertSuccess();
        sendValues("nested", 0, formatCandidate(2, "null"), formatCandidate(3, "{\"ra\":3,\"dec\":0}"));
        runCommand(createCommand("nested", "--exit-at-end", set, "--close")).assertSuccess();
        assertThat(readRecord("nested")).isEqualTo("1,11,1 1,11, 1,11,3");
    }

    @Test
    void aMarkerMayHaveTheRegistryPrefix() throws Exception {
        createTableAndTopic("prefixed");
        sendValues("prefixed", 0, formatJson(1, 1), "\0\0\0\0\1{\"boundary\":\"" + formatTime(4) + "\"}");
        runCommand(createCommand("prefixed", "--exit-at-end", "--marker={\"boundary\""))
                .assertSuccess();
        assertThat(readRecordUntil("prefixed", 4)).isEqualTo("1,11,1");
    }

    /** The first run fails at the late row, before a periodic commit covers it. */
    @Test
    void aRestartOnAnotherMachineRejectsTheRowThatTheClockHasRejected() throws Exception {
        createTableAndTopic("migrated");
        String[] options = {"--max-lag=100ms", "--max-disorder=1h", "--on-error=skip"};
        sendValues("migrated", 0, formatJson(1, 1));
        try (CommandProcess agent = startCommand(createCommand("migrated", options[0], options[1]));
                KafkaProducer<String, String> producer = broker.createProducer(Map.of())) {
            producer.partitionsFor("migrated");
            readRecordUntil("migrated", 2);
            Instant time = Instant.now().truncatedTo(ChronoUnit.MILLIS);
            runCommand("subscribe", "migrated_rows", "--stable-only", "--until", time.plusMillis(1))
                    .assertSuccess();
            producer.send(new ProducerRecord<>("migrated", "{\"ts\":\"" + time + "\",\"n\":2}"))
                    .get();
            assertThat(agent.waitForExit()).isOne();
        }
        Directories.deleteRecursively(directory.resolve("boundaries"));

        assertThat(runCommand(createCommand("migrated", options[0], options[1], options[2], "--exit-at-end", "--close"))
                        .errors())
                .doesNotContain("error");
        assertThat(readRecord("migrated")).isEqualTo("1,11,1");
    }

    @Test
    void theEndOfTheTopicDoesNotEndABlock() throws Exception {
        createTable("periodic", 1);
        broker.createTopic("periodic", 2);
        Object[] command = createCommand("periodic", "--exit-at-end", "--marker=#end", "--on-error=skip");
        sendValues("periodic", 0, formatJson(1, 1), "#end " + formatTime(4), formatJson(7, 1));
        sendValues("periodic", 1, "#end " + formatTime(4), formatJson(6, 1), "#end " + formatTime(8));
        runCommand(command).assertSuccess();
        sendValues("periodic", 0, formatJson(5, 1), "#end " + formatTime(8));

        runCommand(command).assertSuccess();

        assertThat(readRecordUntil("periodic", 8)).isEqualTo("1,11,1 1,11,5 1,11,6 1,11,7");
    }

    @Test
    void aMalformedFirstRecordDoesNotSupplyTheKeysOfSet() throws Exception {
        createTableAndTopic("malformed");
        String set = "--set=n = CAST(candidate.ra AS INT)";
        sendValues("malformed", 0, "test", formatCandidate(1, "{\"ra\":1}"));

        runCommand(createCommand("malformed", "--exit-at-end", set, "--on-error=skip"))
                .assertSuccess();
        runWithInput(
                        "{\"ts\"\n" + formatCandidate(2, "{\"ra\":2}"),
                        "ingest",
                        "malformed",
                        "--from=boundary",
                        set,
                        "--on-error=skip",
                        "--close")
                .assertSuccess();

        assertThat(readRecord("malformed")).isEqualTo("1,11,1 1,11,2");
    }

    /** The raised option has the same effect as the time that passes before a restart. */
    @Test
    void aRestartOnAnotherMachineRejectsTheRowThatWasAheadOfTheClock() throws Exception {
        createTableAndTopic("premature");
        String futureRow =
                "{\"ts\":\"" + Instant.now().plusSeconds(3600).truncatedTo(ChronoUnit.MILLIS) + "\",\"n\":99}";
        sendValues("premature", 0, formatJson(3, 1), futureRow, formatJson(4, 1));
        try (CommandProcess _ = startCommand(createCommand("premature", "--on-error=skip"))) {
            readRecordUntil("premature", 3);
        }
        Directories.deleteRecursively(directory.resolve("boundaries"));
        runCommand("sql", "-e", "ALTER TABLE premature SET (max_clock_skew = 'unlimited')")
                .assertSuccess();

        runCommand(createCommand("premature", "--on-error=skip", "--exit-at-end", "--close"))
                .assertSuccess();

        assertThat(readRecord("premature")).isEqualTo("1,11,3 1,11,4");
    }

    @Test
    void aResetFillsALostSpanOnlyWhereEveryPartitionCoversIt() throws Exception {
        Object[] command = ingestTopicAndRestore("uneven");
        resetOffsets("uneven", 0, 3);

        runCommand(command).assertFailure("lacks [" + formatTime(3) + ", " + formatTime(8) + ")");

        resetOffsets("uneven", 0, 0);
        runCommand(command).assertSuccess();
        assertThat(readRecordUntil("uneven", 8)).isEqualTo("1,11,0 1,11,1 1,11,3 1,11,4 1,11,6 1,11,7");
    }

    @Test
    void aResetToMarkersBeforeALostSpanFillsIt() throws Exception {
        Object[] command = ingestTopicAndRestore("rewound");
        resetOffsets("rewound", 1, 1);

        assertThat(runCommand(command).assertSuccess().errors()).doesNotContain("lacks");

        assertThat(readRecordUntil("rewound", 8)).isEqualTo("1,11,0 1,11,1 1,11,3 1,11,4 1,11,6 1,11,7");
    }

    /** Each of two partitions has three blocks of a row and a marker. The restore loses the last two. Returns the command. */
    private Object[] ingestTopicAndRestore(String name) throws Exception {
        createTable(name, 1);
        broker.createTopic(name, 2);
        Object[] command = createCommand(name, "--exit-at-end", "--marker=#end", "--resume");
        for (int second = 0; second < 9; second += 3) {
            for (int partition = 0; partition < 2; partition++) {
                sendValues(name, partition, formatJson(second + partition, 1), "#end " + formatTime(second + 2));
            }
            if (second == 0) {
                runCommand(command).assertSuccess();
                restartNode(this::saveCopy);
            }
        }
        runCommand(command).assertSuccess();
        restartNode(this::restoreCopy);
        return command;
    }

    private static void resetOffsets(String name, long firstOffset, long secondOffset) throws Exception {
        try (Admin admin = broker.createAdmin()) {
            admin.alterConsumerGroupOffsets(
                            name,
                            Map.of(
                                    new TopicPartition(name, 0),
                                    new OffsetAndMetadata(firstOffset),
                                    new TopicPartition(name, 1),
                                    new OffsetAndMetadata(secondOffset)))
                    .all()
                    .get();
        }
    }

    private static void createTableAndTopic(String name) throws Exception {
        createTable(name, 1);
        broker.createTopic(name, 1);
    }

    private static Object[] createCommand(String name, String... options) {
        return broker.createIngestCommand(name, options);
    }

    private static void sendValues(String topic, int partition, String... values) throws Exception {
        broker.sendValues(topic, partition, values);
    }

    private static void waitForCommittedOffsets(String group) throws Exception {
        try (Admin admin = broker.createAdmin()) {
            while (admin.listConsumerGroupOffsets(group)
                    .partitionsToOffsetAndMetadata()
                    .get()
                    .isEmpty()) {
                Thread.sleep(50);
            }
        }
    }

    private static void sendBlockWithSlowTimestamp(KafkaProducer<String, String> producer, String topic, Instant now)
            throws Exception {
        Instant time = now.truncatedTo(ChronoUnit.MILLIS);
        for (String value : List.of("{\"ts\":\"" + time + "\",\"id\":1,\"n\":1}", "#end " + time.plusMillis(1))) {
            producer.send(new ProducerRecord<>(topic, 0, time.minusSeconds(90).toEpochMilli(), null, value))
                    .get();
        }
    }

    static String formatJson(int second, int stream) {
        return "{\"ts\":\"" + formatTime(second) + "\",\"id\":" + stream + ",\"n\":" + second + "}";
    }

    private static String formatCandidate(int second, String candidate) {
        return "{\"ts\":\"" + formatTime(second) + "\",\"candidate\":" + candidate + "}";
    }
}
