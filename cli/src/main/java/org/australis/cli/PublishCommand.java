package org.australis.cli;

import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.australis.client.AustralisClient;
import org.australis.connectors.kafka.KafkaOutput;
import org.australis.connectors.kafka.KafkaPublisher;
import org.australis.connectors.kafka.KafkaSettings;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Writes a query's output to a Kafka topic. */
@Command(name = "publish", sortOptions = false, description = "Write a query's output to a Kafka topic, exactly once.")
final class PublishCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec = CommandSpec.create();

    @Parameters(paramLabel = "QUERY", description = "The query's name.")
    String query = "";

    @Mixin
    KafkaOptions kafka = new KafkaOptions();

    @Option(
            names = "--changes",
            description =
                    "Publish each change of an alert, tentative ones too, with a GCN alert_type. Default: stable rows.")
    boolean changes;

    @Mixin
    AlertTimingOptions timing = new AlertTimingOptions();

    @Option(
            names = "--from",
            paramLabel = "TS",
            converter = TimestampConverter.class,
            description = "The first result time of the first run. Default: the start of the retained record.")
    long from = Timestamps.BEGINNING;

    @Option(
            names = "--transactional-id",
            paramLabel = "ID",
            description = "Identifies this output across runs. Default: TOPIC.australis.QUERY.")
    @Nullable
    String transactionalId;

    @Option(
            names = "--state-topic",
            paramLabel = "TOPIC",
            description = "The compacted topic that stores how far it has come. Default: TOPIC.australis-state.")
    @Nullable
    String stateTopic;

    @Mixin
    ClientOptions cluster = new ClientOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        String topic = kafka.topic;
        if (topic == null) {
            throw new ParameterException(spec.commandLine(), "--topic is required");
        }
        KafkaSettings settings = kafka.loadSettings();
        try (AustralisClient client = cluster.connect("client")) {
            QueryDescription description = client.describeQuery(query);
            if (changes) {
                timing.reportUnboundedDelay(description, spec.commandLine().getErr());
            }
            String name = description.name();
            KafkaOutput output = new KafkaOutput(
                    settings,
                    name,
                    from,
                    changes,
                    timing.findWithdrawalDelayNanos(),
                    timing.findIdRetentionNanos(),
                    topic,
                    Objects.requireNonNullElse(stateTopic, topic + ".australis-state"),
                    Objects.requireNonNullElse(
                            settings.selectValue(transactionalId, "transactional.id"), topic + ".australis." + name));
            new KafkaPublisher(client, output, spec.commandLine().getErr()::println).publishOutput();
        }
        return 0;
    }
}
