package org.australis.cli;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.Uuid;

/**
 * The workload that {@link ReleasedKafkaDataGenerator} begins with a release, and {@link ReleasedKafkaDataTest} continues. The
 * stream 'kafka' has one row per second, whose {@code n} is that second, in the two partitions of the topic {@code events}. The
 * stream 'silent' has no rows, and delays the stable record.
 */
final class ReleasedKafkaData {
    static final Path ARCHIVE_DIRECTORY = Path.of("src", "test", "released-data", "kafka");
    static final String SCHEMA = """
            CREATE TABLE events (ts TIMESTAMP(6) NOT NULL, n INT) WITH (time_column = 'ts');
            CREATE STREAM 'kafka' INTO events;
            CREATE STREAM 'silent' INTO events;
            CREATE QUERY event_rows WITH (key = 'n') AS SELECT ts, n FROM events""";

    /** In an archive, the rows before this second are stable and published. */
    static final int STABLE_SECOND = 10;

    /** The rows before this second are acknowledged, and those from {@link #STABLE_SECOND} on are open alerts. */
    static final int MARKER_SECOND = 20;

    /** The rows before this second are in the topic, and those from {@link #MARKER_SECOND} on follow its last marker. */
    static final int PRODUCED_SECOND = 24;

    private static final Uuid KAFKA_CLUSTER_ID = new Uuid(1, 1);

    /** An archive is older than Kafka's default retentions. */
    private static final String BROKER_SETTINGS = """
            log.retention.ms=-1
            offsets.retention.minutes=100000000
            transactional.id.expiration.ms=2147483647""";

    private ReleasedKafkaData() {}

    static KafkaBroker startBroker(Path directory) throws Exception {
        return new KafkaBroker(directory.resolve("kafka"), KAFKA_CLUSTER_ID, BROKER_SETTINGS);
    }

    static String formatTime(int second) {
        return Instant.parse("2020-01-01T00:00:00Z").plusSeconds(second).toString();
    }

    static void sendRows(KafkaBroker broker, int startSecond, int endSecond) throws Exception {
        for (int second = startSecond; second < endSecond; second++) {
            broker.sendValues("events", second % 2, "{\"ts\":\"" + formatTime(second) + "\",\"n\":" + second + "}");
        }
    }

    static void sendMarkers(KafkaBroker broker, int second) throws Exception {
        broker.sendValues("events", 0, "#end " + formatTime(second));
        broker.sendValues("events", 1, "#end " + formatTime(second));
    }

    static Object[] createIngestCommand(KafkaBroker broker, String... options) {
        Stream<String> commonOptions = Stream.of("--stream=kafka", "--marker=#end", "--exit-at-end");
        return broker.createIngestCommand(
                "events", Stream.concat(commonOptions, Stream.of(options)).toArray(String[]::new));
    }

    /** {@code topic} is {@code rows} or {@code changes}. */
    static Object[] createPublishCommand(KafkaBroker broker, String topic) {
        List<String> command = new ArrayList<>(
                List.of("publish", "event_rows", "--topic=" + topic, "--kafka-config=" + broker.getConfigFile()));
        if (topic.equals("changes")) {
            command.add("--changes");
        }
        return command.toArray();
    }

    /** Returns all committed values of {@code topic}, once it has at least {@code minimumCount}. */
    static List<String> readValues(KafkaBroker broker, String topic, int minimumCount) {
        List<String> values = new ArrayList<>();
        try (KafkaConsumer<String, String> consumer = broker.createConsumer(topic)) {
            while (values.size() < minimumCount
                    || consumer.endOffsets(consumer.assignment()).entrySet().stream()
                            .anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
            }
        }
        return values;
    }
}
