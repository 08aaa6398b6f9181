package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.cli.KafkaInputTest.formatJson;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code ingest --topic} declares no span complete whose records Kafka has lost, or whose producers may still have them. */
@Timeout(300)
class KafkaLossTest extends SingleNodeFixture {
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
    void aCompactedTopicIsRefused() throws Exception {
        createTable("compacted", 1);
        broker.createTopic(new NewTopic("compacted", 1, (short) 1).configs(Map.of("cleanup.policy", "compact,delete")));
        runCommand(createCommand("compacted", "--exit-at-end")).assertFailure("is compacted");
    }

    @Test
    void theRecordsThatReplaceLostOnesAreReadAfterAGap() throws Exception {
        createTableAndTopic("truncated", 1);
        sendValues("truncated", formatJson(1, 1), formatJson(2, 1));
        runCommand(createCommand("truncated", "--exit-at-end")).assertSuccess();
        broker.crashAndLoseRecords("truncated");
        sendValues("truncated", formatJson(4, 1), formatJson(6, 1), formatJson(8, 1));
        runCommand(createCommand("truncated", "--exit-at-end", "--on-gap=abandon", "--close"))
                .assertSuccess();
        assertThat(readRecord("truncated")).isEqualTo("1,11,1 1,11,2 1,11,6 1,11,8");
        assertThat(listStatuses("truncated").getFirst().abandonedSpans()).hasSize(1);
    }

    /** The rows of seconds 2 and 4 are not committed when Kafka loses that of second 5 together with the group's last offset. */
    @Test
    void theRecordsBeforeATruncationAreSentAlsoIfTheGroupHasLostItsOffset() throws Throwable {
        createTableAndTopic("cut", 1);
        String[] options = {"--exit-at-end", "--marker=#end", "--on-gap=abandon"};
        sendValues("cut", formatJson(0, 1), "#end " + formatTime(1));
        runCommand(createCommand("cut", options)).assertSuccess();
        sendValues("cut", formatJson(2, 1), "#end " + formatTime(3), formatJson(4, 1));
        broker.crashAndLoseWrites(List.of("cut", "__consumer_offsets"), () -> {
            sendValues("cut", formatJson(5, 1));
            // With a prefix that no line has, the run fetches all records and sends none.
            runCommand(createCommand("cut", "--exit-at-end", "--marker=#other", "--on-error=skip"))
                    .assertSuccess();
        });
        sendValues("cut", "#end " + formatTime(6), "#end " + formatTime(7), formatJson(8, 1), "#end " + formatTime(9));

        runCommand(createCommand("cut", options)).assertSuccess();
        sendValues("cut", formatJson(9, 1), "#end " + formatTime(10));
        runCommand(createCommand("cut", options)).assertSuccess();

        assertThat(readRecordUntil("cut", 10)).isEqualTo("1,11,0 1,11,2 1,11,8 1,11,9");
        assertThat(listStatuses("cut").getFirst().abandonedSpans()).containsExactly(GapTest.createSpan(3, 7));
        assertThat(directory.resolve("spool/cut.abandoned.jsonl")).content().hasLineCount(1);
    }

