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
        createTable("followed", 1);
        try (KafkaBroker broker = new KafkaBroker(directory.resolve("kafka"));
                CommandProcess follower = broker.startSecondBroker();
                KafkaProducer<String, String> producer = broker.createProducer(Map.of())) {
            broker.createTopic(new NewTopic("followed", Map.of(0, List.of(1, 2))));
            // Kafka could otherwise place the only copy of the offsets on the broker that is killed.
            broker.createTopic(new NewTopic("__consumer_offsets", Map.of(0, List.of(1))));
            // The tombstone opens the producer's connection.
            producer.send(new ProducerRecord<>("followed", null)).get();
            try (CommandProcess agent = startCommand(
                    "ingest",
                    "followed",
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
                assertThat(agent.waitForOutput("rows read 1|is late").group()).isEqualTo("rows read 1");
                agent.waitForOutput("acknowledged 1");
            }
        }
    }
}
