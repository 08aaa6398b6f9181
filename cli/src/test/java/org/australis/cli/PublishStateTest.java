package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.Json;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;

/** The state of {@code publish} on two real brokers, whose default is one replica. The last test destroys broker 2. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PublishStateTest extends SingleNodeFixture {
    private static final Map<Integer, List<Integer>> BOTH_BROKERS = Map.of(0, List.of(1, 2));

    private static KafkaBroker broker;
    private static CommandProcess secondBroker;
    private static String config;

    @BeforeAll
    static void startBrokers() throws Exception {
        broker = new KafkaBroker(directory.resolve("kafka"));
        config = "--kafka-config=" + broker.getConfigFile();
        // The first transaction creates Kafka's transaction log, which must not be on the broker that is destroyed.
        try (var producer = broker.createProducer(Map.of("transactional.id", "setup"))) {
            producer.initTransactions();
        }
        secondBroker = broker.startSecondBroker();
    }

    @AfterAll
    static void stopBrokers() {
        broker.close();
        secondBroker.close();
    }

    @Test
    @Order(1)
    void newStateTopicHasTheReplicasAndSettingsOfTheOutputTopic() throws Exception {
        createTable("created", 1);
        broker.createTopic(new NewTopic("created", BOTH_BROKERS)
                .configs(Map.of("min.insync.replicas", "2", "flush.messages", "1")));
        runWithInput(formatRows("1,1,1"), "ingest", "created", "--close").assertSuccess();
        runCommand("publish", "created_rows", "--topic=created", config).assertSuccess();

        assertThat(describePartition("created.australis-state").replicas()).hasSize(2);
        assertThat(fetchSettings("created.australis-state", "min.insync.replicas", "flush.messages"))
                .containsExactly("2", "1");
    }

    @Test
    @Order(1)
    void aLostStateTopicRepeatsNoRow() throws Exception {
        createTable("forgotten", 1);
        broker.createTopic(new NewTopic("forgotten", Map.of(0, List.of(1))));
        runWithInput(formatRows("1,1,1", "3,1,3"), "ingest", "forgotten", "--close")
                .assertSuccess();
        runCommand("publish", "forgotten_rows", "--topic=forgotten", config).assertSuccess();
        // An absent state topic of another name is equal to a deleted one, and a new id to an expired one.
        String lostTopic = "--state-topic=forgotten.lost";
        for (int attempt = 0; attempt < 2; attempt++) {
            runCommand("publish", "forgotten_rows", "--topic=forgotten", lostTopic, config, "--from=beginning")
                    .assertFailure("has no position", "has been used");
        }
        String newId = "--transactional-id=forgotten.new";
        runCommand("publish", "forgotten_rows", "--topic=forgotten", lostTopic, newId, config)
                .assertFailure("may have been lost");
        assertThat(runCommand(
                                "publish",
                                "forgotten_rows",
                                "--topic=forgotten",
                                lostTopic,
                                newId,
                                config,
                                "--from",
                                formatTime(2))
                        .assertSuccess()
                        .errors())
                .contains("published 1 records");
    }

    @Test
    @Order(1)
    void stateOfVersion4Continues() throws Exception {
        createTable("upgraded", 1);
        broker.createTopic(new NewTopic("upgraded", Map.of(0, List.of(1))));
        broker.createTopic(new NewTopic("upgraded.australis-state", Map.of(0, List.of(1)))
                .configs(Map.of("cleanup.policy", "compact")));
        runWithInput(formatRows("1,1,1", "3,1,3"), "ingest", "upgraded", "--close")
                .assertSuccess();
        byte[] position = ByteBuffer.allocate(Long.BYTES)
                .putLong(Timestamps.fromInstant(Instant.parse(formatTime(2))))
                .array();
        String state = """
                {"version":4,"query":"upgraded_rows","topic":"upgraded","changes":false,"index":0,"state":"%s",
                 "first_id":0,"is_initial":false,"part":0,"output_offsets":{"0":0}}""".formatted(Base64.getEncoder().encodeToString(position));
        try (var producer = broker.createProducer(Map.of())) {
            producer.send(new ProducerRecord<>("upgraded.australis-state", "0 upgraded.australis.upgraded_rows", state))
                    .get();
        }

        assertThat(runCommand("publish", "upgraded_rows", "--topic=upgraded", config)
                        .assertSuccess()
                        .errors())
                .contains("publishing from " + formatTime(2), "published 1 records");
    }

    @Test
    @Order(1)
    void stateOfAPurgedQueryIsRefused() throws Exception {
        createTable("purged", 1);
        broker.createTopic(new NewTopic("purged", BOTH_BROKERS));
        runWithInput(formatRows("1,1,1"), "ingest", "purged", "--close").assertSuccess();
        runCommand("publish", "purged_rows", "--topic=purged", config).assertSuccess();
        runCommand(
                        "sql",
                        "-e",
                        "DROP QUERY purged_rows PURGE; CREATE QUERY purged_rows WITH (replicas = 1, start = 'earliest') AS SELECT n FROM purged")
                .assertSuccess();

        runCommand("publish", "purged_rows", "--topic=purged", config).assertFailure("belongs to another query");
    }

    @Test
    @Order(2)
    void correctionWithinTheToleranceIsAnUpdateAfterARestart() throws Exception {
        createTable("matched", 1, 2);
        runCommand("sql", "-e", """
                CREATE QUERY brightest WITH (replicas = 1, key = 'ts WITHIN 100ms') AS
                SELECT ARG_MAX(ts, n) AS ts, MAX(n) AS n FROM TABLE(TUMBLE(TABLE matched, DESCRIPTOR(ts), INTERVAL '1' SECOND))
                GROUP BY window_start, window_end""").assertSuccess();
        broker.createTopic(new NewTopic("matched", BOTH_BROKERS));
        Object[] command = {"publish", "brightest", "--topic=matched", "--changes", config};
        List<JsonNode> notices = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer = broker.createConsumer("matched")) {
            try (CommandProcess _ = startCommand(command)) {
                runWithInput(formatRows("1.50,1,10"), "ingest", "matched", "--until", formatTime(5))
                        .assertSuccess();
                pollNotices(consumer, notices, 10, false);
            }
            runWithInput(formatRows("1.52,2,20", "2.50,2,30"), "ingest", "matched", "--close")
                    .assertSuccess();
            runWithInput("", "ingest", "matched", "--stream=1", "--close").assertSuccess();
            runCommand(command).assertSuccess();
            pollNotices(consumer, notices, 30, true);
        }

        // Whether the stable rows arrive as tentative ones first depends on timing.
        List<JsonNode> initials = notices.stream()
                .filter(notice -> notice.get("alert_type").asText().equals("initial"))
                .toList();
        List<JsonNode> confirmations = notices.stream()
                .filter(notice -> notice.get("stable").asBoolean())
                .toList();
        assertThat(initials).map(notice -> notice.at("/values/n").asInt()).containsExactly(10, 30);
        assertThat(confirmations).map(notice -> notice.at("/values/n").asInt()).containsExactly(20, 30);
        assertThat(confirmations)
                .map(notice -> notice.get("id"))
                .containsExactly(
                        initials.getFirst().get("id"), initials.getLast().get("id"));
    }

    @Test
    @Order(3)
    void existingStateTopicIsReplicatedSoThatLosingItsBrokerRepeatsNoRow() throws Exception {
        createTable("existing", 1);
        broker.createTopic(new NewTopic("existing", BOTH_BROKERS));
        broker.createTopic(new NewTopic("existing.australis-state", Map.of(0, List.of(2)))
                .configs(Map.of("cleanup.policy", "compact", "unclean.leader.election.enable", "true")));
        Object[] command = {"publish", "existing_rows", "--topic=existing", config};
        runWithInput(formatRows("1,1,1", "2,1,2"), "ingest", "existing", "--close")
                .assertSuccess();
        assertThat(runCommand(command).assertSuccess().errors()).contains("published 2 records");
        assertThat(describePartition("existing.australis-state").isr())
                .map(Node::id)
                .containsExactlyInAnyOrder(1, 2);
        assertThat(fetchSettings("existing.australis-state", "unclean.leader.election.enable"))
                .containsExactly("false");

        secondBroker.close();
        while (describePartition("existing.australis-state").isr().size() > 1) {
            Thread.sleep(50);
        }
        assertThat(runCommand(command).assertSuccess().errors()).contains("published 0 records");
    }

    /** Reads until the last notice has the value {@code n} and the field {@code stable}. */
    private static void pollNotices(
            KafkaConsumer<String, String> consumer, List<JsonNode> notices, int n, boolean stable) throws Exception {
        while (notices.isEmpty()
                || notices.getLast().at("/values/n").asInt() != n
                || notices.getLast().get("stable").asBoolean() != stable) {
            for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(50))) {
                notices.add(Json.MAPPER.readTree(record.value()));
                assertThat(record.key()).isEqualTo(notices.getLast().get("id").asText());
            }
        }
    }

    private static TopicPartitionInfo describePartition(String topic) throws Exception {
        try (Admin admin = broker.createAdmin()) {
            return Objects.requireNonNull(admin.describeTopics(List.of(topic))
                            .allTopicNames()
                            .get()
                            .get(topic))
                    .partitions()
                    .getFirst();
        }
    }

    private static List<String> fetchSettings(String topic, String... names) throws Exception {
        ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        try (Admin admin = broker.createAdmin()) {
            Config settings = Objects.requireNonNull(
                    admin.describeConfigs(List.of(resource)).all().get().get(resource));
            return Stream.of(names).map(name -> settings.get(name).value()).toList();
        }
    }
}