    /** An aborted record stands for a compacted one, since a consumer sees the same. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void offsetsThatWereSkippedWhileTheTopicWasCompactedLeaveAGap(boolean losesOffsets) throws Exception {
        String name = "repaired_" + losesOffsets;
        createTable(name, 1);
        AgentInput.Topic topic = new AgentInput.Topic(broker, name);
        try (topic;
                KafkaProducer<String, String> producer = broker.createProducer(Map.of("transactional.id", name))) {
            String[] options = {"--exit-at-end", "--on-gap=abandon"};
            sendValues(name, formatJson(1, 1));
            runCommand(createCommand(name, options)).assertSuccess();
            topic.setCleanupPolicy("compact");
            while (runCommand(createCommand(name, options)).exitCode() == 0) {
                Thread.sleep(100);
            }
            topic.setCleanupPolicy("delete");
            if (losesOffsets) {
                try (Admin admin = broker.createAdmin()) {
                    admin.deleteConsumerGroups(List.of(name)).all().get();
                }
            }
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(name, 0, "key", formatJson(3, 1)))
                    .get();
            producer.abortTransaction();
            // The abort marker must precede the next rows.
            while (topic.fetchEndOffset() < 3) {
                Thread.sleep(100);
            }
            try (KafkaProducer<String, String> plainProducer = broker.createProducer(Map.of())) {
                for (int second : new int[] {5, 8}) {
                    plainProducer
                            .send(new ProducerRecord<>(name, 0, "key" + second, formatJson(second, 1)))
                            .get();
                }
            }
            while (runCommand(createCommand(name, options)).errors().contains("is compacted")) {
                Thread.sleep(100);
            }
        }

        assertThat(readRecordUntil(name, 8)).isEqualTo("1,11,1");
        assertThat(listStatuses(name).getFirst().abandonedSpans()).hasSize(1);
    }

    /** The group's offsets precede the last committed rows, as after a kill, and only one partition still has its share of those. */
    @Test
    void theRowsThatAnIntactPartitionRepeatsDoNotContradictTheRecord() throws Exception {
        createTable("partial", 1);
        broker.createTopic("partial", 2);
        broker.sendValues("partial", 0, formatJson(1, 1));
        broker.sendValues("partial", 1, formatJson(1, 1));
        runCommand(createCommand("partial", "--exit-at-end")).assertSuccess();
        try (Admin admin = broker.createAdmin()) {
            Map<TopicPartition, OffsetAndMetadata> offsets = admin.listConsumerGroupOffsets("partial")
                    .partitionsToOffsetAndMetadata()
                    .get();
            broker.sendValues("partial", 0, formatJson(2, 1), formatJson(3, 1));
            broker.sendValues("partial", 1, formatJson(2, 1));
            runCommand(createCommand("partial", "--exit-at-end")).assertSuccess();
            admin.alterConsumerGroupOffsets("partial", offsets).all().get();
            admin.deleteRecords(Map.of(new TopicPartition("partial", 0), RecordsToDelete.beforeOffset(3)))
                    .all()
                    .get();
        }
        broker.sendValues("partial", 0, formatJson(5, 1), formatJson(8, 1));

        runCommand(createCommand("partial", "--exit-at-end", "--on-gap=abandon", "--close"))
                .assertSuccess();

        assertThat(readRecord("partial")).isEqualTo("1,11,1 1,11,1 1,11,2 1,11,2 1,11,3 1,11,8");
    }

    /** The agent outlives the broker, and fails while the node has not received the rows of seconds 2 and 3. */
    @Test
    void aLossInOnePartitionWhileSegmentsAreInFlightStopsNoLaterRun() throws Throwable {
        String name = "in_flight";
        createTable(name, 1);
        broker.createTopic(name, 2);
        NodeOutage outage = new NodeOutage();
        try (CommandProcess agent = startCommand(createCommand(name, "--marker=#end"))) {
            sendToBothPartitions(name, formatJson(0, 1), "#end " + formatTime(1));
            agent.waitForOutput("acknowledged 2");
            outage.stopNode();
            sendToBothPartitions(name, formatJson(2, 1), "#end " + formatTime(3));
            broker.crashAndLoseWrites(List.of(name), () -> {
                sendToBothPartitions(name, formatJson(3, 1), "#end " + formatTime(4));
                agent.waitForOutput("rows read 6");
            });
            assertThat(agent.waitForExit()).isOne();
        } finally {
            outage.startNode();
        }
        sendToBothPartitions(
                name, "#end " + formatTime(6), "#end " + formatTime(7), formatJson(8, 1), "#end " + formatTime(9));

        runCommand(createCommand(name, "--marker=#end", "--exit-at-end", "--on-gap=abandon"))
                .assertSuccess();

        assertThat(listStatuses(name).getFirst().listHoles()).isEmpty();
        assertThat(readRecordUntil(name, 9)).isEqualTo("1,11,0 1,11,0 1,11,2 1,11,2 1,11,8 1,11,8");
        assertThat(listStatuses(name).getFirst().abandonedSpans()).containsExactly(GapTest.createSpan(3, 7));
    }

