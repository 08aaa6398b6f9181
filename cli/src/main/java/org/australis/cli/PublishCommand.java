package org.australis.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.australis.client.AustralisClient;
import org.australis.client.lifecycle.AlertOptions;
import org.australis.connectors.kafka.KafkaOutput;
import org.australis.connectors.kafka.KafkaPublisher;
import org.australis.connectors.kafka.KafkaSettings;
import org.australis.connectors.webhook.Webhook;
import org.australis.connectors.webhook.WebhookPublisher;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Writes a query's output to a Kafka topic or a webhook. */
@Command(
        name = "publish",
        sortOptions = false,
        description = "Write a query's output to a Kafka topic, exactly once, or post its alerts to a webhook.")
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
            description =
                    "The first result time of the first run, or beginning. Default: the start of the retained record or, for a webhook, its frontier.")
    @Nullable
    Long from;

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

    @Option(
            names = "--webhook",
            paramLabel = "URL",
            description =
                    "Post each change of an alert to URL, in order and with retries, instead of writing to Kafka.")
    @Nullable
    String webhookUrl;

    @Option(
            names = "--webhook-headers",
            paramLabel = "FILE",
            description = "Further headers for the webhook, one 'Name: value' per line.")
    @Nullable
    Path headersFile;

    @Option(
            names = "--allow-plain-http",
            description = "Send --webhook-headers and the URL's query unencrypted to another machine.")
    boolean allowsPlainHttp;

    @Option(
            names = "--state",
            paramLabel = "FILE",
            description =
                    "The state of the webhook. A second publisher with the same file takes over when the first ends. Default: a file in the cluster directory.")
    @Nullable
    Path stateFile;

    @Mixin
    ClientOptions cluster = new ClientOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (webhookUrl != null) {
            rejectOptions(
                    "--webhook",
                    Stream.concat(
                            Stream.of("--transactional-id", "--state-topic"),
                            Objects.requireNonNull(spec.mixins().get("kafka")).options().stream()
                                    .map(OptionSpec::longestName)));
            publishToWebhook(webhookUrl);
        } else if (kafka.topic != null) {
            rejectOptions("--topic", Stream.of("--webhook-headers", "--allow-plain-http", "--state"));
            publishToTopic(kafka.topic);
        } else {
            throw new ParameterException(spec.commandLine(), "--webhook or --topic is required");
        }
        return 0;
    }

    private void rejectOptions(String target, Stream<String> names) {
        names.filter(spec.commandLine().getParseResult()::hasMatchedOption)
                .findFirst()
                .ifPresent(name -> {
                    throw new ParameterException(spec.commandLine(), target + " excludes " + name);
                });
    }

    private void publishToWebhook(String url) throws IOException, InterruptedException {
        PrintWriter errors = spec.commandLine().getErr();
        Path file = stateFile != null ? stateFile : ChangeOptions.resolveStateFile(cluster.path, query, url);
        List<String> headerLines = headersFile == null ? List.of() : Files.readAllLines(headersFile);
        try (Webhook webhook = new Webhook(url, headerLines, allowsPlainHttp, errors::println);
                AustralisClient client = cluster.connect("client")) {
            AlertOptions options = new AlertOptions(
                    ChangeOptions.resolveTriggerStart(client, query, from, file, errors),
                    Timestamps.END,
                    timing.findWithdrawalDelayNanos(),
                    timing.findIdRetentionNanos(),
                    file);
            new WebhookPublisher(client, webhook, errors::println)
                    .publishChanges(query, options, description -> timing.reportUnboundedDelay(description, errors));
        }
    }

    private void publishToTopic(String topic) throws IOException, InterruptedException {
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
    }
}
