package org.australis.connectors.kafka;

import java.io.IOException;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;
import org.australis.connectors.input.SchemaRegistry;
import org.australis.core.AustralisException;
import org.jspecify.annotations.Nullable;

/** The user's client properties. It creates the clients, with the settings on which exactly-once delivery depends. */
public final class KafkaSettings {
    static final int MAX_RECORD_BYTES = 16 << 20;
    private static final String BROKERS = "bootstrap.servers";
    private static final Map<String, String> DEFAULTS = Map.of(
            "client.id", "australis",
            "default.api.timeout.ms", "30000",
            "metadata.max.age.ms", "5000",
            "max.poll.records", "8192",
            // A request for end offsets waits behind a fetch on the same connection.
            "fetch.max.wait.ms", "50",
            "receive.buffer.bytes", "-1",
            "max.request.size", String.valueOf(MAX_RECORD_BYTES),
            "batch.size", "262144");

    private final Map<String, Object> properties = new HashMap<>(DEFAULTS);

    /** {@code brokers} takes precedence over {@code bootstrap.servers} in {@code file}. */
    public KafkaSettings(@Nullable String brokers, @Nullable Path file) throws IOException {
        if (file != null) {
            Properties loaded = new Properties();
            try (Reader reader = Files.newBufferedReader(file)) {
                loaded.load(reader);
            } catch (CharacterCodingException | IllegalArgumentException exception) {
                throw AustralisException.invalid(file + " is not a Java properties file in UTF-8: " + exception);
            }
            // Kafka ignores unknown keys, so a byte order mark before security.protocol would turn off TLS.
            loaded.stringPropertyNames()
                    .forEach(key -> properties.put(key.replace("\uFEFF", ""), loaded.getProperty(key)));
        }
        // Kafka's list guards against properties from another party. These are in the user's own file.
        String tokenUrl = selectValue(null, SaslConfigs.SASL_OAUTHBEARER_TOKEN_ENDPOINT_URL);
        if (tokenUrl != null) {
            System.getProperties().putIfAbsent("org.apache.kafka.sasl.oauthbearer.allowed.urls", tokenUrl.strip());
        }
        if (brokers != null) {
            properties.put(BROKERS, brokers);
        }
        if (!properties.containsKey(BROKERS)) {
            throw AustralisException.invalid(
                    "no broker is given; pass --brokers, or set " + BROKERS + " in --kafka-config");
        }
    }

    private KafkaSettings(KafkaSettings original) {
        properties.putAll(original.properties);
    }

    /** Returns a copy whose clients can also start from {@code brokers}. */
    KafkaSettings addBrokers(List<Node> brokers) {
        KafkaSettings copy = new KafkaSettings(this);
        copy.properties.put(
                BROKERS,
                Stream.concat(
                                Stream.of(
                                        String.valueOf(properties.get(BROKERS)).split(",")),
                                brokers.stream().map(broker -> Utils.formatAddress(broker.host(), broker.port())))
                        .map(String::strip)
                        .distinct()
                        .toList());
        return copy;
    }

    /** Returns settings whose clients start only from {@code brokers}, or from the configured ones if it is empty. */
    KafkaSettings replaceBrokers(List<Node> brokers) {
        if (brokers.isEmpty()) {
            return this;
        }
        KafkaSettings copy = new KafkaSettings(this);
        copy.properties.put(
                BROKERS,
                brokers.stream()
                        .map(broker -> Utils.formatAddress(broker.host(), broker.port()))
                        .distinct()
                        .collect(Collectors.joining(",")));
        // A client does not replace an advertised host by its canonical name, which a certificate may lack.
        copy.properties.remove(CommonClientConfigs.CLIENT_DNS_LOOKUP_CONFIG);
        return copy;
    }

    /** Returns {@code option} if it is not null, or else the property {@code key}, or null. */
    public @Nullable String selectValue(@Nullable String option, String key) {
        return option != null ? option : (String) properties.get(key);
    }

    /** Returns a consumer of committed records that neither commits nor resets an offset by itself. */
    KafkaConsumer<byte[], byte[]> createConsumer(@Nullable String group) {
        return createConsumer(group, "read_committed", "none");
    }

    /** Returns a consumer without a group that also reads open and aborted transactions. */
    KafkaConsumer<byte[], byte[]> createUncommittedConsumer() {
        return createConsumer(null, "read_uncommitted", "none");
    }

    /** Like {@link #createUncommittedConsumer}, but it moves a position that is beyond the end of its leader epoch to that end. */
    KafkaConsumer<byte[], byte[]> createResettingConsumer() {
        return createConsumer(null, "read_uncommitted", "latest");
    }

    private KafkaConsumer<byte[], byte[]> createConsumer(
            @Nullable String group, String isolationLevel, String resetPolicy) {
        Map<String, Object> config = new HashMap<>(properties);
        config.compute("group.id", (_, _) -> group);
        config.putAll(Map.of(
                "enable.auto.commit",
                "false",
                "auto.offset.reset",
                resetPolicy,
                "isolation.level",
                isolationLevel,
                "allow.auto.create.topics",
                "false"));
        return new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }

    int getTransactionTimeoutMillis() {
        ConfigDef.ConfigKey key = Objects.requireNonNull(
                ProducerConfig.configDef().configKeys().get(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG));
        return Math.max(1, (Integer)
                ConfigDef.parseType(key.name, properties.getOrDefault(key.name, key.defaultValue), key.type));
    }

    KafkaProducer<byte[], byte[]> createProducer(String transactionalId, int transactionTimeoutMillis) {
        Map<String, Object> config = new HashMap<>(properties);
        config.put(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG, transactionTimeoutMillis);
        config.putAll(Map.of("transactional.id", transactionalId, "enable.idempotence", "true", "acks", "all"));
        return new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
    }

    /** Returns null if no registry is configured. */
    @Nullable
    SchemaRegistry createRegistryClient(Consumer<String> messages) {
        String urls = selectValue(null, RegistryClient.URL_PROPERTY);
        return urls == null
                ? null
                : new RegistryClient(urls, selectValue(null, RegistryClient.CREDENTIALS_PROPERTY), messages);
    }

    Admin createAdmin() {
        return Admin.create(properties);
    }
}