    @Test
    void theBacklogOfOneProducerMakesNoRowOfAnotherLate() throws Exception {
        createTableAndTopic("merged", 1);
        sendValues("merged", formatJson(1, 1), formatJson(8, 1), formatJson(2, 1), formatJson(7, 1));
        try (CommandProcess agent = startCommand(createCommand("merged", "--max-lag=1s"))) {
            agent.waitForOutput("acknowledged 4");
            assertThat(readRecordUntil("merged", 9)).isEqualTo("1,11,1 1,11,2 1,11,7 1,11,8");
        }
    }

    /** The group's boundary is old, so the clock is suspended for two minutes. */
    @Test
    void anAgentThatRestartsWithItsBrokerWaitsForTheProducers() throws Exception {
        createTableAndTopic("rebooted", 1);
        sendValues("rebooted", formatJson(1, 1));
        runCommand(createCommand("rebooted", "--exit-at-end")).assertSuccess();
        broker.crashAndRestart();
        assertClockIsSuspended("rebooted", 0);
    }

    /** The second agent commits an offset of the current leader, so only its stored suspension tells the third of the outage. */
    @Test
    void aSecondRestartContinuesTheWaitForTheProducers() throws Exception {
        createTableAndTopic("restarted", 1);
        sendValues("restarted", formatJson(0, 1));
        runCommand(createCommand("restarted", "--exit-at-end")).assertSuccess();
        broker.crashAndRestart();
        sendValues("restarted", formatJson(1, 1));
        runCommand(createCommand("restarted", "--exit-at-end", "--max-lag=100ms"))
                .assertSuccess();
        assertClockIsSuspended("restarted", 0);
    }

    /** An outage may have ended just before the start, although the leader is the same and no agent has seen one. */
    @Test
    void theTimeWithoutAnAgentCountsAsAnOutage() throws Exception {
        createTableAndTopic("unobserved", 1);
        sendValues("unobserved", formatJson(1, 1));
        runCommand(createCommand("unobserved", "--exit-at-end")).assertSuccess();
        assertClockIsSuspended("unobserved", 0);
    }

