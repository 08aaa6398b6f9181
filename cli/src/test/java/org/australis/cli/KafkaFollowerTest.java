package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class KafkaFollowerTest extends SingleNodeFixture {
    @Test
    void theClockDoesNotPassARecordThatWaitsForAKilledFollower() throws Exception {
        checkRecordAfterKill("followed", List.of(1), false);
    }

    @Test
    void agentFollowsTheFailoverOfItsGroupCoordinator() throws Exception {
        checkRecordAfterKill("failover", List.of(2, 1), false);
    }

    @Test
    void agentContinuesWhenTheOnlyCopyOfItsOffsetsReturns() throws Exception {
        checkRecordAfterKill("restarted", List.of(2), true);
    }

    /** The follower answers every client, but gets the leader's records only every 6 s. */
    @Test
    void theClockDoesNotPassARecordThatWaitsForAFollowerWhichAnswers() throws Exception {
        String name = "delayed";
        createTable(name, 1);
        try (KafkaBroker broker = new KafkaBroker(directory.resolve(name));
                CommandProcess _ =
                        broker.startSecondBroker("replica.fetch.min.bytes=1000000", "replica.fetch.wait.max.ms=6000");
                KafkaProducer<String, String> producer = broker.createProducer(Map.of())) {
            broker.createTopic(new NewTopic(name, Map.of(0, List.of(1, 2))));
            broker.createTopic(new NewTopic("__consumer_offsets", Map.of(0, List.of(1))));
            producer.send(new ProducerRecord<>(name, null)).get();
            try (CommandProcess agent = startCommand(broker.createIngestCommand(name, "--max-lag=3s"))) {
                agent.waitForOutput("boundary \\d");
                // The second row waits for the whole interval.
                for (int index = 0; index < 2; index++) {
                    producer.send(new ProducerRecord<>(name, formatCurrentRow()))
                            .get();
                }

                assertThat(agent.waitForOutput("rows read 2|is late").group()).isEqualTo("rows read 2");
                agent.waitForOutput("acknowledged 2");
            }
        }
    }

    /** The failover of the group's coordinator makes the agent open a connection, after which it verifies its fetched records. */
    @Test
    void agentContinuesWithoutItsBootstrapBroker() throws Exception {
        String name = "bootstrap";
        createTable(name, 1);
        try (KafkaBroker broker = new KafkaBroker(directory.resolve(name));
                CommandProcess bootstrapBroker = broker.startSecondBroker();
                Admin admin = broker.createAdmin()) {
            broker.createTopic(new NewTopic(name, Map.of(0, List.of(1))));
            broker.createTopic(new NewTopic("__consumer_offsets", Map.of(0, List.of(2, 1))));
            Node node = admin.describeCluster().nodes().get().stream()
                    .filter(candidate -> candidate.id() == 2)
                    .findFirst()
                    .orElseThrow();
            broker.sendValues(name, 0, KafkaInputTest.formatJson(1, 1), "#end " + formatTime(2));
            try (CommandProcess agent = startCommand(broker.createIngestCommand(
                    name, "--marker=#end", "--brokers=" + node.host() + ":" + node.port()))) {
                agent.waitForOutput("acknowledged 1");
                bootstrapBroker.sendSignal("KILL");
                broker.sendValues(name, 0, KafkaInputTest.formatJson(2, 1), "#end " + formatTime(3));
                while (!agent.readOutput().contains("cannot verify") && !hasCommittedOffset(admin, name, 3)) {
                    Thread.sleep(100);
                }
                broker.sendValues(name, 0, KafkaInputTest.formatJson(3, 1), "#end " + formatTime(4));

                assertThat(agent.waitForOutput("cannot verify|acknowledged 3").group())
                        .isEqualTo("acknowledged 3");
            }
        }
    }

    private static String formatCurrentRow() {
        return "{\"ts\":\"" + Instant.now().truncatedTo(ChronoUnit.MILLIS) + "\",\"id\":1,\"n\":1}";
    }

    private static boolean hasCommittedOffset(Admin admin, String group, long minOffset) throws Exception {
        return admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get().values().stream()
                .anyMatch(committed -> committed.offset() >= minOffset);
    }

    /** Kills broker 2, the topic's follower. The first of {@code offsetBrokerIds} is the group's coordinator. */
    private void checkRecordAfterKill(String table, List<Integer> offsetBrokerIds, boolean restartsBroker)
            throws Exception {
        createTable(table, 1);
        try (KafkaBroker broker = new KafkaBroker(directory.resolve(table));
                CommandProcess follower = broker.startSecondBroker();
                KafkaProducer<String, String> producer = broker.createProducer(Map.of())) {
            broker.createTopic(new NewTopic("followed", Map.of(0, List.of(1, 2))));
            broker.createTopic(new NewTopic("__consumer_offsets", Map.of(0, offsetBrokerIds)));
            // The tombstone opens the producer's connection.
            producer.send(new ProducerRecord<>("followed", null)).get();
            try (CommandProcess agent = startCommand(
                    "ingest",
                    table,
                    "--topic=followed",
                    "--group=followed",
                    "--max-lag=1s",
                    "--kafka-config",
                    broker.getConfigFile())) {
                agent.waitForOutput("boundary \\d");
                follower.sendSignal("KILL");
                producer.send(new ProducerRecord<>("followed", formatCurrentRow()))
                        .get();
                try (CommandProcess _ = restartsBroker ? broker.startSecondBroker() : null) {
                    assertThat(agent.waitForOutput("rows read 1|is late").group())
                            .isEqualTo("rows read 1");
                    agent.waitForOutput("acknowledged 1");
                }
            }
        }
    }
}
