package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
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
                producer.send(new ProducerRecord<>(
                                "followed",
                                "{\"ts\":\"" + Instant.now().truncatedTo(ChronoUnit.MILLIS) + "\",\"id\":1,\"n\":1}"))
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