    /** The stream's boundary is days old, which would suspend the clock for 120 s. */
    @Test
    void aNewGroupDoesNotWaitForTheAgeOfABoundaryThatFilesHaveSet() throws Exception {
        String name = "after_files";
        createTableAndTopic(name, 1);
        runCommand("ingest", name, writeFile("1,1,1")).assertSuccess();
        sendValues(name, formatJson(2, 1));
        long startNanos = System.nanoTime();
        try (CommandProcess agent =
                startCommand(createCommand(name, "--max-lag=1s", "--all-streams", "--from=boundary"))) {
            agent.waitForOutput("acknowledged 1");
        }
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofMinutes(2));
    }

    /** Only the stream's boundary shows since when no agent has run. */
    @Test
    void aGroupThatHasLostItsOffsetsWaitsForTheProducers() throws Exception {
        String name = "lost_group";
        createTableAndTopic(name, 1);
        sendValues(name, formatJson(1, 1));
        runCommand(createCommand(name, "--exit-at-end")).assertSuccess();
        try (Admin admin = broker.createAdmin()) {
            admin.deleteConsumerGroups(List.of(name)).all().get();
        }
        assertClockIsSuspended(name, 1);
    }

    /** The leader stays the same, and the agent can commit nothing during the outage. The next one waits as long as that has lasted. */
    @Test
    void anAgentThatIsKilledDuringAnOutageWaitsForTheProducers() throws Exception {
        createTableAndTopic("stopped", 1);
        sendValues("stopped", formatJson(1, 1));
        runCommand(createCommand("stopped", "--exit-at-end")).assertSuccess();
        try (CommandProcess agent = startCommand(createCommand("stopped", "--max-lag=1000d"))) {
            sendValues("stopped", formatJson(2, 1));
            agent.waitForOutput("rows read 1");
            broker.sendSignal("STOP");
            agent.waitForOutput("Kafka does not answer");
            Thread.sleep(Duration.ofSeconds(45));
        } finally {
            broker.sendSignal("CONT");
        }
        assertClockIsSuspended("stopped", 1);
    }

    /** The first run of a group waits only for the lag, and the producer needs over twice as long. Its first rows exceed what the agent holds. */
    @Test
    void theClockWaitsWhileABacklogIsStillArriving() throws Exception {
        String name = "slow_backlog";
        createTableAndTopic(name, 1);
        int rowCount = 0;
        try (KafkaProducer<String, String> producer = broker.createProducer(Map.of())) {
            for (; rowCount < 120_000; rowCount++) {
                var _ = producer.send(new ProducerRecord<>(name, formatJson(1, 1)));
            }
            try (CommandProcess agent = startCommand(createCommand(name, "--max-lag=8s"))) {
                for (int remainingCount = 200; remainingCount > 0; rowCount++) {
                    producer.send(new ProducerRecord<>(name, formatJson(2, 1))).get();
                    remainingCount -= agent.readOutput().contains("rows read") ? 1 : 0;
                    agent.requireNoFailure();
                    Thread.sleep(100);
                }

                assertThat(agent.waitForOutput("acknowledged " + rowCount + "|is late")
                                .group())
                        .startsWith("acknowledged");
            }
        }
    }

    @Test
    void aLongBacklogOfOneProducerMakesNoRowOfAnotherLate() throws Exception {
        createTableAndTopic("long_backlog", 1);
        int rowCount = 250_000;
        try (KafkaProducer<String, String> producer = broker.createProducer(Map.of())) {
            for (int index = 0; index < rowCount; index++) {
                var _ = producer.send(new ProducerRecord<>("long_backlog", formatJson(1 + index / 30_000, 1)));
            }
        }
        sendValues("long_backlog", formatJson(2, 1));
        try (CommandProcess agent = startCommand(createCommand("long_backlog", "--max-lag=1s"))) {
            assertThat(agent.waitForOutput("acknowledged " + (rowCount + 1) + "|is late")
                            .group())
                    .startsWith("acknowledged");
        }
    }

    /** The second run learns of the truncation but cannot end its gap, and the broker then loses that run's commits. */
    @Test
    void aTruncationIsRememberedUntilItsGapIsAcknowledged() throws Throwable {
        createTableAndTopic("forgotten", 1);
        String[] options = {"--exit-at-end", "--marker=#end", "--on-gap=abandon"};
        String[] unsentOptions = {"--exit-at-end", "--marker=#other", "--on-error=skip"};
        sendValues("forgotten", formatJson(0, 1), "#end " + formatTime(1));
        runCommand(createCommand("forgotten", options)).assertSuccess();
        broker.crashAndLoseWrites(List.of("forgotten", "__consumer_offsets"), () -> {
            sendValues("forgotten", formatJson(2, 1));
            runCommand(createCommand("forgotten", unsentOptions)).assertSuccess();
        });
        sendValues("forgotten", formatJson(3, 1));
        broker.crashAndLoseWrites(
                List.of("__consumer_offsets"), () -> runCommand(createCommand("forgotten", unsentOptions)));
        sendValues(
                "forgotten",
                "#end " + formatTime(6),
                "#end " + formatTime(7),
                formatJson(8, 1),
                "#end " + formatTime(9));

        runCommand(createCommand("forgotten", options)).assertSuccess();

        assertThat(listStatuses("forgotten").getFirst().abandonedSpans()).containsExactly(GapTest.createSpan(1, 7));
    }

    /** The agent is killed as soon as the cluster has the row of second 2, and its last commit is lost too. */
    @Test
    void theLossOfARowThatWasJustSentIsNoticed() throws Throwable {
        createTableAndTopic("just_sent", 1);
        String[] options = {"--marker=#end", "--on-gap=abandon", "--exit-at-end"};
        sendValues("just_sent", formatJson(0, 1), "#end " + formatTime(1));
        runCommand(createCommand("just_sent", options)).assertSuccess();
        broker.crashAndLoseWrites(List.of("just_sent", "__consumer_offsets"), () -> {
            try (CommandProcess agent = startCommand(createCommand("just_sent", options[0], options[1]))) {
                agent.waitForOutput("rows read 0");
                sendValues("just_sent", formatJson(2, 1), "#end " + formatTime(3));
                readRecordUntil("just_sent", 3);
            }
        });
        sendValues(
                "just_sent",
                "#end " + formatTime(6),
                "#end " + formatTime(7),
                formatJson(8, 1),
                "#end " + formatTime(9));

        assertThat(runCommand(createCommand("just_sent", options))
                        .assertSuccess()
                        .errors())
                .contains("Kafka has lost the records");
        assertThat(readRecordUntil("just_sent", 9)).isEqualTo("1,11,0 1,11,2 1,11,8");
    }

    /** The row of second 4 is fetched but not sent when it is lost, and the log has outgrown its former end before the next run. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aBrokerThatIsRestoredFromACopyLeavesAGap(boolean hasHadLaterEpoch) throws Throwable {
        String name = "copied_" + hasHadLaterEpoch;
        createTableAndTopic(name, 1);
        String[] options = {"--exit-at-end", "--marker=#end", "--on-gap=abandon"};
        sendValues(name, formatJson(0, 1), "#end " + formatTime(1));
        runCommand(createCommand(name, options)).assertSuccess();
        sendValues(name, formatJson(1, 1), "#end " + formatTime(2));
        broker.restoreCopyAfter(() -> {
            if (hasHadLaterEpoch) {
                broker.crashAndRestart();
            }
            sendValues(name, formatJson(2, 1), "#end " + formatTime(3), formatJson(4, 1));
            runCommand(createCommand(name, options)).assertSuccess();
            // A run without new records must keep the evidence.
            runCommand(createCommand(name, options)).assertSuccess();
        });
        sendValues(name, "#end " + formatTime(6), "#end " + formatTime(7), formatJson(8, 1), "#end " + formatTime(9));

        runCommand(createCommand(name, options)).assertSuccess();

        assertThat(listStatuses(name).getFirst().abandonedSpans()).containsExactly(GapTest.createSpan(3, 7));
        assertThat(readRecordUntil(name, 9)).isEqualTo("1,11,0 1,11,1 1,11,2 1,11,8");
    }

    /** A run for another table advances the group, as does one on another machine before a restore of the cluster. */
    @Test
    void theSpanThatAnotherRunOfTheGroupHasReadIsAGap() throws Exception {
        createTableAndTopic("shared", 1);
        createTable("shared_trial", 1);
        Object[] command = createCommand("shared", "--exit-at-end", "--marker=#end", "--on-gap=abandon");
        sendValues("shared", formatJson(0, 1), "#end " + formatTime(1));
        runCommand(command).assertSuccess();
        sendValues("shared", formatJson(2, 1), "#end " + formatTime(3));
        Object[] trialCommand = command.clone();
        trialCommand[1] = "shared_trial";
        runCommand(trialCommand).assertSuccess();
        sendValues("shared", formatJson(4, 1), "#end " + formatTime(5));

        runCommand(command).assertSuccess();

        assertThat(listStatuses("shared").getFirst().abandonedSpans()).containsExactly(GapTest.createSpan(1, 3));
        assertThat(readRecordUntil("shared", 5)).isEqualTo("1,11,0 1,11,4");
    }

    @Test
    void theGapOfARestoreNeedsNoLaterTimestamps() throws Throwable {
        assertRestoreAfterFutureTimestampLeavesGap("ahead_regrown", 6, false);
    }

    /** The log's end then looks like that of an exact truncation, and a later restart like the election that has caused it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theGapOfARestoreNeedsNoLaterTimestampsInAShorterLog(boolean restartsBroker) throws Throwable {
        assertRestoreAfterFutureTimestampLeavesGap("ahead_short_" + restartsBroker, 2, restartsBroker);
    }

    /** In the restored log, the offset of the last fetched record has the marker of a transaction, which no consumer returns. */
    @Test
    void aRecordThatATransactionMarkerHasReplacedIsLost() throws Throwable {
        String name = "copied_marker";
        createTableAndTopic(name, 1);
        Object[] command = createCommand(name, "--exit-at-end", "--marker=#end", "--on-gap=abandon");
        sendValues(name, formatJson(0, 1), "#end " + formatTime(1));
        runCommand(command).assertSuccess();
        broker.restoreCopyAfter(() -> {
            sendValues(name, formatJson(2, 1), formatJson(2, 1));
            runCommand(command).assertSuccess();
        });
        try (KafkaProducer<String, String> producer = broker.createProducer(Map.of("transactional.id", name))) {
            producer.initTransactions();
            for (int second : new int[] {6, 7, 8}) {
                producer.beginTransaction();
                producer.send(new ProducerRecord<>(name, "#end " + formatTime(second)))
                        .get();
                producer.commitTransaction();
            }
        }

        runCommand(command).assertSuccess();

        assertThat(listStatuses(name).getFirst().abandonedSpans()).containsExactly(GapTest.createSpan(1, 7));
    }

    /** The agent has seen the epochs of two restarts, and the restored broker has that of the first. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRunningAgentFollowsARestoreToAnEarlierLeaderEpoch(boolean losesRecords) throws Throwable {
        String name = "earlier_epoch_" + losesRecords;
        createTableAndTopic(name, 1);
        Path configFile = Files.writeString(
                directory.resolve(name + ".properties"),
                Files.readString(broker.getConfigFile()) + "default.api.timeout.ms=10000\nrequest.timeout.ms=10000\n");
        try (CommandProcess agent = startCommand(
                "ingest", name, "--topic", name, "--group", name, "--marker=#end", "--kafka-config", configFile)) {
            sendValues(name, formatJson(0, 1), "#end " + formatTime(1));
            agent.waitForOutput("acknowledged 1");
            broker.restoreCopyAfter(() -> {
                broker.crashAndRestart();
                if (losesRecords) {
                    sendValues(name, formatJson(1, 1), "#end " + formatTime(2));
                    agent.waitForOutput("acknowledged 2");
                } else {
                    // The agent's consumer renews its metadata every 5 s.
                    Thread.sleep(Duration.ofSeconds(8));
                }
                agent.sendSignal("STOP");
            });
            sendValues(name, formatJson(2, 1), formatJson(3, 1), formatJson(4, 1), "#end " + formatTime(5));
            agent.sendSignal("CONT");
            assertThat(agent.waitForOutput("no longer has the records|acknowledged 4")
                            .group())
                    .isEqualTo(losesRecords ? "no longer has the records" : "acknowledged 4");
        }
    }

    /** The agent is stopped until the restored log has outgrown its position. */
    @Test
    void aRunningAgentNoticesARestoredBroker() throws Throwable {
        String name = "copied_running";
        createTableAndTopic(name, 1);
        try (CommandProcess agent = startCommand(createCommand(name, "--marker=#end"))) {
            broker.restoreCopyAfter(() -> {
                sendValues(name, formatJson(0, 1), "#end " + formatTime(1));
                agent.waitForOutput("acknowledged 1");
                agent.sendSignal("STOP");
            });
            sendValues(name, formatJson(2, 1), formatJson(3, 1), formatJson(4, 1), "#end " + formatTime(5));
            agent.sendSignal("CONT");
            assertThat(agent.waitForOutput("no longer has the records|acknowledged 2")
                            .group())
                    .startsWith("no longer");
        }
    }

    /** A fetch at the end of a partition takes 1 s here, so a verification of one partition after another would take 100 s. */
    @Test
    void theFetchedRecordsOfAllPartitionsAreVerifiedTogether() throws Exception {
        String name = "many_partitions";
        int partitionCount = 100;
        createTable(name, 1);
        broker.createTopic(name, partitionCount);
        Path configFile = Files.writeString(
                directory.resolve(name + ".properties"),
                Files.readString(broker.getConfigFile()) + "fetch.max.wait.ms=1000\n");
        Object[] command = {
            "ingest", name, "--topic", name, "--group", name, "--exit-at-end", "--kafka-config", configFile
        };
        try (KafkaProducer<String, String> producer = broker.createProducer(Map.of())) {
            for (int second : new int[] {1, 5}) {
                for (int partition = 0; partition < partitionCount; partition++) {
                    producer.send(new ProducerRecord<>(name, partition, null, formatJson(second, 1)))
                            .get();
                }
                long startNanos = System.nanoTime();

                runCommand(command).assertSuccess();

                assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(Duration.ofSeconds(50));
            }
        }
    }

    /** The group's offsets precede the gap again, as after a kill. */
    @Test
    void theRowsOfAGapThatIsAbandonedBeforeTheirReplayStayInOneFile() throws Exception {
        String name = "replayed_gap";
        createTableAndTopic(name, 1);
        Object[] command = createCommand(name, "--exit-at-end");
        sendValues(name, formatJson(1, 1));
        runCommand(command).assertSuccess();
        sendValues(name, formatJson(3, 1), formatJson(5, 1), formatJson(8, 1));
        try (Admin admin = broker.createAdmin()) {
            Map<TopicPartition, OffsetAndMetadata> offsets = admin.listConsumerGroupOffsets(name)
                    .partitionsToOffsetAndMetadata()
                    .get();
            admin.deleteRecords(Map.of(new TopicPartition(name, 0), RecordsToDelete.beforeOffset(2)))
                    .all()
                    .get();
            runCommand(command).assertFailure("not known to cover");
            admin.alterConsumerGroupOffsets(name, offsets).all().get();
        }
        runCommand("sql", "-e", "ALTER STREAM '1' INTO " + name + " ABANDON HOLES")
                .assertSuccess();

        assertThat(runCommand(command).errors()).contains(name + ".gap.");

        assertThat(directory.resolve("spool/" + name + ".abandoned.jsonl")).doesNotExist();
    }

    /** The operator answers the refusal by granting the operation and changing the policy at once. */
    @Test
    void aCompactionThatWasRefusedWithoutItsPolicyLeavesAGap() throws Exception {
        String name = "hidden";
        createTable(name, 1);
        String[] options = {"--exit-at-end", "--on-gap=abandon"};
        try (AgentInput.Topic topic = new AgentInput.Topic(broker, name);
                KafkaProducer<String, String> producer = broker.createProducer(Map.of());
                Admin admin = broker.createAdmin()) {
            sendValues(name, formatJson(1, 1));
            runCommand(createCommand(name, options)).assertSuccess();
            topic.setCleanupPolicy("compact");
            producer.send(new ProducerRecord<>(name, 0, "key", formatJson(3, 1)))
                    .get();
            while (!topic.lacksRecord(1)) {
                producer.send(new ProducerRecord<>(name, 0, "key", formatJson(5, 1)))
                        .get();
                Thread.sleep(200);
            }
            producer.send(new ProducerRecord<>(name, 0, "last", formatJson(8, 1)))
                    .get();
            topic.setCleanupPolicy("delete");
            ResourcePattern resource = new ResourcePattern(ResourceType.TOPIC, name, PatternType.LITERAL);
            AclBinding permission = new AclBinding(
                    resource, new AccessControlEntry("User:test", "*", AclOperation.READ, AclPermissionType.ALLOW));
            admin.createAcls(List.of(permission)).all().get();
            waitForPolicyAccess(admin, name, false);
            runCommand(createCommand(name, options)).assertFailure("no record at offset 0");
            admin.deleteAcls(List.of(permission.toFilter())).all().get();
            waitForPolicyAccess(admin, name, true);
            runCommand(createCommand(name, options)).assertSuccess();
        }

        assertThat(listStatuses(name).getFirst().abandonedSpans())
                .anyMatch(span -> span.from() <= GapTest.createSpan(3, 4).from()
                        && span.to() > GapTest.createSpan(3, 4).from());
    }

    /** The local state has an epoch that the broker has never had, as after a restore from a snapshot. */
    @Test
    void aLaterLeaderEpochOfThisMachineBlocksNoRun() throws Exception {
        createTableAndTopic("restored", 1);
        sendValues("restored", formatJson(1, 1));
        runCommand(createCommand("restored", "--exit-at-end")).assertSuccess();
        Files.writeString(
                listStateFiles("restored.*.fetch-ends-*").getFirst(),
                "{\"ends_by_partition\":{\"0\":{\"offset\":5,\"leader_epoch\":99}}}");
        sendValues("restored", formatJson(8, 1));

        assertThat(runCommand(createCommand("restored", "--exit-at-end", "--on-gap=abandon"))
                        .assertSuccess()
                        .errors())
                .contains("Kafka has lost the records");
    }

    /** Four fetched rows of second 2 are lost, and {@code markerCount} markers from second 3 on replace them. */
    private static void assertRestoreAfterFutureTimestampLeavesGap(String name, int markerCount, boolean restartsBroker)
            throws Throwable {
        createTableAndTopic(name, 1);
        Object[] command = createCommand(name, "--exit-at-end", "--marker=#end", "--on-gap=abandon");
        try (KafkaProducer<String, String> producer = broker.createProducer(Map.of())) {
            long timestamp = Instant.now().plus(Duration.ofMinutes(30)).toEpochMilli();
            producer.send(new ProducerRecord<>(name, 0, timestamp, null, formatJson(0, 1)))
                    .get();
        }
        sendValues(name, "#end " + formatTime(1));
        runCommand(command).assertSuccess();
        broker.restoreCopyAfter(() -> {
            sendValues(name, Collections.nCopies(4, formatJson(2, 1)).toArray(String[]::new));
            runCommand(command).assertSuccess();
        });
        sendValues(
                name,
                IntStream.range(0, markerCount)
                        .mapToObj(index -> "#end " + formatTime(3 + index))
                        .toArray(String[]::new));
        if (restartsBroker) {
            broker.crashAndRestart();
        }
        runCommand(command).assertSuccess();
        sendValues(name, "#end " + formatTime(10), "#end " + formatTime(11), "#end " + formatTime(12));

        runCommand(command).assertSuccess();

        assertThat(listStatuses(name).getFirst().abandonedSpans())
                .anyMatch(span -> span.from() <= GapTest.createSpan(2, 3).from());
    }

    private static void waitForPolicyAccess(Admin admin, String topic, boolean isPermitted) throws Exception {
        List<ConfigResource> resources = List.of(new ConfigResource(ConfigResource.Type.TOPIC, topic));
        while (admin.describeConfigs(resources)
                        .all()
                        .toCompletionStage()
                        .handle((_, error) -> error == null)
                        .toCompletableFuture()
                        .get()
                != isPermitted) {
            Thread.sleep(20);
        }
    }

    private static List<Path> listStateFiles(String glob) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory.resolve("boundaries"), glob)) {
            return StreamSupport.stream(files.spliterator(), false).toList();
        }
    }

    private static void assertClockIsSuspended(String name, int unreadRowCount) throws Exception {
        try (CommandProcess agent = startCommand(createCommand(name, "--max-lag=100ms"))) {
            // Each report of progress takes 2 s.
            for (int rowCount = unreadRowCount + 1; rowCount <= unreadRowCount + 6; rowCount++) {
                sendValues(name, formatJson(2, 1));
                agent.waitForOutput("rows read " + rowCount);
            }
            assertThat(listStatuses(name).getFirst().liveFrontier())
                    .isLessThan(GapTest.createSpan(2, 3).to());
        }
    }

    @Test
    void aRestartAdvancesAQuietStreamOfTheEarlierRun() throws Exception {
        createTableAndTopic("quiet", 1, 2);
        sendValues("quiet", formatJson(1, 2), formatJson(2, 1));
        runCommand(createCommand("quiet", "--exit-at-end")).assertSuccess();
        sendValues("quiet", formatJson(8, 1));
        assertThat(runCommand(createCommand("quiet", "--exit-at-end"))
                        .assertSuccess()
                        .errors())
                .contains("advanced 2 of");
        assertThat(readRecordUntil("quiet", 8)).isEqualTo("2,12,1 1,11,2");
    }

    private static void sendToBothPartitions(String topic, String... values) throws Exception {
        broker.sendValues(topic, 0, values);
        broker.sendValues(topic, 1, values);
    }

    private static void createTableAndTopic(String name, int... streams) throws Exception {
        createTable(name, streams);
        broker.createTopic(name, 1);
    }

    private static Object[] createCommand(String name, String... options) {
        return broker.createIngestCommand(name, options);
    }

    private static void sendValues(String topic, String... values) throws Exception {
        broker.sendValues(topic, 0, values);
    }
}
