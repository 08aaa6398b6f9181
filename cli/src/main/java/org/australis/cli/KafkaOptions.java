package org.australis.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.australis.connectors.kafka.KafkaSettings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name a Kafka topic, as a mixin. */
final class KafkaOptions {
    @Option(
            names = "--topic",
            paramLabel = "TOPIC",
            description = "The Kafka topic, which has one JSON object per record.")
    @Nullable
    String topic;

    @Option(names = "--brokers", paramLabel = "HOST:PORT,...", description = "Kafka's bootstrap servers.")
    @Nullable
    String brokers;

    @Option(
            names = "--kafka-config",
            paramLabel = "FILE",
            description = "Kafka client properties, such as those of TLS and SASL.")
    @Nullable
    Path configFile;

    KafkaSettings loadSettings() throws IOException {
        return new KafkaSettings(brokers, configFile);
    }
}
